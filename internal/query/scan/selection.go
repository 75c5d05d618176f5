package scan

import (
	"context"
	"iter"
	"math/rand/v2"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// selection is a set of rows of one segment.
type selection struct {
	segment  *segment.Segment
	rowCount int
	// spans are ascending and disjoint, and none has an empty mask.
	spans []span
}

// span selects rows of the blocks with startBlock <= index < endBlock. Its mask is full, or it has one block.
type span struct {
	startBlock, endBlock int32
	mask                 bitpack.Mask
}

// selectAllRows returns the selection of every row of source.
func selectAllRows(source *segment.Segment) *selection {
	rows := &selection{segment: source}
	fullBlockCount := source.CountRows() / bitpack.BlockSize
	full, last := bitpack.NewMask(bitpack.BlockSize), bitpack.NewMask(source.CountRows()%bitpack.BlockSize)
	rows.addBlocks(0, fullBlockCount, &full)
	rows.addBlocks(fullBlockCount, fullBlockCount+1, &last)
	return rows
}

// collectRows returns the rows of source that pages yields.
func collectRows(source *segment.Segment, pages pageScan) *selection {
	rows := &selection{segment: source}
	for pageIndex, masks := range pages {
		rows.addMasks(pageIndex*segment.PageBlocks, masks)
	}
	rows.shrinkBuffer()
	return rows
}

// addBlocks selects mask in blocks that follow all selected ones.
func (s *selection) addBlocks(startBlock, endBlock int, mask *bitpack.Mask) {
	if startBlock >= endBlock || mask.IsEmpty() {
		return
	}
	s.rowCount += (endBlock - startBlock) * mask.Count()
	if last := len(s.spans) - 1; last >= 0 && int(s.spans[last].endBlock) == startBlock && mask.IsFull() && s.spans[last].mask.IsFull() {
		s.spans[last].endBlock = int32(endBlock)
		return
	}
	s.spans = append(growBuffer(s.spans, 1), span{startBlock: int32(startBlock), endBlock: int32(endBlock), mask: *mask})
}

// addMasks selects masks[i] in block firstBlock+i. These blocks follow all selected ones.
func (s *selection) addMasks(firstBlock int, masks []bitpack.Mask) {
	s.spans = growBuffer(s.spans, len(masks))
	spans, rowCount := s.spans, s.rowCount
	for index := range masks {
		block, count := int32(firstBlock+index), masks[index].Count()
		if last := len(spans) - 1; count == bitpack.BlockSize && last >= 0 && spans[last].endBlock == block && spans[last].mask.IsFull() {
			spans[last].endBlock++
		} else if count > 0 {
			spans = append(spans, span{startBlock: block, endBlock: block + 1, mask: masks[index]})
		}
		rowCount += count
	}
	s.spans, s.rowCount = spans, rowCount
}

// expandSpans sets masks[i] to what spans select in block firstBlock+i, and returns masks.
func expandSpans(spans []span, firstBlock int, masks []bitpack.Mask) []bitpack.Mask {
	clear(masks)
	for index := range spans {
		current := &spans[index]
		for offset := max(int(current.startBlock)-firstBlock, 0); offset < min(int(current.endBlock)-firstBlock, len(masks)); offset++ {
			masks[offset] = current.mask
		}
	}
	return masks
}

// isComplete reports whether every row is selected, so that the segment's indexes describe the selection.
func (s *selection) isComplete() bool { return s.rowCount == s.segment.CountRows() }

// scanBlocks yields the index and the read-only mask of each block with selected rows, in order.
func (s *selection) scanBlocks() iter.Seq2[int, *bitpack.Mask] {
	return func(yield func(int, *bitpack.Mask) bool) {
		for index := range s.spans {
			current := &s.spans[index]
			for block := current.startBlock; block < current.endBlock; block++ {
				if !yield(int(block), &current.mask) {
					return
				}
			}
		}
	}
}

// scanPages yields the index of each page with selected rows, and the spans that overlap it. It stops soon after ctx ends.
func (s *selection) scanPages(ctx context.Context) iter.Seq2[int, []span] {
	return func(yield func(int, []span) bool) {
		for spans, pageIndex := s.spans, 0; len(spans) > 0 && cpu.Yield(ctx) == nil; pageIndex++ {
			pageIndex = max(pageIndex, int(spans[0].startBlock)/segment.PageBlocks)
			endBlock, count := int32(pageIndex+1)*segment.PageBlocks, 1
			for count < len(spans) && spans[count].startBlock < endBlock {
				count++
			}
			if !yield(pageIndex, spans[:count]) {
				return
			}
			if spans[count-1].endBlock > endBlock {
				count--
			}
			spans = spans[count:]
		}
	}
}

// scanMasks returns the scan of the selected rows. It prefetches their pages of columns.
func (s *selection) scanMasks(ctx context.Context, columns ...*segment.Column) pageScan {
	return func(yield func(int, []bitpack.Mask) bool) {
		var pageIndexes []int
		var pageSpans [][]span
		for pageIndex, spans := range s.scanPages(ctx) {
			pageIndexes, pageSpans = append(pageIndexes, pageIndex), append(pageSpans, spans)
		}
		buffer, blockCount := getBuffer[bitpack.Mask](segment.PageBlocks), bitpack.CountBlocks(s.segment.CountRows())
		defer putBuffer(buffer)
		for position, pageIndex := range pageIndexes {
			for index := 0; position%prefetchPageCount == 0 && index < len(columns); index++ {
				columns[index].Codes.PrefetchPages(pageIndexes[position:min(position+prefetchPageCount, len(pageIndexes))])
			}
			firstBlock := pageIndex * segment.PageBlocks
			masks := expandSpans(pageSpans[position], firstBlock, buffer[:min(blockCount-firstBlock, segment.PageBlocks)])
			if cpu.Yield(ctx) != nil || !yield(pageIndex, masks) {
				return
			}
		}
	}
}

// drawRows returns one random row among each stride selected rows, in ascending order.
func (s *selection) drawRows(stride int, random *rand.Rand) []uint32 {
	rows := make([]uint32, 0, s.rowCount/stride+1)
	next, skipped := random.IntN(stride), 0
	for index := range s.spans {
		current := &s.spans[index]
		end := skipped + int(current.endBlock-current.startBlock)*current.mask.Count()
		for ; next < end; next = len(rows)*stride + random.IntN(stride) {
			offset := next - skipped
			if !current.mask.IsFull() {
				offset = current.mask.FindSelected(offset)
			}
			rows = append(rows, uint32(int(current.startBlock)*bitpack.BlockSize+offset))
		}
		skipped = end
	}
	return rows
}

// clipToPage returns the bounds of the span's blocks within one page.
func (s *span) clipToPage(pageIndex int) (startBlock, endBlock int) {
	return max(int(s.startBlock), pageIndex*segment.PageBlocks), min(int(s.endBlock), (pageIndex+1)*segment.PageBlocks)
}

// blocksPerCancellationCheck blocks take at most about a millisecond.
const blocksPerCancellationCheck = 256

// scanBlocksUntilDone is scanBlocks, but stops soon after ctx ends.
func (s *selection) scanBlocksUntilDone(ctx context.Context) iter.Seq2[int, *bitpack.Mask] {
	return func(yield func(int, *bitpack.Mask) bool) {
		blockCount := uint(0)
		for block, mask := range s.scanBlocks() {
			if blockCount++; blockCount%blocksPerCancellationCheck == 0 && cpu.Yield(ctx) != nil || !yield(block, mask) {
				return
			}
		}
	}
}

// codeBuffer holds the codes of one block.
type codeBuffer [bitpack.BlockSize]uint32

// readCodes returns the column's codes for the rows of one block that mask selects, in row order.
func (b *codeBuffer) readCodes(column *segment.Column, block int, mask *bitpack.Mask) []uint32 {
	count, _ := column.Codes.Extract(block, bitpack.AllValues, mask, b[:])
	return b[:count]
}

// countDecodedRows returns the number of values that a sum reads, if it subtracts from the sum of each block that is more than half selected.
func (s *selection) countDecodedRows() (rowCount int) {
	for index := range s.spans {
		count := s.spans[index].mask.Count()
		rowCount += min(count, bitpack.BlockSize-count)
	}
	return rowCount
}

// countNulls returns the number of selected rows in which column is NULL.
func (s *selection) countNulls(column *segment.Column) int {
	if column.NullCount == 0 || s.isComplete() {
		return column.NullCount
	}
	count := 0
	for block, mask := range s.scanBlocks() {
		nulls := *mask
		column.Codes.Match(block, column.GetNullRange(), &nulls)
		count += nulls.Count()
	}
	return count
}

// maybeInvert returns the unselected rows if there are fewer of them than selected
// rows, and otherwise nil. Scanning them and subtracting from an index is then cheaper.
func (s *selection) maybeInvert() *selection {
	if s.rowCount <= s.segment.CountRows()/2 {
		return nil
	}
	inverse := &selection{segment: s.segment}
	full := bitpack.NewMask(bitpack.BlockSize)
	addDifference := func(block int, selected *bitpack.Mask) {
		mask := bitpack.NewMask(s.segment.CountRows() - block*bitpack.BlockSize)
		mask.Remove(selected)
		inverse.addBlocks(block, block+1, &mask)
	}
	next := 0
	for index := range s.spans {
		current := &s.spans[index]
		inverse.addBlocks(next, int(current.startBlock), &full)
		addDifference(int(current.startBlock), &current.mask)
		next = int(current.endBlock)
	}
	if lastBlock := bitpack.CountBlocks(s.segment.CountRows()) - 1; next <= lastBlock {
		inverse.addBlocks(next, lastBlock, &full)
		addDifference(lastBlock, &bitpack.Mask{})
	}
	return inverse
}

// shrinkBuffer returns to the pool what doubling has left unused in a large selection.
func (s *selection) shrinkBuffer() {
	const minBytes = 256 << 10
	if countBytes(s.spans) >= minBytes && 4*cap(s.spans) > 5*len(s.spans) {
		spans := append(getBuffer[span](len(s.spans)), s.spans...)
		putBuffer(s.spans)
		s.spans = spans
	}
}

// release recycles the selection's memory. A nil selection is allowed.
func (s *selection) release() {
	if s != nil {
		putBuffer(s.spans)
		s.spans = nil
	}
}
