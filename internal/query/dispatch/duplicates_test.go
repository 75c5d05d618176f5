package dispatch_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// newClusterWithDuplicates gives each worker one extent of rawBytes.
func newClusterWithDuplicates(t *testing.T, workerCount int, mode collective.DuplicateMode, rawBytes uint64) *testCluster {
	c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
	c.network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
	c.duplicateMode = mode
	for worker := range workerCount {
		c.startWorker(worker)
		c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100, 3)}, 1)
		c.manifest.Extents[worker].RawBytes = rawBytes
	}
	return c
}

func countDuplicates(result *dispatch.Result) (count uint64) {
	for _, round := range result.Stats.Rounds {
		count += round.Duplicates
	}
	return count
}

func TestDuplicatesAreReportedAndNeedARawSizeFarAboveTheirBytes(t *testing.T) {
	for rawBytes, hasDuplicates := range map[uint64]bool{100_000: false, 10e9: true} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			result := newClusterWithDuplicates(t, 12, collective.TiedDuplicates, rawBytes).requireExact(modeQuery)
			require.Equal(t, hasDuplicates, countDuplicates(result) > 0, "rawBytes=%d", rawBytes)
		})
	}
}

func TestOvertakenWorkerCostsNoCollectionAndStopsDriving(t *testing.T) {
	const methodServe, methodCollectTraffic = 96, 102
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newClusterWithDuplicates(t, 4, collective.LateDuplicates, 10e9)
		var collectionCount, drivenCount atomic.Int64
		c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
			switch {
			case message.Method == methodCollectTraffic:
				collectionCount.Add(1)
			case message.Method == driver.Run.Method && message.To == "w2":
				drivenCount.Add(1)
			case message.Method == methodServe && message.IsReply && message.From == "w2":
				verdict.Delay = 15 * time.Millisecond
			}
			return verdict
		})
		runQueries := func() (duplicateCount uint64) {
			for range 30 {
				duplicateCount += countDuplicates(c.requireExact(generateQuery(c.random)))
			}
			return duplicateCount
		}
		require.Positive(t, runQueries())
		drivenCount.Store(0)
		require.Positive(t, runQueries(), "the worker keeps its tasks")
		require.Zero(t, drivenCount.Load())
		require.Zero(t, collectionCount.Load())
	})
}

func TestSilentAggregatorIsAskedForItsBytesOnce(t *testing.T) {
	const workerCount, methodServe, methodCollectTraffic = 25, 96, 102
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newClusterWithDuplicates(t, workerCount, collective.LateDuplicates, 10e9)
		var names sync.Map
		var sentBytes, requestCount atomic.Uint64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			driverName, _ := names.LoadOrStore("driver", message.To)
			if message.Method == methodServe && !message.IsReply && message.From != driverName {
				names.LoadOrStore("aggregator", message.From)
			}
			aggregatorName, _ := names.Load("aggregator")
			if message.Method == methodCollectTraffic && message.To == aggregatorName {
				requestCount.Add(1)
			}
			if message.IsReply && message.From == aggregatorName {
				return simnet.Verdict{Delay: time.Minute}
			}
			sentBytes.Add(uint64(simnet.FrameBytes + len(message.Payload)))
			return simnet.Verdict{}
		})
		stats := c.requireExact(modeQuery).Stats
		require.EqualValues(t, 1, requestCount.Load())
		// The filter sees neither cancellations nor the texts of errors.
		require.GreaterOrEqual(t, stats.NetworkBytes, sentBytes.Load())
		require.InEpsilon(t, sentBytes.Load(), stats.NetworkBytes, 0.01)
	})
}
