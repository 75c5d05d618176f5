package tcp

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// pipeListener is an in-memory listener, so that tests can use synctest's clock.
type pipeListener struct {
	accepted chan net.Conn
	closed   chan struct{}
}

func newPipeListener() *pipeListener {
	return &pipeListener{accepted: make(chan net.Conn, 1), closed: make(chan struct{})}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.accepted <- far
	return near, nil
}

// dialSilentPeer connects to a peer that completes the handshake, runs afterHandshake and never answers.
func dialSilentPeer(afterHandshake func(net.Conn)) net.Conn {
	near, far := net.Pipe()
	go func() {
		transport := New(Config{Cluster: testCluster, Name: "server"})
		defer transport.Close()
		if transport.newStream(far, rpc.Interactive, nil, nil).receiveHello(&transport.config) == nil {
			afterHandshake(far)
		}
	}()
	return near
}

func discardInput(connection net.Conn) { _, _ = io.Copy(io.Discard, connection) }

func callWithTimeout(t *testing.T, client *Transport, timeout time.Duration, request []byte) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return callEcho(ctx, client, rpc.Peer{Name: "server"}, request)
}

func TestPausedPeerNeitherBlocksCallersNorRetainsRequests(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		client := newClient(t, Config{Dial: func(context.Context, string) (net.Conn, error) { return dialSilentPeer(func(net.Conn) {}), nil }})
		for range 100 {
			start := time.Now()
			require.ErrorIs(t, callWithTimeout(t, client, time.Millisecond, make([]byte, 1<<17)), context.DeadlineExceeded)
			require.Equal(t, time.Millisecond, time.Since(start))
		}
		synctest.Wait()
		connection := client.connections[route{peer: rpc.Peer{Name: "server"}}]
		require.Len(t, connection.pending, 1, "only the partly written call")
		require.Len(t, connection.outbox.queue, 1, "only its cancellation")
	})
}

func TestBlackholedConnectionIsBoundedAndReplaced(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		listener := newPipeListener()
		serveOn(t, listener, Config{})
		dialCount := 0
		client := newClient(t, Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if dialCount++; dialCount == 1 {
				return dialSilentPeer(discardInput), nil
			}
			return listener.dial(ctx, address)
		}})
		for range MaxPendingCalls {
			require.ErrorIs(t, callWithTimeout(t, client, time.Microsecond, nil), context.DeadlineExceeded)
		}
		require.Equal(t, errcode.Unreachable, errcode.Get(callWithTimeout(t, client, time.Second, nil)))
		time.Sleep(unresponsiveTimeout)
		require.NoError(t, callWithTimeout(t, client, time.Second, nil))
	})
}

func TestSlowHandlerKeepsItsConnection(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		listener := newPipeListener()
		server, client := serveOn(t, listener, Config{}), newClient(t, Config{Dial: listener.dial})
		go func() { _, _ = client.Call(t.Context(), server.peer, rpc.Interactive, blockMethod, nil) }()
		slowContext := <-server.blocked
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Call(ctx, server.peer, rpc.Interactive, blockMethod, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(10 * unresponsiveTimeout)
		require.NoError(t, callEcho(t.Context(), client, server.peer, nil))
		require.NoError(t, slowContext.Err())
	})
}

func TestUnansweredHandshakeFails(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		client := newClient(t, Config{Dial: newPipeListener().dial})
		require.Equal(t, errcode.Unreachable, errcode.Get(callWithTimeout(t, client, time.Hour, nil)))
	})
}

func TestRestartFailsPendingCallsAndIsRedialed(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		listener := newPipeListener()
		server := serveOn(t, listener, Config{})
		client := newClient(t, Config{Dial: func(ctx context.Context, address string) (net.Conn, error) { return listener.dial(ctx, address) }})
		var group sync.WaitGroup
		var err error
		group.Go(func() { _, err = client.Call(t.Context(), server.peer, rpc.Interactive, blockMethod, nil) })
		handlerContext := <-server.blocked
		server.Close()
		group.Wait()
		require.Equal(t, errcode.Unreachable, errcode.Get(err))
		require.Error(t, handlerContext.Err())

		listener = newPipeListener()
		require.NoError(t, callEcho(t.Context(), client, serveOn(t, listener, Config{}).peer, nil))
	})
}

func TestReceivedBytesTellABusyConnectionFromASilentOne(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		server, client := startServer(t, Config{}), newClient(t, Config{})
		callEcho := func() {
			_, err := client.Call(t.Context(), server.peer, rpc.Interactive, echoMethod, nil)
			require.NoError(t, err)
		}
		callEcho()
		receivedBytes := rpc.GetReceivedBytes(client, server.peer)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() {
			_, err := client.Call(ctx, server.peer, rpc.Interactive, blockMethod, nil)
			result <- err
		}()
		if <-server.blocked; isBusy {
			callEcho()
		}
		require.Equal(t, isBusy, rpc.GetReceivedBytes(client, server.peer) > receivedBytes)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	}
}

func TestMeterWaitsForTheAnswerToACanceledCall(t *testing.T) {
	server, client, meter := startServer(t, Config{}), newClient(t, Config{}), new(rpc.Meter)
	ctx, cancel := context.WithCancel(rpc.WithMeter(t.Context(), meter))
	go func() {
		<-server.blocked
		cancel()
	}()
	_, err := client.Call(ctx, server.peer, rpc.Interactive, blockMethod, nil)
	require.ErrorIs(t, err, context.Canceled)
	meter.WaitForLateAnswers(t.Context())
	require.Equal(t, client.CountWireBytes(len(newAnswer(0, blockMethod, nil, context.Canceled).payload)), meter.Received.Load())
}
