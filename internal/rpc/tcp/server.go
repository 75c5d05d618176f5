package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
)

// acceptRetryDelay is the pause after an error such as a lack of file descriptors.
const acceptRetryDelay = 100 * time.Millisecond

// A reply below minChargedReplyBytes takes less memory than the stack of its handler did.
const minChargedReplyBytes = 4 << 10

// Serve answers the calls that arrive on listener, in the background. Close closes listener.
func (t *Transport) Serve(listener net.Listener) {
	context.AfterFunc(t.ctx, func() { listener.Close() })
	t.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			switch {
			case err == nil:
				t.goroutines.Go(func() { t.serveConnection(connection) })
			case errors.Is(err, net.ErrClosed):
				return
			default:
				t.config.Logger.Warn("cannot accept a connection", "error", err)
				time.Sleep(acceptRetryDelay)
			}
		}
	})
}

// serverConnection serves the calls of one accepted connection.
type serverConnection struct {
	transport *Transport
	outbox    outbox

	mu sync.Mutex
	// unanswered holds the calls whose handlers are running. Whoever removes a call sends its answer.
	unanswered map[callID]context.CancelFunc
}

func (t *Transport) serveConnection(connection net.Conn) {
	if socket, ok := connection.(*net.TCPConn); ok {
		_ = socket.SetKeepAliveConfig(keepAlive) // The listener's default stays otherwise.
	}
	s := t.newStream(connection, rpc.Interactive, tls.Server, t.config.TLS)
	defer s.close()
	defer context.AfterFunc(t.ctx, s.close)()
	if err := s.receiveHello(&t.config); err != nil {
		t.config.Logger.Debug("refused a connection", "remote", connection.RemoteAddr(), "error", err)
		return
	}
	c := &serverConnection{transport: t, outbox: outbox{transport: t}, unanswered: map[callID]context.CancelFunc{}}
	c.outbox.start(s)
	err := c.receiveCalls(s)
	t.config.Logger.Debug("closed a connection", "remote", connection.RemoteAddr(), "error", err)
	c.outbox.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cancel := range c.unanswered {
		cancel()
	}
}

func (c *serverConnection) receiveCalls(s *stream) error {
	for {
		header, length, err := peekHeader(s.reader, MaxMessageBytes)
		switch {
		case err != nil:
		case header.kind == requestFrame:
			err = c.receiveRequest(s, header, length)
		case header.kind == cancelFrame:
			if _, err = c.readCountedFrame(s); err == nil {
				c.cancelCall(header.id, header.method)
			}
		default:
			err = fmt.Errorf("frame of kind %d, expected a request or a cancellation", header.kind)
		}
		if err != nil {
			return err
		}
	}
}

func (c *serverConnection) readCountedFrame(s *stream) (frame, error) {
	received, err := readFrame(s.reader, MaxMessageBytes)
	if err == nil {
		c.transport.getMethodCounters(received.method).Received.Add(s.countWireBytes(len(received.payload)))
	}
	return received, err
}

// receiveRequest skips the payload of a request that the node has no memory for.
func (c *serverConnection) receiveRequest(s *stream, header frame, length int) error {
	release, refusal := c.transport.config.Mux.ReserveRequest(c.transport.ctx, header.method, length)
	if refusal != nil {
		_, err := s.reader.Discard(headerBytes + length)
		c.transport.getMethodCounters(header.method).Received.Add(s.countWireBytes(length))
		c.outbox.send(newAnswer(header.id, header.method, nil, refusal))
		return err
	}
	request, err := c.readCountedFrame(s)
	if err != nil {
		release()
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	panics.RunLocked(&c.mu, func() { c.unanswered[request.id] = cancel })
	responder := &remoteResponder{serverConnection: c, releaseRequest: release}
	ctx = rpc.WithAnswerMeter(ctx, &responder.answerMeter)
	c.transport.handlers.start(task{ctx: ctx, id: request.id, method: request.method, request: request.payload, responder: responder})
	return nil
}

// remoteResponder answers one call of a connection.
type remoteResponder struct {
	*serverConnection
	releaseRequest func()
	answerMeter    *rpc.Meter
}

func (r *remoteResponder) respond(answer frame) {
	if r.releaseRequest(); !r.endCall(answer.id) {
		return
	}
	// The handler has released its memory, but its reply can wait long for a slow or paused peer. Further work must wait for that.
	if getPurpose(answer.method) == Query && len(answer.payload) >= minChargedReplyBytes {
		answer.memory = r.transport.config.Memory.NewReservation(memory.Query, "a reply")
		answer.memory.Charge(int64(len(answer.payload)))
	}
	answer.meter = r.answerMeter
	r.outbox.send(answer)
}

// cancelCall answers without waiting for the handler, so that a cancellation also probes the connection.
func (c *serverConnection) cancelCall(id callID, method rpc.Method) {
	if c.endCall(id) || c.outbox.withdraw(id) {
		c.outbox.send(newAnswer(id, method, nil, context.Canceled))
	}
}

// endCall cancels the handler's context, and reports whether the call was unanswered.
func (c *serverConnection) endCall(id callID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	cancel, found := c.unanswered[id]
	delete(c.unanswered, id)
	if found {
		cancel()
	}
	return found
}
