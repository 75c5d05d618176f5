package rowfilter

import (
	"context"
	"math/rand/v2"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// MaskStore is the result of a filter, as a bitmap of the pages from the first that can match to the
// last. For rows in most blocks, it is faster to write and to read than a selection, which suits few rows.
type MaskStore struct {
	Segment   *segment.Segment
	firstPage int
	// PageRowCounts[i] is the number of rows in page firstPage+i. Its masks are arbitrary if that is 0.
	PageRowCounts []int
	masks         []bitpack.Mask
	RowCount      int
}

// MinChunkPages pages of rows are the least work for which several cores share a segment.
const MinChunkPages = 16

// StoreMasks evaluates the filter. It tests a pattern on up to parallelism cores, because
// a short window leaves one segment with all the work. The result is incomplete if ctx has ended.
func (f *Filter) StoreMasks(ctx context.Context, parallelism int) *MaskStore {
	start, end := 0, f.Segment.CountPages()
	for start < end && f.ClassifyPage(start) == MatchesNone {
		start++
	}
	for start < end && f.ClassifyPage(end-1) == MatchesNone {
		end--
	}
	store, chunkPages := &MaskStore{Segment: f.Segment, firstPage: start, PageRowCounts: make([]int, end-start)}, max(end-start, 1)
	if store.masks = bufferpool.Get[bitpack.Mask]((end - start) * segment.PageBlocks); parallelism > 1 && f.Cost == PatternCost {
		chunkPages = MinChunkPages
	}
	scan.RunParallel(ctx, (end-start+chunkPages-1)/chunkPages, parallelism, func(chunk int) {
		for pageIndex, masks := range f.scanPageRange(ctx, start+chunk*chunkPages, min(start+(chunk+1)*chunkPages, end)) {
			copy(store.getMasks(pageIndex), masks)
			store.PageRowCounts[pageIndex-start] = bitpack.CountSelected(masks)
		}
	})
	for _, count := range store.PageRowCounts {
		store.RowCount += count
	}
	return store
}

func (s *MaskStore) getMasks(pageIndex int) []bitpack.Mask {
	start := (pageIndex - s.firstPage) * segment.PageBlocks
	return s.masks[start : start+min(bitpack.CountBlocks(s.Segment.CountRows())-pageIndex*segment.PageBlocks, segment.PageBlocks)]
}

// SplitPages returns up to count views of adjacent pages, which must not be released.
func (s *MaskStore) SplitPages(count int) (views []*MaskStore) {
	size := max((len(s.PageRowCounts)+count-1)/count, MinChunkPages)
	for start := 0; start < len(s.PageRowCounts); start += size {
		view := &MaskStore{Segment: s.Segment, firstPage: s.firstPage + start, masks: s.masks[start*segment.PageBlocks : cap(s.masks)]}
		view.PageRowCounts = s.PageRowCounts[start:min(start+size, len(s.PageRowCounts))]
		for _, rowCount := range view.PageRowCounts {
			view.RowCount += rowCount
		}
		views = append(views, view)
	}
	return views
}

// ScanMasks returns the scan of the stored rows. It prefetches their pages of columns.
func (s *MaskStore) ScanMasks(ctx context.Context, columns ...*segment.Column) PageScan {
	return func(yield func(int, []bitpack.Mask) bool) {
		var pageIndexes []int
		for offset, count := range s.PageRowCounts {
			if count > 0 {
				pageIndexes = append(pageIndexes, s.firstPage+offset)
			}
		}
		buffer := bufferpool.Get[bitpack.Mask](segment.PageBlocks)
		defer bufferpool.Put(buffer)
		for position, pageIndex := range pageIndexes {
			if position%prefetchPageCount == 0 {
				prefetchCodes(columns, pageIndexes[position:min(position+prefetchPageCount, len(pageIndexes))])
			}
			if cpu.Yield(ctx) != nil || !yield(pageIndex, append(buffer, s.getMasks(pageIndex)...)) {
				return
			}
		}
	}
}

// IsComplementSmaller reports whether the other rows of the segment lie in fewer pages, as they do for a long window in time order.
func (s *MaskStore) IsComplementSmaller() bool {
	usedCount, fullCount := 0, 0
	for _, count := range s.PageRowCounts {
		usedCount, fullCount = usedCount+min(count, 1), fullCount+count/segment.PageValues
	}
	return s.Segment.CountPages()-fullCount < usedCount
}

// ClassifyPage implements Matcher.
func (s *MaskStore) ClassifyPage(pageIndex int) Coverage {
	switch offset := pageIndex - s.firstPage; {
	case offset < 0 || offset >= len(s.PageRowCounts) || s.PageRowCounts[offset] == 0:
		return MatchesNone
	case s.PageRowCounts[offset] == segment.PageValues:
		return MatchesAll
	}
	return matchesSome
}

// MatchBlocks implements Matcher.
func (s *MaskStore) MatchBlocks(firstBlock int, masks []bitpack.Mask) {
	if s.ClassifyPage(firstBlock/segment.PageBlocks) == MatchesNone {
		clear(masks)
		return
	}
	stored := bitpack.ViewSet(s.getMasks(firstBlock / segment.PageBlocks)[firstBlock%segment.PageBlocks:])
	selected := bitpack.ViewSet(masks)
	for word := range selected {
		selected[word] &= stored[word]
	}
}

// PrefetchPages implements Matcher.
func (s *MaskStore) PrefetchPages([]int) {}

// ScanComplement returns the scan of the segment's rows that are not stored. It prefetches their pages of columns.
func (s *MaskStore) ScanComplement(ctx context.Context, columns ...*segment.Column) PageScan {
	return (&Filter{s.Segment, Condition{Matcher: s, MinRows: s.RowCount, MaxRows: s.RowCount}}).Invert().ScanMasks(ctx, columns...)
}

func prefetchCodes(columns []*segment.Column, pageIndexes []int) {
	for _, column := range columns {
		column.Codes.PrefetchPages(pageIndexes)
	}
}

// DrawRows returns one random row among each stride stored rows, in ascending order.
func (s *MaskStore) DrawRows(stride int, random *rand.Rand) []uint32 {
	rows := make([]uint32, 0, s.RowCount/stride+1)
	next, pageStart := random.IntN(stride), 0
	for offset, count := range s.PageRowCounts {
		masks, block, skipped := s.getMasks(s.firstPage+offset), 0, pageStart
		for pageStart += count; next < pageStart; next = len(rows)*stride + random.IntN(stride) {
			for ; skipped+masks[block].Count() <= next; block++ {
				skipped += masks[block].Count()
			}
			rows = append(rows, uint32((s.firstPage+offset)*segment.PageValues+block*bitpack.BlockSize+masks[block].FindSelected(next-skipped)))
		}
	}
	return rows
}

// CountBytes returns the memory of the store.
func (s *MaskStore) CountBytes() int {
	return bufferpool.CountBytes(s.masks) + bufferpool.CountBytes(s.PageRowCounts)
}

// Release recycles the store's memory. A nil store is allowed.
func (s *MaskStore) Release() {
	if s != nil {
		bufferpool.Put(s.masks)
		s.masks = nil
	}
}
