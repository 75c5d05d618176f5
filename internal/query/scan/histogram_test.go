package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// The selectivity and the pivot choose how a hashed column is counted: by reading
// the selected rows, or by marking the codes below the pivot or those above it.
func TestHistogramOfHashedNumbersAtEveryPivot(t *testing.T) {
	const rowCount, residueCount, valueSpacing = 600, 100, 1 << 50
	numbers, residues := plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: 1, Type: value.Bigint}, {Column: 2, Type: value.Bigint}}}
	for row := range int64(rowCount) {
		source.Vectors[0].AppendNumber(row * valueSpacing)
		source.Vectors[1].AppendNumber(row % residueCount)
	}
	built, err := segment.Open(segment.Build([]*batch.Batch{source}, segment.Options{}))
	require.NoError(t, err)
	require.True(t, built.GetColumn(numbers.ID).IsHashed())

	for _, selectedResidueCount := range []int64{1, 30, 70, 99} {
		var selected []value.Key
		for row := range int64(rowCount) {
			if row%residueCount < selectedResidueCount {
				selected = append(selected, value.NewIntKey(row*valueSpacing))
			}
		}
		intervals := []plan.Interval{{End: value.NewIntKey(selectedResidueCount)}}
		filter := &plan.Predicate{Operator: plan.InIntervals, Column: residues, Intervals: intervals}
		values, err := NewValues(t.Context(), Input{Slices: []segment.Slice{{Segment: built, EndBatch: 1}}, Filter: filter}, numbers)
		require.NoError(t, err)
		values.budget.limitBytes = 0
		for index := range int64(2 * rowCount) {
			pivot := value.NewIntKey(index * valueSpacing / 2)
			require.Equal(t, []rank.Position{findPosition(selected, pivot)}, values.CountAround([]value.Key{pivot}),
				"selectedResidueCount %d, pivot index %d", selectedResidueCount, index)
		}
		values.Close()
	}
}
