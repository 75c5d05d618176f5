package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestManifestIndexEqualsNaiveScanAcrossChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateExtent := func(id snapshot.ExtentID) *snapshot.Extent {
		minTime := int64(id) - random.Int64N(1<<random.IntN(10))
		return &snapshot.Extent{ID: id, MinTime: minTime, MaxTime: minTime + random.Int64N(20) - 1, RecordCount: random.Uint64N(1000)}
	}
	var extents, known []*snapshot.Extent
	var index manifestIndex
	for id := snapshot.ExtentID(1); id < 2000; {
		extents = slices.Clone(extents)
		for range 1 + random.IntN(20) {
			extents, id = append(extents, generateExtent(id)), id+1
		}
		switch position := random.IntN(len(extents)); random.IntN(4) {
		case 0:
			extents = slices.Delete(extents, position, position+1)
		case 1:
			extents[position] = generateExtent(extents[position].ID)
		case 2:
			known = nil
		}
		index = newManifestIndex(extents, index)
		start := random.Int64N(int64(id))
		window := []*plan.Window{nil, {Min: start, Max: start}, {Min: start, Max: start + 300}}[random.IntN(3)]

		expected, expectedCount, recordCount := []*snapshot.Extent{}, uint64(0), uint64(0)
		for _, extent := range extents {
			expectedCount += extent.RecordCount
			isKnown := slices.ContainsFunc(known, func(other *snapshot.Extent) bool { return other.ID == extent.ID })
			if isKnown || window == nil || extent.MinTime <= window.Max && extent.MaxTime >= window.Min {
				expected = append(expected, extent)
			}
		}
		for _, block := range index {
			recordCount += block.recordCount
		}
		known = index.selectNeededExtents(known, window)
		require.True(t, slices.Equal(expected, known), "window %v before extent %d", window, id)
		require.Equal(t, expectedCount, recordCount)
	}
}
