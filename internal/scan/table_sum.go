package scan

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/segment"
	"github.com/shardstat/shardstat/internal/value"
)

// sumCell is a sum of at most segment.MaxRows int64 values, which fits in 96 bits.
type sumCell struct {
	low      uint64
	high     int32
	hasValue bool
}

func (c *sumCell) getSum() value.Int128 { return value.Int128{High: int64(c.high), Low: c.low} }

// sumCellBytes is the size of a sumTable per code.
const sumCellBytes = 17

// sumTable is the sums of a weight column over a selection, from one scan.
type sumTable struct {
	firstCode uint32
	cells     []sumCell
	// magnitudes holds getMagnitude of each cell's weight, or 0 if no row has its code.
	// A search reads them instead of the cells, 64 at a time.
	magnitudes []uint8
}

func getMagnitude(weight uint64) uint8 { return uint8(bits.Len64(weight) + 1) }

func newSumTable(rows *selection, key, weight *segment.Column, codes codeRange) *sumTable {
	cells, magnitudes := getZeroedBuffer[sumCell](codes.countCodes()), getZeroedBuffer[uint8](codes.countCodes()+counterPadding)
	var keyBuffer, weightBuffer codeBuffer
	var numbers [bitpack.BlockSize]int64
	for block, mask := range rows.scanBlocks() {
		matches := *mask
		if key.Codes.Match(block, codes.getBounds(), &matches); matches.IsEmpty() {
			continue
		}
		weightCodes := weightBuffer.readCodes(weight, block, &matches)
		weight.ReadNumbers(weightCodes, numbers[:])
		for index, code := range keyBuffer.readCodes(key, block, &matches) {
			cell := &cells[code-codes.start]
			low, carry := bits.Add64(cell.low, uint64(numbers[index]), 0)
			cell.low, cell.high = low, cell.high+int32(numbers[index]>>63)+int32(carry)
			if weightCodes[index] != weight.GetNullCode() {
				cell.hasValue = true
			}
			magnitudes[code-codes.start] = getMagnitude(cell.getSum().Clamp())
		}
	}
	return &sumTable{firstCode: codes.start, cells: cells, magnitudes: magnitudes}
}

func (t *sumTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	first := codes.start - t.firstCode
	var buffer matchBuffer
	for offset := range findAtLeast(&buffer, t.magnitudes[first:], codes.countCodes(), getMagnitude(minWeight)).ScanValues() {
		cell := &t.cells[int(first)+offset]
		total := keyTotal{code: codes.start + uint32(offset), sum: cell.getSum()}
		if !cell.hasValue {
			total.partIndex = nullSumFlag
		}
		if total.sum.Clamp() >= minWeight {
			output = append(output, total)
		}
	}
	return output
}

func (t *sumTable) release() {
	putBuffer(t.cells)
	putBuffer(t.magnitudes)
}

func addSaturating(a, b uint64) uint64 {
	if sum := a + b; sum >= a {
		return sum
	}
	return math.MaxUint64
}

func multiplySaturating(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
