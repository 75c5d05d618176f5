package groupedscan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rangeReader reads one column in ranges of a selection's rows. It is fastest if they ascend. It holds a page, so it must not outlive a round.
type rangeReader struct {
	rows  *rowfilter.Selection
	codes *segment.Array
	// page has the blocks from firstBlock on, and spanIndex is where the latest range ended.
	page                  bitpack.Array
	firstBlock, spanIndex int
	mask                  bitpack.Mask
	// A block that has none of neededCodes is skipped, unless that is nil.
	neededCodes bitpack.Set
	// output is a pooled buffer.
	output []uint32
}

func (r *rangeReader) seekBlock(block int) {
	if uint(block-r.firstBlock) >= uint(len(r.page.Blocks)) {
		r.page, r.firstBlock = r.codes.ReadPage(block/segment.PageBlocks), block-block%segment.PageBlocks
	}
}

// mayHaveAny reports whether a block's bounds may contain any of codes. It does not test wide bounds.
func mayHaveAny(block bitpack.Block, codes bitpack.Set) bool {
	const wordBits, maxWordCount = 64, 16
	words := codes[block.Min/wordBits : block.Max/wordBits+1]
	return len(words) > maxWordCount || slices.ContainsFunc(words, func(word uint64) bool { return word != 0 })
}

func (r *rangeReader) getCode(row int) uint32 {
	r.seekBlock(row / bitpack.BlockSize)
	return r.page.Get(row - r.firstBlock*bitpack.BlockSize)
}

// areAllSelected reports whether the selection has every row of rows, as far as one span shows that.
func (r *rangeReader) areAllSelected(rows segment.RowRange) bool {
	if r.rows.IsComplete() {
		return true
	}
	first := int(rows.Start / bitpack.BlockSize)
	if r.spanIndex = r.rows.FindSpan(first, r.spanIndex); r.spanIndex == len(r.rows.Spans) {
		return false
	}
	found := &r.rows.Spans[r.spanIndex]
	return int(found.StartBlock) <= first && int(rows.End) <= int(found.EndBlock)*bitpack.BlockSize && found.Mask.IsFull()
}

// extract is bitpack.Array.Extract for the selected rows within rows. The result has room for spareCount more codes.
func (r *rangeReader) extract(rows segment.RowRange, bounds bitpack.Range, spareCount int) (_ []uint32, belowCount int) {
	r.output = bufferpool.Grow(r.output[:0], min(int(rows.End-rows.Start), r.rows.RowCount)+spareCount+bitpack.BlockSize)
	if rows.Start == rows.End {
		return r.output, 0
	}
	output, count, spans := r.output[:cap(r.output)], 0, r.rows.Spans
	first, last := int(rows.Start/bitpack.BlockSize), int((rows.End-1)/bitpack.BlockSize)
	for index := r.rows.FindSpan(first, r.spanIndex); index < len(spans) && int(spans[index].StartBlock) <= last; index++ {
		r.spanIndex = index
		for block := max(int(spans[index].StartBlock), first); block < min(int(spans[index].EndBlock), last+1); block++ {
			if r.seekBlock(block); r.neededCodes != nil && !mayHaveAny(r.page.Blocks[block-r.firstBlock], r.neededCodes) {
				continue
			}
			mask := &spans[index].Mask
			if block == first || block == last {
				rowfilter.ClipMask(&r.mask, mask, block, rows)
				mask = &r.mask
			}
			blockCount, blockBelowCount := r.page.Extract(block-r.firstBlock, bounds, mask, output[count:])
			count, belowCount = count+blockCount, belowCount+blockBelowCount
		}
	}
	return output[:count], belowCount
}
