package groupedscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// countKeyRecords returns the number of records of each ranked key in the only group, and the number of parts.
func countKeyRecords(t *testing.T, input scan.Input, queryMemory *memory.Reservation) (recordCounts map[string]int, partCount int) {
	ctx := memory.WithReservation(t.Context(), queryMemory)
	groups, err := NewGroups(ctx, input, Columns{
		Keys: []plan.GroupKey{{Column: scantest.ParityColumn}, {Column: scantest.UniqueColumn}}, Weight: scantest.UniqueColumn,
	})
	require.NoError(t, err)
	defer groups.Close()
	source, recordCounts := groups.WithContext(ctx), map[string]int{}
	for range 2 { // The second pass reads the partitions that the first has kept.
		require.NoError(t, source.ScanParts(false, func(_ int, part grouped.Part) error {
			group, _ := part.FindGroup(nil)
			codes, _ := part.ReadRuns(group)
			part.ScanKeys(codes, func(_ int, key aggregate.GroupKey) { recordCounts[string(key)]++ })
			return nil
		}))
	}
	return recordCounts, source.CountParts()
}

func TestChunksOfASegmentHaveEachSelectedRowOnce(t *testing.T) {
	slices := []segment.Slice{scantest.BuildNumberSlice(t, 20_001)}
	isEven := &plan.Predicate{Operator: plan.InIntervals, Column: scantest.ParityColumn, Intervals: []plan.Interval{plan.NewPointInterval(value.Bigint, value.NewInt(0).Key)}}
	for _, filter := range []*plan.Predicate{nil, isEven} {
		// The smaller cache keeps no selection.
		for _, cacheBytes := range []memory.Size{1, 1 << 30} {
			input := scan.Input{Slices: slices, Filter: filter, Parallelism: 1, CacheMemory: memory.NewBudget(cacheBytes).NewReservation(memory.Query, "the cache")}
			expected, partCount := countKeyRecords(t, input, nil)
			require.Equal(t, 1, partCount)
			actual, partCount := countKeyRecords(t, input, memory.NewBudget(4<<20).NewReservation(memory.Query, "the query"))
			require.Greater(t, partCount, 2)
			require.Equal(t, expected, actual)
		}
	}
}
