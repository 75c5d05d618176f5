package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestRepairOfPrebuiltBatchesNeedsOnlyTheSpaceOfTheirSegments(t *testing.T) {
	for _, batchCount := range []int{1, 5} {
		runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
			source, group := openFixture(t, vfstest.NewMemory()), &store.Group{Extent: testExtent}
			for label := range batchCount {
				encoded, err := source.EncodeBatch(t.Context(), storetest.NewBatch(label, time.Now()), nil)
				require.NoError(t, err)
				group.Batches = append(group.Batches, encoded)
			}
			require.NoError(t, source.Append(t.Context(), group))
			target := openFixture(t, vfstest.NewMemory())
			target.fs.SetCapacity(source.fs.GetUsedBytes() * 3 / 2)
			require.NoError(t, target.Repair(t.Context(), newRange(0, batchCount), []store.Source{source.Store}))
			target.requireBatches(0, batchCount)
		})
	}
}
