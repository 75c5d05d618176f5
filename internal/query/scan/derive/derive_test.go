package derive_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/derive"
	"github.com/shardstat/shardstat/internal/query/scan/recordscan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func generateDerivedQuery(random *rand.Rand) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	key := func() string {
		return pick("left(url, 3)", "customer || '/' || size % 3", "coalesce(url, customer)", "size / 10", "object % 7 + size", "extract(minute FROM ts)",
			"CASE WHEN latency < 0.5 THEN 'a' WHEN latency IS NULL THEN 'b' END", "round(size / 7.0, 1)", "size > object", "size * 8 / (latency + 1)", "latency > size", "split_part(url, '1', 1)", "reverse(url)",
			"floor(log(size + 1))", "width_bucket(latency, 2, 0.1, 5)", "(7 - object) / 40 * 3", "ceil(log(2, size + 1))", "round(latency::numeric, 1)",
			"customer", "ts", "latency")
	}
	// The last conditions fail unless they are evaluated only for the rows that the one before has left.
	source := " FROM t WHERE " + pick("true", "true", "size > 20", "customer = 'c1'", "url IS NULL", "url ILIKE '%1%' OR size = 3", "size < 0",
		"size <> 5 AND 100 / (size - 5) < 9", "size % 4 <> 0 AND object / (size % 4) > 1 AND customer ~ '[12]'")
	if random.IntN(20) == 0 { // The search for the steps also meets sizes that are not selected, for which the expression fails.
		return "SELECT floor(sqrt(600 - size) / 9), floor(ln(size - 30)), count(*) FROM t WHERE size BETWEEN 31 AND 600 GROUP BY 1, 2"
	}
	if random.IntN(2) == 0 {
		aggregate := pick("sum(size % 5)", "sum(size / 8.0)", "max(reverse(url))", "count(*) FILTER (WHERE size < 9)", "sum(object) FILTER (WHERE customer > 'c2')")
		return "SELECT " + key() + ", count(*), " + aggregate + source + " GROUP BY 1"
	}
	var order []string
	for range random.IntN(3) {
		order = append(order, key()+pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
	}
	return "SELECT " + pick("*", "customer", "url, size") + source + strings.TrimSuffix(" ORDER BY "+strings.Join(order, ", "), " ORDER BY ") +
		pick(" LIMIT 1", " LIMIT 7", " LIMIT 300 OFFSET 5", "")
}

func scanSourceRows(ctx context.Context, query *plan.Query, input scan.Input) ([][]value.Value, error) {
	return scanSourceRowsWithSpiller(ctx, query, input, nil)
}

func scanSourceRowsWithSpiller(ctx context.Context, query *plan.Query, input scan.Input, spiller *scan.Spiller) ([][]value.Value, error) {
	input.Spiller = spiller
	input, release, err := derive.AddColumns(ctx, input, query.Derived)
	defer release()
	if err != nil {
		return nil, err
	}
	if query.Records != nil {
		list, err := recordscan.Select(ctx, input, query.Records)
		if err != nil {
			return nil, err
		}
		return list.ListSourceRows(), nil
	}
	table, err := aggregatescan.Aggregate(ctx, input, query.GroupBy, query.Aggregates)
	if err != nil {
		return nil, err
	}
	return table.ListRows()
}

func TestDerivedColumnsAndRecordsMatchRowByRowEvaluation(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		rowCount, queryCount := []int{3, 700, 3000}[seed%3], 40
		if seed == 0 { // These rows span several pages and chunks of evaluations.
			rowCount, queryCount = 3*derive.EvaluationsPerChunk, 6
		}
		inputSlices, rows := segmenttest.BuildSlices(t, random, segmenttest.GenerateBatches(random, rowCount))
		var records [][]value.Value
		for _, row := range rows {
			records = append(records, row)
		}
		for range queryCount {
			text := generateDerivedQuery(random)
			query := scantest.BindQuery(t, text)
			sourceRows, err := scanSourceRows(t.Context(), query, scan.Input{Slices: inputSlices, Filter: query.Filter, Parallelism: random.IntN(4)})
			require.NoError(t, err, "seed %d: %s", seed, text)
			actual, err := postprocess.Apply(t.Context(), query, sourceRows)
			require.NoError(t, err)
			expected, err := plantest.Evaluate(query, records)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "seed %d: %s", seed, text)
		}
	}
}

func TestDerivedColumnStaysWithinTheBudget(t *testing.T) {
	source := segmenttest.Build(t, segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 1)), 2000), segment.Options{})
	reservation := memory.NewBudget(64<<20).NewReservation(memory.Query, "the test")
	defer reservation.Release()
	query := scantest.BindQuery(t, "SELECT max(repeat(ts::text, 10000)) FROM t")
	_, err := scanSourceRows(memory.WithReservation(t.Context(), reservation), query, scan.Input{Slices: []segment.Slice{source.SliceAll()}})
	require.Equal(t, errcode.TooLarge, errcode.Get(err), err)
}

func TestMissingDerivedColumnIsAnError(t *testing.T) {
	source := segmenttest.Build(t, segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 1)), 10), segment.Options{})
	query := scantest.BindQuery(t, "SELECT sum(size % 5) FROM t")
	_, err := aggregatescan.Aggregate(t.Context(), scan.Input{Slices: []segment.Slice{source.SliceAll()}}, nil, query.Aggregates)
	require.ErrorContains(t, err, "does not define")
}
