package derive_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// The texts have 30 MB, and the budget has 16 MiB for queries.
func TestDerivedColumnLargerThanTheBudgetIsSplitAndSpilled(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	batches := segmenttest.GenerateBatches(random, 1500)
	for range 19 {
		batches = append(batches, segmenttest.GenerateBatches(random, 1500)...)
	}
	var records [][]value.Value
	for _, row := range segmenttest.ListRows(batches) {
		records = append(records, row)
	}
	source := segmenttest.Build(t, batches, segment.Options{})
	const key = "repeat(md5(concat(ts, size, object)), 32)"
	for _, text := range []string{
		"SELECT customer, count(*), min(" + key + "), max(" + key + ") FROM t GROUP BY 1",
		"SELECT size, object FROM t WHERE size + object > 3 ORDER BY " + key + " LIMIT 20",
	} {
		budget, store, query := memory.NewBudget(64<<20), new(scantest.CountingScratchStore), scantest.BindQuery(t, text)
		reservation := budget.NewReservation(memory.Query, "the test")
		input := scan.Input{Slices: []segment.Slice{source.SliceAll()}, Filter: query.Filter, Parallelism: 2}
		sourceRows, err := scanSourceRowsWithSpiller(memory.WithReservation(t.Context(), reservation), query, input, scan.NewSpiller(store))
		require.NoError(t, err, text)
		actual, err := postprocess.Apply(t.Context(), query, sourceRows)
		require.NoError(t, err)
		expected, err := plantest.Evaluate(query, records)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, slices.Equal), text)
		require.Greater(t, store.WrittenCount.Load(), int32(1))
		require.Equal(t, store.WrittenCount.Load(), store.RemovedCount.Load())
		reservation.Release()
		require.Zero(t, budget.GetReservedBytes(memory.Query))
	}
}

// A worker may hold a segment that was merged with more memory than it has now.
func TestDerivedColumnOfASegmentWhoseCodesExceedTheScratchLimit(t *testing.T) {
	const rowCount, codeBytes = 280_000, 4
	random, budget := rand.New(rand.NewPCG(1, 1)), memory.NewBudget(8<<20)
	require.Less(t, budget.GetMaxReservationBytes(memory.Query)/2, int64(rowCount*codeBytes))
	var batches []*batch.Batch
	for range 40 {
		batches = append(batches, segmenttest.GenerateBatches(random, rowCount/40)...)
	}
	var records [][]value.Value
	for _, row := range segmenttest.ListRows(batches) {
		records = append(records, row)
	}
	query := scantest.BindQuery(t, "SELECT count(*), sum(size) FROM t WHERE strpos(url, '1') > 0")
	reservation := budget.NewReservation(memory.Query, "the test")
	input := scan.Input{Slices: []segment.Slice{segmenttest.Build(t, batches, segment.Options{}).SliceAll()}, Filter: query.Filter, Parallelism: 1}
	actual, err := scanSourceRowsWithSpiller(memory.WithReservation(t.Context(), reservation), query, input, scan.NewSpiller(new(scantest.CountingScratchStore)))
	require.NoError(t, err)
	expected, err := plantest.ComputeSourceRows(query, records)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
