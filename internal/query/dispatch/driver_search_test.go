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

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestDisconnectedZoneWithAllDriversDoesNotFailAQuery(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, zone := newFilledCluster(t, 12), []string{"w0", "w3", "w6", "w9"}
		c.network.Partition(zone, c.listOtherWorkers(zone...))
		c.requireExactWithin(6 * time.Second)
		for numerator := range uint64(8) { // These plans have different drivers.
			aggregate := plan.Aggregate{Function: plan.Percentile, Column: getColumn(1), Fraction: plan.Fraction{Numerator: numerator, Denominator: 100}}
			require.NoError(t, c.runWithTimeout(&plan.Query{Aggregates: []plan.Aggregate{aggregate}}, "", 2*time.Second))
		}
	})
}

// partitionHalves separates the lower half of the workers from the upper half. The workers in bridges keep all their links.
func (c *testCluster) partitionHalves(bridges ...string) {
	names := c.listOtherWorkers(bridges...)
	c.network.Partition(names[:len(names)/2], names[len(names)/2:])
}

func TestWorkerThatBridgesAPartitionBecomesTheDriver(t *testing.T) {
	for _, test := range []struct{ workerCount, bridge int }{{12, 1}, {12, 5}, {12, 11}, {40, 17}, {300, 140}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newFilledCluster(t, test.workerCount)
				c.partitionHalves(fmt.Sprint("w", test.bridge))
				c.requireExactWithin(10 * time.Second)
				c.requireExactWithin(4 * time.Second)
			})
		})
	}
}

func TestBridgingDriverAvoidsAggregatorsThatMissTheirLeaves(t *testing.T) {
	for _, workerCount := range []int{12, 40} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newFilledCluster(t, workerCount)
			names := c.listOtherWorkers("w5")
			c.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			c.network.Partition(names[:workerCount/2], names[workerCount/2:])
			c.requireExactWithin(10 * time.Second)
			c.requireExactWithin(time.Second)
		})
	}
}

func TestShortQueriesFindTheWorkerThatBridgesAPartition(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.partitionHalves("w11")
		for queryIndex := range 10 {
			if err := c.runWithTimeout(modeQuery, "", 4*time.Second); queryIndex >= 3 {
				require.NoError(t, err, "query %d", queryIndex)
			}
		}
	})
}

func TestConcurrentQueriesReportAPartitionWithoutABridge(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.partitionHalves()
		var queries sync.WaitGroup
		for range 8 {
			queries.Go(func() {
				assert.Equal(t, errcode.ShardUnavailable, errcode.Get(c.runWithTimeout(modeQuery, "", 20*time.Second)))
			})
			queries.Go(func() { assert.NoError(t, c.runWithTimeout(modeQuery, "", 30*time.Second)) })
		}
		time.AfterFunc(25*time.Second, c.network.Heal)
		queries.Wait()
	})
}

func TestPausedReplicasStartNoDriverSearch(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.network.Pause("w1")
		c.network.Pause("w2")
		var probeCount atomic.Int64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == driver.PingPeers.Method && message.To == "w11" {
				probeCount.Add(1)
			}
			return simnet.Verdict{}
		})
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(c.runWithTimeout(modeQuery, "", 30*time.Second)))
		require.Zero(t, probeCount.Load())
	})
}

func TestRejectedConnectionsStartADriverSearch(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, zone := newFilledCluster(t, 12), []string{"w0", "w3", "w6", "w9"}
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			isBetweenWorkers := message.From != "c0" && message.To != "c0"
			return simnet.Verdict{Drop: isBetweenWorkers && slices.Contains(zone, message.From) != slices.Contains(zone, message.To)}
		})
		c.requireExactWithin(2 * time.Second)
	})
}

// startUnanswerableQueries partitions c into halves and starts queryCount queries that need both. They run until stopQueries.
func (c *testCluster) startUnanswerableQueries(queryCount int, onState func(dispatch.State)) (stopQueries func()) {
	c.partitionHalves()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Hour)
	request := dispatch.Request{Query: modeQuery, Manifest: c.manifest, OnState: onState}
	var queries sync.WaitGroup
	for range queryCount {
		queries.Go(func() {
			_, err := c.dispatcher.Run(ctx, request)
			assert.ErrorIs(c.t, err, context.Canceled)
		})
		require.NoError(c.t, clock.Sleep(ctx, 170*time.Millisecond))
	}
	return func() {
		cancel()
		queries.Wait()
	}
}

func TestQueriesThatNeedBothSidesOfAPartitionTakeNoSlots(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		var tryCount atomic.Int64
		defer c.startUnanswerableQueries(24, func(state dispatch.State) {
			if state == dispatch.Running {
				tryCount.Add(1)
			}
		})()
		require.NoError(t, clock.Sleep(t.Context(), 15*time.Second))
		tryCount.Store(0)
		extents := c.manifest.Extents[:6]
		c.manifest = new(snapshot.Manifest)
		for _, original := range extents { // The other queries read extents with a copy on each side.
			extent := *original
			extent.Replicas = []snapshot.WorkerID{extent.Replicas[0], extent.Replicas[0] + 6}
			c.manifest.Extents = append(c.manifest.Extents, &extent)
		}
		for range 10 {
			require.NoError(t, clock.Sleep(t.Context(), 10*time.Second))
			c.requireExactWithin(3 * time.Second)
		}
		require.Zero(t, tryCount.Load())
	})
}

func TestUnanswerableQueriesDoNotDelayAnotherDriverSearch(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		defer c.startUnanswerableQueries(40, nil)()
		require.NoError(t, clock.Sleep(t.Context(), 30*time.Second))
		c.network.Partition([]string{"w6", "w9"}, []string{"w7", "w8"})
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[7:8]} // None of the four drivers reaches this extent.
		c.requireExactWithin(10 * time.Second)
	})
}

func TestFailedDriverSearchIsRepeated(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.partitionHalves()
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(c.runWithTimeout(modeQuery, "", 20*time.Second)))
		c.network.Heal()
		c.partitionHalves("w11")
		c.requireExactWithin(10 * time.Second)
	})
}

func TestPausedDriverIsReplacedAfterAHealedPartition(t *testing.T) {
	for driverIndex := range 4 {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newFilledCluster(t, 12)
			c.partitionHalves()
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(c.runWithTimeout(modeQuery, "", 20*time.Second)))
			c.network.Heal()
			time.Sleep(10 * time.Second)
			c.network.Pause(c.roster.Workers[driverIndex].Peer.Name)
			require.NoError(t, c.runWithTimeout(modeQuery, "", 2*time.Second), "worker %d was not replaced", driverIndex)
		})
	}
}

func TestSlowProbeSourceIsNoOutageIfTheCoordinatorMissesTheReplicas(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, replicas := newFilledCluster(t, 12), []string{"w1", "w2"}
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[1:2]}
		c.network.Partition(replicas, append(c.listOtherWorkers(replicas...), "c0"))
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(c.runWithTimeout(modeQuery, "", 20*time.Second)))
		c.network.Heal()
		c.network.Partition(replicas, []string{"c0"})
		time.Sleep(10 * time.Second)
		c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
			if message.To == "c0" {
				verdict.Delay = 2500 * time.Millisecond
			}
			return verdict
		})
		c.requireExact(modeQuery)
	})
}
