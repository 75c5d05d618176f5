package driver

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

const testDayLength = 86_400_000_000

// generateHistory returns extentsPerDay extents for each day, allocated in random order as a long-lived heap has them.
func generateHistory(random *rand.Rand, dayCount, extentsPerDay int) []*snapshot.Extent {
	extents := make([]*snapshot.Extent, dayCount*extentsPerDay)
	for _, index := range random.Perm(len(extents)) {
		minTime := int64(index/extentsPerDay) * testDayLength
		extents[index] = &snapshot.Extent{
			ID: snapshot.ExtentID(index + 1), Replicas: []snapshot.WorkerID{0, 1}, BatchCount: 1, RecordCount: 1,
			MinTime: minTime, MaxTime: minTime + random.Int64N(testDayLength),
		}
	}
	return extents
}

func TestSelectionEqualsAFullPassAfterAnyChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var known []*snapshot.Extent
	current, extents := new(view), generateHistory(random, 10, 200)
	for range 100 {
		var err error
		current, err = current.apply(NewViewDelta(known, current.digest, extents))
		require.NoError(t, err)
		start := random.Int64N(10 * testDayLength)
		window := &plan.Window{Min: start, Max: start + random.Int64N(testDayLength)}
		expected := slices.DeleteFunc(slices.Clone(current.extents), func(extent *extentView) bool { return !extent.overlaps(window) })
		require.Equal(t, expected, append([]*extentView{}, current.selectExtents(window)...))

		known, extents = extents, slices.Clone(extents)
		index := random.IntN(len(extents))
		grown := *extents[index]
		grown.MaxTime += random.Int64N(5 * testDayLength)
		if extents[index] = &grown; random.IntN(3) == 0 {
			extents = slices.Delete(extents, index, index+1)
		}
	}
}

// BenchmarkViewOfOneDayInSixty is a driver's work on the snapshot of a query during ingest.
func BenchmarkViewOfOneDayInSixty(b *testing.B) {
	const dayCount, workerCount = 60, 1000
	before := generateHistory(rand.New(rand.NewPCG(1, 0)), dayCount, workerCount)
	after := slices.Clone(before)
	for index := len(after) - workerCount; index < len(after); index += 10 {
		grown := *after[index]
		grown.BatchCount, grown.RecordCount, after[index] = 2, 2, &grown
	}
	base, err := new(view).apply(NewViewDelta(nil, 0, before))
	require.NoError(b, err)
	delta, window := NewViewDelta(before, base.digest, after), &plan.Window{Min: (dayCount - 1) * testDayLength, Max: dayCount * testDayLength}
	for b.Loop() {
		next, _ := base.apply(delta)
		next.selectExtents(window)
	}
}
