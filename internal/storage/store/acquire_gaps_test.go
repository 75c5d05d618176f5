package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestInterleavedRetractionsNeedOnePassOverASegment(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		const batchCount = prebuiltInterval - 1
		f := openFixture(t, vfstest.NewMemory())
		require.NoError(t, f.appendGroup(0, batchCount))
		f.Commit(testExtent, batchCount)
		advanceTime(time.Minute)
		var liveRanges []snapshot.BatchRange
		for start := 0; start < batchCount; start += 2 {
			liveRanges = append(liveRanges, newRange(start, start+1))
		}
		lease, err := f.Acquire(t.Context(), liveRanges)
		require.NoError(t, err)
		defer lease.Release()
		require.Equal(t, "7-0-8.segment", f.listFiles())
		require.Len(t, lease.Slices, 1)
		var expectedLabels []int
		for _, live := range liveRanges {
			labels, err := storetest.ReadLabels(f.Store, live)
			require.NoError(t, err)
			expectedLabels = append(expectedLabels, labels...)
		}
		require.Equal(t, expectedLabels, storetest.DecodeLabels(lease.Slices))
		require.EqualValues(t, len(expectedLabels), lease.CountRecords())
	})
}
