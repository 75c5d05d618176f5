package aggregatescan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func generateAggregateQuery(random *rand.Rand) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var keys []string
	for range random.IntN(4) {
		keys = append(keys, pick("customer", "extreme", "url", "object", "latency", "ts",
			"date_trunc('second', ts)", "date_trunc('millisecond', ts)", "date_trunc('day', ts, 'Asia/Kathmandu')",
			"date_bin('0.3 s', ts, '2000-01-01 00:00:00.1')"))
	}
	text := "SELECT " + strings.Join(append(keys, "count(*)"), ", ")
	for range random.IntN(4) {
		if random.IntN(2) == 0 {
			text += ", sum(" + pick("object", "size", "extreme", "latency") + ")"
		} else {
			text += ", " + pick("count", "min", "max") + "(" + segmenttest.Columns[random.IntN(len(segmenttest.Columns))].Name + ")"
		}
	}
	text += " FROM t WHERE " + pick("true", "true", "size > 20", "size < 50", "customer = 'c1'", "extreme <> 7", "url IS NULL",
		fmt.Sprintf("ts >= to_timestamp(%f)", 4*random.Float64()))
	if len(keys) > 0 {
		text += " GROUP BY " + strings.Join(keys, ", ")
	}
	return text
}

func TestAggregateMatchesRowByRowEvaluation(t *testing.T) {
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		inputSlices, rows := segmenttest.BuildSlices(t, random, segmenttest.GenerateBatches(random, []int{3, 700, 6000}[seed%3]))
		var records [][]value.Value
		for _, row := range rows {
			records = append(records, row)
		}
		for range 20 {
			text := generateAggregateQuery(random)
			query := scantest.BindQuery(t, text)
			table, err := Aggregate(t.Context(), scan.Input{Slices: inputSlices, Filter: query.Filter, Parallelism: random.IntN(4)}, query.GroupBy, query.Aggregates)
			require.NoError(t, err)
			groupRows, err := table.ListRows()
			require.NoError(t, err)
			actual, err := postprocess.Apply(t.Context(), query, groupRows)
			require.NoError(t, err)
			expected, err := plantest.Evaluate(query, records)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "seed %d: %s", seed, text)
		}
	}
}

// buildDaySlices returns one day of traffic with Zipfian customers and log-normal sizes.
func buildDaySlices(t testing.TB, rowCount int) []segment.Slice {
	random := rand.New(rand.NewPCG(1, 0))
	records := batch.New(&schema.Table{Columns: segmenttest.Columns})
	records.RowCount, records.Vectors = rowCount, slices.Delete(records.Vectors, 2, 3)
	for row := range int64(rowCount) {
		records.Vectors[0].AppendNumber(row * calendar.Day / int64(rowCount))
		records.Vectors[1].AppendNumber(int64(math.Pow(1e7, random.Float64())))
		records.Vectors[2].AppendNumber(int64(math.Exp(8 + 1.5*random.NormFloat64())))
		records.Vectors[3].AppendText(fmt.Appendf(nil, "c%d", int(math.Pow(200, random.Float64()))))
		records.Vectors[4].AppendNumber([]int64{200, 200, 200, 200, 304, 404}[random.IntN(6)])
		records.Vectors[5].AppendNumber(value.EncodeDouble(float64(random.IntN(5000)) / 1000))
	}
	return []segment.Slice{segmenttest.Build(t, []*batch.Batch{records}, segment.Options{}).SliceAll()}
}

// In a whole segment, the groups of a frequent status or of a long bucket are stored totals less those of the other rows.
func TestStoredTotalsLessExceptionsEqualAScan(t *testing.T) {
	inputSlices := buildDaySlices(t, 40_000)
	for _, keys := range []string{
		"customer, extreme", "extreme, customer", "customer, date_trunc('day', ts, 'America/New_York')", "date_trunc('hour', ts), extreme",
		"extreme, customer, date_bin('23 hours', ts, '1970-01-01')", "url, extreme, customer", "extreme, date_bin('13 hours', ts, '1970-01-01 02:00')",
	} {
		query := scantest.BindQuery(t, "SELECT count(*), sum(size), sum(object), max(size) FROM t GROUP BY "+keys)
		rows := rowfilter.SelectAllRows(inputSlices[0].Segment)
		groups, err := grouping.NewNumbering(rows, query.GroupBy, plan.MaxResultRows)
		require.NoError(t, err)
		require.Positive(t, maybeSplitSegment(t.Context(), groups, rows.Segment).exceptions.MaxRows, keys)
		expected := newAggregation(rows, groups, query.Aggregates, nil)
		require.NoError(t, scanGroups(t.Context(), rows, groups, expected.accumulators))
		actual, err := aggregateGroups(t.Context(), rows, groups, query.Aggregates, nil)
		require.NoError(t, err)
		expectedStates, actualStates := make([]aggregate.State, len(query.Aggregates)), make([]aggregate.State, len(query.Aggregates))
		for group := range uint32(groups.GroupLimit) {
			expected.ReadStates(group, expectedStates)
			actual.ReadStates(group, actualStates)
			require.Equal(t, expectedStates, actualStates, "group %d of %s", group, keys)
		}
	}
}

func TestAggregateLimitsGroups(t *testing.T) {
	query := scantest.BindQuery(t, "SELECT count(*) FROM t GROUP BY ts, customer")
	table, err := Aggregate(t.Context(), scan.Input{Slices: buildDaySlices(t, plan.MaxResultRows)}, query.GroupBy, query.Aggregates)
	require.NoError(t, err)
	rows, err := table.ListRows()
	require.NoError(t, err)
	require.Equal(t, plan.MaxResultRows, len(rows))

	_, err = Aggregate(t.Context(), scan.Input{Slices: buildDaySlices(t, plan.MaxResultRows+1)}, query.GroupBy, query.Aggregates)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func BenchmarkAggregate(b *testing.B) {
	inputSlices := buildDaySlices(b, 1_000_000)
	const fiveMinutes = "date_bin('5 minutes', ts, '2000-01-01')"
	for _, test := range []struct{ name, clauses string }{
		{"unfiltered", ""},
		{"window", "WHERE ts BETWEEN '1970-01-01 03:21' AND '1970-01-01 20:02'"},
		{"customer", "WHERE customer = 'c2'"},
		{"status_67_percent", "WHERE extreme = 200"},
		{"status_17_percent", "WHERE extreme = 404"},
		{"by_customer", "GROUP BY customer"},
		{"by_status", "GROUP BY extreme"},
		{"by_5_minutes", "GROUP BY " + fiveMinutes},
		{"customer_by_5_minutes", "WHERE customer = 'c2' GROUP BY " + fiveMinutes},
		{"by_customer_and_hour", "GROUP BY customer, date_trunc('hour', ts, 'America/New_York')"},
		{"customer_by_object", "WHERE customer = 'c2' GROUP BY object"},
	} {
		query := scantest.BindQuery(b, "SELECT count(*), sum(size) FROM t "+test.clauses)
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				_, err := Aggregate(b.Context(), scan.Input{Slices: inputSlices, Filter: query.Filter}, query.GroupBy, query.Aggregates)
				require.NoError(b, err)
			}
		})
	}
}
