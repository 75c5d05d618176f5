package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
)

// BenchmarkProductionShard times what the check and the load do for each record of a production day.
func BenchmarkProductionShard(b *testing.B) {
	spec, err := NewSpec("cdn", 1000, 100_000_000)
	require.NoError(b, err)
	dataset, err := NewDataset(spec)
	require.NoError(b, err)
	run := func(name string, rowCount int, generate func(startRow, endRow int)) {
		b.Run(name, func(b *testing.B) {
			for startRow := 0; b.Loop(); startRow += rowCount {
				generate(startRow, startRow+rowCount)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/record")
		})
	}
	var records Records
	run("codes", 8192, func(startRow, endRow int) { dataset.FillRecords(&records, 7, startRow, endRow) })
	run("batch", 400_000, func(startRow, endRow int) { batch.Encode(dataset.GenerateBatch(7, startRow, endRow)) })
}
