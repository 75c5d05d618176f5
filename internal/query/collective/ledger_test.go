package collective

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/tcp"
)

// stalledConnection reads the handshake and the start of a reply, and then blocks until done is closed.
type stalledConnection struct {
	net.Conn
	done      <-chan struct{}
	readBytes int
}

func (c *stalledConnection) Read(buffer []byte) (int, error) {
	if c.readBytes > 1000 {
		<-c.done
	}
	byteCount, err := c.Conn.Read(buffer)
	c.readBytes += byteCount
	return byteCount, err
}

func TestLedgerOmitsRepliesThatWereNeverSent(t *testing.T) {
	// The first reply exceeds the socket buffers, so the others stay in the queue.
	const callCount, replyBytes = 3, 32 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, mux, budget := rpc.Peer{Name: "server", Address: listener.Addr().String()}, new(rpc.Mux), memory.NewBudget(1<<30)
	server := tcp.New(tcp.Config{Cluster: "test", Name: peer.Name, Mux: mux, Memory: budget})
	t.Cleanup(server.Close)
	client := tcp.New(tcp.Config{Cluster: "test", Dial: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &stalledConnection{Conn: socket, done: t.Context().Done()}, err
	}})
	t.Cleanup(client.Close)
	serverLedger, clientLedger := &Ledger{self: peer, transport: server}, &Ledger{transport: client}
	serverLedger.Handle(mux, methodServe, func(context.Context, []byte) ([]byte, error) { return make([]byte, replyBytes), nil })
	server.Serve(listener)
	waitForUnwrittenReplies := func(replyCount int64) {
		require.Eventually(t, func() bool { return budget.GetReservedBytes(memory.Query) == replyCount*replyBytes }, time.Minute, time.Millisecond)
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { _, _ = clientLedger.Call(ctx, peer, rpc.Bulk, methodServe, nil) })
	}
	waitForUnwrittenReplies(callCount)
	counters := server.GetCounters(tcp.Query)
	require.Eventually(t, func() bool {
		traffic, err := serverLedger.serveTraffic(t.Context(), new(TrafficRequest))
		return err == nil && counters.Sent.Load() > replyBytes && traffic.CountBytes() > replyBytes
	}, time.Minute, time.Millisecond)
	expectedBytes := counters.Sent.Load() + counters.Received.Load()
	cancel()
	calls.Wait()
	traffic, err := serverLedger.serveTraffic(t.Context(), new(TrafficRequest))
	require.NoError(t, err)
	require.Equal(t, expectedBytes, traffic.CountBytes())
}
