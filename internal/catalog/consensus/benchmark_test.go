package consensus

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// BenchmarkCommit proposes 1,000 commands of 64 bytes per second, in turn on each
// of three members with real disks. It reports the latency and the leader's traffic.
func BenchmarkCommit(b *testing.B) {
	network := simnet.New(1)
	defer network.Close()
	peers := []rpc.Peer{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
	var nodes []*Node
	for _, peer := range peers {
		mux, directory := new(rpc.Mux), b.TempDir()
		node, err := Open(Config{
			Name: peer.Name, Members: peers, Transport: network.Listen(peer.Name, mux), FS: vfs.OS, Directory: directory,
			State: kv.Directory{Path: directory}, StateMachine: new(recorder),
		})
		require.NoError(b, err)
		defer node.Close()
		node.Register(mux)
		nodes = append(nodes, node)
	}
	require.NoError(b, Initialize(b.Context(), network.Listen("admin", new(rpc.Mux)), peers))
	require.NoError(b, nodes[0].WaitForBarrier(b.Context()))
	leader := nodes[0].GetStatus().Leader.Name
	var sentBytes, sentMessages atomic.Int64
	network.SetFilter(func(message simnet.Message) simnet.Verdict {
		if message.From == leader {
			sentBytes.Add(int64(simnet.FrameBytes + len(message.Payload)))
			sentMessages.Add(1)
		}
		return simnet.Verdict{}
	})

	latencies := make([]time.Duration, b.N)
	var clients sync.WaitGroup
	b.ResetTimer()
	start := time.Now()
	for index := range b.N {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Millisecond)))
		clients.Go(func() {
			sent := time.Now()
			if _, err := nodes[index%len(nodes)].Propose(b.Context(), fmt.Appendf(nil, "%64d", index)); err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(sent)
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(sentBytes.Load())/float64(b.N), "leader-B/op")
	b.ReportMetric(float64(sentMessages.Load())/float64(b.N), "leader-messages/op")
}
