package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/segment"
)

// histogram is the rankIndex of a selection, for a range of ordinals. One scan
// builds it, and nothing is sorted, because ordinals are dense.
type histogram struct {
	ordinals ordinalRange
	// rowsBelow[i] is the number of selected rows whose ordinal is below ordinals.start+i.
	// len(rowsBelow) == ordinals.end - ordinals.start + 1.
	rowsBelow []uint32
}

func newHistogram(ctx context.Context, rows *selection, column *segment.Column, ordinals ordinalRange) *histogram {
	h := &histogram{ordinals: ordinals, rowsBelow: getZeroedBuffer[uint32](ordinals.end - ordinals.start + 1)}
	inverse := rows.maybeInvert()
	if inverse != nil {
		defer inverse.release()
		rows = inverse
	}
	if column.IsHashed() {
		h.countHashedRows(ctx, rows, column)
	} else {
		h.countSortedRows(ctx, rows, column)
	}
	total := uint32(0)
	for index, count := range h.rowsBelow {
		total += count
		h.rowsBelow[index] = total
	}
	if inverse != nil {
		for index, unselected := range h.rowsBelow {
			h.rowsBelow[index] = uint32(column.CountRowsBelow(ordinals.start+index)) - unselected
		}
	}
	return h
}

// countSortedRows adds the rows below the range to rowsBelow[0], and those with
// ordinal start+i to rowsBelow[i+1].
func (h *histogram) countSortedRows(ctx context.Context, rows *selection, column *segment.Column) {
	var buffer codeBuffer
	// A bitpack.Range cannot be empty, so the bounds also take in the ordinal before the range.
	first := h.ordinals.start - 1
	if h.ordinals.end == 0 {
		return
	}
	bounds := bitpack.Range{Min: uint32(max(first, 0)), Max: uint32(h.ordinals.end - 1)}
	counts := h.rowsBelow
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		count, belowCount := column.Codes.Extract(block, bounds, mask, buffer[:])
		counts[0] += uint32(belowCount)
		for _, ordinal := range buffer[:count] {
			counts[int(ordinal)-first]++
		}
	}
}

// countHashedRows is countSortedRows for a column whose codes are not ordinals.
func (h *histogram) countHashedRows(ctx context.Context, rows *selection, column *segment.Column) {
	var buffer codeBuffer
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		ordinals := buffer.readCodes(column, block, mask)
		column.ConvertToOrdinals(ordinals)
		for _, ordinal := range ordinals {
			if int(ordinal) < h.ordinals.end {
				h.rowsBelow[max(int(ordinal)-h.ordinals.start+1, 0)]++
			}
		}
	}
}

// CountRowsBelow implements rankIndex.
func (h *histogram) CountRowsBelow(ordinal int) int {
	return int(h.rowsBelow[ordinal-h.ordinals.start])
}

// FindOrdinalAtRank implements rankIndex.
func (h *histogram) FindOrdinalAtRank(rank int) int {
	index, _ := slices.BinarySearch(h.rowsBelow, uint32(rank)+1)
	return h.ordinals.start + index - 1
}
