package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/rpc"
)

// acceptRetryDelay is the pause after an error such as a lack of file descriptors.
const acceptRetryDelay = 100 * time.Millisecond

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
		received, err := readFrame(s.reader, MaxMessageBytes)
		if err != nil {
			return err
		}
		c.transport.getMethodCounters(received.method).Received.Add(s.countWireBytes(len(received.payload)))
		switch received.kind {
		case requestFrame:
			c.startCall(received.id, received.method, received.payload)
		case cancelFrame:
			c.cancelCall(received.id, received.method)
		default:
			return fmt.Errorf("frame of kind %d, expected a request or a cancellation", received.kind)
		}
	}
}

func (c *serverConnection) startCall(id callID, method rpc.Method, request []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	c.mu.Lock()
	c.unanswered[id] = cancel
	c.mu.Unlock()
	c.transport.handlers.start(task{ctx: ctx, id: id, method: method, request: request, responder: c})
}

func (c *serverConnection) respond(answer frame) {
	if c.endCall(answer.id) {
		c.outbox.send(answer)
	}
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
	cancel, found := c.unanswered[id]
	delete(c.unanswered, id)
	c.mu.Unlock()
	if found {
		cancel()
	}
	return found
}
