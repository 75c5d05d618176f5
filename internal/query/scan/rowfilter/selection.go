package rowfilter

import (
	"context"
	"iter"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Selection is a set of rows of one segment.
type Selection struct {
	Segment  *segment.Segment
	RowCount int
	// Spans are ascending and disjoint, and none has an empty mask.
	Spans []Span
}

// Span selects rows of the blocks with startBlock <= index < endBlock. Its mask is full, or it has one block.
type Span struct {
	StartBlock, EndBlock int32
	Mask                 bitpack.Mask
}

// SelectAllRows returns the selection of every row of source.
func SelectAllRows(source *segment.Segment) *Selection {
	rows := &Selection{Segment: source}
	fullBlockCount := source.CountRows() / bitpack.BlockSize
	full, last := bitpack.NewMask(bitpack.BlockSize), bitpack.NewMask(source.CountRows()%bitpack.BlockSize)
	rows.AddBlocks(0, fullBlockCount, &full)
	rows.AddBlocks(fullBlockCount, fullBlockCount+1, &last)
	return rows
}

// collectRows returns the rows of source that pages yields.
func collectRows(source *segment.Segment, pages PageScan) *Selection {
	rows := &Selection{Segment: source}
	for pageIndex, masks := range pages {
		rows.addMasks(pageIndex*segment.PageBlocks, masks)
	}
	rows.shrinkBuffer()
	return rows
}

// AddBlocks selects mask in blocks that follow all selected ones.
func (s *Selection) AddBlocks(startBlock, endBlock int, mask *bitpack.Mask) {
	if startBlock >= endBlock || mask.IsEmpty() {
		return
	}
	s.RowCount += (endBlock - startBlock) * mask.Count()
	if last := len(s.Spans) - 1; last >= 0 && int(s.Spans[last].EndBlock) == startBlock && mask.IsFull() && s.Spans[last].Mask.IsFull() {
		s.Spans[last].EndBlock = int32(endBlock)
		return
	}
	s.Spans = append(bufferpool.Grow(s.Spans, 1), Span{StartBlock: int32(startBlock), EndBlock: int32(endBlock), Mask: *mask})
}

// addMasks selects masks[i] in block firstBlock+i. These blocks follow all selected ones.
func (s *Selection) addMasks(firstBlock int, masks []bitpack.Mask) {
	s.Spans = bufferpool.Grow(s.Spans, len(masks))
	spans, rowCount := s.Spans, s.RowCount
	for index := range masks {
		block, count := int32(firstBlock+index), masks[index].Count()
		if last := len(spans) - 1; count == bitpack.BlockSize && last >= 0 && spans[last].EndBlock == block && spans[last].Mask.IsFull() {
			spans[last].EndBlock++
		} else if count > 0 {
			spans = append(spans, Span{StartBlock: block, EndBlock: block + 1, Mask: masks[index]})
		}
		rowCount += count
	}
	s.Spans, s.RowCount = spans, rowCount
}

// expandSpans sets masks[i] to what spans select in block firstBlock+i, and returns masks.
func expandSpans(spans []Span, firstBlock int, masks []bitpack.Mask) []bitpack.Mask {
	clear(masks)
	for index := range spans {
		current := &spans[index]
		for offset := max(int(current.StartBlock)-firstBlock, 0); offset < min(int(current.EndBlock)-firstBlock, len(masks)); offset++ {
			masks[offset] = current.Mask
		}
	}
	return masks
}

// IsComplete reports whether every row is selected, so that the segment's indexes describe the selection.
func (s *Selection) IsComplete() bool { return s.RowCount == s.Segment.CountRows() }

// ScanBlocks yields the index and the read-only mask of each block with selected rows, in order.
func (s *Selection) ScanBlocks() iter.Seq2[int, *bitpack.Mask] {
	return func(yield func(int, *bitpack.Mask) bool) {
		for index := range s.Spans {
			current := &s.Spans[index]
			for block := current.StartBlock; block < current.EndBlock; block++ {
				if !yield(int(block), &current.Mask) {
					return
				}
			}
		}
	}
}

// ScanChunks divides the rows into selections of one block, or of at most maxRowCount rows. None is empty, and each is valid until the next.
func (s *Selection) ScanChunks(maxRowCount int) iter.Seq[*Selection] {
	return func(yield func(*Selection) bool) {
		if s.RowCount <= maxRowCount {
			if s.RowCount > 0 {
				yield(s)
			}
			return
		}
		chunk := &Selection{Segment: s.Segment}
		defer chunk.Release()
		for block, mask := range s.ScanBlocks() {
			if chunk.RowCount > 0 && chunk.RowCount+mask.Count() > maxRowCount {
				if !yield(chunk) {
					return
				}
				chunk.RowCount, chunk.Spans = 0, chunk.Spans[:0]
			}
			chunk.AddBlocks(block, block+1, mask)
		}
		yield(chunk)
	}
}

// scanPages yields the index of each page with selected rows, and the spans that overlap it. It stops soon after ctx ends.
func (s *Selection) scanPages(ctx context.Context) iter.Seq2[int, []Span] {
	return func(yield func(int, []Span) bool) {
		for spans, pageIndex := s.Spans, 0; len(spans) > 0 && cpu.Yield(ctx) == nil; pageIndex++ {
			pageIndex = max(pageIndex, int(spans[0].StartBlock)/segment.PageBlocks)
			endBlock, count := int32(pageIndex+1)*segment.PageBlocks, 1
			for count < len(spans) && spans[count].StartBlock < endBlock {
				count++
			}
			if !yield(pageIndex, spans[:count]) {
				return
			}
			if spans[count-1].EndBlock > endBlock {
				count--
			}
			spans = spans[count:]
		}
	}
}

// clipToPage returns the bounds of the span's blocks within one page.
func (s *Span) clipToPage(pageIndex int) (startBlock, endBlock int) {
	return max(int(s.StartBlock), pageIndex*segment.PageBlocks), min(int(s.EndBlock), (pageIndex+1)*segment.PageBlocks)
}

// BlocksPerCancellationCheck blocks take about a millisecond if each row adds a group to a hash table.
const BlocksPerCancellationCheck = 16

// ScanBlocksUntilDone is ScanBlocks, but stops soon after ctx ends.
func (s *Selection) ScanBlocksUntilDone(ctx context.Context) iter.Seq2[int, *bitpack.Mask] {
	return func(yield func(int, *bitpack.Mask) bool) {
		blockCount := uint(0)
		for block, mask := range s.ScanBlocks() {
			if blockCount++; blockCount%BlocksPerCancellationCheck == 0 && cpu.Yield(ctx) != nil || !yield(block, mask) {
				return
			}
		}
	}
}

// CodeBuffer holds the codes of one block.
type CodeBuffer [bitpack.BlockSize]uint32

// ReadCodes returns the column's codes for the rows of one block that mask selects, in row order.
func (b *CodeBuffer) ReadCodes(column *segment.Column, block int, mask *bitpack.Mask) []uint32 {
	count, _ := column.Codes.Extract(block, bitpack.AllValues, mask, b[:])
	return b[:count]
}

// CountDecodedRows returns the number of values that a sum reads, if it subtracts from the sum of each block that is more than half selected.
func (s *Selection) CountDecodedRows() (rowCount int) {
	for index := range s.Spans {
		count := s.Spans[index].Mask.Count()
		rowCount += min(count, bitpack.BlockSize-count)
	}
	return rowCount
}

// shrinkBuffer returns to the pool what doubling has left unused in a large selection.
func (s *Selection) shrinkBuffer() {
	const minBytes = 256 << 10
	if bufferpool.CountBytes(s.Spans) >= minBytes && 4*cap(s.Spans) > 5*len(s.Spans) {
		spans := append(bufferpool.Get[Span](len(s.Spans)), s.Spans...)
		bufferpool.Put(s.Spans)
		s.Spans = spans
	}
}

// Release recycles the selection's memory. A nil selection is allowed.
func (s *Selection) Release() {
	if s != nil {
		bufferpool.Put(s.Spans)
		s.Spans = nil
	}
}

// FindSpan returns the index of the first span that ends after block. It tries hint first.
func (s *Selection) FindSpan(block, hint int) int {
	if hint < len(s.Spans) && int(s.Spans[hint].StartBlock) <= block && block < int(s.Spans[hint].EndBlock) {
		return hint
	}
	return sort.Search(len(s.Spans), func(index int) bool { return int(s.Spans[index].EndBlock) > block })
}

// ClipMask sets clipped to the rows of mask, in the given block, that lie in rows.
func ClipMask(clipped, mask *bitpack.Mask, block int, rows segment.RowRange) {
	const wordBits, ones = 64, ^uint64(0)
	start, end := int(rows.Start)-block*bitpack.BlockSize, int(rows.End)-block*bitpack.BlockSize
	for word := range clipped {
		clipped[word] = mask[word] & (ones << uint(max(start-word*wordBits, 0))) &^ (ones << uint(max(end-word*wordBits, 0)))
	}
}

// SelectFrom returns the selected rows from firstRow on, as a new selection.
func (s *Selection) SelectFrom(firstRow int) *Selection {
	rest, first := &Selection{Segment: s.Segment}, firstRow/bitpack.BlockSize
	for _, current := range s.Spans[s.FindSpan(first, 0):] {
		start := max(int(current.StartBlock), first)
		var clipped bitpack.Mask
		ClipMask(&clipped, &current.Mask, start, segment.RowRange{Start: uint32(firstRow), End: uint32(s.Segment.CountRows())})
		rest.AddBlocks(start, start+1, &clipped)
		rest.AddBlocks(start+1, int(current.EndBlock), &current.Mask)
	}
	return rest
}
