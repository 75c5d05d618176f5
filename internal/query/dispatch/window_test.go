package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestQueryNeedsExactlyTheExtentsThatOverlapItsWindow(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const extentCount, second = 300, 1_000_000
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		drawRange := func() (int64, int64) {
			offsets, start := []int64{-1, 0, 1, second / 2}, (c.random.Int64N(10)-5)*second
			first, last := start+offsets[c.random.IntN(4)], start+c.random.Int64N(2)*second+offsets[c.random.IntN(4)]
			return min(first, last), max(first, last)
		}
		for index := range extentCount {
			c.addExtent(0, []*batch.Batch{c.generateUniformBatch(1, 5)}, 1)
			c.manifest.Extents[index].MinTime, c.manifest.Extents[index].MaxTime = drawRange()
		}
		lost := c.manifest.Extents[0]
		lost.Replicas, lost.MinTime, lost.MaxTime = nil, second, 2*second+second/2
		for range 200 {
			window, expectedCount := new(plan.Window), int64(0)
			window.Min, window.Max = drawRange()
			for _, extent := range c.manifest.Extents {
				if window.Overlaps(extent.MinTime, extent.MaxTime) {
					expectedCount++
				}
			}
			// Without a filter, the count is the number of extents that the driver selects.
			result, err := c.run(&plan.Query{Window: window, Aggregates: []plan.Aggregate{{Function: plan.Count}}})
			if window.Overlaps(lost.MinTime, lost.MaxTime) {
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "window %+v", window)
				continue
			}
			require.NoError(t, err, "window %+v", window)
			require.Equal(t, [][]value.Value{{value.NewInt(expectedCount)}}, result.Rows, "window %+v", window)
		}
	})
}
