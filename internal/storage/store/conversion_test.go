package store_test

import (
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// Release 0.1.0 wrote the files in legacyDirectory. testExtent has three segments and a log.
// tinyExtent has a segment of one batch, whose converted file takes the same name.
const (
	legacyDirectory                    = "testdata/0.1.0"
	legacyBatchCount                   = 70
	tinyExtent       snapshot.ExtentID = 8
)

func newLegacyDisk(t *testing.T) *vfstest.Memory {
	entries, err := os.ReadDir(legacyDirectory)
	require.NoError(t, err)
	disk := vfstest.NewMemory()
	for _, entry := range entries {
		data, err := os.ReadFile(path.Join(legacyDirectory, entry.Name()))
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFile(disk, path.Join(directory, entry.Name()), data))
	}
	return disk
}

func (f *fixture) sealLegacyExtents() {
	f.t.Helper()
	require.NoError(f.t, f.Seal(testExtent, legacyBatchCount))
	require.NoError(f.t, f.Seal(tinyExtent, 1))
}

func (f *fixture) requireLegacyBatches() {
	f.t.Helper()
	f.requireBatches(0, legacyBatchCount)
	labels, err := storetest.ReadLabels(f.Store, snapshot.BatchRange{Extent: tinyExtent, Span: snapshot.Span{End: 1}})
	require.NoError(f.t, err)
	require.Equal(f.t, listExpectedLabels(0, 1), labels)
}

// requireConverted lets the conversion finish, and checks that a new process needs none.
func (f *fixture) requireConverted() {
	f.t.Helper()
	f.sealLegacyExtents()
	advanceTime(time.Minute)
	require.Zero(f.t, f.GetStats().PendingCompactionCount)
	require.NotContains(f.t, f.listFiles(), ".log")
	restarted := openFixture(f.t, f.fs.Clone())
	stats := restarted.GetStats()
	require.Zero(f.t, stats.UnconvertedBytes)
	require.Len(f.t, strings.Fields(restarted.listFiles()), stats.SegmentCount)
	restarted.requireLegacyBatches()
}

func TestLegacyFilesStayUntouchedUntilTheCatalogConfirmsThem(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f := openFixture(t, newLegacyDisk(t))
		names := f.listFiles()
		advanceTime(2 * storetest.SmallPolicy.ScrubInterval)
		require.Equal(t, names, f.listFiles())
		require.Zero(t, f.GetStats().WrittenSegmentBytes)
		require.Empty(t, f.damaged)
		f.requireConverted()
	})
}

func TestQueryConvertsOnlyTheFileThatItNeeds(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f := openFixture(t, newLegacyDisk(t))
		expectedBytes := f.GetStats().UnconvertedBytes - int64(f.fs.GetFileSize(directory+"/7-48-60.segment"))
		f.requireBatches(50, 55)
		synctest.Wait()
		require.Equal(t, expectedBytes, f.GetStats().UnconvertedBytes)
	})
}

func TestConversionSurvivesAKillOrAPowerLossAtEveryOperation(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		f := openFixture(t, newLegacyDisk(t))
		hasCrashed := failChangesAfter(f.fs, operationCount, vfstest.ErrCrashed)
		f.sealLegacyExtents()
		synctest.Wait()
		survivor := f.fs.KillProcess()
		if random.IntN(2) == 0 {
			survivor = survivor.Crash(random)
		}
		restarted := openFixture(t, survivor)
		restarted.sealLegacyExtents()
		restarted.requireLegacyBatches()
		synctest.Wait()
		require.Zero(t, restarted.GetStats().UnconvertedBytes)
		return hasCrashed()
	})
}

func TestConversionOnAFullDiskLosesNothingAndQueriesGoOn(t *testing.T) {
	for freeBytes := 0; freeBytes < 20_000; freeBytes += 700 {
		runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
			f := openFixture(t, newLegacyDisk(t))
			f.fs.SetCapacity(f.fs.GetUsedBytes() + freeBytes)
			f.sealLegacyExtents()
			advanceTime(time.Minute)
			f.requireLegacyBatches()
			openFixture(t, f.fs.CloneDurable()).requireLegacyBatches()
			require.Empty(t, f.damaged)
			f.fs.SetCapacity(0)
			f.requireConverted()
		})
	}
}

func TestDamagedLegacyFileIsKeptUntilItsRepair(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		disk, names := newLegacyDisk(t), []string{"7-0-48.segment", "7-48-60.segment", "7-60-62.segment", "7-62-62.log"}
		name := names[random.IntN(len(names))]
		if !disk.DamageFile(random, path.Join(directory, name), vfstest.AllDamage[random.IntN(len(vfstest.AllDamage))]) {
			return
		}
		f := openFixture(t, disk)
		sealErr := f.Seal(testExtent, legacyBatchCount)
		advanceTime(time.Minute)
		require.True(t, sealErr != nil || len(f.damaged) == 1, "the damage is reported without a query")
		require.Contains(t, f.listFiles(), name)
		readableCount := 0
		for start := range legacyBatchCount {
			if labels, err := storetest.ReadLabels(f.Store, newRange(start, start+1)); err == nil {
				require.Equal(t, listExpectedLabels(start, start+1), labels)
				readableCount++
			} else {
				require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
			}
		}
		require.GreaterOrEqual(t, readableCount, legacyBatchCount-48, "the other files go on answering")

		source := openFixture(t, newLegacyDisk(t))
		require.NoError(t, f.Repair(t.Context(), testExtent, legacyBatchCount, []store.Source{source}))
		f.requireConverted()
	})
}

func TestLegacyFileOutlivesADamagedResultOfItsConversion(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, newLegacyDisk(t))
		f.sealLegacyExtents()
		synctest.Wait()
		// A process ended between the conversion and the removal, and then the disk damaged the new files.
		disk := newLegacyDisk(t)
		for name := range strings.FieldsSeq(f.listFiles()) {
			if name = path.Join(directory, name); disk.GetFileSize(name) == 0 {
				data, err := f.fs.ReadFile(name)
				require.NoError(t, err)
				require.NoError(t, vfs.WriteFile(disk, name, data))
				disk.DamageFile(random, name, vfstest.DamageBitFlip)
			}
		}
		restarted := openFixture(t, disk)
		restarted.requireConverted()
		require.Empty(t, restarted.damaged)
	})
}
