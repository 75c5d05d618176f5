package store_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// prefetchFixture has one segment in each of its copies.
type prefetchFixture struct {
	dayFixture
	copies []snapshot.BatchRange
	hashes []keyhash.Range
}

// newPrefetchFixture adds a copy for each of hours, whose records have that time.
func newPrefetchFixture(t *testing.T, cores *cpu.Scheduler, maxSegmentCount int, hours ...int64) *prefetchFixture {
	const rowCount = 12_000
	f := &prefetchFixture{dayFixture: openDayFixture(t, vfstest.NewMemory(), withoutDayFile, func(config *store.Config) {
		config.Resources.Cores, config.Policy.MaxPrefetchedSegments = cores, maxSegmentCount
	})}
	for index, hour := range hours {
		records := batch.New(&schema.Table{Columns: dayColumns})
		for ; records.RowCount < rowCount; records.RowCount++ {
			records.Vectors[0].AppendNumber(hour*time.Hour.Microseconds() + int64(records.RowCount))
			records.Vectors[1].AppendText(fmt.Appendf(nil, "/videos/%d", records.RowCount%2*records.RowCount))
			records.Vectors[2].AppendNumber(1)
		}
		batches := snapshot.ExtentIdentity{Extent: testExtent + snapshot.ExtentID(index), Token: 0xa1}.GetPrefix(1)
		require.NoError(t, f.Append(t.Context(), &store.Group{Extent: batches.Extent, Token: batches.Token, Batches: [][]byte{batch.Encode(records)}}))
		require.NoError(t, f.Seal(batches))
		f.copies = append(f.copies, batches)
	}
	advanceTime(time.Minute)
	for _, text := range []string{"/videos/1", "/videos/5001", "absent"} {
		hash := keyhash.Hasher{}.HashText([]byte(text))
		f.hashes = append(f.hashes, keyhash.Range{Start: hash, End: hash + 1})
	}
	slices.SortFunc(f.hashes, func(a, b keyhash.Range) int { return int(a.Start) - int(b.Start) })
	return f
}

// requestPrefetch acts as a query on the first copy.
func (f *prefetchFixture) requestPrefetch() {
	lease, err := f.Acquire(f.t.Context(), f.copies[:1])
	require.NoError(f.t, err)
	defer lease.Release()
	lease.PrefetchKeys(segment.KeyPrefetch{KeyPeriod: lease.Slices[0].Segment.GetKeyPeriod(), Hashes: f.hashes})
}

// listPrefetchedCopies returns the indexes of the copies that need no search for the hashes.
func (f *prefetchFixture) listPrefetchedCopies() (indexes []int) {
	for index := range f.copies {
		lease, err := f.Acquire(f.t.Context(), f.copies[index:][:1])
		require.NoError(f.t, err)
		column, set := lease.Slices[0].Segment.GetColumn(2), keyhash.NewRangeSet(f.hashes)
		if digests, unknown := column.NewKeyLookup(f.hashes, &set).OpenColumn(column).ListCachedDigests(); len(unknown) == 0 {
			require.Len(f.t, digests, 2)
			indexes = append(indexes, index)
		}
		lease.Release()
	}
	return indexes
}

func TestKeysArePrefetchedInTheNewestSegmentsOfThePeriod(t *testing.T) {
	for maxSegmentCount, expected := range map[int][]int{0: nil, 2: {0, 3}, 128: {0, 1, 3}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			f := newPrefetchFixture(t, nil, maxSegmentCount, 30, 29, 6, 31, 54)
			f.requestPrefetch()
			advanceTime(time.Second)
			require.Equal(t, expected, f.listPrefetchedCopies())
			require.Zero(t, f.GetStats().PendingPrefetchCount)
		})
	}
}

func TestWaitingPrefetchesAreBoundedAndSkipADeletedCopy(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cores := cpu.NewScheduler(1)
		f := newPrefetchFixture(t, cores, 128, 30, 30)
		require.NoError(t, cores.NewJob().Run(t.Context(), func(context.Context) error {
			f.requestPrefetch()
			synctest.Wait()
			for range 100 {
				f.requestPrefetch()
			}
			require.EqualValues(t, 1+8, f.GetStats().PendingPrefetchCount)
			return f.Delete(t.Context(), f.copies[1].GetIdentity())
		}))
		advanceTime(time.Second)
		f.copies = f.copies[:1]
		require.Equal(t, []int{0}, f.listPrefetchedCopies())
		require.Zero(t, f.GetStats().PendingPrefetchCount)
		require.Empty(t, f.damaged)
	})
}
