package aggregatescan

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
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestSumsOfWindowsThatDivideLateRowsEqualNaiveEvaluation(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	for seed := range uint64(6) {
		random, nullShare := rand.New(rand.NewPCG(seed, 4)), []float64{0, 0, 0.001}[seed/2]
		batches := scantest.GenerateAccessLog(random, 0, rowCount, []int64{-3000, math.MaxInt64 - 1<<40}[seed%2], nullShare)
		slice, rows := segmenttest.Build(t, batches, scantest.GetAccessLogOptions(schema.KeyOrder)).SliceAll(), segmenttest.ListRows(batches)
		for range 4 {
			bound := value.NewIntKey(-(rowCount/2 + random.Int64N(rowCount)) * calendar.Second)
			for index, filter := range []plan.Predicate{scantest.NewRangePredicate(scantest.TimeColumn, "", bound), scantest.NewRangePredicate(scantest.TimeColumn, bound, "")} {
				groupBy, matches := []plan.GroupKey{{Column: []plan.Column{scantest.CustomerColumn, scantest.StatusColumn}[random.IntN(2)]}}, scantest.CompileReference(filter)
				c := scantest.Case{Input: scan.Input{Slices: []segment.Slice{slice}, Filter: &filter}}
				c.Rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
				scantest.CheckSums(t, c, Aggregate, groupBy)

				sum := []plan.Aggregate{{Function: plan.Sum, Column: scantest.SizeColumn}}
				partial, err := maybeAggregateLateRows(t.Context(), rowfilter.Compile(t.Context(), slice, &filter), groupBy, sum, nil)
				require.NoError(t, err)
				// A window without an end rejects the NULL times too, which are not late.
				require.Equal(t, index == 0 || nullShare == 0, partial != nil, "seed %d, filter %+v", seed, filter)
			}
		}
	}
}
