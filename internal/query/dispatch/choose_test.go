package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestDriverCountFollowsTheRateAndOutlastsAPeak(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var rate queryRate
		sendQueries := func(perSecond int, duration time.Duration) (driverCount int) {
			for range perSecond * int(duration.Seconds()) {
				driverCount = rate.countDrivers()
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			return driverCount
		}
		require.Equal(t, 4, sendQueries(100, 2*time.Second))
		require.Equal(t, 16, sendQueries(400, 2*time.Second))
		require.Equal(t, 16, sendQueries(1, driverRetention/2))
		require.Equal(t, 4, sendQueries(1, driverRetention))
		require.Equal(t, maxDriverCount, sendQueries(10_000, time.Second))
	})
}

func TestDriversAreDistinctAndEveryWorkerIsACandidate(t *testing.T) {
	for _, workerCount := range []int{1, 2, 8, 16, 17, 100, 1000} {
		for driverCount := minDriverCount; driverCount <= maxDriverCount; driverCount *= 2 {
			candidates := slices.Collect(scanDriverCandidates(workerCount, driverCount, 12345))
			countDistinct := func(workers []snapshot.WorkerID) int {
				return len(slices.Compact(slices.Sorted(slices.Values(workers))))
			}
			require.Equal(t, workerCount, countDistinct(candidates))
			require.GreaterOrEqual(t, countDistinct(candidates[:driverCount]), min(workerCount, driverCount)*4/5, "%d of %d", driverCount, workerCount)
		}
	}
}
