package scan

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxLookupCodes is the number of codes above which a bitpack.Filter passes too many others.
const maxLookupCodes = 512

// lookupTable is the counts of a few codes. It serves the rounds that verify candidates
// in a long tail, whose countTable would take a cache miss for most rows.
type lookupTable struct {
	// cells is an open-addressing hash table, at most a quarter full. Its length is a power of 2.
	cells []lookupCell
}

type lookupCell struct {
	// key is 1 + the code, or 0 in an empty cell.
	key, count uint32
}

// newLookupTable counts the selected rows of the codeCount codes in ranges.
func newLookupTable(ctx context.Context, rows *selection, column *segment.Column, ranges []codeRange, codeCount int) *lookupTable {
	t := &lookupTable{cells: make([]lookupCell, 1<<bits.Len(uint(4*codeCount)))}
	inverse, step := rows.maybeInvert(), uint32(1)
	defer inverse.release()
	if inverse != nil {
		rows, step = inverse, ^uint32(0) // Each unselected row subtracts 1 from the stored count.
	}
	var filter bitpack.Filter
	for _, codes := range ranges {
		for code := codes.start; code < codes.end; code++ {
			filter.Add(code)
			cell := t.findCell(code)
			if cell.key = code + 1; inverse != nil {
				cell.count = uint32(column.CountRows(code))
			}
		}
	}
	bounds := codeRange{ranges[0].start, ranges[len(ranges)-1].end}.getBounds()
	var buffer codeBuffer
	for block, mask := range rows.scanBlocksUntilDone(ctx) {
		for _, code := range buffer[:column.Codes.ExtractFiltered(block, bounds, &filter, mask, buffer[:])] {
			t.findCell(code).count += step // The count of an empty cell is never read.
		}
	}
	return t
}

// findCell returns the cell of code, or an empty one.
func (t *lookupTable) findCell(code uint32) *lookupCell {
	const goldenRatio = 0x9e3779b9
	for index := code * goldenRatio >> 16; ; index++ {
		if cell := &t.cells[int(index)&(len(t.cells)-1)]; cell.key == code+1 || cell.key == 0 {
			return cell
		}
	}
}

// containsAll reports whether the table has the count of every code in ranges.
func (t *lookupTable) containsAll(ranges []codeRange) bool {
	for _, codes := range ranges {
		for code := codes.start; code < codes.end; code++ {
			if t.findCell(code).key == 0 {
				return false
			}
		}
	}
	return true
}

func (t *lookupTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	for code := codes.start; code < codes.end; code++ {
		if count := uint64(t.findCell(code).count); count >= max(minWeight, 1) {
			output = appendCount(output, code, count)
		}
	}
	return output
}

func (*lookupTable) release() {}
