package store_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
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
	require.NoError(f.t, f.Seal(newRange(0, legacyBatchCount)))
	require.NoError(f.t, f.Seal(snapshot.ExtentIdentity{Extent: tinyExtent}.GetPrefix(1)))
}

func (f *fixture) requireLegacyBatches() {
	f.t.Helper()
	f.requireBatches(0, legacyBatchCount)
	labels, err := storetest.ReadLabels(f.Store, snapshot.BatchRange{Extent: tinyExtent, Span: snapshot.Span{End: 1}})
	require.NoError(f.t, err)
	require.Equal(f.t, listExpectedLabels(0, 1), labels)
}

// requireConverted lets the compaction finish, and checks that a new process converts nothing.
func (f *fixture) requireConverted() {
	f.t.Helper()
	f.sealLegacyExtents()
	advanceTime(time.Minute)
	require.Zero(f.t, f.GetStats().PendingCompactionCount)
	require.NotContains(f.t, f.listFiles(), ".log")
	restarted := openFixture(f.t, f.fs.Clone())
	stats := restarted.GetStats()
	require.Zero(f.t, stats.WrittenSegmentBytes)
	require.Len(f.t, strings.Fields(restarted.listFiles()), stats.SegmentCount)
	restarted.requireLegacyBatches()
}

// tryOpen opens a store on disk, and closes it again.
func tryOpen(disk *vfstest.Memory) error {
	opened, err := store.Open(store.Config{FS: disk, Directory: directory, Policy: storetest.SmallPolicy})
	if err == nil {
		opened.Close()
	}
	return err
}

func TestNoQueryWaitsForAConversion(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f := openFixture(t, newLegacyDisk(t))
		f.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationCreate {
				return syscall.EIO
			}
			return nil
		})
		f.requireLegacyBatches()
		f.fs.SetFaultHook(nil)
		f.requireConverted()
	})
}

func TestConversionSurvivesAKillOrAPowerLossAtEveryOperation(t *testing.T) {
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		disk := newLegacyDisk(t)
		hasCrashed := failChangesAfter(disk, operationCount, vfstest.ErrCrashed)
		_ = tryOpen(disk)
		survivor := disk.KillProcess()
		if random.IntN(2) == 0 {
			survivor = survivor.Crash(random)
		}
		restarted := openFixture(t, survivor)
		restarted.requireLegacyBatches()
		restarted.requireConverted()
		return hasCrashed()
	})
}

func TestConversionOnAFullDiskLosesNothingAndContinuesAtTheNextStart(t *testing.T) {
	refusalCount := 0
	for freeBytes := 0; freeBytes < 20_000; freeBytes += 700 {
		runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
			disk := newLegacyDisk(t)
			disk.SetCapacity(disk.GetUsedBytes() + freeBytes)
			if err := tryOpen(disk); err != nil {
				require.Equal(t, errcode.DiskUnavailable, errcode.Get(err))
				require.ErrorContains(t, err, "release 0.1.0")
				refusalCount++
				require.ErrorIs(t, err, syscall.ENOSPC)
				require.ErrorContains(t, err, fmt.Sprintf("the largest unconverted file has %d bytes", disk.GetFileSize(directory+"/7-0-48.segment")))
			}
			disk = disk.CloneDurable()
			disk.SetCapacity(0)
			f := openFixture(t, disk)
			f.requireConverted()
			require.Empty(t, f.damaged)
		})
	}
	require.Positive(t, refusalCount)
}

// A backup that an earlier release took can have unconverted files.
func TestRepairConvertsTheFilesOfItsSource(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		archived := &memoryArchive{contents: map[store.FileID][]byte{}}
		for _, span := range []snapshot.Span{{End: 48}, {Start: 48, End: 60}, {Start: 60, End: 62}, {Start: 62, End: 62}} {
			file := store.FileSummary{Range: store.FileID{Extent: testExtent, Span: span}}
			data, err := os.ReadFile(path.Join(legacyDirectory, file.FormatName()))
			require.NoError(t, err)
			file.Size = int64(len(data))
			archived.files, archived.contents[file.Range] = append(archived.files, file), data
		}
		archived.requireBatches(t, legacyBatchCount)
		archived.requireBatches(t, 50)
	})
}

func TestDamagedLegacyFileIsKeptUntilItsRepair(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, random *rand.Rand) {
		disk, names := newLegacyDisk(t), []string{"7-0-48.segment", "7-48-60.segment", "7-60-62.segment", "7-62-62.log"}
		name := names[random.IntN(len(names))]
		if !disk.DamageFile(random, path.Join(directory, name), vfstest.AllDamage[random.IntN(len(vfstest.AllDamage))]) {
			return
		}
		f := openFixture(t, disk)
		sealErr := f.Seal(newRange(0, legacyBatchCount))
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
		require.NoError(t, f.Repair(t.Context(), newRange(0, legacyBatchCount), []store.Source{source}))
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
