// Package rowfilter finds the rows of a segment that lie in a slice's batch range and satisfy a predicate.
//
// Compile translates the predicate into a tree of Conditions on dictionary codes. The resulting Filter yields its rows as masks, page
// by page, or stores them in a Selection or a MaskStore. It guarantees the following:
//
//  1. The number of matching rows of a Condition is at least MinRows and at most MaxRows. Operators skip or subtract rows on the
//     strength of these bounds, so they are never estimates.
//  2. ClassifyPage returns MatchesNone or MatchesAll only if that holds for every row of the page.
//  3. Compiling a filter reads no row. A condition reads only the pages that its bounds and the cheaper conditions leave undecided,
//     and a pattern tests only the groups of texts that those rows use.
//  4. A scan stops early when its context ends, so the caller must check the context before it uses the rows.
package rowfilter

import (
	"context"
	"iter"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Filter is the batch range of a slice and a predicate, compiled for the slice's segment. It is lazy:
// a call reads only what the rows that it is asked about need. It is safe for concurrent use, and may be kept between rounds.
type Filter struct {
	Segment *segment.Segment
	Condition
}

// Compile searches dictionaries and stored counts, and reads no row. predicate may be nil.
func Compile(ctx context.Context, slice segment.Slice, predicate *plan.Predicate) *Filter {
	recordCount := int(slice.CountRecords())
	conditions := []Condition{{Matcher: batchMatcher{slice}, Cost: lookupCost, MinRows: recordCount, MaxRows: recordCount}}
	if predicate != nil && recordCount > 0 {
		conditions = append(conditions, compilePredicate(ctx, slice.Segment, predicate))
	}
	return New(slice.Segment, conditions)
}

// New returns the filter of the rows that meet all conditions.
func New(source *segment.Segment, conditions []Condition) *Filter {
	return &Filter{source, NewConjunction(conditions, source.CountRows())}
}

// ListOperands returns conditions whose conjunction is f. The caller must not modify them.
func (f *Filter) ListOperands() Conjunction {
	if operands, isConjunction := f.Matcher.(Conjunction); isConjunction {
		return operands
	}
	return Conjunction{f.Condition}
}

// IsComplete reports whether the stored counts prove that every row of the segment matches.
func (f *Filter) IsComplete() bool { return f.MinRows == f.Segment.CountRows() }

// EstimateScratchBytes returns the memory that evaluating the whole filter takes: a bit per row for its result, and as much for a pattern's codes.
func (f *Filter) EstimateScratchBytes() int {
	if f.MaxRows == 0 || f.IsComplete() {
		return 0
	}
	return f.Segment.CountRows() / 4
}

// PageScan yields the index of each page that has rows to visit, in ascending order, with a mask for each of
// its blocks. The caller may change the masks, which are valid during one step. A scan stops soon after its context ends.
type PageScan = iter.Seq2[int, []bitpack.Mask]

// prefetchPageCount pages of a column are read from the disk at once.
const prefetchPageCount = 64

// ScanMasks returns the scan of the matching rows. It prefetches their pages of columns.
func (f *Filter) ScanMasks(ctx context.Context, columns ...*segment.Column) PageScan {
	return f.scanPageRange(ctx, 0, f.Segment.CountPages(), columns...)
}

// scanPageRange is ScanMasks for the pages in [startPage, endPage).
func (f *Filter) scanPageRange(ctx context.Context, startPage, endPage int, columns ...*segment.Column) PageScan {
	return func(yield func(int, []bitpack.Mask) bool) {
		if f.MaxRows == 0 {
			return
		}
		buffer, pageIndexes := bufferpool.Get[bitpack.Mask](segment.PageBlocks), make([]int, 0, min(endPage-startPage, prefetchPageCount))
		defer bufferpool.Put(buffer)
		for next := startPage; next < endPage; {
			for pageIndexes = pageIndexes[:0]; next < endPage && len(pageIndexes) < prefetchPageCount; next++ {
				if f.ClassifyPage(next) != MatchesNone {
					pageIndexes = append(pageIndexes, next)
				}
			}
			f.PrefetchPages(pageIndexes)
			prefetchCodes(columns, pageIndexes)
			for _, pageIndex := range pageIndexes {
				if cpu.Yield(ctx) != nil {
					return
				}
				masks := AppendFullMasks(buffer, f.Segment, pageIndex)
				if MatchBlocksContext(ctx, f.Matcher, pageIndex*segment.PageBlocks, masks) != nil {
					return
				}
				if !AreEmpty(masks) && !yield(pageIndex, masks) {
					return
				}
			}
		}
	}
}

// SelectRows returns the matching rows. They are incomplete if ctx has ended.
func (f *Filter) SelectRows(ctx context.Context) *Selection {
	if f.IsComplete() {
		return SelectAllRows(f.Segment)
	}
	return collectRows(f.Segment, f.ScanMasks(ctx))
}

// SelectRowsInParallel is selectRows that tests a pattern on up to parallelism cores.
func (f *Filter) SelectRowsInParallel(ctx context.Context, parallelism int) *Selection {
	if parallelism <= 1 || f.Cost < PatternCost {
		return f.SelectRows(ctx)
	}
	store := f.StoreMasks(ctx, parallelism)
	defer store.Release()
	return collectRows(f.Segment, store.ScanMasks(ctx))
}

// CountRows returns the number of matching rows.
func (f *Filter) CountRows(ctx context.Context) (rowCount int) {
	if f.MinRows == f.MaxRows {
		return f.MinRows
	}
	_, pages := f.MaybeScanLateCopy(f.Segment.GetColumn(f.Segment.GetTimeColumn()))
	if pages == nil {
		pages = f.ScanMasks(ctx)
	}
	for _, masks := range pages {
		rowCount += bitpack.CountSelected(masks)
	}
	return rowCount
}

// SelectRejectedRows returns the rows of the segment that do not match.
func (f *Filter) SelectRejectedRows(ctx context.Context) *Selection {
	return f.Invert().SelectRows(ctx)
}

// Invert returns the filter of all other rows of the segment.
func (f *Filter) Invert() *Filter {
	rowCount := f.Segment.CountRows()
	return &Filter{f.Segment, Condition{negate(f.Matcher), f.Cost, rowCount - f.MaxRows, rowCount - f.MinRows}}
}

// Restrict returns the filter of the matching rows whose code in column is among codes, which is not empty.
func (f *Filter) Restrict(column *segment.Column, codes CodeInterval) *Filter {
	ranges := CodeRanges{{Min: uint32(codes.Start), Max: uint32(codes.End - 1)}}
	added := newRangeCondition(f.Segment, column, ranges, column.CountRowsBelow(codes.End)-column.CountRowsBelow(codes.Start))
	return New(f.Segment, []Condition{f.Condition, added})
}

// Refine returns the matching subset of rows, as a new selection. Its cost follows the number of blocks in rows.
func (f *Filter) Refine(ctx context.Context, rows *Selection) *Selection {
	result := &Selection{Segment: f.Segment}
	buffer := bufferpool.Get[bitpack.Mask](segment.PageBlocks)
	defer bufferpool.Put(buffer)
	for pageIndex, spans := range rows.scanPages(ctx) {
		if f.MaxRows > 0 && f.ClassifyPage(pageIndex) != MatchesNone {
			firstBlock, _ := spans[0].clipToPage(pageIndex)
			_, endBlock := spans[len(spans)-1].clipToPage(pageIndex)
			masks := expandSpans(spans, firstBlock, buffer[:endBlock-firstBlock])
			if MatchBlocksContext(ctx, f.Matcher, firstBlock, masks) != nil {
				break
			}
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

// AppendFullMasks appends the masks of all rows of one page.
func AppendFullMasks(masks []bitpack.Mask, source *segment.Segment, pageIndex int) []bitpack.Mask {
	return AppendMasks(masks, source.CountRows()-pageIndex*segment.PageValues)
}

// AppendMasks appends the masks of the first rowCount rows of a page, or of all if it has fewer.
func AppendMasks(masks []bitpack.Mask, rowCount int) []bitpack.Mask {
	rowCount = min(rowCount, segment.PageValues)
	if masks = append(masks, fullMasks[:rowCount/bitpack.BlockSize]...); rowCount%bitpack.BlockSize > 0 {
		masks = append(masks, bitpack.NewMask(rowCount%bitpack.BlockSize))
	}
	return masks
}

// AreEmpty reports whether masks select no row.
func AreEmpty(masks []bitpack.Mask) bool {
	for index := range masks {
		if !masks[index].IsEmpty() {
			return false
		}
	}
	return true
}

// Up to one in sparseDivisor rows counts as sparse. That is more than the usual share of late records, and sorting the codes of so few
// rows takes less time than one scan of the column.
const sparseDivisor = 128

// CountSparseRows returns the number of rows of source up to which reading their codes one by one is cheaper than a scan.
func CountSparseRows(source *segment.Segment) int {
	const minSparseRows = 256
	return max(source.CountRows()/sparseDivisor, minSparseRows)
}
