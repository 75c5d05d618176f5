package overlap

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
)

// BenchmarkFilesOfOnePeriod stores the logs of 100 machines for the same 10 minutes, and reports the time of their comparisons.
// All have the same number of lines in each second, so no count tells them apart.
func BenchmarkFilesOfOnePeriod(b *testing.B) {
	const fileCount, seconds, perSecond = 100, 600, 167
	_, cluster := startCluster(b)
	var totalTime, lastTime time.Duration
	for b.Loop() {
		table := createTable(b, cluster, testColumns)
		table.batchRows = 50_000
		for index := range fileCount {
			file, guard := testFile{id: fmt.Sprint("edge", index), requests: generateRequests(uint64(index), seconds, perSecond)}, new(Guard)
			input := table.newInput(file)
			var parsed []*batch.Batch
			require.NoError(b, input.Scan(b.Context(), func(records *batch.Batch) error { parsed = append(parsed, records); return nil }))
			input.Scan = func(_ context.Context, yield func(*batch.Batch) error) error {
				for _, records := range parsed {
					if err := yield(records); err != nil {
						return err
					}
				}
				return nil
			}
			startTime := time.Now()
			require.NoError(b, guard.Begin(b.Context(), input))
			lastTime = time.Since(startTime)
			totalTime += lastTime
			require.NoError(b, table.writeBatches(b.Context(), file, guard.GetClaim(), nil))
			guard.End(b.Context(), nil)
		}
	}
	b.ReportMetric(totalTime.Seconds()/float64(b.N), "comparing-s/op")
	b.ReportMetric(lastTime.Seconds(), "last-comparison-s")
}
