package store_test

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestDayFileServesEveryRangeOfItsExtentAndOutlivesARestart(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := newDayFixture(t)
		f.requireRewritten()
		require.Greater(t, f.GetStats().SegmentCount, 1)
		retracted := dayBatches
		retracted.Start = 5
		files, release := f.AcquireDayFiles(t.Context(), []snapshot.BatchRange{dayBatches.GetIdentity().GetPrefix(3), foreignBatches, retracted})
		require.NotNil(t, files[0])
		require.Nil(t, files[1], "another history")
		require.Same(t, files[0], files[2])
		release()
		f.Close()

		f = openDayFixture(t, f.fs)
		require.True(t, f.hasDayFile(), "before the seal")
		f.sealAndSettle()
		f.requireRewritten()
		require.Zero(t, f.GetStats().WrittenSegmentBytes)

		require.NoError(t, f.Delete(t.Context(), dayBatches.GetIdentity()))
		require.Empty(t, f.listFiles())
		require.Zero(t, f.fs.CountOpenReaders())
	})
}

func TestCopyOfAnEarlierReleaseAnswersAtOnceAndIsRewrittenAfterTheDelay(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone())
		require.NoError(t, f.checkRows())
		advanceTime(time.Second)
		require.Equal(t, 1, f.GetStats().PendingCompactionCount, "before the seal")
		require.NoError(t, f.Seal(dayBatches))
		advanceTime(dayFileDelay - 2*time.Second)
		require.False(t, f.hasDayFile())
		require.Equal(t, 1, f.GetStats().PendingCompactionCount)
		advanceTime(2 * time.Second)
		f.requireRewritten()
	})
}

func TestRetractionRebuildsTheDayFileBesideTheOldOne(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := newDayFixture(t)
		getSpans := func() []snapshot.Span {
			files, release := f.AcquireDayFiles(t.Context(), []snapshot.BatchRange{dayBatches})
			defer release()
			return files[0].Spans
		}
		// The second retraction is that of a catalog that was rolled back.
		for _, sequence := range []snapshot.Sequence{3, 5} {
			previous := getSpans()
			failWithFullDiskAfter(f.fs, 10)
			f.SetRetractedBatches(dayBatches.GetIdentity(), []snapshot.Span{{Start: sequence, End: sequence + 1}})
			if advanceTime(time.Minute); sequence == 3 {
				require.Equal(t, previous, getSpans())
			}
			f.fs.SetFaultHook(nil)
			advanceTime(time.Minute)
			require.Equal(t, []snapshot.Span{{End: sequence}, {Start: sequence + 1, End: dayBatchCount}}, getSpans())
			f.requireRewritten()
			require.NotContains(t, f.listFiles(), "-0-24.1.day")
		}
	})
}

// interruptProcess ends a process, with or without its unsynced writes.
func interruptProcess(fs *vfstest.Memory, random *rand.Rand) *vfstest.Memory {
	if random.IntN(3) == 0 {
		return fs.KillProcess()
	}
	return fs.Crash(random)
}

func TestCrashAtEveryOperationOfARewriteLosesNothing(t *testing.T) {
	var original *vfstest.Memory
	clocktest.RunInBubble(t, func(t *testing.T) { original = newDayFixture(t, withoutDayFile).fs.Clone() })
	runAtEveryOperation(t, func(t *testing.T, operationCount int, random *rand.Rand) bool {
		f := openDayFixture(t, original.Clone())
		hasCrashed := failWritesAfter(f.fs, operationCount)
		f.sealAndSettle()
		// The second attempt is interrupted too, after it has relied on the unsynced names of the first.
		f = openDayFixture(t, interruptProcess(f.fs, random))
		failWritesAfter(f.fs, random.IntN(20))
		f.sealAndSettle()

		f = openDayFixture(t, f.fs.Crash(random))
		require.NoError(t, f.checkRows(), "after %d operations", operationCount)
		f.sealAndSettle()
		f.requireRewritten()
		require.Empty(t, f.damaged)
		return hasCrashed()
	})
}

// failWritesAfter is failAfter for the operations that change the disk. A crash during a read leaves the same files as one after it.
func failWritesAfter(fs *vfstest.Memory, operationCount int) (hasFailed func() bool) {
	var usedCount atomic.Int64
	fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
		isIrrelevant := operation == vfstest.OperationRead || operation == vfstest.OperationWrite || strings.Contains(name, "scratch")
		if !isIrrelevant && usedCount.Add(1) > int64(operationCount) {
			return vfstest.ErrCrashed
		}
		return nil
	})
	return func() bool { return usedCount.Load() > int64(operationCount) }
}

func TestInterruptedBuildKeepsItsFinishedParts(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := newDayFixture(t, withoutSlimSegments)
		builtBytes := f.GetStats().DayFileBytes
		f.Close()
		manifest := f.listPaths(".1.day")[0]
		manifestBytes := f.fs.GetFileSize(manifest)
		require.NoError(t, f.fs.Remove(manifest))
		f = openDayFixture(t, f.fs, withoutSlimSegments)
		f.sealAndSettle()
		require.True(t, f.hasDayFile())
		require.InDelta(t, manifestBytes, f.GetStats().WrittenSegmentBytes, 16)
		require.InDelta(t, builtBytes, f.GetStats().DayFileBytes, 16)
	})
}

func failWithFullDiskAfter(fs *vfstest.Memory, writeCount int) {
	var usedCount atomic.Int64
	fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.OperationWrite && usedCount.Add(1) > int64(writeCount) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestFullDiskDelaysARewriteAndLosesNothing(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone())
		f.fs.SetCapacity(f.fs.GetUsedBytes() + 1 + random.IntN(4*f.fs.GetUsedBytes()))
		if writeCount := random.IntN(200); random.IntN(2) == 0 { // Another program fills the disk meanwhile.
			f.fs.SetCapacity(0)
			failWithFullDiskAfter(f.fs, writeCount)
		}
		f.sealAndSettle()
		require.NoError(t, f.checkRows())
		require.NotContains(t, f.listFiles(), vfs.TemporarySuffix)
		require.NoError(t, openDayFixture(t, f.fs.CloneDurable()).checkRows())
		f.fs.SetCapacity(0)
		f.fs.SetFaultHook(nil)
		advanceTime(time.Minute)
		f.requireRewritten()
		require.Empty(t, f.damaged)
	})
}

// Another program has filled a large disk, whose free space is many times the store's bytes, but below the reserve of scratch files.
func TestNoBuildStartsWhoseScratchFilesWouldBeRefused(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		var warnings strings.Builder
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone(), func(config *store.Config) {
			config.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
		})
		freeBytes := 4 * f.fs.GetUsedBytes()
		require.NoError(t, vfs.WriteFile(f.fs, "other", make([]byte, 20*freeBytes)))
		f.fs.SetCapacity(f.fs.GetUsedBytes() + freeBytes)
		f.sealAndSettle()
		advanceTime(time.Minute)
		require.False(t, f.hasDayFile())
		require.Regexp(t, `^time=\S+ level=WARN msg="a day file waits for disk space;.*\n$`, warnings.String(), "no build may start and fail")
		require.NoError(t, f.fs.Remove("other"))
		advanceTime(time.Minute)
		f.requireRewritten()
	})
}

func TestDamagedDerivedPartIsRebuiltWithoutARepair(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		// A dictionary is derived while no segment is slim.
		suffix, edits := ".day", []func(*store.Config){}
		if random.IntN(3) == 0 {
			suffix, edits = ".dictionary", append(edits, withoutSlimSegments)
		}
		f := newDayFixture(t, edits...)
		if f.damageOrRemove(random, suffix); random.IntN(2) == 0 {
			f.Close()
			f = openDayFixture(t, f.fs, edits...)
		}
		f.hasDayFile()
		require.NoError(t, f.checkRows())
		f.sealAndSettle()
		scrubAllFiles()
		require.Empty(t, f.damaged)
		f = openDayFixture(t, f.fs.CloneDurable())
		require.True(t, f.hasDayFile())
		f.sealAndSettle()
		f.requireRewritten()
	})
}

func TestDamagedDictionaryNeverReplacesTheTextsOfASegment(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		built := newDayFixture(t, withoutSlimSegments)
		f := openDayFixture(t, built.fs.Clone())
		f.damageOrRemove(random, ".dictionary")
		f.sealAndSettle()
		scrubAllFiles()
		require.Empty(t, f.damaged)
		openDayFixture(t, f.fs.CloneDurable()).requireRowsAfterSeal()
	})
}

func (f dayFixture) requireRowsAfterSeal() {
	f.t.Helper()
	f.sealAndSettle()
	f.requireRewritten()
}

func TestDamagedDictionaryOfSlimSegmentsIsReportedAndNeverServed(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		original := newDayFixture(t)
		original.Close()
		original.damageOrRemove(random, ".dictionary")
		f := openDayFixture(t, original.fs)
		files := f.listFiles()
		if err := f.checkRows(); err != nil {
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		}
		scrubAllFiles()
		require.NotEmpty(t, f.damaged)
		require.Error(t, f.Seal(dayBatches))
		advanceTime(time.Minute)
		require.Subset(t, strings.Fields(f.listFiles()), strings.Fields(files), "nothing is removed from a damaged copy")
	})
}

func TestDayFileFollowsTheTokenOfItsCopy(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f, other := newDayFixture(t), foreignBatches
		require.NoError(t, f.AssignToken(t.Context(), dayBatches.GetIdentity(), other.Token))
		require.NotContains(t, f.listFiles(), "00a1")
		require.False(t, f.hasDayFile())
		require.NoError(t, f.AssignToken(t.Context(), other.GetIdentity(), dayBatches.Token))
		f.requireRowsAfterSeal()

		require.Error(t, f.Repair(t.Context(), other, nil))
		files, release := f.AcquireDayFiles(t.Context(), []snapshot.BatchRange{dayBatches, other})
		require.Equal(t, []*dayfile.File{nil, nil}, files)
		release()
		require.NotContains(t, f.listFiles(), ".day", "the quarantine has no derived file")
		require.NoError(t, f.repairFrom(), "the quarantine has the dictionary too")
		f.requireRowsAfterSeal()
	})
}

func TestMergeThatLacksMemoryPreemptsABuild(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		budget, resumed := memory.NewBudget(256<<20), make(chan struct{})
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone(), func(config *store.Config) { config.Resources.Memory = budget })
		var readCount atomic.Int64
		f.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationRead && strings.Contains(name, "scratch") {
				readCount.Add(1)
				select {
				case <-resumed:
				case <-time.After(time.Second):
				}
			}
			return nil
		})
		require.NoError(t, f.Seal(dayBatches))
		advanceTime(dayFileDelay + time.Second)
		require.NotZero(t, readCount.Load())
		// The build and this reservation leave nothing for the digest, which reserves memory like a merge.
		var others []*memory.Reservation
		for byteCount := budget.GetMaxReservationBytes(memory.Merge); byteCount > 0; byteCount /= 2 {
			for other := budget.NewReservation(memory.Merge, "test"); other.TryGrow(byteCount) == nil; other = budget.NewReservation(memory.Merge, "test") {
				others = append(others, other)
			}
		}
		_, err := f.ComputeRowDigest(t.Context(), dayBatches, 0)
		require.NoError(t, err)
		require.False(t, f.hasDayFile(), "the digest has not waited for the build")
		for _, other := range others {
			other.Release()
		}
		close(resumed)
		f.requireRowsAfterSeal()
		require.Zero(t, budget.GetReservedBytes(memory.Merge))
	})
}

func TestBuildThatExceedsTheMemoryLeavesTheSegmentsAndNoPendingWork(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone(), func(config *store.Config) { config.Resources.Memory = memory.NewBudget(16 << 20) })
		f.sealAndSettle()
		require.False(t, f.hasDayFile())
		require.Zero(t, f.GetStats().PendingCompactionCount)
		require.NoError(t, f.checkRows())
	})
}

func TestDayFileYieldsItsSpaceToRecordsAndReturnsWithTheSpace(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		for _, edits := range [][]func(*store.Config){nil, {withoutSlimSegments}} {
			f := newDayFixture(t, edits...)
			usedBytes := f.fs.GetUsedBytes()
			for _, fillPercent := range []int{85, 95} {
				f.fs.SetCapacity(usedBytes * 100 / fillPercent)
				f.CheckInventory(t.Context())
				advanceTime(time.Second)
				require.Equal(t, fillPercent == 85, f.hasDayFile())
			}
			require.NotContains(t, f.listFiles(), ".day")
			require.NoError(t, openDayFixture(t, f.fs.CloneDurable()).checkRows())
			f.fs.SetCapacity(f.fs.GetUsedBytes() * 100 / 70)
			writtenBytes := f.GetStats().WrittenSegmentBytes
			advanceTime(time.Minute)
			require.Equal(t, writtenBytes, f.GetStats().WrittenSegmentBytes, "no build starts that may fill the disk")
			f.fs.SetCapacity(0)
			advanceTime(time.Minute)
			require.True(t, f.hasDayFile())
		}
	})
}

func TestStartRemovesTheSummariesOfEarlierReleases(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		require.NoError(t, vfs.WriteFile(fs, directory+"/7.summary", []byte("derived data")))
		require.Empty(t, openDayFixture(t, fs).listFiles())
	})
}

func TestDayFileOfAnotherHistoryIsNeverUsed(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		foreign, disk := newDayFixture(t), newDayFixture(t, withoutDayFile).fs.Clone()
		require.NoError(t, foreign.AssignToken(t.Context(), dayBatches.GetIdentity(), foreignBatches.Token))
		copyFiles(foreign.fixture, disk, ".day")
		copyFiles(foreign.fixture, disk, ".dictionary")
		f := openDayFixture(t, disk)
		require.False(t, f.hasDayFile())
		require.NoError(t, f.repairFrom())
		require.False(t, f.hasDayFile())
		f.requireRowsAfterSeal()
	})
}
