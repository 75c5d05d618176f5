package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestSumsOfWindowsThatDivideLateRowsEqualNaiveEvaluation(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	for seed := range uint64(6) {
		random, nullShare := rand.New(rand.NewPCG(seed, 4)), []float64{0, 0, 0.001}[seed/2]
		batches := generateAccessLog(random, 0, rowCount, []int64{-3000, math.MaxInt64 - 1<<40}[seed%2], nullShare)
		slice, rows := segmenttest.Build(t, batches, getAccessLogOptions(schema.KeyOrder)).SliceAll(), segmenttest.ListRows(batches)
		for range 4 {
			bound := value.NewIntKey(-(rowCount/2 + random.Int64N(rowCount)) * calendar.Second)
			for index, filter := range []plan.Predicate{newRangePredicate(timeColumn, "", bound), newRangePredicate(timeColumn, bound, "")} {
				groupBy, matches := []plan.GroupKey{{Column: []plan.Column{customerColumn, statusColumn}[random.IntN(2)]}}, compileReference(filter)
				c := scanCase{input: Input{Slices: []segment.Slice{slice}, Filter: &filter}}
				c.rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
				checkSums(t, c, groupBy)

				sum := []plan.Aggregate{{Function: plan.Sum, Column: sizeColumn}}
				partial, err := maybeAggregateLateRows(t.Context(), compileFilter(t.Context(), slice, &filter), groupBy, sum, nil)
				require.NoError(t, err)
				// A window without an end rejects the NULL times too, which are not late.
				require.Equal(t, index == 0 || nullShare == 0, partial != nil, "seed %d, filter %+v", seed, filter)
			}
		}
	}
}
