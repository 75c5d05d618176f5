package tcp

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc"
)

func TestARequestWithoutMemoryIsSkipped(t *testing.T) {
	server, client := startServer(t, Config{}), newClient(t, Config{})
	var reservedBytes atomic.Int64
	server.config.Mux.SetRequestReserver(echoMethod, func(_ context.Context, byteCount int64) (func(), error) {
		if byteCount > 1000 {
			return nil, errcode.New(errcode.TooLarge, "request of %d bytes", byteCount)
		}
		reservedBytes.Add(byteCount)
		return func() { reservedBytes.Add(-byteCount) }, nil
	})
	require.Equal(t, errcode.TooLarge, errcode.Get(callEcho(t.Context(), client, server.peer, make([]byte, 1<<20))))
	require.NoError(t, callEcho(t.Context(), client, server.peer, make([]byte, 1000)))
	require.Zero(t, reservedBytes.Load())
}

// pausableConnection returns from no read while gate is locked.
type pausableConnection struct {
	net.Conn
	gate *sync.RWMutex
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return byteCount, err
}

func TestQueuedRepliesAreChargedUntilTheyAreWrittenOrDropped(t *testing.T) {
	// A reply exceeds the socket buffers.
	const callCount, replyBytes = 3, 32 << 20
	for _, isDropped := range []bool{false, true} {
		var gate sync.RWMutex
		budget, sockets, outcomes := memory.NewBudget(1<<30), make(chan net.Conn, callCount+1), make(chan error, callCount)
		server := startServer(t, Config{Memory: budget})
		client := newClient(t, Config{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := dialTCP(ctx, address)
			sockets <- socket
			return pausableConnection{socket, &gate}, err
		}})
		waitForCharge := func(byteCount int64) {
			assert.Eventually(t, func() bool { return budget.GetReservedBytes(memory.Query) == byteCount }, time.Minute, time.Millisecond)
		}
		require.NoError(t, callEcho(t.Context(), client, server.peer, nil))
		server.config.Mux.Handle(echoMethod, func(context.Context, []byte) ([]byte, error) { return make([]byte, replyBytes), nil })
		gate.Lock()
		for range callCount {
			go func() {
				_, err := client.Call(t.Context(), server.peer, rpc.Interactive, echoMethod, nil)
				outcomes <- err
			}()
		}
		if waitForCharge(callCount * replyBytes); isDropped {
			(<-sockets).Close()
		}
		gate.Unlock()
		for range callCount {
			require.Equal(t, isDropped, <-outcomes != nil)
		}
		waitForCharge(0)
	}
}
