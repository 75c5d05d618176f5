package store_test

import (
	"math/rand/v2"
	"path"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

const (
	singleSegmentBatchCount = 40
	singleSegmentName       = "7-0-40.segment"
	// firstPageOffset follows the header of a segment file.
	firstPageOffset = 64
)

// openWithFlippedBit opens a clone of disk, with a bit flipped at offset of its only segment file.
func openWithFlippedBit(t *testing.T, random *rand.Rand, disk *vfstest.Memory, offset int) *fixture {
	disk = disk.Clone()
	require.True(t, disk.DamageFileAt(random, path.Join(directory, singleSegmentName), vfstest.DamageBitFlip, offset))
	return openFixture(t, disk)
}

func requireMutualRepair(t *testing.T, copies ...*fixture) {
	var repairs sync.WaitGroup
	for index, f := range copies {
		repairs.Go(func() {
			assert.NoError(t, f.Repair(t.Context(), newRange(0, singleSegmentBatchCount), []store.Source{copies[1-index]}))
		})
	}
	repairs.Wait()
	for _, f := range copies {
		require.Equal(t, singleSegmentName, f.listFiles())
		restarted := openFixture(t, f.fs.CloneDurable())
		require.NoError(t, restarted.Repair(t.Context(), newRange(0, singleSegmentBatchCount), nil), "every byte is intact")
		restarted.requireBatches(0, singleSegmentBatchCount)
	}
}

func TestCopiesOfOneBuildRepairEachOtherPageByPage(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		disk := newSealedFixture(t, random, singleSegmentBatchCount).fs
		// No block spans the middle third. The outer ones include the header, the directory and the trailer.
		size := disk.GetUsedBytes()
		requireMutualRepair(t, openWithFlippedBit(t, random, disk, random.IntN(size/3)), openWithFlippedBit(t, random, disk, size-1-random.IntN(size/3)))
	})
}

func TestSeparateBuildsOfTheSameBatchesRepairEachOtherPageByPage(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		first, second := vfstest.NewMemory(), vfstest.NewMemory()
		for _, disk := range []*vfstest.Memory{first, second} {
			f := openFixture(t, disk)
			require.NoError(t, f.appendGroup(0, singleSegmentBatchCount))
			require.NoError(t, f.Seal(newRange(0, singleSegmentBatchCount)))
		}
		synctest.Wait()
		requireMutualRepair(t, openWithFlippedBit(t, random, first, firstPageOffset), openWithFlippedBit(t, random, second, second.GetUsedBytes()/3))
	})
}

func TestPageThatIsDamagedInBothCopiesLeavesTheFileAsItIs(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		disk := newSealedFixture(t, random, singleSegmentBatchCount).fs
		target, source := openWithFlippedBit(t, random, disk, firstPageOffset), openWithFlippedBit(t, random, disk, firstPageOffset)
		err := target.Repair(t.Context(), newRange(0, singleSegmentBatchCount), []store.Source{source})
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		require.Equal(t, singleSegmentName, target.listFiles())
	})
}
