package driver

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestResultCacheStaysWithinItsShareOfTheBudget(t *testing.T) {
	random, budget := rand.New(rand.NewPCG(1, 2)), memory.NewBudget(16<<20)
	cache, base := newResultCache(budget), new(checkpoint)
	for index := range 5000 {
		if index%100 == 0 {
			base = &checkpoint{view: &view{extents: make([]*extentView, random.IntN(1000))}}
		}
		result := &cachedResult{key: fmt.Sprint(random.IntN(1000)), checkpoint: base, partial: make([]byte, random.IntN(10_000))}
		cache.maybePutResult(result)
		found, _ := cache.findResult([]byte(result.key), 0)
		require.Same(t, result, found)

		expectedBytes, checkpoints := int64(0), map[*checkpoint]bool{}
		for _, element := range cache.elements {
			kept := element.Value.(*cachedResult)
			if expectedBytes += kept.countBytes(); !checkpoints[kept.checkpoint] {
				expectedBytes, checkpoints[kept.checkpoint] = expectedBytes+kept.checkpoint.countBytes(), true
			}
		}
		require.Equal(t, expectedBytes, budget.GetReservedBytes(memory.ResultCache))
		require.LessOrEqual(t, expectedBytes, budget.GetMaxReservationBytes(memory.ResultCache))
	}
	cache.maybePutResult(&cachedResult{key: "large", checkpoint: base, partial: make([]byte, 1<<20)})
	require.NotContains(t, cache.elements, "large")
}

func TestOnlyHitsLetNewQueriesKeepTheirResults(t *testing.T) {
	cache := newResultCache(nil)
	mayRepeat := func(key string, shape uint8) bool {
		_, mayRepeat := cache.findResult([]byte(key), shape)
		return mayRepeat
	}
	require.False(t, mayRepeat("a", 1))
	require.True(t, mayRepeat("a", 1))
	require.False(t, mayRepeat("b", 1))
	cache.maybePutResult(&cachedResult{key: "a", checkpoint: &checkpoint{view: new(view)}})
	require.True(t, mayRepeat("a", 1))
	require.False(t, mayRepeat("c", 2))
	for index := range creditPerHit + 1 {
		require.Equal(t, index < creditPerHit, mayRepeat(fmt.Sprint(index), 1))
	}
}

func TestMiddlesOfDashboardsMoveOnceAnHourAndAtDifferentTimes(t *testing.T) {
	random, moveCounts := rand.New(rand.NewPCG(1, 2)), map[int64]int{}
	const dashboardCount = 600
	for range dashboardCount {
		seed, previous := random.Uint32(), plan.Window{}
		for minute := range int64(61) {
			now := 100*calendar.Day + minute*calendar.Minute + 1
			window := plan.Window{Min: now - calendar.Day, Max: now}
			middle, isFound := findMiddle(window, now, seed)
			require.True(t, isFound)
			require.True(t, window.Min <= middle.Min && middle.Max <= window.Max && middle.Max-middle.Min >= 21*calendar.Hour)
			if minute > 0 && middle != previous {
				moveCounts[minute]++
			}
			previous = middle
		}
	}
	totalCount := 0
	for _, count := range moveCounts {
		require.Less(t, count, dashboardCount/10)
		totalCount += count
	}
	require.Equal(t, dashboardCount, totalCount)
}
