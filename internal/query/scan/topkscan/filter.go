package topkscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// lazyRows is the rows of one slice that satisfy a filter. It tests only the blocks that a caller needs, and keeps the results.
type lazyRows struct {
	segment *segment.Segment
	filter  *rowfilter.Filter
	// minCount and maxCount bound the number of rows.
	minCount, maxCount int
	// matching and rejected are nil until they are needed.
	matching, rejected *rowfilter.Selection
	// bitmap has a bit per row of the segment, which is valid if its block is in testedBlocks.
	bitmap, testedBlocks bitpack.Set
	// cacheBytes is what the fields above hold.
	cacheBytes int
}

func newLazyRows(filter *rowfilter.Filter) lazyRows {
	return lazyRows{segment: filter.Segment, filter: filter, minCount: filter.MinRows, maxCount: filter.MaxRows}
}

// isComplete reports whether every row of the segment is known to match.
func (r *lazyRows) isComplete() bool { return r.minCount == r.segment.CountRows() }

// estimateCount assumes that the conditions of the filter are independent.
func (r *lazyRows) estimateCount() float64 {
	count := float64(r.segment.CountRows())
	for _, operand := range r.filter.ListOperands() {
		count *= float64(operand.MaxRows) / float64(r.segment.CountRows())
	}
	return min(count, float64(r.maxCount))
}

// selectMatching returns all matching rows. They stay with r.
func (r *lazyRows) selectMatching(ctx context.Context) *rowfilter.Selection {
	if r.matching == nil {
		rows := r.filter.SelectRows(ctx)
		segment.RaiseReadError(ctx.Err())
		r.matching, r.minCount, r.maxCount = rows, rows.RowCount, rows.RowCount
		r.cacheBytes += bufferpool.CountBytes(rows.Spans)
	}
	return r.matching
}

// selectRejected returns all other rows of the segment. They stay with r.
func (r *lazyRows) selectRejected(ctx context.Context) *rowfilter.Selection {
	if r.rejected == nil {
		rows := r.filter.SelectRejectedRows(ctx)
		segment.RaiseReadError(ctx.Err())
		r.rejected, r.minCount, r.maxCount = rows, r.segment.CountRows()-rows.RowCount, r.segment.CountRows()-rows.RowCount
		r.cacheBytes += bufferpool.CountBytes(rows.Spans)
	}
	return r.rejected
}

// selectRanges returns a bitmap of the matching rows that is valid within ranges, which may be in any order.
func (r *lazyRows) selectRanges(ctx context.Context, ranges []segment.RowRange) bitpack.Set {
	if r.bitmap == nil {
		wordCount := bitpack.CountSetWords(r.segment.CountRows())
		r.bitmap, r.testedBlocks = bufferpool.Get[uint64](wordCount)[:wordCount], make(bitpack.Set, r.segment.CountPages())
		r.cacheBytes += bufferpool.CountBytes(r.bitmap)
	}
	blocks := make(bitpack.Set, len(r.testedBlocks))
	for _, rows := range ranges {
		if first, last := rows.Start/bitpack.BlockSize, (rows.End-1)/bitpack.BlockSize; first == last {
			blocks.Add(first)
		} else {
			blocks.AddRange(bitpack.Range{Min: first, Max: last})
		}
	}
	for word := range blocks {
		blocks[word] &^= r.testedBlocks[word]
	}
	r.testBlocks(ctx, blocks)
	return r.bitmap
}

// testBlocks sets the bitmap of blocks, which has one word per page.
func (r *lazyRows) testBlocks(ctx context.Context, blocks bitpack.Set) {
	var pageIndexes []int
	for pageIndex, word := range blocks {
		if word != 0 && r.filter.ClassifyPage(pageIndex) != rowfilter.MatchesNone {
			pageIndexes = append(pageIndexes, pageIndex)
		}
	}
	r.filter.PrefetchPages(pageIndexes)
	buffer := bufferpool.Get[bitpack.Mask](segment.PageBlocks)
	defer bufferpool.Put(buffer)
	for pageIndex, word := range blocks {
		if word == 0 {
			continue
		}
		yield(ctx)
		masks, firstBlock := rowfilter.AppendFullMasks(buffer, r.segment, pageIndex), pageIndex*segment.PageBlocks
		for block := range masks {
			if word>>block&1 == 0 {
				masks[block] = bitpack.Mask{}
			}
		}
		if r.filter.ClassifyPage(pageIndex) == rowfilter.MatchesNone {
			clear(masks)
		} else {
			segment.RaiseReadError(rowfilter.MatchBlocksContext(ctx, r.filter.Matcher, firstBlock, masks))
		}
		for block := range blocks[pageIndex : pageIndex+1].ScanValues() {
			*getBlockMask(r.bitmap, firstBlock+block) = masks[block]
		}
		r.testedBlocks[pageIndex] |= word
	}
}

func getBlockMask(rows bitpack.Set, block int) *bitpack.Mask {
	return (*bitpack.Mask)(rows[block*len(bitpack.Mask{}):])
}

// release recycles what r has found out, which a later call then computes again.
func (r *lazyRows) release() {
	r.matching.Release()
	r.rejected.Release()
	bufferpool.Put(r.bitmap)
	r.matching, r.rejected, r.bitmap, r.testedBlocks, r.cacheBytes = nil, nil, nil, nil, 0
}
