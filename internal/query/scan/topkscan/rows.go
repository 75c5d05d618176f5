package topkscan

import (
	"context"
	"iter"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowSet is rows to count: those of the segment, or those of its copy of the late rows. It must not outlive a round.
type rowSet struct {
	// weights is nil if totals are counts.
	keys, weights *segment.Array
	// blocks can be scanned repeatedly. The blocks before firstBlock are ignored.
	blocks               iter.Seq2[int, *bitpack.Mask]
	firstBlock, maxCount int
}

func (p *totalsPart) newRowSet(rows *rowfilter.Selection) rowSet {
	set := rowSet{keys: &p.key.Codes, blocks: rows.ScanBlocks(), maxCount: rows.RowCount}
	if p.weight != nil {
		set.weights = &p.weight.Codes
	}
	return set
}

// withoutWeights returns s for a scan that reads only the keys.
func (s rowSet) withoutWeights() rowSet {
	s.weights = nil
	return s
}

// prefetchPages reads the pages of the keys and weights in parallel.
func (s rowSet) prefetchPages() {
	var pageIndexes []int
	for block := range s.blocks {
		if pageIndex := block / segment.PageBlocks; len(pageIndexes) == 0 || pageIndex != pageIndexes[len(pageIndexes)-1] {
			pageIndexes = append(pageIndexes, pageIndex)
		}
	}
	if s.keys.PrefetchPages(pageIndexes); s.weights != nil {
		s.weights.PrefetchPages(pageIndexes)
	}
}

// blockReader decodes the keys and weights of a rowSet.
type blockReader struct {
	pageIndex           int
	keyPage, weightPage bitpack.Array
	keys, weightCodes   rowfilter.CodeBuffer
	weights             scan.NumberReader
}

func (p *totalsPart) newBlockReader(rows rowSet) *blockReader {
	reader := new(blockReader)
	if p.weight != nil {
		reader.weights = scan.NewNumberReader(p.weight, rows.maxCount)
	}
	return reader
}

// scanBlocks yields the mask of each block of rows, and its index within keyPage and weightPage. The mask is read-only.
func (r *blockReader) scanBlocks(ctx context.Context, rows rowSet) iter.Seq2[int, *bitpack.Mask] {
	return func(visit func(int, *bitpack.Mask) bool) {
		r.pageIndex = -1
		for block, mask := range rows.blocks {
			if block < rows.firstBlock {
				continue
			}
			if block/segment.PageBlocks != r.pageIndex {
				r.readPage(ctx, rows, block/segment.PageBlocks)
			}
			if !visit(block%segment.PageBlocks, mask) {
				return
			}
		}
	}
}

func (r *blockReader) readPage(ctx context.Context, rows rowSet, pageIndex int) {
	yield(ctx)
	if r.pageIndex, r.keyPage = pageIndex, rows.keys.ReadPage(pageIndex); rows.weights != nil {
		r.weightPage = rows.weights.ReadPage(pageIndex)
	}
}

// extractKeys returns, in r.keys, the codes of the rows of a block that mask selects.
func (r *blockReader) extractKeys(block int, mask *bitpack.Mask) []uint32 {
	count, _ := r.keyPage.Extract(block, bitpack.AllValues, mask, r.keys[:])
	return r.keys[:count]
}

// listMatchingRows returns the rows that satisfy the row filter.
func (p *totalsPart) listMatchingRows(ctx context.Context) rowSet { return p.listRows(ctx, &p.rows) }

func (p *totalsPart) listRows(ctx context.Context, rows *lazyRows) rowSet {
	if copied, isCopied := p.maybeListLateRows(rows.filter); isCopied {
		return copied
	}
	return p.newRowSet(rows.selectMatching(ctx))
}

// listRejectedRows returns all other rows of the segment.
func (p *totalsPart) listRejectedRows(ctx context.Context) rowSet {
	only := p.rows.filter.Matcher
	if operands, isConjunction := only.(rowfilter.Conjunction); isConjunction && len(operands) == 1 {
		only = operands[0].Matcher
	}
	if window, isLate := only.(*rowfilter.LateRowMatcher); isLate && window.MatchesPunctual {
		rejectedCount := p.rows.segment.CountRows() - p.rows.minCount
		inverse := rowfilter.Condition{Matcher: &rowfilter.LateRowMatcher{Rows: window.Rows, Exceptions: window.Exceptions}, MaxRows: rejectedCount}
		if rows, isCopied := p.maybeListLateRows(&rowfilter.Filter{Segment: p.rows.segment, Condition: inverse}); isCopied {
			return rows
		}
	}
	return p.newRowSet(p.rows.selectRejected(ctx))
}

// maybeListLateRows succeeds if filter matches only late rows, and the segment has a copy of what is needed of them.
func (p *totalsPart) maybeListLateRows(filter *rowfilter.Filter) (rowSet, bool) {
	keys, pages := filter.MaybeScanLateCopy(p.key)
	rows := rowSet{keys: keys, maxCount: filter.MaxRows}
	if pages != nil && p.weight != nil {
		rows.weights, pages = filter.MaybeScanLateCopy(p.weight)
	}
	rows.blocks = func(yield func(int, *bitpack.Mask) bool) {
		for pageIndex, masks := range pages {
			for index := range masks {
				if !masks[index].IsEmpty() && !yield(pageIndex*segment.PageBlocks+index, &masks[index]) {
					return
				}
			}
		}
	}
	return rows, pages != nil
}

// prefersSubtraction reports whether it is cheaper to count the rejected rows, and subtract them from the stored counts.
func (p *totalsPart) prefersSubtraction() bool {
	return p.weight == nil && p.rows.minCount > p.rows.segment.CountRows()/2
}

// hasFewRejectedRows reports whether even one run per key costs more to look up than all rejected rows do to count.
func (p *totalsPart) hasFewRejectedRows() bool {
	return areRejectedRowsFew(p.rows.segment, p.rows.minCount)
}

func areRejectedRowsFew(source *segment.Segment, matchingCount int) bool {
	const maxRejectedShare = 64
	return source.CountRows()-matchingCount <= source.CountRows()/maxRejectedShare
}

// hasSparseRows reports whether most groups of neighboring keys have no matching row.
func (p *totalsPart) hasSparseRows() bool {
	const minCodesPerRow = 16
	return p.rows.maxCount <= p.key.DistinctCount/minCodesPerRow
}

const usedGroupSize = 4

// mayHaveRows returns false only if no matching row has one of a few codes. In a part with few
// matching rows, such as the late ones of a window, that spares reading most texts that a lookup leads to.
func (p *totalsPart) mayHaveRows(ctx context.Context, codes bitpack.Range) bool {
	if p.head.isComplete {
		return len(clipTotals(p.head.totals, codes)) > 0
	}
	// Stored hashes cost less to read than the rows do to select.
	if !p.hasSparseRows() || p.key.HasCheapHashes() && (p.key.IsText() || p.rows.matching == nil) {
		return true
	}
	if p.usedGroups == nil {
		used := make(bitpack.Set, bitpack.CountSetWords(p.key.DistinctCount/usedGroupSize+1))
		reader := new(blockReader)
		for block, mask := range reader.scanBlocks(ctx, p.listMatchingRows(ctx).withoutWeights()) {
			for _, code := range reader.extractKeys(block, mask) {
				used.Add(code / usedGroupSize)
			}
		}
		p.usedGroups = used
	}
	for group := codes.Min / usedGroupSize; group <= codes.Max/usedGroupSize; group++ {
		if p.usedGroups.GetBit(group) != 0 {
			return true
		}
	}
	return false
}
