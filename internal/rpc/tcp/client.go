package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

const (
	// unresponsiveTimeout is how long a peer may leave data unacknowledged, or a
	// cancellation unanswered, before its connection is replaced.
	unresponsiveTimeout = 10 * time.Second
	// MaxPendingCalls limits the unanswered calls on one connection, canceled ones included.
	MaxPendingCalls = 4096
)

// route identifies an outgoing connection.
type route struct {
	peer rpc.Peer
	lane rpc.Lane
}

// pendingCall stays registered until its answer arrives, even if it is
// canceled, so that a late reply is charged to its meter.
type pendingCall struct {
	meter       *rpc.Meter
	reservation *memory.Reservation
	// isCanceled states that the caller may have released reservation. The connection's mutex guards it.
	isCanceled bool
	// done is closed after reply and err are set.
	done  chan struct{}
	reply []byte
	err   error
}

// clientConnection carries the calls of one route. It accepts calls while it is still dialing.
type clientConnection struct {
	transport *Transport
	route     route
	outbox    outbox
	// abort fails the connection with a cause.
	abort context.CancelCauseFunc
	// socket is nil while the connection is dialing.
	socket atomic.Pointer[link.Conn]

	mu     sync.Mutex
	lastID callID
	// pending is nil once the connection has failed with failure.
	pending map[callID]*pendingCall
	failure error
}

func (c *clientConnection) call(ctx context.Context, method rpc.Method, request []byte) ([]byte, error) {
	call := &pendingCall{meter: rpc.GetMeter(ctx), reservation: memory.GetReservation(ctx), done: make(chan struct{})}
	id, err := c.register(call)
	if err != nil {
		return nil, err
	}
	c.outbox.send(frame{id: id, kind: requestFrame, method: method, payload: request, meter: call.meter})
	select {
	case <-call.done:
		return call.reply, call.err
	case <-ctx.Done():
	}
	c.mu.Lock()
	call.isCanceled = true
	c.mu.Unlock()
	if c.outbox.withdraw(id) {
		c.unregister(id)
		return nil, ctx.Err()
	}
	if call.meter != nil {
		answer := newAnswer(id, method, nil, context.Canceled)
		call.meter.ExpectLateAnswer(call.done, c.transport.CountWireBytes(len(answer.payload)))
	}
	if c.isPending(id) {
		c.outbox.send(frame{id: id, kind: cancelFrame, method: method, meter: call.meter})
	}
	return nil, ctx.Err()
}

func (c *clientConnection) getReceivedBytes() uint64 {
	if socket := c.socket.Load(); socket != nil {
		return socket.GetReceivedBytes()
	}
	return 0
}

func (c *clientConnection) register(call *pendingCall) (callID, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil {
		return 0, c.failure
	}
	if len(c.pending) >= MaxPendingCalls {
		return 0, c.describeFailure(fmt.Errorf("%d calls are unanswered", len(c.pending)))
	}
	for c.lastID++; c.pending[c.lastID] != nil; {
		c.lastID++
	}
	c.pending[c.lastID] = call
	return c.lastID, nil
}

func (c *clientConnection) unregister(id callID) *pendingCall {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.pending[id]
	delete(c.pending, id)
	return call
}

func (c *clientConnection) isPending(id callID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pending[id] != nil
}

// isUnresponsive reports whether the peer has sent nothing for unresponsiveTimeout after a cancellation.
func (c *clientConnection) isUnresponsive() bool {
	sent := c.outbox.getUnansweredProbe()
	if sent == nil {
		return false
	}
	if !c.isPending(sent.id) {
		// The answer arrived just before the cancellation was written, so no other will follow.
		c.outbox.probe.CompareAndSwap(sent, nil)
		return false
	}
	return time.Since(sent.sentAt) > unresponsiveTimeout
}

// run dials, delivers answers until the connection fails or ctx ends, and then fails the pending calls.
func (c *clientConnection) run(ctx context.Context) {
	err := c.dialAndReceive(ctx)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	c.abort(err)
	c.transport.removeConnection(c)
	c.outbox.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failure = c.describeFailure(err)
	for _, call := range c.pending {
		call.err = c.failure
		close(call.done)
	}
	c.pending = nil
}

// describeFailure does not wrap cause: a dial timeout must not match context.DeadlineExceeded.
func (c *clientConnection) describeFailure(cause error) error {
	peer := c.route.peer
	return errcode.New(errcode.Unreachable, "%s at %s is unreachable: %s",
		strings.TrimSpace("node "+peer.Name), peer.Address, cause.Error())
}

func (c *clientConnection) dialAndReceive(ctx context.Context) error {
	config := &c.transport.config
	connection, err := config.Dial(ctx, c.route.peer.Address)
	if err != nil {
		return err
	}
	s := c.transport.newStream(connection, c.route.lane, tls.Client, config.TLS)
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	if err := s.sendHello(&hello{Cluster: config.Cluster, Recipient: c.route.peer.Name, Lane: c.route.lane, ClientAccess: config.ClientAccess}); err != nil {
		return err
	}
	c.socket.Store(s.socket)
	c.outbox.start(s)
	for {
		if err := c.receiveAnswer(s); err != nil {
			return err
		}
	}
}

// receiveAnswer skips the payload of a reply that its call has no memory for. Waiting would block the other calls.
func (c *clientConnection) receiveAnswer(s *stream) error {
	answer, length, err := peekHeader(s.reader, MaxMessageBytes)
	if err != nil {
		return err
	}
	if refusal := c.reserveReply(&answer, length); refusal != nil {
		answer = newAnswer(answer.id, answer.method, nil, refusal)
		_, err = s.reader.Discard(headerBytes + length)
	} else {
		answer, err = readFrame(s.reader, MaxMessageBytes)
	}
	if err != nil {
		return err
	}
	return c.deliver(&answer, s.countWireBytes(length))
}

func (c *clientConnection) reserveReply(answer *frame, length int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch call := c.pending[answer.id]; {
	case call == nil || answer.kind != replyFrame:
		return nil
	case call.isCanceled:
		return context.Canceled
	default:
		return call.reservation.TryGrow(int64(length))
	}
}

func (c *clientConnection) deliver(answer *frame, wireBytes uint64) error {
	c.transport.getMethodCounters(answer.method).Received.Add(wireBytes)
	if answer.kind != replyFrame && answer.kind != errorFrame {
		return fmt.Errorf("frame of kind %d, expected an answer", answer.kind)
	}
	call := c.unregister(answer.id)
	if call == nil {
		return errors.New("answer to a call that is not pending")
	}
	call.reply, call.err = answer.decodeAnswer()
	call.meter.CountAnswer(call.done, wireBytes)
	return nil
}
