package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// writeWideExtents stores extentCount sealed extents of 500 columns, and returns their ranges.
func writeWideExtents(t *testing.T, fs *vfstest.Memory, extentCount int) (ranges []snapshot.BatchRange) {
	records := &batch.Batch{RowCount: 2}
	for index := range 500 {
		vector := batch.Vector{Column: schema.ColumnID(index + 1), Type: value.Text}
		vector.AppendText([]byte("a"))
		vector.AppendText([]byte("b"))
		records.Vectors = append(records.Vectors, vector)
	}
	opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: store.DefaultPolicy})
	require.NoError(t, err)
	defer opened.Close()
	for index := range extentCount {
		extent := snapshot.ExtentID(index + 1)
		require.NoError(t, opened.Append(t.Context(), &store.Group{Extent: extent, Batches: [][]byte{batch.Encode(records)}}))
		require.NoError(t, opened.Seal(snapshot.ExtentIdentity{Extent: extent}.GetPrefix(1)))
		ranges = append(ranges, snapshot.BatchRange{Extent: extent, Span: snapshot.Span{End: 1}})
	}
	advanceTime(time.Minute)
	return ranges
}

func TestLeasesKeepTheDescriptorsOfWideSegmentsWithinTheBudget(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		ranges := writeWideExtents(t, fs, 12)
		// The budget has room for the descriptors of more than six segments, and fewer than twelve.
		opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: store.DefaultPolicy, Resources: store.Resources{Memory: memory.NewBudget(5 << 19)}})
		require.NoError(t, err)
		defer opened.Close()
		acquire := func(ranges []snapshot.BatchRange, expected errcode.Code) segment.Lease {
			lease, err := opened.Acquire(t.Context(), ranges)
			require.Equal(t, expected, errcode.Get(err), err)
			return lease
		}
		acquire(ranges, errcode.TooLarge)
		first, second := acquire(ranges[:6], ""), acquire(ranges[:6], "")
		require.Less(t, opened.GetStats().Cache.CapacityBytes, int64(1<<20))
		first.Release()
		acquire(ranges[6:], errcode.Overloaded)
		second.Release()
		acquire(ranges[6:], "").Release()
		require.Greater(t, opened.GetStats().Cache.CapacityBytes, int64(3<<19))
	})
}

func TestSegmentCountsOnceHoweverManyRangesOverlapIt(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		ranges := slices.Repeat(writeWideExtents(t, fs, 2), 50)
		opened, err := store.Open(store.Config{FS: fs, Directory: directory, Policy: store.DefaultPolicy, Resources: store.Resources{Memory: memory.NewBudget(5 << 19)}})
		require.NoError(t, err)
		defer opened.Close()
		lease, err := opened.Acquire(t.Context(), ranges)
		require.NoError(t, err)
		defer lease.Release()
		require.Len(t, lease.Slices, len(ranges))
	})
}
