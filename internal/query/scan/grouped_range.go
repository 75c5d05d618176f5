package scan

import (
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
			if uint(block-r.firstBlock) >= uint(len(r.page.Blocks)) {
				r.page, r.firstBlock = r.codes.ReadPage(block/segment.PageBlocks), block-block%segment.PageBlocks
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
