package store_test

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// newCatalogTotals returns a catalog in which testExtent has batchCount batches, and extraRecordCount more records in each range than a fixture.
func newCatalogTotals(batchCount, extraRecordCount int, times recordstats.TimeBounds) store.ListTotalsFunc {
	return func(_ context.Context, ranges []snapshot.BatchRange) ([]recordstats.RangeTotals, error) {
		totals := make([]recordstats.RangeTotals, len(ranges))
		for index, batches := range ranges {
			if start, end := int(batches.Start), min(int(batches.End), batchCount); batches.Extent == testExtent && start < end {
				recordCount := len(listExpectedLabels(start, end)) + extraRecordCount
				totals[index] = recordstats.RangeTotals{Span: newRange(start, end).Span, RecordCount: uint64(recordCount), Times: times}
			}
		}
		return totals, nil
	}
}

// checkCopies calls CheckCopies with newCatalogTotals. It reports whether the copy is usable.
func (f *fixture) checkCopies(batchCount, extraRecordCount int, times recordstats.TimeBounds) bool {
	require.NoError(f.t, f.CheckCopies(f.t.Context(), newCatalogTotals(batchCount, extraRecordCount, times)))
	_, err := f.ListFiles(f.t.Context(), &store.FileListRequest{Extent: testExtent})
	return err == nil
}

func (f *fixture) requireExactRecordCounts(maxBatchCount int) {
	for batchCount := 1; batchCount <= maxBatchCount; batchCount++ {
		require.False(f.t, f.checkCopies(batchCount, 1, recordstats.TimeBounds{}), "%d batches", batchCount)
		require.Len(f.t, f.damaged, 1)
		require.Equal(f.t, testExtent, <-f.damaged)
		require.True(f.t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{}), "%d batches", batchCount)
	}
}

func TestCopyCheckCountsTheRecordsOfEveryPrefixInEveryKindOfFile(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, random *rand.Rand) {
		const batchCount = 100
		running := openFixture(t, vfstest.NewMemory())
		running.fillExtent(random, batchCount)
		running.requireExactRecordCounts(batchCount + 1)
		openFixture(t, running.fs.Clone()).requireExactRecordCounts(batchCount + 1)

		legacy := openFixture(t, newLegacyDisk(t))
		legacy.requireExactRecordCounts(legacyBatchCount + 1)
		legacy.requireBatches(50, 55)
		legacy.requireExactRecordCounts(legacyBatchCount + 1)
	})
}

func TestDamagedCopyIsNotForeign(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		const batchCount = 100
		disk, _ := newDamagedDisk(t, random, batchCount)
		require.True(t, openFixture(t, disk).checkCopies(batchCount, 0, recordstats.TimeBounds{}))
	})
}

func TestCopyWithATimeOutsideTheCatalogsBoundsIsForeign(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount = 50
		startTime := time.Now().UnixMicro()
		f := openFixture(t, newSealedFixture(t, random, batchCount).fs.Clone())
		endTime := time.Now().UnixMicro()
		require.True(t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{Column: 1, Min: startTime, Max: endTime}))
		require.False(t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{Column: 1, Min: startTime + 1, Max: endTime}))
		require.False(t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{Column: 1, Min: startTime, Max: startTime}))
		require.False(t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{Column: 2, Max: math.MaxInt64}), "column 2 is a bigint")
		require.False(t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{Column: 3, Max: math.MaxInt64}), "column 1 is an earlier timestamp")
	})
}

func TestTimesOfALogOrALegacyFileAreCheckedBeforeAQueryReadsThem(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		logged := openFixture(t, vfstest.NewMemory())
		require.NoError(t, logged.appendGroup(0, 2))
		for _, f := range []*fixture{logged, openFixture(t, newLegacyDisk(t))} {
			require.NoError(t, f.CheckCopies(t.Context(), newCatalogTotals(legacyBatchCount, 0, otherTimes)))
			require.Empty(t, f.damaged)
			f.requireUnavailable(0, 2)
			synctest.Wait()
			require.Len(t, f.damaged, 1)
			require.True(t, f.checkCopies(legacyBatchCount, 0, recordstats.TimeBounds{Column: 1, Max: math.MaxInt64}))
			f.requireBatches(0, 2)
		}
	})
}

func TestForeignCopyKeepsItsFilesWithoutAMatchingSource(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const batchCount = 50
		f, source := newSealedFixture(t, random, batchCount), newSealedFixture(t, random, batchCount+1)
		advanceTime(time.Minute)
		names := f.listFiles()
		require.False(t, f.checkCopies(batchCount, 1, recordstats.TimeBounds{}))
		require.False(t, source.checkCopies(batchCount, 1, recordstats.TimeBounds{}))
		f.requireUnavailable(1, 2)
		require.Error(t, f.Seal(testExtent, 1))
		_, err := f.ExportFiles(t.Context(), newRange(0, 1), nil, nil)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		require.ErrorContains(t, f.Repair(t.Context(), testExtent, batchCount+1, []store.Source{source}), "other records")
		require.Equal(t, names, f.listFiles())

		require.True(t, f.checkCopies(batchCount, 0, recordstats.TimeBounds{}))
		f.requireBatches(0, batchCount)

		// The source's records contradict the totals too, but it has not compared them.
		require.False(t, f.checkCopies(batchCount, 1, recordstats.TimeBounds{}))
		require.True(t, source.checkCopies(batchCount, 0, recordstats.TimeBounds{}))
		require.ErrorContains(t, f.Repair(t.Context(), testExtent, batchCount+1, []store.Source{source}), "other records")
		f.requireUnavailable(1, 2)
		require.Equal(t, []snapshot.ExtentID{testExtent}, f.ListQuarantinedExtents())
	})
}

func TestForeignCopyHasNoSummary(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		f := openFixture(t, newSummarizedFixture(t, random).fs.Clone())
		require.True(t, f.hasSummary(0, summarizedBatchCount))
		require.False(t, f.checkCopies(summarizedBatchCount, 1, recordstats.TimeBounds{}))
		require.False(t, f.hasSummary(0, summarizedBatchCount))
	})
}
