package service

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestWritersOfALargeClusterShareThePassedWorker(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		for index := range 120 {
			worker := c.addWorker()
			if worker.zone = "a"; index >= 2 {
				worker.zone = "b"
			}
			worker.start()
		}
		healthyWorker := snapshot.WorkerID(119)
		isHealthyWorkerListed := func(writer int, passedWorker *snapshot.WorkerID) bool {
			list, err := c.workers[writer].session.ListProbeTargets(c.t.Context(), 0, passedWorker)
			require.NoError(c.t, err)
			require.EqualValues(c.t, 1_000, list.IntervalMilliseconds)
			return slices.ContainsFunc(list.OtherZones, func(target catalog.Replica) bool { return target.Worker == healthyWorker })
		}
		require.False(c.t, isHealthyWorkerListed(0, nil))
		require.True(c.t, isHealthyWorkerListed(1, &healthyWorker))
		require.True(c.t, isHealthyWorkerListed(0, nil))
		require.False(c.t, isHealthyWorkerListed(2, nil), "the writer is in another zone")
		require.False(c.t, isHealthyWorkerListed(1, new(snapshot.WorkerID(500))), "the report is replaced by one of an unknown worker")
	})
}

func TestProbeRoundsStayWithinTheBudgetOfTheLeader(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const writerCount, secondCount = 1_000, 30
		var writers probingWriters
		requestTimes, requestCount := make([]time.Time, writerCount), 0
		for startTime := time.Now(); time.Since(startTime) < secondCount*time.Second; time.Sleep(100 * time.Millisecond) {
			for writer, requestTime := range requestTimes {
				if !time.Now().Before(requestTime) {
					interval, _ := writers.recordRequest(&catalog.ProbeTargetRequest{Incarnation: catalog.Incarnation{Worker: snapshot.WorkerID(writer)}}, "a")
					requestTimes[writer], requestCount = time.Now().Add(interval), requestCount+1
				}
			}
		}
		require.LessOrEqual(t, requestCount, writerCount+secondCount*maxProbeRoundRate)
		time.Sleep(time.Minute)
		interval, _ := writers.recordRequest(&catalog.ProbeTargetRequest{}, "a")
		require.Equal(t, time.Second, interval)
	})
}

func TestProbeSamplesStayWithinTheBudgetOfTheLeader(t *testing.T) {
	for writerCount, expectedSampleCount := range map[int]int{1: maxSamplesPerRound, 10: 10, 51: 1, 1_000: 1} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			var writers probingWriters
			requireRound := func(sampleIndex uint16, expectedCount int) {
				for writer := range snapshot.WorkerID(writerCount) {
					writers.recordRequest(&catalog.ProbeTargetRequest{Incarnation: catalog.Incarnation{Worker: writer}, SampleIndex: sampleIndex}, "a")
					require.Equal(t, expectedCount, writers.getSampleCount(writer), "%d writers, sample %d", writerCount, sampleIndex)
				}
				time.Sleep(time.Second)
			}
			requireRound(5, 1)
			requireRound(6, expectedSampleCount)
			requireRound(7, 1)
			requireRound(7, 1) // A worker of another zone has passed.
			time.Sleep(time.Minute)
			requireRound(8, 1)
		})
	}
}
