package leader

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/rpc"
)

// The first byte of a reply says what follows it.
const (
	envelopeReply    = iota // The procedure's reply.
	envelopeRedirect        // The leader's rpc.Peer, which is zero if no leader is known.
	envelopePosition        // The leader's logposition.Observation, and then the procedure's reply.
)

// Procedure is a method that only the leader serves. Its handler must be idempotent.
type Procedure[Request, Reply any] rpc.Procedure[Request, Reply]

// Locator returns the leader as one coordinator knows it, and whether that is the coordinator itself.
// A coordinator that is older than the caller's generation, address epoch or observation must not claim to lead.
type Locator func(caller Caller) (leader rpc.Peer, isSelf bool)

// Call runs the procedure on the leader. It retries until ctx ends, and then
// fails with errcode.CatalogUnavailable; the procedure may still take effect.
func (p Procedure[Request, Reply]) Call(ctx context.Context, client *Client, request *Request) (*Reply, error) {
	return p.callLeader(ctx, client, request, false)
}

// CallLongRunning is Call for a handler that may run for long, and has a timeout of its own, which must expire before ctx does.
// An attempt is never restarted for being slow. A leader that stops answering is left once another is elected.
func (p Procedure[Request, Reply]) CallLongRunning(ctx context.Context, client *Client, request *Request) (*Reply, error) {
	return p.callLeader(ctx, client, request, true)
}

func (p Procedure[Request, Reply]) callLeader(ctx context.Context, client *Client, request *Request, isLongRunning bool) (*Reply, error) {
	encoded, err := client.call(ctx, p.Lane, p.Method, wire.Marshal(request), isLongRunning)
	if err != nil {
		return nil, err
	}
	return rpc.Procedure[Request, Reply](p).DecodeReply(encoded, "the leader")
}

// Handle registers a handler that runs serve on the leader and redirects on other coordinators.
func (p Procedure[Request, Reply]) Handle(mux *rpc.Mux, locate Locator, serve func(context.Context, *Request) (*Reply, error)) {
	p.HandleWithPosition(mux, locate, nil, serve)
}

// HandleWithPosition is Handle for a procedure whose reply acknowledges a commit. Unless getObservation is nil,
// its result after serve is sent to Client.OnObservation. It must return the last applied entry, or zero if that is unknown.
func (p Procedure[Request, Reply]) HandleWithPosition(
	mux *rpc.Mux, locate Locator, getObservation func() logposition.Observation, serve func(context.Context, *Request) (*Reply, error),
) {
	handle := rpc.Procedure[Request, Reply](p).NewHandler(serve)
	mux.Handle(p.Method, func(ctx context.Context, encoded []byte) ([]byte, error) {
		caller, request, err := decodeRequest(encoded)
		if err != nil {
			return nil, fmt.Errorf("request to method %d: %w", p.Method, err)
		}
		if leader, isSelf := locate(caller); !isSelf {
			return append([]byte{envelopeRedirect}, wire.Marshal(leader)...), nil
		}
		reply, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		if getObservation == nil {
			return append([]byte{envelopeReply}, reply...), nil
		}
		return encodePositionEnvelope(getObservation(), reply)
	})
}

func encodePositionEnvelope(observation logposition.Observation, reply []byte) ([]byte, error) {
	if observation.Position == (logposition.Position{}) {
		return nil, errcode.New(errcode.CatalogUnavailable, "the coordinator has closed its log before the reply")
	}
	writer := &wire.Writer{Buffer: []byte{envelopePosition}}
	putObservation(writer, observation)
	writer.PutBytes(reply)
	return writer.Buffer, nil
}

// putObservation writes one byte for the zero position.
func putObservation(writer *wire.Writer, observation logposition.Observation) {
	position := observation.Position
	if writer.PutUint(position.TermID); position.TermID != 0 {
		writer.PutUint(position.Generation)
		writer.PutUint(position.Term)
		writer.PutUint(position.Index)
		writer.PutUint(observation.AddressDigest)
	}
}

func readObservation(reader *wire.Reader) logposition.Observation {
	termID := reader.ReadUint()
	if termID == 0 {
		return logposition.Observation{}
	}
	position := logposition.Position{TermID: termID, Generation: reader.ReadUint(), Term: reader.ReadUint(), Index: reader.ReadUint()}
	return logposition.Observation{Position: position, AddressDigest: reader.ReadUint()}
}

func (c *Client) decodePositionEnvelope(content []byte) ([]byte, error) {
	reader := wire.NewReader(content)
	observation := readObservation(reader)
	reply := reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if c.OnObservation != nil {
		c.OnObservation(observation)
	}
	return reply, nil
}

func (c *Client) decodeEnvelope(sender rpc.Peer, envelope []byte) (reply []byte, redirect *rpc.Peer, err error) {
	if len(envelope) == 0 || envelope[0] > envelopePosition {
		return nil, nil, fmt.Errorf("reply from coordinator %s: %w", sender.Address, wire.ErrMalformed)
	}
	if envelope[0] == envelopeReply {
		return envelope[1:], nil, nil
	}
	if envelope[0] == envelopePosition {
		reply, err = c.decodePositionEnvelope(envelope[1:])
		return reply, nil, err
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
