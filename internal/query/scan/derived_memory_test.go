package scan

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

type countingScratchStore struct{ writtenCount, removedCount atomic.Int32 }

func (s *countingScratchStore) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	data, err := pagefile.Encode(nil, encode)
	if err != nil {
		return nil, nil, err
	}
	s.writtenCount.Add(1)
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data))}, nil)
	return file, func() { s.removedCount.Add(1) }, err
}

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
		budget, store, query := memory.NewBudget(64<<20), new(countingScratchStore), bindAggregateQuery(t, text)
		reservation := budget.NewReservation(memory.Query, "the test")
		input := Input{Slices: []segment.Slice{source.SliceAll()}, Filter: query.Filter, Parallelism: 2}
		sourceRows, err := scanSourceRowsWithSpiller(memory.WithReservation(t.Context(), reservation), query, input, NewSpiller(store))
		require.NoError(t, err, text)
		actual, err := postprocess.Apply(t.Context(), query, sourceRows)
		require.NoError(t, err)
		expected, err := plantest.Evaluate(query, records)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, slices.Equal), text)
		require.Greater(t, store.writtenCount.Load(), int32(1))
		require.Equal(t, store.writtenCount.Load(), store.removedCount.Load())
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
	query := bindAggregateQuery(t, "SELECT count(*), sum(size) FROM t WHERE strpos(url, '1') > 0")
	reservation := budget.NewReservation(memory.Query, "the test")
	input := Input{Slices: []segment.Slice{segmenttest.Build(t, batches, segment.Options{}).SliceAll()}, Filter: query.Filter, Parallelism: 1}
	actual, err := scanSourceRowsWithSpiller(memory.WithReservation(t.Context(), reservation), query, input, NewSpiller(new(countingScratchStore)))
	require.NoError(t, err)
	expected, err := plantest.ComputeSourceRows(query, records)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
