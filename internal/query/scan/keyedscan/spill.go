package keyedscan

import (
	"cmp"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// A pass over all rows for each slice makes the time of an exchange quadratic in the records. Where the slices are many, one pass
// therefore writes all entries to a scratch file. The file is only a cache: if it cannot be written or read, the passes remain.

// minSpilledSlices passes take longer than writing and reading every entry. See journal/cost-check.md.
const minSpilledSlices = 16

// entrySpill is the entries of all hashes in a scratch file. Section i has those of chunk i, with a page for each column of buckets.
type entrySpill struct {
	buckets    keyed.Slice
	file       *pagefile.Reader
	removeFile func()
}

// SpillCache holds the scratch file of a task, for one Groups at a time. The zero SpillCache is empty.
type SpillCache struct {
	spill *entrySpill
}

// Close removes the file.
func (c *SpillCache) Close() {
	if c.spill != nil {
		c.spill.removeFile()
	}
}

// SetSpillCache makes the scratch file outlive k, so that a later Groups with the same input and table reads it.
// It must precede ReadColumn. Close then calls release, and keeps the file.
func (k *Groups) SetSpillCache(cache *SpillCache, release func()) {
	k.spills, k.releaseSpills = cache, release
}

// maybeLoadSpill returns nil if slice is to be computed from the rows. It writes the file at most once.
func (k *Groups) maybeLoadSpill(ctx context.Context, slice keyed.Slice) *entrySpill {
	// The rows of one slice form fewer chunks than all rows do, so a group has fewer entries.
	if slice.IsNarrowedRepeatedly {
		return nil
	}
	width := slice.End - slice.Start
	mayWrite := k.spills.spill == nil && !k.hasTriedSpill && k.input.Spiller != nil && k.input.Spiller.Store != nil
	if mayWrite && (keyed.HashLimit-slice.Start)/width >= minSpilledSlices {
		k.spills.spill = k.maybeWriteSpill(ctx, int(keyed.HashLimit/width), slice.HasSeries)
		k.hasTriedSpill = ctx.Err() == nil
	}
	if spill := k.spills.spill; spill != nil && spill.buckets.HasSeries == slice.HasSeries {
		return spill
	}
	return nil
}

// maybeWriteSpill returns nil after any error. A failed read of a segment, or a lack of memory, recurs in the pass that follows.
func (k *Groups) maybeWriteSpill(ctx context.Context, sliceCount int, hasSeries bool) *entrySpill {
	// A slice also reads the rest of its first and its last bucket. The writer holds pageBytes for each page until the end.
	const bucketsPerSlice, pageBytes = 4, 64
	defer k.entries.Memory.Release()
	chunkRows, chunkCount := k.countChunkRows(ctx), 0
	for index := range k.parts {
		chunkCount += k.parts[index].RowCount/chunkRows + 1
	}
	bucketCount := min(bucketsPerSlice*sliceCount, int(memory.GetReservation(ctx).GetShareBytes())/pageBytes/max(chunkCount, 1))
	if bucketCount < minSpilledSlices || k.entries.Memory.Grow(ctx, int64(pageBytes*bucketCount*chunkCount)) != nil {
		return nil
	}
	spill := &entrySpill{buckets: keyed.Slice{End: keyed.HashLimit, ColumnCount: bucketCount, HasSeries: hasSeries}}
	var err error
	spill.file, spill.removeFile, err = k.input.Spiller.Store.WriteScratchFile(func(output *pagefile.Writer) error {
		return k.writeChunks(ctx, spill.buckets, chunkRows, output)
	})
	if err != nil {
		return nil
	}
	return spill
}

func (k *Groups) writeChunks(ctx context.Context, buckets keyed.Slice, chunkRows int, output *pagefile.Writer) error {
	var mu sync.Mutex
	chunkCount := 0
	err := k.scanChunks(ctx, buckets, chunkRows, func(_ int, columns []keyed.Entries) error {
		cpu.Lock(ctx, &mu)
		defer mu.Unlock()
		section := output.AddSection(pagefile.Tag(chunkCount))
		chunkCount++
		for _, entries := range columns {
			section.AddPage(entries.Buffer)
		}
		section.Flush()
		k.entries.Memory.Shrink(int64(countColumnBytes(columns)))
		return output.Err()
	})
	// A scan whose context has ended may have omitted rows.
	return cmp.Or(err, ctx.Err())
}

// readSpill is computeChunks from the file.
func (k *Groups) readSpill(ctx context.Context, spill *entrySpill, slice keyed.Slice) ([][]keyed.Entries, error) {
	var pageIndexes []int
	for index := spill.buckets.FindColumn(uint32(slice.Start)); index <= spill.buckets.FindColumn(uint32(slice.End-1)); index++ {
		pageIndexes = append(pageIndexes, index)
	}
	// The chunks of one goroutine share their lists, since the chunks are many, and each has few entries of a column.
	lists := make([][]keyed.Entries, max(k.input.Parallelism, 1))
	err := cpu.ForEach(ctx, len(lists), len(lists), func(listIndex int) (err error) {
		columns, growth := make([]keyed.Entries, slice.ColumnCount), columnGrowth{reservation: k.entries.Memory}
		lists[listIndex] = columns
		addPage := func(_ int, page []byte) error {
			if err := k.table.DistributeEntries(page, slice, columns); err != nil {
				return err
			}
			return growth.reserveColumns(ctx, columns)
		}
		for chunk := listIndex; chunk < spill.file.CountSections() && err == nil; chunk += len(lists) {
			err = spill.file.FindSection(pagefile.Tag(chunk)).StreamPages(pagecache.GetAccess(ctx), pageIndexes, addPage)
			err = cmp.Or(err, cpu.Yield(ctx))
		}
		return err
	})
	return lists, err
}
