package scan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

var parityColumn, uniqueColumn = plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}

// buildNumberSlice returns the numbers below rowCount in uniqueColumn, and their lowest bits in parityColumn.
func buildNumberSlice(t *testing.T, rowCount int) segment.Slice {
	rows := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: parityColumn.ID, Type: value.Bigint}, {Column: uniqueColumn.ID, Type: value.Bigint}}}
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(rowCount) {
		rows.Vectors[0].AppendNumber(int64(number % 2))
		rows.Vectors[1].AppendNumber(int64(number))
	}
	return segmenttest.Build(t, []*batch.Batch{rows}, segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: uniqueColumn.ID}}).SliceAll()
}

func TestMoreThreadsDoNotMakeASearchExceedItsMemory(t *testing.T) {
	const threadCount = 8
	parts := slices.Repeat([]segment.Slice{buildNumberSlice(t, 20_000)}, threadCount)
	clocktest.RunInBubble(t, func(t *testing.T) {
		reservation := memory.NewBudget(10<<20).NewReservation(memory.Query, "the query")
		// The cache has a budget of its own, which is too small to keep a partition.
		input := Input{Slices: parts, Parallelism: threadCount, CacheMemory: memory.NewBudget(1).NewReservation(memory.Query, "the cache")}
		ctx := memory.WithReservation(t.Context(), reservation)
		scan, err := NewGrouped(ctx, input, GroupedColumns{
			GroupBy: []plan.GroupKey{{Column: parityColumn}}, Keys: []plan.GroupKey{{Column: uniqueColumn}, {Column: parityColumn}}, Weight: uniqueColumn,
		})
		require.NoError(t, err)
		defer scan.Close()
		require.NoError(t, scan.WithContext(ctx).ScanParts(false, func(int, grouped.Part) error {
			time.Sleep(time.Second) // The simulated clock advances only once all threads have started or are waiting.
			return nil
		}))
	})
}

func TestTheSelectedRowsOfAScanAreReserved(t *testing.T) {
	const rowCount, partCount = 20_000, 100
	isEven := &plan.Predicate{Operator: plan.InIntervals, Column: parityColumn, Intervals: []plan.Interval{plan.NewPointInterval(value.Bigint, value.NewInt(0).Key)}}
	input := Input{
		Slices: slices.Repeat([]segment.Slice{buildNumberSlice(t, rowCount)}, partCount), Filter: isEven,
		CacheMemory: memory.NewBudget(1<<30).NewReservation(memory.Query, "the cache"),
	}
	scan, err := NewGrouped(t.Context(), input, GroupedColumns{GroupBy: []plan.GroupKey{{Column: parityColumn}}, Column: uniqueColumn})
	require.NoError(t, err)
	defer scan.Close()
	require.GreaterOrEqual(t, input.CacheMemory.GetBytes(), int64(partCount*rowCount/8))
}
