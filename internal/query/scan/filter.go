package scan

import (
	"context"
	"iter"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowFilter is the batch range of a slice and a predicate, compiled for the slice's segment. It is lazy:
// a call reads only what the rows that it is asked about need. It is safe for concurrent use, and may be kept between rounds.
type rowFilter struct {
	segment *segment.Segment
	condition
}

// compileFilter searches dictionaries and stored counts, and reads no row. predicate may be nil.
func compileFilter(ctx context.Context, slice segment.Slice, predicate *plan.Predicate) *rowFilter {
	recordCount := int(slice.CountRecords())
	conditions := []condition{{matcher: batchMatcher{slice}, cost: lookupCost, minRows: recordCount, maxRows: recordCount}}
	if predicate != nil && recordCount > 0 {
		conditions = append(conditions, compilePredicate(ctx, slice.Segment, predicate))
	}
	return newRowFilter(slice.Segment, conditions)
}

// newRowFilter returns the filter of the rows that meet all conditions.
func newRowFilter(source *segment.Segment, conditions []condition) *rowFilter {
	return &rowFilter{source, newConjunction(conditions, source.CountRows())}
}

// listOperands returns conditions whose conjunction is f. The caller must not modify them.
func (f *rowFilter) listOperands() conjunction {
	if operands, isConjunction := f.matcher.(conjunction); isConjunction {
		return operands
	}
	return conjunction{f.condition}
}

// isComplete reports whether the stored counts prove that every row of the segment matches.
func (f *rowFilter) isComplete() bool { return f.minRows == f.segment.CountRows() }

// estimateScratchBytes returns the memory that evaluating the whole filter takes: a bit per row for its result, and as much for a pattern's codes.
func (f *rowFilter) estimateScratchBytes() int {
	if f.maxRows == 0 || f.isComplete() {
		return 0
	}
	return f.segment.CountRows() / 4
}

// pageScan yields the index of each page that has rows to visit, in ascending order, with a mask for each of
// its blocks. The caller may change the masks, which are valid during one step. A scan stops soon after its context ends.
type pageScan = iter.Seq2[int, []bitpack.Mask]

// prefetchPageCount pages of a column are read from the disk at once.
const prefetchPageCount = 64

// scanMasks returns the scan of the matching rows. It prefetches their pages of columns.
func (f *rowFilter) scanMasks(ctx context.Context, columns ...*segment.Column) pageScan {
	return f.scanPageRange(ctx, 0, f.segment.CountPages(), columns...)
}

// scanPageRange is scanMasks for the pages in [startPage, endPage).
func (f *rowFilter) scanPageRange(ctx context.Context, startPage, endPage int, columns ...*segment.Column) pageScan {
	return func(yield func(int, []bitpack.Mask) bool) {
		if f.maxRows == 0 {
			return
		}
		buffer, pageIndexes := getBuffer[bitpack.Mask](segment.PageBlocks), make([]int, 0, min(endPage-startPage, prefetchPageCount))
		defer putBuffer(buffer)
		for next := startPage; next < endPage; {
			for pageIndexes = pageIndexes[:0]; next < endPage && len(pageIndexes) < prefetchPageCount; next++ {
				if f.classifyPage(next) != matchesNone {
					pageIndexes = append(pageIndexes, next)
				}
			}
			f.prefetchPages(pageIndexes)
			prefetchCodes(columns, pageIndexes)
			for _, pageIndex := range pageIndexes {
				if cpu.Yield(ctx) != nil {
					return
				}
				masks := appendFullMasks(buffer, f.segment, pageIndex)
				if f.matchBlocks(pageIndex*segment.PageBlocks, masks); !areEmpty(masks) && !yield(pageIndex, masks) {
					return
				}
			}
		}
	}
}

// selectRows returns the matching rows. They are incomplete if ctx has ended.
func (f *rowFilter) selectRows(ctx context.Context) *selection {
	if f.isComplete() {
		return selectAllRows(f.segment)
	}
	return collectRows(f.segment, f.scanMasks(ctx))
}

// selectRowsInParallel is selectRows that tests a pattern on up to parallelism cores.
func (f *rowFilter) selectRowsInParallel(ctx context.Context, parallelism int) *selection {
	if parallelism <= 1 || f.cost < patternCost {
		return f.selectRows(ctx)
	}
	store := f.storeMasks(ctx, parallelism)
	defer store.release()
	return collectRows(f.segment, store.scanMasks(ctx))
}

// countRows returns the number of matching rows.
func (f *rowFilter) countRows(ctx context.Context) (rowCount int) {
	if f.minRows == f.maxRows {
		return f.minRows
	}
	_, pages := f.maybeScanLateCopy(f.segment.GetColumn(f.segment.GetTimeColumn()))
	if pages == nil {
		pages = f.scanMasks(ctx)
	}
	for _, masks := range pages {
		rowCount += bitpack.CountSelected(masks)
	}
	return rowCount
}

// selectRejectedRows returns the rows of the segment that do not match.
func (f *rowFilter) selectRejectedRows(ctx context.Context) *selection {
	return f.invert().selectRows(ctx)
}

// invert returns the filter of all other rows of the segment.
func (f *rowFilter) invert() *rowFilter {
	rowCount := f.segment.CountRows()
	return &rowFilter{f.segment, condition{negate(f.matcher), f.cost, rowCount - f.maxRows, rowCount - f.minRows}}
}

// restrict returns the filter of the matching rows whose code in column is among codes, which is not empty.
func (f *rowFilter) restrict(column *segment.Column, codes codeInterval) *rowFilter {
	ranges := codeRanges{{Min: uint32(codes.start), Max: uint32(codes.end - 1)}}
	added := newRangeCondition(f.segment, column, ranges, column.CountRowsBelow(codes.end)-column.CountRowsBelow(codes.start))
	return newRowFilter(f.segment, []condition{f.condition, added})
}

// refine returns the matching subset of rows, as a new selection. Its cost follows the number of blocks in rows.
func (f *rowFilter) refine(ctx context.Context, rows *selection) *selection {
	result := &selection{segment: f.segment}
	buffer := getBuffer[bitpack.Mask](segment.PageBlocks)
	defer putBuffer(buffer)
	for pageIndex, spans := range rows.scanPages(ctx) {
		if f.maxRows > 0 && f.classifyPage(pageIndex) != matchesNone {
			firstBlock, _ := spans[0].clipToPage(pageIndex)
			_, endBlock := spans[len(spans)-1].clipToPage(pageIndex)
			masks := expandSpans(spans, firstBlock, buffer[:endBlock-firstBlock])
			f.matchBlocks(firstBlock, masks)
			result.addMasks(firstBlock, masks)
		}
	}
	return result
}

var fullMasks = func() (masks [segment.PageBlocks]bitpack.Mask) {
	for block := range masks {
		masks[block] = bitpack.NewMask(bitpack.BlockSize)
	}
	return masks
}()

// appendFullMasks appends the masks of all rows of one page.
func appendFullMasks(masks []bitpack.Mask, source *segment.Segment, pageIndex int) []bitpack.Mask {
	return appendMasks(masks, source.CountRows()-pageIndex*segment.PageValues)
}

// appendMasks appends the masks of the first rowCount rows of a page, or of all if it has fewer.
func appendMasks(masks []bitpack.Mask, rowCount int) []bitpack.Mask {
	rowCount = min(rowCount, segment.PageValues)
	if masks = append(masks, fullMasks[:rowCount/bitpack.BlockSize]...); rowCount%bitpack.BlockSize > 0 {
		masks = append(masks, bitpack.NewMask(rowCount%bitpack.BlockSize))
	}
	return masks
}

func areEmpty(masks []bitpack.Mask) bool {
	for index := range masks {
		if !masks[index].IsEmpty() {
			return false
		}
	}
	return true
}
