package dispatch_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// blockingStore stands for a scan that outlasts the query.
type blockingStore struct{}

func (blockingStore) Acquire(ctx context.Context, _ []snapshot.BatchRange) (segment.Lease, error) {
	<-ctx.Done()
	return segment.Lease{}, ctx.Err()
}

func TestTimeoutNamesOnlyUnreachableShards(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 12, keyhash.Hasher{})
		for worker := range 12 {
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
		}
		for _, worker := range []int{1, 2} {
			c.network.Crash(c.roster.Workers[worker].Peer.Name)
			c.startWorkerWithStore(worker, blockingStore{})
		}
		_, err := c.run(modeQuery)
		require.Equal(t, errcode.Timeout, errcode.Get(err), "error: %v", err)

		// One copy of shard7 is silent, and the worker with the other answers pings but fails its task.
		c.network.Pause("w7")
		c.network.Crash("w8")
		damaged := sharedStore{}
		for extent, batches := range c.batches {
			damaged[extent] = openDamagedSegment(t, batches)
		}
		c.startWorkerWithStore(8, damaged)
		_, err = c.run(modeQuery)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
		require.ErrorContains(t, err, "[shard7]")
	})
}

func TestTimeoutNamesAnOutageAmongManySlowTasks(t *testing.T) {
	for workerCount, isDown := range map[int]bool{50: false, 100: true, 300: false} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
			for index := range workerCount {
				c.addExtent(index, []*batch.Batch{c.generateUniformBatch(1, 5)}, 1)
				c.startWorkerWithStore(index, blockingStore{})
				if worker := &c.roster.Workers[index]; index >= workerCount-2 {
					c.network.Pause(worker.Peer.Name)
					worker.Down = isDown
				}
			}
			_, err := c.run(modeQuery)
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
			require.ErrorContains(t, err, fmt.Sprintf("[shard%d]", workerCount-2))
		})
	}
}

func TestBusyWorkersGiveATimeoutAndNoOutage(t *testing.T) {
	for _, pingDelay := range []time.Duration{0, 400 * time.Millisecond, 3 * time.Second} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 100, keyhash.Hasher{})
			for index := range c.roster.Workers {
				c.addExtent(index, []*batch.Batch{c.generateUniformBatch(1, 5)}, 1)
				c.startWorkerWithStore(index, blockingStore{})
			}
			c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
				if message.IsReply {
					verdict.Delay = pingDelay
				}
				return verdict
			})
			_, err := c.run(modeQuery)
			require.Equal(t, errcode.Timeout, errcode.Get(err), "error: %v", err)
		})
	}
}

// slowStore stands for a scan of duration.
type slowStore struct {
	sharedStore
	duration  time.Duration
	scanCount *atomic.Int64
}

func (s slowStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	s.scanCount.Add(1)
	if err := clock.Sleep(ctx, s.duration); err != nil {
		return segment.Lease{}, err
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestDriverOfSlowTasksIsReplacedOnlyIfItStops(t *testing.T) {
	const workerCount, scanTime, faultTime, maxDetectionTime = 30, 10 * time.Second, 3 * time.Second, 4 * time.Second
	for name, injectFault := range map[string]func(*simnet.Network, string){"none": nil, "crash": (*simnet.Network).Crash, "pause": (*simnet.Network).Pause} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
			var scanCount, driverCount atomic.Int64
			for index := range workerCount {
				c.addExtent(index, []*batch.Batch{c.generateUniformBatch(1, 5)}, 1)
				c.startWorkerWithStore(index, slowStore{c.store, scanTime, &scanCount})
			}
			c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
				if message.Method == driver.Run.Method && !message.IsReply && driverCount.Add(1) == 1 && injectFault != nil {
					time.AfterFunc(faultTime, func() { injectFault(c.network, message.To) })
				}
				return simnet.Verdict{}
			})
			startTime := time.Now()
			c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Count}}})
			require.Less(t, time.Since(startTime), faultTime+maxDetectionTime+scanTime, name)
			require.LessOrEqual(t, driverCount.Load(), int64(2), name)
			require.LessOrEqual(t, scanCount.Load(), workerCount*driverCount.Load(), name)
			require.Equal(t, injectFault == nil, driverCount.Load() == 1, name)
		})
	}
}

func TestRestartedReplicaAnswersWhileTheOtherIsSilent(t *testing.T) {
	for silent, restarted := range map[string]int{"w1": 2, "w2": 1} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 12, keyhash.Hasher{})
			c.addExtent(1, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
			c.network.Pause(silent)
			c.network.Crash(fmt.Sprint("w", restarted))
			startTime := time.Now()
			time.AfterFunc(5*time.Second, func() { c.startWorker(restarted) })
			c.requireExact(modeQuery)
			require.Less(t, time.Since(startTime), 7*time.Second)
		})
	}
}
