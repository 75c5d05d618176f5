package rpc

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// Procedure is a method with typed messages, encoded by wire.Marshal.
type Procedure[Request, Reply any] struct {
	Method Method
	Lane   Lane
}

// Call runs the procedure on peer.
func (p Procedure[Request, Reply]) Call(ctx context.Context, transport Transport, peer Peer, request *Request) (*Reply, error) {
	encoded, err := transport.Call(ctx, peer, p.Lane, p.Method, wire.Marshal(request))
	if err != nil {
		return nil, err
	}
	return p.DecodeReply(encoded, peer.Name)
}

// DecodeReply decodes a reply to the procedure. sender names its source in an error.
func (p Procedure[Request, Reply]) DecodeReply(encoded []byte, sender string) (*Reply, error) {
	reply := new(Reply)
	if err := wire.Unmarshal(encoded, reply); err != nil {
		return nil, fmt.Errorf("reply to method %d from %s: %w", p.Method, sender, err)
	}
	return reply, nil
}

// Handle registers serve as the procedure's handler.
func (p Procedure[Request, Reply]) Handle(mux *Mux, serve func(context.Context, *Request) (*Reply, error)) {
	mux.Handle(p.Method, p.NewHandler(serve))
}

// NewHandler returns the Handler that decodes a request, calls serve and encodes its reply.
func (p Procedure[Request, Reply]) NewHandler(serve func(context.Context, *Request) (*Reply, error)) Handler {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		request := new(Request)
		if err := wire.Unmarshal(encoded, request); err != nil {
			return nil, fmt.Errorf("request to method %d: %w", p.Method, err)
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(reply), nil
	}
}
