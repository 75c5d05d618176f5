package store_test

import (
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// failChangesAfter fails every operation but a read after the first operationCount of them, and reports whether it did.
func failChangesAfter(fs *vfstest.Memory, operationCount int, cause error) (hasFailed func() bool) {
	var usedCount atomic.Int64
	fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
		if operation != vfstest.OperationRead && usedCount.Add(1) > int64(operationCount) {
			return cause
		}
		return nil
	})
	return func() bool { return usedCount.Load() > int64(operationCount) }
}

func (f *fixture) damageRandomFile(random *rand.Rand) {
	names := strings.Fields(f.listFiles())
	f.fs.DamageFile(random, path.Join(directory, names[random.IntN(len(names))]), vfstest.AllDamage[random.IntN(len(vfstest.AllDamage))])
}

func TestDamageUnderARunningStoreIsNeverServedAndAlwaysReported(t *testing.T) {
	const batchCount = 70
	detectedCount := 0
	runSeeds(t, 150, func(t *testing.T, random *rand.Rand) {
		source, f := openFixture(t, vfstest.NewMemory()), openFixture(t, vfstest.NewMemory())
		require.NoError(t, source.appendGroup(0, batchCount))
		require.NoError(t, f.appendGroup(f.fillExtent(random, batchCount-5), batchCount))
		f.damageRandomFile(random)
		if random.IntN(2) == 0 {
			// A merge must not give the damaged bytes a valid checksum.
			require.NoError(t, f.Seal(newRange(0, batchCount)))
			synctest.Wait()
		}
		for start := 0; start < batchCount; start += 5 {
			labels, err := storetest.ReadLabels(f.Store, newRange(start, start+5))
			if err == nil {
				require.Equal(t, listExpectedLabels(start, start+5), labels)
				continue
			}
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
			synctest.Wait()
			require.Len(t, f.damaged, 1)
			detectedCount++
		}
		require.NoError(t, f.Repair(t.Context(), newRange(0, batchCount), []store.Source{source}))
		f.requireBatches(0, batchCount)
	})
	require.NotZero(t, detectedCount)
}

func TestScrubContinuesAcrossFrequentRestarts(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		const restartCount = 10
		f := openFixture(t, vfstest.NewMemory())
		require.NoError(t, f.Seal(newRange(0, f.fillExtent(random, 300))))
		synctest.Wait()
		var scrubbedBytes int64
		for range restartCount {
			f = openFixture(t, f.fs.KillProcess())
			advanceTime(storetest.SmallPolicy.ScrubInterval / restartCount)
			stats := f.GetStats()
			require.Zero(t, stats.Cache.UsedBytes, "neither a start nor a scrub fills the cache")
			scrubbedBytes += stats.ScrubbedBytes
		}
		require.InEpsilon(t, f.fs.GetUsedBytes(), scrubbedBytes, 0.4, "one interval verifies every file about once")
	})
}

func TestClosedStoreHoldsNoFileAndNoMemory(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, vfstest.NewMemory())
		f.requireBatches(0, f.fillExtent(random, 70))
		f.Close()
		stats := f.GetStats()
		require.Zero(t, f.fs.CountOpenReaders())
		require.Zero(t, stats.HeapBytes+stats.BacklogBytes+stats.Cache.UsedBytes)
	})
}
