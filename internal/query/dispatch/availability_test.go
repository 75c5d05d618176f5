package dispatch_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// newFilledCluster gives each worker one extent.
func newFilledCluster(t *testing.T, workerCount int) *testCluster {
	c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
	for worker := range workerCount {
		c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
	}
	return c
}

// findDriver returns the worker that drives modeQuery in a healthy cluster.
func (c *testCluster) findDriver() string {
	var name atomic.Value
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		if message.Method == driver.Run.Method && !message.IsReply {
			name.Store(message.To)
		}
		return simnet.Verdict{}
	})
	c.requireExact(modeQuery)
	return name.Load().(string)
}

func (c *testCluster) listOtherWorkers(excluded ...string) (names []string) {
	for _, worker := range c.roster.Workers {
		if !slices.Contains(excluded, worker.Peer.Name) {
			names = append(names, worker.Peer.Name)
		}
	}
	return names
}

func (c *testCluster) runWithTimeout(query *plan.Query, method string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, err := c.dispatcher.Run(ctx, dispatch.Request{Query: query, Manifest: c.manifest, Method: method})
	return err
}

func (c *testCluster) requireExactWithin(maxElapsed time.Duration) {
	startTime := time.Now()
	c.requireExact(modeQuery)
	require.Less(c.t, time.Since(startTime), maxElapsed)
}

func TestDriverThatIsCutOffFromTheWorkersIsReplaced(t *testing.T) {
	for _, workerCount := range []int{4, 12, 300} {
		t.Run(fmt.Sprint(workerCount), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newFilledCluster(t, workerCount)
				name := c.findDriver()
				c.network.Partition([]string{name}, c.listOtherWorkers(name))
				c.requireExactWithin(10 * time.Second)
				c.requireExactWithin(2 * time.Second)
			})
		})
	}
}

func TestDriverThatIsCutOffFromTwoReplicasIsReplaced(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 12, keyhash.Hasher{})
			c.addExtent(1, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
			name, replicas := c.findDriver(), []string{"w1", "w2"}
			c.network.Partition([]string{name}, replicas)
			c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
				return simnet.Verdict{Drop: !isSilent && message.From == name && slices.Contains(replicas, message.To)}
			})
			c.requireExactWithin(12 * time.Second)
			c.requireExactWithin(time.Second)
		})
	}
}

func TestShortQueriesLeaveADriverThatIsCutOff(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 4)
		name := c.findDriver()
		c.network.Partition([]string{name}, c.listOtherWorkers(name))
		err := c.runWithTimeout(modeQuery, "", 3*time.Second)
		require.NotEqual(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
		c.requireExactWithin(2 * time.Second)
	})
}

func TestOutageBlocksNoQueryOnOtherTimes(t *testing.T) {
	shorttest.Skip(t)
	cases := map[string]struct{ downDelay, maxBlockedTime time.Duration }{
		"down before the queries": {0, time.Second / 2},
		"down during the queries": {2 * time.Second, 7 * time.Second},
		"never down":              {time.Hour, 20 * time.Second},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newTestCluster(t, 1, 16, keyhash.Hasher{})
				for index, worker := range []int{1, 5, 9, 13} {
					c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100_000, 1<<30)}, 1)
					c.manifest.Extents[index].MinTime, c.manifest.Extents[index].MaxTime = int64(index/2), int64(index/2)
				}
				marked, downTime := &snapshot.Roster{Workers: slices.Clone(c.roster.Workers)}, time.Now().Add(test.downDelay)
				for _, worker := range []int{1, 2} {
					c.network.Pause(fmt.Sprint("w", worker))
					marked.Workers[worker].Down = true
				}
				c.dispatcher = dispatch.New(dispatch.Config{Transport: c.network.Listen("c1", new(rpc.Mux)), GetRoster: func() *snapshot.Roster {
					if time.Now().Before(downTime) {
						return c.roster
					}
					return marked
				}})
				runExchange := func(recordTime int64, timeout time.Duration) error {
					return c.runWithTimeout(&plan.Query{Window: &plan.Window{Min: recordTime, Max: recordTime}, Aggregates: modeQuery.Aggregates}, "shuffle", timeout)
				}
				var waiting sync.WaitGroup
				defer waiting.Wait()
				for range 30 {
					waiting.Go(func() { assert.ErrorContains(t, runExchange(0, time.Minute), "no copy of shards [shard1]") })
				}
				time.Sleep(test.maxBlockedTime)
				for range 3 {
					require.NoError(t, runExchange(1, time.Second))
					time.Sleep(7 * time.Second)
				}
			})
		})
	}
}

func TestOutageIsNamedAfterAnyTimeout(t *testing.T) {
	for _, workerCount := range []int{2, 4, 40} {
		for timeout := 20 * time.Millisecond; timeout < time.Minute; timeout += timeout / 2 {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newFilledCluster(t, workerCount)
				c.network.Pause("w0")
				c.network.Pause("w1")
				startTime := time.Now()
				err := c.runWithTimeout(modeQuery, "", timeout)
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "%d workers, timeout %s: %v", workerCount, timeout, err)
				require.ErrorContains(t, err, "shard0")
				require.Less(t, time.Since(startTime), timeout+time.Second)
			})
		}
	}
}

func TestIdleCopiesAnswerIfEveryTaskIsSlow(t *testing.T) {
	for _, method := range []string{"", "shuffle"} {
		for _, slowWorkers := range [][]int{{1}, {1, 4, 7}} {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newTestCluster(t, 1, 12, keyhash.Hasher{})
				for _, worker := range slowWorkers {
					c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
					c.startWorkerWithStore(worker, blockingStore{})
				}
				require.NoError(t, c.runWithTimeout(modeQuery, method, 30*time.Second))
			})
		}
	}
}

func TestSlowTasksOfPartnersAreScannedOnceNearTheTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const workerCount = 3
		c := newFilledCluster(t, workerCount)
		var scanCount atomic.Int64
		for worker := range workerCount {
			c.startWorkerWithStore(worker, slowStore{c.store, 25 * time.Second, &scanCount})
		}
		c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Count}}})
		require.EqualValues(t, workerCount, scanCount.Load())
	})
}
