package store_test

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// hookScratchFiles calls onCreate before each scratch file is created, with the number of that file, from 1.
func hookScratchFiles(fs *vfstest.Memory, onCreate func(fileNumber int64)) (fileCount *atomic.Int64) {
	fileCount = new(atomic.Int64)
	fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
		if operation == vfstest.OperationCreate && strings.Contains(name, "scratch") {
			onCreate(fileCount.Add(1))
		}
		return nil
	})
	return fileCount
}

// A build is admitted with 3.5 times the bytes of its segments, within 80% of the capacity.
func TestBuildsAreAdmittedByTheSumOfTheirPeaks(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		original, otherBatches := newDayFixture(t, withoutDayFile), snapshot.ExtentIdentity{Extent: testExtent + 1, Token: 0xc1}.GetPrefix(dayBatchCount)
		for sequence := range snapshot.Sequence(dayBatchCount) {
			group := &store.Group{Extent: otherBatches.Extent, Token: otherBatches.Token, Start: sequence, Batches: [][]byte{batch.Encode(newDayBatch(int(sequence)))}}
			require.NoError(t, original.Append(t.Context(), group))
		}
		require.NoError(t, original.Seal(otherBatches))
		advanceTime(time.Minute)
		for capacityPercent, expectedBuildCount := range map[int]int{330: 0, 360: 1, 550: 1, 580: 2} {
			f := openDayFixture(t, original.fs.Clone(), func(config *store.Config) { config.Resources.CoreCount = 2 })
			f.fs.SetCapacity(f.fs.GetUsedBytes() * capacityPercent / 100)
			resumed := make(chan struct{})
			buildCount := hookScratchFiles(f.fs, func(int64) { <-resumed })
			require.NoError(t, f.Seal(otherBatches))
			f.sealAndSettle()
			actualBuildCount := buildCount.Load()
			f.fs.SetCapacity(0)
			close(resumed)
			require.EqualValues(t, expectedBuildCount, actualBuildCount, "capacity of %d%% of the segments", capacityPercent)
			advanceTime(time.Minute)
			f.requireRewritten()
		}
	})
}

func TestBuildThatWaitsForDiskSpaceIsLoggedOnce(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var warnings bytes.Buffer
		disk := newDayFixture(t, withoutDayFile).fs.Clone()
		disk.SetCapacity(2 * disk.GetUsedBytes())
		f := openDayFixture(t, disk, func(config *store.Config) { config.Logger = slog.New(slog.NewTextHandler(&warnings, nil)) })
		f.sealAndSettle()
		advanceTime(10 * time.Minute)
		require.False(t, f.hasDayFile())
		require.Equal(t, 1, strings.Count(warnings.String(), "a day file waits for disk space"))
	})
}

func TestBuildThatFailedForDiskSpaceIsRepeatedOnceTheSpaceIsFree(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone())
		fileCount := hookScratchFiles(f.fs, func(fileNumber int64) {
			if fileNumber == 3 {
				time.Sleep(8 * time.Minute)
				f.fs.SetCapacity(f.fs.GetUsedBytes())
			}
		})
		f.sealAndSettle()
		advanceTime(20 * time.Minute)
		require.False(t, f.hasDayFile())
		require.EqualValues(t, 3, fileCount.Load(), "no build starts on the full disk")
		f.fs.SetCapacity(0)
		advanceTime(time.Minute)
		f.requireRewritten()
	})
}

// With one cell per page, the headers take far more than the estimate.
func TestBuildThatExceedsItsEstimateAndTheDiskIsNotRepeated(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := openDayFixture(t, newDayFixture(t, withoutDayFile, withMergeRows(1000)).fs.Clone(), func(config *store.Config) {
			config.Policy.DayFile.PageCells = 1
		})
		f.fs.SetCapacity(10 * f.fs.GetUsedBytes())
		fileCount := hookScratchFiles(f.fs, func(int64) {})
		f.sealAndSettle()
		firstFileCount := fileCount.Load()
		require.Positive(t, firstFileCount)
		advanceTime(3 * time.Hour)
		require.False(t, f.hasDayFile())
		require.Equal(t, firstFileCount, fileCount.Load())
		require.NoError(t, f.checkRows())
		f.fs.SetCapacity(0)
		advanceTime(time.Minute)
		f.requireRewritten()
	})
}

// A file system without free inodes returns ENOSPC although it reports free bytes, so admission cannot delay the next attempt.
func TestBuildThatFailsWithFreeDiskSpaceWaitsForTheRetryDelay(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := openDayFixture(t, newDayFixture(t, withoutDayFile).fs.Clone())
		hookScratchFiles(f.fs, func(int64) {
			time.Sleep(8 * time.Minute)
			failWithFullDiskAfter(f.fs, 0)
		})
		f.sealAndSettle()
		advanceTime(10 * time.Minute)
		f.fs.SetFaultHook(nil)
		advanceTime(30 * time.Minute)
		require.False(t, f.hasDayFile())
		advanceTime(time.Hour)
		f.requireRewritten()
	})
}
