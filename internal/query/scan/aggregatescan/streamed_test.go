package aggregatescan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/derive"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// drawDecimalBatch returns records whose latencies are decimals of any length and size, and some that are not.
func drawDecimalBatch(random *rand.Rand, hasNonFinite bool) *batch.Batch {
	records := segmenttest.GenerateBatches(random, 1+random.IntN(1200))[0]
	index := slices.IndexFunc(records.Vectors, func(vector batch.Vector) bool { return vector.Type == value.Double })
	if index < 0 {
		return records
	}
	latencies := batch.New(&schema.Table{Columns: segmenttest.Columns}).Vectors[len(segmenttest.Columns)-1]
	limit, divisor := int64(math.Pow10(1+random.IntN(16))), math.Pow10(random.IntN(11))
	for range records.RowCount {
		number := float64(random.Int64N(2*limit)-limit) / divisor
		switch kind := random.IntN(60); {
		case kind == 0:
			latencies.AppendNull()
			continue
		case kind < 10:
			number = number + 0.1 - 0.1
		case kind < 14:
			number = []float64{0, 1e15, 999999999999.999, 1e-9, 1e-30, -1e20, 1.0 / 3}[random.IntN(7)]
		case kind == 14 && hasNonFinite:
			number = []float64{math.NaN(), math.Inf(1)}[random.IntN(2)]
		}
		latencies.AppendNumber(value.EncodeDouble(number))
	}
	records.Vectors[index] = latencies
	return records
}

// There are enough segments for a pool of several tables.
func TestStreamedAggregatesMatchRowByRowEvaluation(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 3))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		var inputSlices []segment.Slice
		var records [][]value.Value
		for range 1 + random.IntN(16) {
			batches := []*batch.Batch{drawDecimalBatch(random, seed == 0)}
			inputSlices = append(inputSlices, segmenttest.BuildSegment(t, random, batches).SliceAll())
			for _, row := range segmenttest.ListRows(batches) {
				records = append(records, row)
			}
		}
		for range 24 {
			condition := pick("size < 500", "customer > 'c2'", "latency > 0", "url IS NULL", "ts >= to_timestamp(1)", "size < 0")
			text := "SELECT " + pick("sum(latency::numeric * latency::numeric)", "sum(latency::numeric)", "sum(latency::numeric * extreme::numeric)",
				"sum(size::numeric * object::numeric)", "stddev(latency)", "regr_sxy(size, latency)") + pick("", " FILTER (WHERE "+condition+")") + ", " +
				pick("count(*)", "count(url)", "sum(size)", "sum(latency)", "min(url)", "max(size)") + " FILTER (WHERE " + condition + ") FROM t" +
				pick("", " WHERE size > 20", " WHERE object % 2 = 0") + pick("", " GROUP BY customer", " GROUP BY date_trunc('second', ts)", " GROUP BY object")
			query := scantest.BindQuery(t, text)
			stored, streamed := SplitDerived(query.Derived, query.Filter, query.GroupBy, query.Aggregates)
			require.False(t, slices.ContainsFunc(stored, func(column plan.DerivedColumn) bool { return !query.Filter.ReadsColumn(column.Column.ID) }), text)
			input, release, err := derive.AddColumns(t.Context(), scan.Input{Slices: inputSlices, Filter: query.Filter, Parallelism: 1 + random.IntN(4)}, stored)
			require.NoError(t, err)
			input.Streaming.Columns = streamed
			table, err := Aggregate(t.Context(), input, query.GroupBy, query.Aggregates)
			require.NoError(t, err, text)
			release()
			rows, err := table.ListRows()
			require.NoError(t, err)
			actual, actualErr := postprocess.Apply(t.Context(), query, rows)
			expected, expectedErr := plantest.Evaluate(query, records)
			require.Equal(t, expectedErr, actualErr, text)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "seed %d: %s", seed, text)
		}
	}
}

func TestAggregateRefusesEarlyOnlyIfAllowed(t *testing.T) {
	query := scantest.BindQuery(t, "SELECT count(*) FROM t GROUP BY ts")
	input := scan.Input{Slices: slices.Repeat(buildDaySlices(t, plan.MaxResultRows*3/5), 2)}
	_, err := Aggregate(t.Context(), input, query.GroupBy, query.Aggregates)
	require.NoError(t, err)
	input.MayRefuseEarly = true
	_, err = Aggregate(t.Context(), input, query.GroupBy, query.Aggregates)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}
