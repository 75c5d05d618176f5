package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// scanCodes acts as a new query, and returns the bytes that it has read from the disk for the codes of a column.
func (f *prefetchFixture) scanCodes(copyIndex int, column schema.ColumnID) int64 {
	return f.scanCodesWithAccess(pagecache.NewAccess(), copyIndex, column)
}

// scanCodesWithAccess is scanCodes for the query that owns access.
func (f *prefetchFixture) scanCodesWithAccess(access *pagecache.Access, copyIndex int, column schema.ColumnID) int64 {
	lease, err := f.Acquire(pagecache.WithAccess(f.t.Context(), access), f.copies[copyIndex:][:1])
	require.NoError(f.t, err)
	defer lease.Release()
	access.TakeDiskBytes()
	require.Len(f.t, lease.Slices[0].Segment.GetColumn(column).Codes.AppendAll(nil), lease.Slices[0].Segment.CountRows())
	return access.TakeDiskBytes()
}

// runQueries scans the codes of the first column in the first copy, and lets the background work end.
func (f *prefetchFixture) runQueries(count int) {
	for range count {
		f.scanCodes(0, 1)
	}
	advanceTime(time.Minute)
	require.Zero(f.t, f.GetStats().PendingPreloadCount)
}

func TestUsedSectionsArePreloadedInAllCopiesOfTheNewestDay(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f := newPrefetchFixture(t, nil, 128, 50, 54, 29, 27)
		f.runQueries(8)
		require.Zero(t, f.scanCodes(1, 1))
		require.Zero(t, f.scanCodes(2, 1))
		require.Positive(t, f.scanCodes(3, 1), "the copy is older than a day")
		require.Positive(t, f.scanCodes(1, 2), "no query has used the column")
		f.runQueries(8)
		require.Zero(t, f.scanCodes(2, 2))
	})
}

func TestNothingIsPreloadedForFewQueriesOrWithoutPrefetchedSegments(t *testing.T) {
	for maxSegmentCount, queryCount := range map[int]int{128: 7, 0: 100} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			f := newPrefetchFixture(t, nil, maxSegmentCount, 50, 50)
			f.runQueries(queryCount - 1)
			// The last query also checks the cache. A new one would be the eighth, and race with the pass that it starts.
			access := pagecache.NewAccess()
			f.scanCodesWithAccess(access, 0, 1)
			advanceTime(time.Minute)
			require.Zero(t, f.GetStats().PendingPreloadCount)
			require.Positive(t, f.scanCodesWithAccess(access, 1, 1))
		})
	}
}

func TestRecordInTheFutureDoesNotEndThePreloadedDay(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		hour := time.Now().Unix() / 3600
		f := newPrefetchFixture(t, nil, 128, hour-1, hour-2, hour+1000)
		f.runQueries(8)
		require.Zero(t, f.scanCodes(1, 1))
	})
}
