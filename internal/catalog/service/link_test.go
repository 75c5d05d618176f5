package service

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// measureSnapshots takes 20 snapshots a second, on each coordinator in turn, and returns their mean latency.
func (c *testCluster) measureSnapshots(duration time.Duration) time.Duration {
	const interval = 50 * time.Millisecond
	var total time.Duration
	snapshotCount := int(duration / interval)
	for index := range snapshotCount {
		start := time.Now()
		c.acquireView(c.coordinators[index%len(c.coordinators)], 0).Release()
		total += time.Since(start)
		time.Sleep(time.Until(start.Add(interval + 370*time.Microsecond))) // The offset avoids a fixed phase to the commits.
	}
	return total / time.Duration(snapshotCount)
}

// With 1,000 workers that each commit one batch a second, the leader must use under 25% of 10 Mbit/s in each direction.
func TestBackgroundTrafficFitsLeaderLink(t *testing.T) {
	const workerCount, secondCount, budgetBytesPerSecond = 1_000, 4, 10e6 / 8 / 4
	runCluster(t, 1, 0, func(c *testCluster) {
		for range workerCount {
			c.addWorker()
		}
		forEachWorker := func(action func(index int, worker *testWorker)) {
			var actions sync.WaitGroup
			for index, worker := range c.workers {
				actions.Go(func() { action(index, worker) })
			}
			actions.Wait()
		}
		extents := make([]*catalog.OpenReply, workerCount)
		forEachWorker(func(_ int, worker *testWorker) { worker.start() })
		forEachWorker(func(index int, worker *testWorker) { extents[index] = worker.openExtent(catalog.ExtentOptions{}) })

		leader := c.findCoordinator(consensus.Leader).name
		var sent, received struct{ bytes, messages atomic.Int64 }
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if counters := &sent; message.From == leader || message.To == leader {
				if message.To == leader {
					counters = &received
				}
				counters.bytes.Add(int64(simnet.FrameBytes + len(message.Payload)))
				counters.messages.Add(1)
			}
			return simnet.Verdict{}
		})
		start := time.Now()
		var queries sync.WaitGroup
		queries.Go(func() { c.t.Logf("mean time to take a snapshot: %v", c.measureSnapshots(secondCount*time.Second)) })
		forEachWorker(func(index int, worker *testWorker) {
			phase := time.Duration(rand.New(rand.NewPCG(uint64(index), 0)).Int64N(int64(time.Second)))
			for second := range secondCount {
				time.Sleep(time.Until(start.Add(phase + time.Duration(second)*time.Second)))
				identity := catalog.NewKeyIdentity(fmt.Sprint(index, "/", second), [16]byte{1})
				worker.appendBatch(extents[index], snapshot.Sequence(second), catalog.BatchSummary{
					Identity:    identity,
					RecordCount: 1_200,
					RawBytes:    100_000,
				})
			}
		})
		queries.Wait()
		c.Network.SetFilter(nil)
		c.t.Logf("per second: sent %d bytes in %d messages, received %d bytes in %d messages",
			sent.bytes.Load()/secondCount, sent.messages.Load()/secondCount, received.bytes.Load()/secondCount, received.messages.Load()/secondCount)
		require.Less(c.t, float64(max(sent.bytes.Load(), received.bytes.Load()))/secondCount, budgetBytesPerSecond)
		require.Equal(c.t, uint64(workerCount*secondCount*1_200), countRecords(c.acquireView(c.coordinators[0], 0)))
	})
}
