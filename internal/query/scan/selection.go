package scan

import (
	"context"
	"iter"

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

// scanChunks divides the rows into selections of one block, or of at most maxRowCount rows. None is empty, and each is valid until the next.
func (s *selection) scanChunks(maxRowCount int) iter.Seq[*selection] {
	return func(yield func(*selection) bool) {
		if s.rowCount <= maxRowCount {
			if s.rowCount > 0 {
				yield(s)
			}
			return
		}
		chunk := &selection{segment: s.segment}
		defer chunk.release()
		for block, mask := range s.scanBlocks() {
			if chunk.rowCount > 0 && chunk.rowCount+mask.Count() > maxRowCount {
				if !yield(chunk) {
					return
				}
				chunk.rowCount, chunk.spans = 0, chunk.spans[:0]
			}
			chunk.addBlocks(block, block+1, mask)
		}
		yield(chunk)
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

// clipToPage returns the bounds of the span's blocks within one page.
func (s *span) clipToPage(pageIndex int) (startBlock, endBlock int) {
	return max(int(s.startBlock), pageIndex*segment.PageBlocks), min(int(s.endBlock), (pageIndex+1)*segment.PageBlocks)
}

// blocksPerCancellationCheck blocks take about a millisecond if each row adds a group to a hash table.
const blocksPerCancellationCheck = 16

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
