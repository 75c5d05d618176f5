package summary_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// The tests of package summaryscan compare what summaries answer with naive evaluation.

func encodeSummary(ctx context.Context, segments ...*segment.Segment) ([]byte, error) {
	options := summary.DefaultOptions
	options.MemoryBytes = estimateBuildMemory(segments)
	return pagefile.Encode(nil, func(writer *pagefile.Writer) error { return summary.Build(ctx, writer, segments, options) })
}

func TestSummaryOfASmallExtentIsSmallAndCountsEveryRecord(t *testing.T) {
	const rowCount, maxBytesPerRecord = 1 << 16, 1.5
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		data, err := encodeSummary(t.Context(), segmenttest.Build(t, segmenttest.GenerateBatches(random, rowCount), segmenttest.DrawOptions(random)))
		require.NoError(t, err)
		require.Less(t, float64(len(data))/rowCount, maxBytesPerRecord, "seed %d", seed)

		file, err := pagefile.OpenBytes(data, nil, nil)
		require.NoError(t, err)
		opened, _, err := summary.Open(file, nil)
		require.NoError(t, err)
		recordCount := int64(0)
		for periodIndex, period := range opened.Periods {
			require.NoError(t, opened.ScanTotals(periodIndex, period.FinestLevel, []summary.Group{summary.AllRecords},
				func(_ summary.Group, _ int, totals summary.Totals) {
					recordCount += totals.CountValues(summary.RecordMetric)
				}))
		}
		require.EqualValues(t, rowCount, recordCount, "seed %d", seed)
	}
}

func TestCanceledBuildFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := encodeSummary(ctx, segmenttest.Build(t, segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 0)), 2000), segment.Options{}))
	require.ErrorIs(t, err, context.Canceled)
}

// estimateBuildMemory returns the Options.MemoryBytes with which memory limits no part of the summary.
func estimateBuildMemory(segments []*segment.Segment) int64 {
	recordCount := int64(0)
	for _, each := range segments {
		recordCount += int64(each.CountRows())
	}
	return summary.EstimateReaderMemory(segments) + summary.EstimateTableMemory(recordCount)
}
