package rpc

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/wire"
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
	reply := new(Reply)
	if err := wire.Unmarshal(encoded, reply); err != nil {
		return nil, fmt.Errorf("reply to method %d from %s: %w", p.Method, peer.Name, err)
	}
	return reply, nil
}

// Handle registers serve as the procedure's handler.
func (p Procedure[Request, Reply]) Handle(mux *Mux, serve func(context.Context, *Request) (*Reply, error)) {
	mux.Handle(p.Method, func(ctx context.Context, encoded []byte) ([]byte, error) {
		request := new(Request)
		if err := wire.Unmarshal(encoded, request); err != nil {
			return nil, fmt.Errorf("request to method %d: %w", p.Method, err)
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(reply), nil
	})
}
