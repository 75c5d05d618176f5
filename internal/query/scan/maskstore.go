package scan

import (
	"context"
	"math/rand/v2"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maskStore is the result of a filter, as a bitmap of the pages from the first that can match to the
// last. For rows in most blocks, it is faster to write and to read than a selection, which suits few rows.
type maskStore struct {
	segment   *segment.Segment
	firstPage int
	// pageRowCounts[i] is the number of rows in page firstPage+i. Its masks are arbitrary if that is 0.
	pageRowCounts []int
	masks         []bitpack.Mask
	rowCount      int
}

// minChunkPages pages of rows are the least work for which several cores share a segment.
const minChunkPages = 16

// storeMasks evaluates the filter. It tests a pattern on up to parallelism cores, because
// a short window leaves one segment with all the work. The result is incomplete if ctx has ended.
func (f *rowFilter) storeMasks(ctx context.Context, parallelism int) *maskStore {
	start, end := 0, f.segment.CountPages()
	for start < end && f.classifyPage(start) == matchesNone {
		start++
	}
	for start < end && f.classifyPage(end-1) == matchesNone {
		end--
	}
	store, chunkPages := &maskStore{segment: f.segment, firstPage: start, pageRowCounts: make([]int, end-start)}, max(end-start, 1)
	if store.masks = getBuffer[bitpack.Mask]((end - start) * segment.PageBlocks); parallelism > 1 && f.cost == patternCost {
		chunkPages = minChunkPages
	}
	runParallel(ctx, (end-start+chunkPages-1)/chunkPages, parallelism, func(chunk int) {
		for pageIndex, masks := range f.scanPageRange(ctx, start+chunk*chunkPages, min(start+(chunk+1)*chunkPages, end)) {
			copy(store.getMasks(pageIndex), masks)
			store.pageRowCounts[pageIndex-start] = bitpack.CountSelected(masks)
		}
	})
	for _, count := range store.pageRowCounts {
		store.rowCount += count
	}
	return store
}

func (s *maskStore) getMasks(pageIndex int) []bitpack.Mask {
	start := (pageIndex - s.firstPage) * segment.PageBlocks
	return s.masks[start : start+min(bitpack.CountBlocks(s.segment.CountRows())-pageIndex*segment.PageBlocks, segment.PageBlocks)]
}

// splitPages returns up to count views of adjacent pages, which must not be released.
func (s *maskStore) splitPages(count int) (views []*maskStore) {
	size := max((len(s.pageRowCounts)+count-1)/count, minChunkPages)
	for start := 0; start < len(s.pageRowCounts); start += size {
		view := &maskStore{segment: s.segment, firstPage: s.firstPage + start, masks: s.masks[start*segment.PageBlocks : cap(s.masks)]}
		view.pageRowCounts = s.pageRowCounts[start:min(start+size, len(s.pageRowCounts))]
		for _, rowCount := range view.pageRowCounts {
			view.rowCount += rowCount
		}
		views = append(views, view)
	}
	return views
}

// scanMasks returns the scan of the stored rows. It prefetches their pages of columns.
func (s *maskStore) scanMasks(ctx context.Context, columns ...*segment.Column) pageScan {
	return func(yield func(int, []bitpack.Mask) bool) {
		var pageIndexes []int
		for offset, count := range s.pageRowCounts {
			if count > 0 {
				pageIndexes = append(pageIndexes, s.firstPage+offset)
			}
		}
		buffer := getBuffer[bitpack.Mask](segment.PageBlocks)
		defer putBuffer(buffer)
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

// isComplementSmaller reports whether the other rows of the segment lie in fewer pages, as they do for a long window in time order.
func (s *maskStore) isComplementSmaller() bool {
	usedCount, fullCount := 0, 0
	for _, count := range s.pageRowCounts {
		usedCount, fullCount = usedCount+min(count, 1), fullCount+count/segment.PageValues
	}
	return s.segment.CountPages()-fullCount < usedCount
}

// classifyPage, matchBlocks and prefetchPages make the store a matcher.
func (s *maskStore) classifyPage(pageIndex int) coverage {
	switch offset := pageIndex - s.firstPage; {
	case offset < 0 || offset >= len(s.pageRowCounts) || s.pageRowCounts[offset] == 0:
		return matchesNone
	case s.pageRowCounts[offset] == segment.PageValues:
		return matchesAll
	}
	return matchesSome
}

func (s *maskStore) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	if s.classifyPage(firstBlock/segment.PageBlocks) == matchesNone {
		clear(masks)
		return
	}
	stored := bitpack.ViewSet(s.getMasks(firstBlock / segment.PageBlocks)[firstBlock%segment.PageBlocks:])
	selected := bitpack.ViewSet(masks)
	for word := range selected {
		selected[word] &= stored[word]
	}
}

func (s *maskStore) prefetchPages([]int) {}

// scanComplement is scanMasks for the other rows of the segment.
func (s *maskStore) scanComplement(ctx context.Context, columns ...*segment.Column) pageScan {
	return (&rowFilter{s.segment, condition{matcher: s, minRows: s.rowCount, maxRows: s.rowCount}}).invert().scanMasks(ctx, columns...)
}

func prefetchCodes(columns []*segment.Column, pageIndexes []int) {
	for _, column := range columns {
		column.Codes.PrefetchPages(pageIndexes)
	}
}

// drawRows returns one random row among each stride stored rows, in ascending order.
func (s *maskStore) drawRows(stride int, random *rand.Rand) []uint32 {
	rows := make([]uint32, 0, s.rowCount/stride+1)
	next, pageStart := random.IntN(stride), 0
	for offset, count := range s.pageRowCounts {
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

// countBytes returns the memory of the store.
func (s *maskStore) countBytes() int { return countBytes(s.masks) + countBytes(s.pageRowCounts) }

// release recycles the store's memory. A nil store is allowed.
func (s *maskStore) release() {
	if s != nil {
		putBuffer(s.masks)
		s.masks = nil
	}
}
