package link

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

type clientSocketKey struct{}

// WithClientConnection returns a context for the requests that arrive on connection, for CheckClient.
func WithClientConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if wrapped, isWrapped := connection.(*Conn); isWrapped && wrapped.socket != nil {
		return context.WithValue(ctx, clientSocketKey{}, wrapped.socket)
	}
	return ctx
}

// CheckClient returns an error if ctx has ended, or its client has closed the connection. It asks the kernel,
// because a process that resumes from a pause reads an abandoned request before the end of the stream that cancels ctx.
func CheckClient(ctx context.Context) error {
	if clientSocket, hasSocket := ctx.Value(clientSocketKey{}).(*socket); hasSocket && clientSocket.isClosed() {
		return errcode.New(errcode.Canceled, "the client has closed its connection")
	}
	return ctx.Err()
}
