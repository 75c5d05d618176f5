package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// histogram is the rankIndex of a selection, for a range of codes. One scan
// builds it, and nothing is sorted, because codes are dense.
type histogram struct {
	codes codeInterval
	// rowsBelow[i] is the number of selected rows whose code is below codes.start+i.
	// len(rowsBelow) == codes.end - codes.start + 1.
	rowsBelow []uint32
}

func newHistogram(ctx context.Context, rows *selection, column *segment.Column, codes codeInterval) *histogram {
	h := &histogram{codes: codes, rowsBelow: getZeroedBuffer[uint32](codes.end - codes.start + 1)}
	inverse := rows.maybeInvert()
	if inverse != nil {
		defer inverse.release()
		rows = inverse
	}
	h.countRows(ctx, rows, column)
	total := uint32(0)
	for index, count := range h.rowsBelow {
		total += count
		h.rowsBelow[index] = total
	}
	if inverse != nil {
		for index, unselected := range h.rowsBelow {
			h.rowsBelow[index] = uint32(column.CountRowsBelow(codes.start+index)) - unselected
		}
	}
	return h
}

// countRows adds the rows below the range to rowsBelow[0], and those with
// code start+i to rowsBelow[i+1].
func (h *histogram) countRows(ctx context.Context, rows *selection, column *segment.Column) {
	var buffer codeBuffer
	// A bitpack.Range cannot be empty, so the bounds also take in the code before the range.
	first := h.codes.start - 1
	if h.codes.end == 0 {
		return
	}
	bounds := bitpack.Range{Min: uint32(max(first, 0)), Max: uint32(h.codes.end - 1)}
	counts := h.rowsBelow
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		count, belowCount := column.Codes.Extract(block, bounds, mask, buffer[:])
		counts[0] += uint32(belowCount)
		for _, code := range buffer[:count] {
			counts[int(code)-first]++
		}
	}
}

// CountRowsBelow implements rankIndex.
func (h *histogram) CountRowsBelow(code int) int {
	return int(h.rowsBelow[code-h.codes.start])
}

// FindCodeAtRank implements rankIndex.
func (h *histogram) FindCodeAtRank(rank int) int {
	index, _ := slices.BinarySearch(h.rowsBelow, uint32(rank)+1)
	return h.codes.start + index - 1
}
