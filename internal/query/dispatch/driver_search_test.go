package dispatch_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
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
			if message.Method == driver.Probe.Method && message.To == "w11" {
				probeCount.Add(1)
			}
			return simnet.Verdict{}
		})
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(c.runWithTimeout(modeQuery, "", 30*time.Second)))
		require.Zero(t, probeCount.Load())
	})
}
