package simnet

import (
	"bytes"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// FrameBytes is what an rpc.Meter counts for each message, besides its payload.
	FrameBytes = 8
	// ConnectionTimeout is how long a blocked link holds a message before the call fails.
	ConnectionTimeout = 10 * time.Second
)

// Endpoint is the rpc.Transport of one process.
type Endpoint struct {
	network  *Network
	name     string
	mux      *rpc.Mux
	lifetime context.Context
	crash    context.CancelFunc
	isPaused bool // guarded by network.mu
}

type outcome struct {
	reply []byte
	err   error
	// wireBytes is the size of the answer, or 0 if none has arrived.
	wireBytes uint64
}

// Call implements rpc.Transport.
func (e *Endpoint) Call(ctx context.Context, peer rpc.Peer, _ rpc.Lane, method rpc.Method, request []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if e.lifetime.Err() != nil {
		return nil, newUnreachableError(peer.Name, "the caller has crashed")
	}
	call := &call{caller: e, callee: e.network.getEndpoint(peer.Name), calleeName: peer.Name, method: method, meter: rpc.GetMeter(ctx), done: make(chan struct{})}
	if call.meter == nil || peer.Name == e.name {
		call.meter = new(rpc.Meter)
	}
	call.meter.Sent.Add(uint64(FrameBytes + len(request)))
	outcomes, cancelHandler := call.start(request)
	select {
	case result := <-outcomes:
		if err := memory.GetReservation(ctx).TryGrow(int64(len(result.reply))); err != nil {
			return nil, err
		}
		return result.reply, result.err
	case <-ctx.Done():
		call.meter.Sent.Add(FrameBytes)
		call.meter.ExpectLateAnswer(call.done, uint64(FrameBytes+len(context.Canceled.Error())))
		cancelHandler()
		return nil, ctx.Err()
	case <-e.lifetime.Done():
		cancelHandler()
		return nil, newUnreachableError(peer.Name, "the caller has crashed")
	}
}

// call is one request and its reply. Like a connection, it is bound to the two
// processes that existed when it started.
type call struct {
	caller, callee *Endpoint
	calleeName     string
	method         rpc.Method
	meter          *rpc.Meter
	// done is closed once the call has an outcome.
	done chan struct{}
}

func (c *call) start(request []byte) (<-chan outcome, context.CancelFunc) {
	network := c.caller.network
	outcomes := make(chan outcome, 1)
	route := network.chooseRoute(Message{From: c.caller.name, To: c.calleeName, Method: c.method, Payload: request})
	if c.callee == nil || c.callee.lifetime.Err() != nil {
		network.startDelivery(func() {
			defer close(c.done)
			if route.Delay > 0 {
				_ = clock.Sleep(c.caller.lifetime, route.Delay) // A caller that has crashed ignores the outcome.
			}
			outcomes <- outcome{err: newUnreachableError(c.calleeName, "connection refused")}
		})
		return outcomes, func() {}
	}
	handlerContext, cancelHandler := context.WithCancel(c.callee.lifetime)
	network.startDelivery(func() {
		defer cancelHandler()
		result := c.exchange(handlerContext, request, route.Verdict)
		c.meter.CountAnswer(c.done, result.wireBytes)
		outcomes <- result
	})
	if route.duplicateDelay > 0 {
		network.startDelivery(func() {
			if c.transmit(c.caller, c.callee, Verdict{Delay: route.duplicateDelay}) {
				ctx, cancel := context.WithTimeout(c.callee.lifetime, ConnectionTimeout)
				defer cancel()
				_, _ = c.serveRequest(ctx, request) // nobody waits for the reply to a duplicate
			}
		})
	}
	return outcomes, cancelHandler
}

func (c *call) exchange(ctx context.Context, request []byte, verdict Verdict) outcome {
	if !c.transmit(c.caller, c.callee, verdict) {
		return outcome{err: newUnreachableError(c.calleeName, "the request was lost")}
	}
	reply, err := c.serveRequest(ctx, request)
	reply = bytes.Clone(reply)
	if c.callee.lifetime.Err() != nil {
		return outcome{err: newUnreachableError(c.calleeName, "connection reset")}
	}
	route := c.caller.network.chooseRoute(Message{From: c.calleeName, To: c.caller.name, Method: c.method, IsReply: true, Payload: reply, Err: err})
	if !c.transmit(c.callee, c.caller, route.Verdict) {
		return outcome{err: newUnreachableError(c.calleeName, "the reply was lost")}
	}
	if err != nil {
		// Only the code and the message of an error cross a network.
		return outcome{err: errcode.New(errcode.Get(err), "%s", err.Error()), wireBytes: uint64(FrameBytes + len(err.Error()))}
	}
	return outcome{reply: reply, wireBytes: uint64(FrameBytes + len(reply))}
}

func (c *call) serveRequest(ctx context.Context, request []byte) ([]byte, error) {
	if c.caller != c.callee {
		release, err := c.callee.mux.ReserveRequest(ctx, c.method, len(request))
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return c.callee.mux.Serve(ctx, c.method, request)
}

// transmit waits for a message to travel, and reports whether it arrived.
func (c *call) transmit(from, to *Endpoint, verdict Verdict) bool {
	if verdict.Delay > 0 && clock.Sleep(to.lifetime, verdict.Delay) != nil || verdict.Drop {
		return false
	}
	network := from.network
	var connectionTimeout <-chan time.Time
	for {
		network.mu.Lock()
		isBlocked, changed := network.blocked[link{from.name, to.name}], network.changed
		isPaused := to.isPaused || from.isPaused && from.lifetime.Err() == nil
		network.mu.Unlock()
		if !isBlocked && !isPaused {
			return to.lifetime.Err() == nil
		}
		if isBlocked && connectionTimeout == nil {
			connectionTimeout = time.After(ConnectionTimeout)
		}
		select {
		case <-changed:
		case <-connectionTimeout:
			return false
		case <-to.lifetime.Done():
			return false
		}
	}
}

func newUnreachableError(name, cause string) error {
	return errcode.New(errcode.Unreachable, "node %s is unreachable: %s", name, cause)
}
