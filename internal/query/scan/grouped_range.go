package scan

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rangeReader reads one column in ranges of a selection's rows. It is fastest if they ascend. It holds a page, so it must not outlive a round.
type rangeReader struct {
	rows  *selection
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

// findSpan returns the index of the first span that ends after block. It tries hint first.
func (s *selection) findSpan(block, hint int) int {
	if hint < len(s.spans) && int(s.spans[hint].startBlock) <= block && block < int(s.spans[hint].endBlock) {
		return hint
	}
	return sort.Search(len(s.spans), func(index int) bool { return int(s.spans[index].endBlock) > block })
}

// clipMask sets clipped to the rows of mask, in the given block, that lie in rows.
func clipMask(clipped, mask *bitpack.Mask, block int, rows segment.RowRange) {
	const wordBits, ones = 64, ^uint64(0)
	start, end := int(rows.Start)-block*bitpack.BlockSize, int(rows.End)-block*bitpack.BlockSize
	for word := range clipped {
		clipped[word] = mask[word] & (ones << uint(max(start-word*wordBits, 0))) &^ (ones << uint(max(end-word*wordBits, 0)))
	}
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
	if r.rows.isComplete() {
		return true
	}
	first := int(rows.Start / bitpack.BlockSize)
	if r.spanIndex = r.rows.findSpan(first, r.spanIndex); r.spanIndex == len(r.rows.spans) {
		return false
	}
	found := &r.rows.spans[r.spanIndex]
	return int(found.startBlock) <= first && int(rows.End) <= int(found.endBlock)*bitpack.BlockSize && found.mask.IsFull()
}

// extract is bitpack.Array.Extract for the selected rows within rows. The result has room for spareCount more codes.
func (r *rangeReader) extract(rows segment.RowRange, bounds bitpack.Range, spareCount int) (_ []uint32, belowCount int) {
	r.output = growBuffer(r.output[:0], min(int(rows.End-rows.Start), r.rows.rowCount)+spareCount+bitpack.BlockSize)
	if rows.Start == rows.End {
		return r.output, 0
	}
	output, count, spans := r.output[:cap(r.output)], 0, r.rows.spans
	first, last := int(rows.Start/bitpack.BlockSize), int((rows.End-1)/bitpack.BlockSize)
	for index := r.rows.findSpan(first, r.spanIndex); index < len(spans) && int(spans[index].startBlock) <= last; index++ {
		r.spanIndex = index
		for block := max(int(spans[index].startBlock), first); block < min(int(spans[index].endBlock), last+1); block++ {
			if r.seekBlock(block); r.neededCodes != nil && !mayHaveAny(r.page.Blocks[block-r.firstBlock], r.neededCodes) {
				continue
			}
			mask := &spans[index].mask
			if block == first || block == last {
				clipMask(&r.mask, mask, block, rows)
				mask = &r.mask
			}
			blockCount, blockBelowCount := r.page.Extract(block-r.firstBlock, bounds, mask, output[count:])
			count, belowCount = count+blockCount, belowCount+blockBelowCount
		}
	}
	return output[:count], belowCount
}

// selectFrom returns the selected rows from firstRow on, as a new selection.
func (s *selection) selectFrom(firstRow int) *selection {
	rest, first := &selection{segment: s.segment}, firstRow/bitpack.BlockSize
	for _, current := range s.spans[s.findSpan(first, 0):] {
		start := max(int(current.startBlock), first)
		var clipped bitpack.Mask
		clipMask(&clipped, &current.mask, start, segment.RowRange{Start: uint32(firstRow), End: uint32(s.segment.CountRows())})
		rest.addBlocks(start, start+1, &clipped)
		rest.addBlocks(start+1, int(current.endBlock), &current.mask)
	}
	return rest
}
