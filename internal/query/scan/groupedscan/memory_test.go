package groupedscan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

func TestMoreThreadsDoNotMakeASearchExceedItsMemory(t *testing.T) {
	const threadCount = 8
	parts := slices.Repeat([]segment.Slice{scantest.BuildNumberSlice(t, 20_000)}, threadCount)
	clocktest.RunInBubble(t, func(t *testing.T) {
		reservation := memory.NewBudget(10<<20).NewReservation(memory.Query, "the query")
		// The cache has a budget of its own, which is too small to keep a partition.
		input := scan.Input{Slices: parts, Parallelism: threadCount, CacheMemory: memory.NewBudget(1).NewReservation(memory.Query, "the cache")}
		ctx := memory.WithReservation(t.Context(), reservation)
		groups, err := NewGroups(ctx, input, Columns{
			GroupBy: []plan.GroupKey{{Column: scantest.ParityColumn}}, Keys: []plan.GroupKey{{Column: scantest.UniqueColumn}, {Column: scantest.ParityColumn}}, Weight: scantest.UniqueColumn,
		})
		require.NoError(t, err)
		defer groups.Close()
		require.NoError(t, groups.WithContext(ctx).ScanParts(false, func(int, grouped.Part) error {
			time.Sleep(time.Second) // The simulated clock advances only once all threads have started or are waiting.
			return nil
		}))
	})
}

func TestTheSelectedRowsOfAScanAreReserved(t *testing.T) {
	const rowCount, partCount = 20_000, 100
	isEven := &plan.Predicate{Operator: plan.InIntervals, Column: scantest.ParityColumn, Intervals: []plan.Interval{plan.NewPointInterval(value.Bigint, value.NewInt(0).Key)}}
	input := scan.Input{
		Slices: slices.Repeat([]segment.Slice{scantest.BuildNumberSlice(t, rowCount)}, partCount), Filter: isEven,
		CacheMemory: memory.NewBudget(1<<30).NewReservation(memory.Query, "the cache"),
	}
	groups, err := NewGroups(t.Context(), input, Columns{GroupBy: []plan.GroupKey{{Column: scantest.ParityColumn}}, Column: scantest.UniqueColumn})
	require.NoError(t, err)
	defer groups.Close()
	require.GreaterOrEqual(t, input.CacheMemory.GetBytes(), int64(partCount*rowCount/8))
}
