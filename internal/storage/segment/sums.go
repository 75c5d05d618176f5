package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
)

// sumsBelowSection has the ID of the summed column as its variant. It is a Vector[Total] of
// the rows below each code or, if the column sums itself, below every ownSumStep-th code.
const sumsBelowSection sectionKind = 98

const (
	// A column has the sums of a measure per value if it has few values. The cluster column, by which invoices are grouped, may have more.
	maxSummedCodes    = 1024
	rowsPerSum        = 1024
	rowsPerClusterSum = 128
	ownSumStep        = 4 * bitpack.BlockSize
)

// Total is the sum and the number of the non-NULL values of a column in some rows.
type Total struct {
	Sum        value.Int128
	ValueCount int64
}

// Add returns the total of two disjoint sets of rows.
func (t Total) Add(other Total) Total {
	return Total{t.Sum.Add(other.Sum), t.ValueCount + other.ValueCount}
}

// Subtract returns the total of the rows that are not in subset.
func (t Total) Subtract(subset Total) Total {
	return Total{t.Sum.Subtract(subset.Sum), t.ValueCount - subset.ValueCount}
}

// MaybeSumRows returns the total of the bigint column measure over the rows
// whose code in c is in [startCode, endCode), which excludes NULL. It reads no row.
func (c *Column) MaybeSumRows(measure *Column, startCode, endCode int) (_ Total, isStored bool) {
	sums := Vector[Total]{c.segment.openSection(newVariantTag(c.header.id, sumsBelowSection, uint32(measure.header.id)))}
	switch {
	case sums.isAbsent():
		return Total{}, false
	case measure.header.id == c.header.id:
		return c.sumOwnRowsBelow(sums, endCode).Subtract(c.sumOwnRowsBelow(sums, startCode)), true
	}
	return sums.Get(endCode).Subtract(sums.Get(startCode)), true
}

func (c *Column) sumOwnRowsBelow(sums Vector[Total], endCode int) Total {
	total := sums.Get(endCode / ownSumStep)
	var counts [bitpack.BlockSize]uint32
	var numbers [bitpack.BlockSize]int64
	for first := endCode / ownSumStep * ownSumStep; first < endCode; first += bitpack.BlockSize {
		size := min(endCode-first, bitpack.BlockSize)
		c.DecodeNumbers(first, numbers[:size])
		for index, count := range c.ReadCounts(first/bitpack.BlockSize, &counts)[:size] {
			total = total.Add(multiplyNumber(numbers[index], count))
		}
	}
	return total
}

// multiplyNumber returns the total of count rows with number. It splits number so that both products fit in an int64.
func multiplyNumber(number int64, count uint32) Total {
	return Total{value.JoinHalves(number>>32*int64(count), int64(uint32(number))*int64(count)), int64(count)}
}

// writeSumsBelow sums each measure by itself, and the likeliest measure by each column with few values.
func (b *builder) writeSumsBelow(column *draftColumn) {
	maxCodeCount := min(maxSummedCodes, b.rowCount/rowsPerSum)
	if column.id == b.header.clusterColumn {
		maxCodeCount = b.rowCount / rowsPerClusterSum
	}
	for index, measure := range b.measures {
		var sums []Total
		switch {
		case measure == column:
			sums = sumOwnCodes(column)
		case index == 0 && column.distinctCount > 1 && int(column.distinctCount) <= maxCodeCount && !slices.Contains(b.measures, column):
			sums = sumByCode(column, measure)
		default:
			continue
		}
		for position := 1; position < len(sums); position++ {
			sums[position] = sums[position].Add(sums[position-1])
		}
		writeVector(b.output, newVariantTag(column.id, sumsBelowSection, uint32(measure.id)), sums)
	}
}

// sumOwnCodes returns a zero Total, followed by that of each ownSumStep codes.
func sumOwnCodes(column *draftColumn) []Total {
	sums := make([]Total, column.distinctCount/ownSumStep+2)
	for code, number := range column.numbers {
		sums[code/ownSumStep+1] = sums[code/ownSumStep+1].Add(multiplyNumber(number, column.counts[code]))
	}
	return sums
}

// sumByCode returns a zero Total, followed by that of measure for each code of column.
func sumByCode(column, measure *draftColumn) []Total {
	cells, numbers := make([]struct{ high, low, count int64 }, column.distinctCount+1), measure.numbers
	var buffer [bitpack.BlockSize]uint32
	for block := range bitpack.CountBlocks(len(column.codes)) {
		measure.packedCodes.Unpack(block, buffer[:])
		for index, code := range column.codes[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, len(column.codes))] {
			if cell, measureCode := &cells[code], int(buffer[index]); measureCode < len(numbers) {
				cell.high, cell.low, cell.count = cell.high+numbers[measureCode]>>32, cell.low+int64(uint32(numbers[measureCode])), cell.count+1
			}
		}
	}
	sums := make([]Total, 1, len(cells))
	for _, cell := range cells[:column.distinctCount] {
		sums = append(sums, Total{value.JoinHalves(cell.high, cell.low), cell.count})
	}
	return sums
}
