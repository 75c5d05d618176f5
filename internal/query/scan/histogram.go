package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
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
	switch {
	case !column.IsHashed():
		h.countSortedRows(ctx, rows, column)
	case column.IsText():
		h.countTextRows(ctx, rows, column)
	default:
		h.countHashedNumberRows(ctx, rows, column)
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

// countTextRows is countSortedRows for a text column.
func (h *histogram) countTextRows(ctx context.Context, rows *selection, column *segment.Column) {
	var buffer codeBuffer
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		for _, code := range buffer.readNonNullCodes(column, block, mask) {
			if ordinal := int(column.GetTextOrdinal(code)); ordinal < h.ordinals.end {
				h.rowsBelow[max(ordinal-h.ordinals.start+1, 0)]++
			}
		}
	}
}

// countHashedNumberRows is countSortedRows for a column that stores the code of each ordinal, but not the reverse.
func (h *histogram) countHashedNumberRows(ctx context.Context, rows *selection, column *segment.Column) {
	start, end := h.ordinals.start, h.ordinals.end
	h.rowsBelow[0] = uint32(countHashedNumbersBelow(ctx, rows, column, start))
	if start == end {
		return
	}
	codes := newRankedSet(column, func(codes bitpack.Set) {
		column.MarkCodes([]bitpack.Range{{Min: uint32(start), Max: uint32(end - 1)}}, codes)
	})
	defer codes.release()
	counts := getZeroedBuffer[uint32](end - start)
	defer putBuffer(counts)
	var buffer codeBuffer
	for block, mask := range rows.scanMatches(ctx, column, codes.codes) {
		for _, code := range buffer.readCodes(column, block, mask) {
			counts[codes.getRank(code)]++
		}
	}
	for ordinal := start; ordinal < end; ordinal++ {
		h.rowsBelow[ordinal-start+1] = counts[codes.getRank(column.FindCode(ordinal))]
	}
}

// countHashedNumbersBelow returns the number of selected rows with an ordinal below end.
func countHashedNumbersBelow(ctx context.Context, rows *selection, column *segment.Column, end int) (rowCount int) {
	// Reading a row's number is a cache miss, which takes as long as adding this many codes to a set.
	const readCost = 8
	if readCost*rows.rowCount >= min(end, column.DistinctCount-end) {
		if end <= column.DistinctCount/2 {
			return countOrdinalMatches(ctx, rows, column, ordinalRange{0, end})
		}
		return rows.rowCount - rows.countNulls(column) - countOrdinalMatches(ctx, rows, column, ordinalRange{end, column.DistinctCount})
	}
	largest := column.GetKeyAt(end - 1).Int()
	var buffer codeBuffer
	var numbers [bitpack.BlockSize]int64
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		codes := buffer.readNonNullCodes(column, block, mask)
		column.ReadNumbers(codes, numbers[:])
		for _, number := range numbers[:len(codes)] {
			if number <= largest {
				rowCount++
			}
		}
	}
	return rowCount
}

// countOrdinalMatches returns the number of selected rows whose ordinal is in ordinals. It marks one code per ordinal.
func countOrdinalMatches(ctx context.Context, rows *selection, column *segment.Column, ordinals ordinalRange) int {
	if ordinals.start == ordinals.end {
		return 0
	}
	bounds := bitpack.Range{Min: uint32(ordinals.start), Max: uint32(ordinals.end - 1)}
	matches := (&setMatcher{column: column, ordinals: []bitpack.Range{bounds}}).refine(ctx, rows)
	defer matches.release()
	return matches.rowCount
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
