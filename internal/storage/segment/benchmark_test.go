package segment_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	shardRows = 1_000_000
	batchRows = 10_000
)

// generateShard returns the first rowCount rows of a shard with shardRows rows a day.
func generateShard(t testing.TB, preset string, rowCount int) []*batch.Batch {
	spec, err := workload.NewSpec(preset, 1, shardRows)
	require.NoError(t, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	var batches []*batch.Batch
	for start := 0; start < rowCount; start += batchRows {
		batches = append(batches, dataset.GenerateBatch(0, start, min(start+batchRows, rowCount)))
	}
	return batches
}

func reportRows(b *testing.B, rowCount int, data []byte) {
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
	b.ReportMetric(float64(len(data))/float64(rowCount), "bytes/row")
}

func BenchmarkBuild(b *testing.B) {
	for _, preset := range []string{"zipf", "uniform", "analyst"} {
		for _, rowCount := range []int{10, 1000, 100_000, shardRows} {
			b.Run(fmt.Sprintf("%s/%d", preset, rowCount), func(b *testing.B) {
				batches := generateShard(b, preset, rowCount)
				b.ReportAllocs()
				var data []byte
				for b.Loop() {
					data = segment.Build(batches, segment.Options{})
				}
				reportRows(b, rowCount, data)
			})
		}
	}
}

func BenchmarkMerge(b *testing.B) {
	for _, preset := range []string{"zipf", "analyst"} {
		b.Run(preset, func(b *testing.B) {
			batches := generateShard(b, preset, shardRows)
			var inputs []*segment.Segment
			for quarter := range 4 {
				input, err := segment.Open(segment.Build(batches[quarter*len(batches)/4:(quarter+1)*len(batches)/4], segment.Options{}))
				require.NoError(b, err)
				inputs = append(inputs, input)
			}
			b.ReportAllocs()
			var data []byte
			for b.Loop() {
				data = segment.Merge(inputs, segment.Options{})
			}
			reportRows(b, shardRows, data)
		})
	}
}
