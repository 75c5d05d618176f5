package dispatch_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestPartitionThatLeavesNoDriverAllShardsIsAnOutage(t *testing.T) {
	for timeout := 3 * time.Second; timeout < 12*time.Second; timeout += time.Second / 2 {
		t.Run(timeout.String(), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newFilledCluster(t, 10)
				firstZone := []string{"w0", "w1", "w2", "w3", "w4"}
				c.network.Partition(firstZone, c.listOtherWorkers(firstZone...))
				for queryIndex := range 3 {
					startTime := time.Now()
					err := c.runWithTimeout(modeQuery, "", timeout)
					require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "query %d: %v", queryIndex, err)
					require.Less(t, time.Since(startTime), timeout+time.Second)
				}
			})
		})
	}
}

func TestPartitionIsAnOutageIfTheReplyOfTheDriverIsLate(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault  func(*testCluster)
		expectedCode errcode.Code
	}{
		"no worker has all shards": {func(c *testCluster) { c.partitionHalves() }, errcode.ShardUnavailable},
		"isolated driver": {func(c *testCluster) {
			name := c.findDriver()
			c.network.Partition([]string{name}, c.listOtherWorkers(name))
		}, errcode.Timeout},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newFilledCluster(t, 12)
				test.injectFault(c)
				c.delayDriverReplies()
				c.requireErrorWithin(3*time.Second, 4*time.Second, test.expectedCode)
			})
		})
	}
}

// delayDriverReplies makes the reply of a driver that has timed out arrive after the deadline of the query.
func (c *testCluster) delayDriverReplies() {
	c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
		if message.Method == driver.Run.Method && message.IsReply {
			verdict.Delay = 200 * time.Millisecond
		}
		return verdict
	})
}

func TestPartitionThatTheSampleMissesIsAnOutageDespiteALateReply(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, unsampled := newFilledCluster(t, 12), []string{"w10", "w11"}
		c.network.Partition(unsampled, c.listOtherWorkers(unsampled...))
		c.delayDriverReplies()
		err := c.runWithTimeout(modeQuery, "", 3*time.Second)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
	})
}

// delayAcrossZones delays each request between zone and the other workers by delay, and the reply of a driver by replyDelay.
func (c *testCluster) delayAcrossZones(zone []string, delay, replyDelay time.Duration) {
	c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
		if message.Method == driver.Run.Method && message.IsReply {
			verdict.Delay = replyDelay
		} else if !message.IsReply && message.From != "c0" && message.To != "c0" && slices.Contains(zone, message.From) != slices.Contains(zone, message.To) {
			verdict.Delay = delay
		}
		return verdict
	})
}

func TestSlowLinkThatTheSampleMissesIsNoOutageDespiteALateReply(t *testing.T) {
	for delay := 200 * time.Millisecond; delay < 2*time.Second; delay += 400 * time.Millisecond {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newFilledCluster(t, 12)
			c.startWorkerWithStore(10, blockingStore{})
			c.startWorkerWithStore(11, blockingStore{})
			c.delayAcrossZones([]string{"w10", "w11"}, delay, 200*time.Millisecond)
			c.requireErrorWithin(3*time.Second, 4*time.Second, errcode.Timeout)
		})
	}
}

// Until 1.5 s, when the error is due, no node can tell this link from the partition of TestPartitionIsAnOutageForShortQueriesOnceItHasOutlastedASlowLink.
func TestSlowLinkBetweenZonesIsNoOutageForAShortQuery(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 10)
		c.delayAcrossZones([]string{"w0", "w2", "w4", "w6", "w7"}, 1600*time.Millisecond, 0)
		c.requireErrorWithin(time.Second/2, 3*time.Second/2, errcode.Timeout)
		c.requireExact(modeQuery)
	})
}

func TestPartitionThatTheSampleMissesIsAnOutageForConcurrentQueries(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, unsampled := newFilledCluster(t, 300), []string{"w298", "w299"}
		c.network.Partition(unsampled, c.listOtherWorkers(unsampled...))
		c.delayDriverReplies()
		var queries sync.WaitGroup
		for range 3 {
			queries.Go(func() {
				startTime := time.Now()
				assert.ErrorContains(t, c.runWithTimeout(modeQuery, "", 3*time.Second), "no copy of shards [shard298]")
				assert.Less(t, time.Since(startTime), 4*time.Second)
			})
		}
		queries.Wait()
	})
}

// findTimeoutInPartition returns the first timeout of 200 queries that is not within initialTime of the first, or nil.
// The partition separates the even
// workers from the odd ones, so all extents span it, except one on each side near the end of the manifest.
func findTimeoutInPartition(t *testing.T, workerCount int, timeout, initialTime time.Duration) error {
	c := newFilledCluster(t, workerCount)
	firstZone := []string{c.roster.Workers[workerCount-3].Peer.Name}
	for index := 0; index <= workerCount-4; index += 2 {
		firstZone = append(firstZone, c.roster.Workers[index].Peer.Name)
	}
	c.network.Partition(firstZone, c.listOtherWorkers(firstZone...))
	partitionTime := time.Now()
	for range 200 {
		startTime := time.Now()
		err := c.runWithTimeout(modeQuery, "", timeout)
		require.Less(t, time.Since(startTime), timeout+time.Second)
		if errcode.Get(err) != errcode.Timeout {
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		} else if startTime.Sub(partitionTime) >= initialTime {
			return err
		}
	}
	return nil
}

func TestPartitionIsAnOutageBeforeTheDriverHasTriedBothReplicas(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		require.NoError(t, findTimeoutInPartition(t, 10, 3*time.Second, 0))
	})
}

func TestPartitionIsAnOutageBeforeAnyWorkerIsSilent(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "did not finish before its timeout", findTimeoutInPartition(t, 10, time.Second/2, 0))
	})
}

func TestPartitionIsAnOutageForShortQueriesOnceItHasOutlastedASlowLink(t *testing.T) {
	for _, timeout := range []time.Duration{50 * time.Millisecond, time.Second / 2, 2 * time.Second} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			require.NoError(t, findTimeoutInPartition(t, 10, timeout, liveness.FailureAge+timeout), "timeout %s", timeout)
		})
	}
}

func TestPartitionThatTheSampleMissesIsAnOutageIfItContainsTheDriver(t *testing.T) {
	for numerator := range uint64(16) { // These plans have different drivers.
		clocktest.RunInBubble(t, func(t *testing.T) {
			c, unsampled := newFilledCluster(t, 12), []string{"w3", "w5", "w6"}
			c.network.Partition(unsampled, c.listOtherWorkers(unsampled...))
			c.delayDriverReplies()
			aggregate := plan.Aggregate{Function: plan.Percentile, Column: getColumn(1), Fraction: plan.Fraction{Numerator: numerator, Denominator: 100}}
			err := c.runWithTimeout(&plan.Query{Aggregates: []plan.Aggregate{aggregate}}, "", 3*time.Second)
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "percentile %d: %v", numerator, err)
		})
	}
}
