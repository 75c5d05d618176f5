package segment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// A filtered column sums the first measure per code, so it must not be indexed while another goroutine packs that measure.
func TestParallelMergeOfRankedSizeHasTheSumsOfASerialMerge(t *testing.T) {
	inputs := buildInputs(t, generateShard(t, "cdn", productionDayRows, 60_000), 4)
	listSumsByStatus := func(parallelism int) (sums []segment.Total) {
		merged := segmenttest.Merge(t, inputs, segment.Options{Layout: schema.Layout{Order: schema.KeyOrder}, Parallelism: parallelism, MinRankedRows: 1})
		status := merged.GetColumn(workload.StatusColumn)
		require.True(t, merged.GetColumn(workload.KeyColumn).HasSubsets(status), "status is not a filtered column")
		for code := range int(status.GetNullCode()) {
			sum, isStored := status.MaybeSumRows(merged.GetColumn(workload.ValueColumn), code, code+1)
			require.True(t, isStored)
			sums = append(sums, sum)
		}
		return sums
	}
	expected := listSumsByStatus(1)
	for _, parallelism := range []int{2, 4, 8} {
		require.Equal(t, expected, listSumsByStatus(parallelism), "Parallelism %d", parallelism)
	}
}
