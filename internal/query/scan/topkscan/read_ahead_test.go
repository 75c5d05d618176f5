package topkscan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// The segments of an uncachedKeyFixture have the same keys. One in hotKeyInterval has hotKeyRows rows, and the others have one.
const uncachedSegmentCount, uncachedKeyCount, hotKeyInterval, hotKeyRows = 8, 40_000, 100, 100

func formatUncachedKey(index int) string {
	return fmt.Sprintf("/%06d/%x", index, keyhash.Unmix(uint64(index)))
}

// uncachedKeyFixture has all sections in the cache but the texts and the hashes of the keys.
type uncachedKeyFixture struct {
	t     *testing.T
	disk  *vfstest.WaitCounter
	input scan.Input
}

// encodeUncachedKeys returns a segment whose times are the indexes of its keys.
func encodeUncachedKeys(t *testing.T) []byte {
	source := batch.New(&schema.Table{Columns: segmenttest.Columns[:3]})
	for index := range uncachedKeyCount {
		rowCount := 1
		if index%hotKeyInterval == 0 {
			rowCount = hotKeyRows
		}
		for range rowCount {
			source.RowCount++
			source.Vectors[0].AppendNumber(int64(index))
			source.Vectors[1].AppendNumber(0)
			source.Vectors[2].AppendText([]byte(formatUncachedKey(index)))
		}
	}
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: scantest.URLColumn.ID}}
	return segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.Build(t.Context(), output, []*batch.Batch{source}, options)
	})
}

func newUncachedKeyFixture(t *testing.T, encoded []byte, cacheBytes int64) *uncachedKeyFixture {
	f := &uncachedKeyFixture{t: t, disk: &vfstest.WaitCounter{FS: vfstest.NewMemory()}}
	output, err := f.disk.Create("segment")
	require.NoError(t, err)
	_, err = output.Write(encoded)
	require.NoError(t, err)
	require.NoError(t, output.Close())
	cache, access := pagecache.New(cacheBytes), pagecache.NewAccess()
	for range uncachedSegmentCount {
		source, err := f.disk.Open("segment")
		require.NoError(t, err)
		file, err := pagefile.Open(pagefile.Config{Source: source, Size: source.GetSize(), Owner: cache.NewOwner()}, nil)
		require.NoError(t, err)
		opened, err := segment.Open(file, access)
		require.NoError(t, err)
		for _, section := range opened.ListPreloadableSections() {
			require.NoError(t, section.Preload(nil, nil))
		}
		// This loads the page indexes, and the pages of the last key.
		key := opened.GetColumn(scantest.URLColumn.ID)
		key.GetKey(uncachedKeyCount - 1)
		key.FindCode("~")
		key.ReadStoredHashes([]uint32{uncachedKeyCount - 1}, []uint64{0})
		f.input.Slices = append(f.input.Slices, opened.SliceAll())
	}
	return f
}

func (f *uncachedKeyFixture) countWaits(run func()) int {
	startCount := f.disk.GetWaitCount()
	run()
	return f.disk.GetWaitCount() - startCount
}

func (f *uncachedKeyFixture) openTotals(filter *plan.Predicate) *Totals {
	f.input.Filter = filter
	totals, err := NewTotals(f.t.Context(), f.input, scantest.URLColumn, plan.Column{})
	require.NoError(f.t, err)
	f.t.Cleanup(totals.Close)
	return totals
}

func TestSegmentsOfATaskShareTheirWaitsForTheDisk(t *testing.T) {
	const keyIndex = 12_345
	encoded, key := encodeUncachedKeys(t), formatUncachedKey(keyIndex)
	keyFilter := scantest.NewRangePredicate(scantest.URLColumn, value.Key(key), value.Key(formatUncachedKey(2*keyIndex)))
	timeFilter := newIntInterval(scantest.TimeColumn, keyIndex, keyIndex+2)
	compileKeyFilter := func(f *uncachedKeyFixture, filter plan.Predicate) {
		require.NoError(f.t, rowfilter.PrefetchTextBounds(f.input.Slices, &filter))
		for _, slice := range f.input.Slices {
			rowfilter.Compile(f.t.Context(), slice, &filter)
		}
	}
	t.Run("bounds of texts", func(t *testing.T) {
		f := newUncachedKeyFixture(t, encoded, keyCacheTestBytes)
		emptyWindow := plan.Predicate{Operator: plan.And, Children: []plan.Predicate{newIntInterval(scantest.TimeColumn, -9, -1), keyFilter}}
		require.Zero(t, f.countWaits(func() { compileKeyFilter(f, emptyWindow) }))
		require.Equal(t, 1, f.countWaits(func() { compileKeyFilter(f, keyFilter) }))
	})
	t.Run("pages that do not fit the cache", func(t *testing.T) {
		f := newUncachedKeyFixture(t, encoded, 0)
		var batch segment.PageBatch
		for _, slice := range f.input.Slices {
			batch.AddText(slice.Segment.GetColumn(scantest.URLColumn.ID), keyIndex)
		}
		require.Zero(t, f.countWaits(batch.Read))
	})
	t.Run("verified keys", func(t *testing.T) {
		for _, cacheBytes := range []int64{keyCacheTestBytes, 16 << 20} { // The second has no room for the key cache.
			f, hash := newUncachedKeyFixture(t, encoded, cacheBytes), keyhash.Hasher{}.HashText([]byte(key))
			for _, slice := range f.input.Slices {
				slice.Segment.GetColumn(scantest.URLColumn.ID).ReadStoredHashes([]uint32{keyIndex}, []uint64{0})
			}
			totals := f.openTotals(nil)
			require.Equal(t, 1, f.countWaits(func() {
				found := scantest.ListKeys(totals, []keyhash.Range{{Start: hash, End: hash + 1}})
				require.EqualValues(t, uncachedSegmentCount, found[value.Key(key)].Sum.Clamp())
			}))
		}
	})
	t.Run("first keys", func(t *testing.T) {
		f := newUncachedKeyFixture(t, encoded, keyCacheTestBytes)
		totals := f.openTotals(&timeFilter)
		var keys []string
		require.Equal(t, 1, f.countWaits(func() {
			totals.ScanFirstKeys(topk.Page{Size: 1}, func(key []byte, _ aggregate.Total) { keys = append(keys, string(key)) })
		}))
		require.Equal(t, []string{key}, keys)
	})
	t.Run("hashes of the leaders", func(t *testing.T) {
		f := newUncachedKeyFixture(t, encoded, keyCacheTestBytes)
		totals := f.openTotals(&timeFilter)
		require.Equal(t, 1, f.countWaits(func() { totals.FindResidual(100, 10) }))
	})
}
