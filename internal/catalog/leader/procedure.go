package leader

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/wire"
)

// The first byte of a reply says what follows it.
const (
	envelopeReply    = iota // The procedure's reply.
	envelopeRedirect        // The leader's rpc.Peer, which is zero if no leader is known.
)

// Procedure is a method that only the leader serves. Its handler must be idempotent.
type Procedure[Request, Reply any] struct {
	Method rpc.Method
	Lane   rpc.Lane
}

// Locator returns the leader as one coordinator knows it, and whether that is the coordinator itself.
type Locator func() (leader rpc.Peer, isSelf bool)

// Call runs the procedure on the leader. It retries until ctx ends, and then
// fails with errcode.CatalogUnavailable; the procedure may still take effect.
func (p Procedure[Request, Reply]) Call(ctx context.Context, client *Client, request *Request) (*Reply, error) {
	encoded, err := client.call(ctx, p.Lane, p.Method, wire.Marshal(request))
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	if err := wire.Unmarshal(encoded, reply); err != nil {
		return nil, fmt.Errorf("reply to method %d: %w", p.Method, err)
	}
	return reply, nil
}

// Handle registers a handler that runs serve on the leader and redirects on other coordinators.
func (p Procedure[Request, Reply]) Handle(mux *rpc.Mux, locate Locator, serve func(context.Context, *Request) (*Reply, error)) {
	mux.Handle(p.Method, func(ctx context.Context, encoded []byte) ([]byte, error) {
		if leader, isSelf := locate(); !isSelf {
			return append([]byte{envelopeRedirect}, wire.Marshal(leader)...), nil
		}
		request := new(Request)
		if err := wire.Unmarshal(encoded, request); err != nil {
			return nil, fmt.Errorf("request to method %d: %w", p.Method, err)
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return append([]byte{envelopeReply}, wire.Marshal(reply)...), nil
	})
}

func decodeEnvelope(sender rpc.Peer, envelope []byte) (reply []byte, redirect *rpc.Peer, err error) {
	if len(envelope) == 0 || envelope[0] > envelopeRedirect {
		return nil, nil, fmt.Errorf("reply from coordinator %s: %w", sender.Address, wire.ErrMalformed)
	}
	if envelope[0] == envelopeReply {
		return envelope[1:], nil, nil
	}
	var leader rpc.Peer
	if err := wire.Unmarshal(envelope[1:], &leader); err != nil {
		return nil, nil, err
	}
	if leader != (rpc.Peer{}) {
		redirect = &leader
	}
	return nil, redirect, errcode.New(errcode.CatalogUnavailable, "coordinator %s is not the leader", sender.Address)
}
