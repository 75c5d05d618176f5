// Package tcp carries calls between nodes as checksummed frames, multiplexed
// over one long-lived connection per peer and lane.
package tcp

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

var errClosed = errcode.New(errcode.Unreachable, "node is shutting down")

// Config configures a Transport. Only Cluster is required.
type Config struct {
	// Cluster and Name identify the node. A program that only makes calls has no Name.
	Cluster, Name string
	ClientAccess  ClientAccess
	// Mux serves incoming calls, and calls to the node itself.
	Mux *rpc.Mux
	// Link counts and limits the bytes. The default is unlimited.
	Link *link.Link
	// Memory is charged with the replies to queries until they are written. Nil is unlimited.
	Memory *memory.Budget
	// TLS secures connections in both directions, so it must suit tls.Client and tls.Server.
	TLS *tls.Config
	// Dial opens a connection. The default uses TCP.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Logger *slog.Logger
}

// Transport is an rpc.Transport over TCP. It dials on first use, and again after a connection fails.
type Transport struct {
	config   Config
	handlers *handlerPool
	counters [PurposeCount]link.Counters
	// ctx ends at Close, which then waits for goroutines.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines panics.WaitGroup

	mu          sync.Mutex
	connections map[route]*clientConnection
}

// New returns a transport that makes calls. Serve makes it answer them too.
func New(config Config) *Transport {
	config.Mux = cmp.Or(config.Mux, new(rpc.Mux))
	config.Link = cmp.Or(config.Link, link.New(0))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	if config.TLS != nil {
		// Full records of one version make the size of a frame on the wire predictable.
		config.TLS = config.TLS.Clone()
		config.TLS.MinVersion, config.TLS.DynamicRecordSizingDisabled, config.TLS.SessionTicketsDisabled = tls.VersionTLS13, true, true
	}
	t := &Transport{config: config, handlers: newHandlerPool(config.Mux), connections: map[route]*clientConnection{}}
	t.goroutines.OnPanic = panics.Exit // They run no handler, and the calls that wait on a connection would never end.
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	return t
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: handshakeTimeout, KeepAliveConfig: keepAlive}
	return dialer.DialContext(ctx, "tcp", address)
}

// Call implements rpc.Transport. A peer without a name is whichever node of the cluster has the address.
func (t *Transport) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := checkMessageSize("request", method, request); err != nil {
		return nil, err
	}
	if peer.Name == t.config.Name && peer.Name != "" {
		return t.callSelf(ctx, method, request)
	}
	connection, err := t.getConnection(route{peer: peer, lane: lane})
	if err != nil {
		return nil, err
	}
	return connection.call(ctx, method, request)
}

// GetReceivedBytes counts the bytes of the replies that have arrived on the current rpc.Interactive connection to peer, unfinished ones too.
func (t *Transport) GetReceivedBytes(peer rpc.Peer) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if connection := t.connections[route{peer: peer, lane: rpc.Interactive}]; connection != nil {
		return connection.getReceivedBytes()
	}
	return 0
}

// localResponder receives the answer of a call to the node itself.
type localResponder chan frame

func (r localResponder) respond(answer frame) { r <- answer }

// callSelf behaves like a remote call: the handler sees none of the values of ctx, and errors lose their types.
func (t *Transport) callSelf(ctx context.Context, method rpc.Method, request []byte) ([]byte, error) {
	handlerContext, cancel := context.WithCancel(t.ctx)
	defer cancel()
	responder := make(localResponder, 1)
	t.handlers.start(task{ctx: handlerContext, method: method, request: request, responder: responder})
	select {
	case answer := <-responder:
		if t.ctx.Err() != nil {
			return nil, errClosed
		}
		reply, err := answer.decodeAnswer()
		if err := memory.GetReservation(ctx).TryGrow(int64(len(reply))); err != nil {
			return nil, err
		}
		return wire.Clone(reply), err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *Transport) getConnection(key route) (*clientConnection, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if existing := t.connections[key]; existing != nil {
		if !existing.isUnresponsive() {
			return existing, nil
		}
		existing.abort(fmt.Errorf("no answer for %s", unresponsiveTimeout))
	}
	if t.ctx.Err() != nil {
		return nil, errClosed
	}
	ctx, abort := context.WithCancelCause(t.ctx)
	connection := &clientConnection{
		transport: t,
		route:     key,
		outbox:    outbox{transport: t},
		abort:     abort,
		pending:   map[callID]*pendingCall{},
	}
	t.connections[key] = connection
	t.goroutines.Go(func() { connection.run(ctx) })
	return connection, nil
}

func (t *Transport) removeConnection(connection *clientConnection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.connections[connection.route] == connection {
		delete(t.connections, connection.route)
	}
}

// Close fails the pending calls, cancels the running handlers and waits for them.
func (t *Transport) Close() {
	panics.RunLocked(&t.mu, func() { t.cancel(errClosed) })
	t.goroutines.Wait()
	t.handlers.close()
}
