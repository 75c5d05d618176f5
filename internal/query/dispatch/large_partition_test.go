package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

func TestPartitionIsAnOutageWithMoreThan64ReplicaPairs(t *testing.T) {
	for _, spanningPairCount := range []int{66, 498} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			// The replicas of an extent are a worker and its successor. Only the last two pairs do not span the partition.
			c, firstZone := newTestCluster(t, 1, 2*spanningPairCount+4, keyhash.Hasher{}), []string{fmt.Sprint("w", 2*spanningPairCount+1)}
			for pairIndex := range spanningPairCount + 2 {
				c.addExtent(2*pairIndex, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
				if pairIndex <= spanningPairCount {
					firstZone = append(firstZone, fmt.Sprint("w", 2*pairIndex))
				}
			}
			c.network.Partition(firstZone, c.listOtherWorkers(firstZone...))
			startTime, timeout := time.Now(), 4*time.Second
			err := c.runWithTimeout(modeQuery, "", timeout)
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "%d spanning pairs: %v", spanningPairCount, err)
			require.Less(t, time.Since(startTime), timeout+time.Second)
		})
	}
}

func TestIsolatedDriverOfALargeClusterIsNoOutage(t *testing.T) {
	// With the longer delay, the diagnosis ends before it has reached all pairs.
	for _, messageDelay := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 500, keyhash.Hasher{})
			for worker := range c.roster.Workers {
				c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
			}
			name := c.findDriver()
			c.network.SetFaults(simnet.Faults{MinDelay: messageDelay, MaxDelay: messageDelay})
			c.network.Partition([]string{name}, c.listOtherWorkers(name))
			startTime, timeout := time.Now(), 3*time.Second
			err := c.runWithTimeout(modeQuery, "", timeout)
			require.NotEqual(t, errcode.ShardUnavailable, errcode.Get(err), "delay %s: %v", messageDelay, err)
			require.Less(t, time.Since(startTime), timeout+time.Second)
		})
	}
}
