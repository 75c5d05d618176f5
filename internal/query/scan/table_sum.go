package scan

import (
	"context"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// weightedRows is the selected rows with their key and weight columns.
type weightedRows struct {
	*selection
	key, weight *segment.Column
}

// weightedBlock holds the selected rows of one block whose keys are in a range.
type weightedBlock struct {
	codes   []uint32
	weights []int64
	// weightCodes tells NULL, whose weight is 0, from 0.
	weightCodes []uint32
}

// scanWeights calls visit for each block that has keys in codes.
func (r weightedRows) scanWeights(ctx context.Context, codes codeRange, visit func(weightedBlock)) {
	reader := newNumberReader(r.weight, r.rowCount*codes.countCodes()/(r.key.DistinctCount+1))
	var keyBuffer, weightBuffer codeBuffer
	for block, mask := range r.scanBlocksUntilDone(ctx) {
		matches := *mask
		if r.key.Codes.Match(block, codes.getBounds(), &matches); !matches.IsEmpty() {
			weightCodes := weightBuffer.readCodes(r.weight, block, &matches)
			visit(weightedBlock{keyBuffer.readCodes(r.key, block, &matches), reader.readNumbers(weightCodes), weightCodes})
		}
	}
}

// A narrow cell is a sum above two flags, so cells compare as their sums do.
const (
	hasRowFlag   = 1
	hasValueFlag = 2
	flagBits     = 2
	maxNarrowSum = math.MaxUint64 >> flagBits

	narrowCellBytes = 8
)

// hasNarrowSums reports whether the sum of any rows of a bigint column is in [0, maxNarrowSum].
func hasNarrowSums(weight *segment.Column) bool {
	minWeight, _ := weight.GetNumberBounds()
	return minWeight >= 0 && weight.Sum.Clamp() <= maxNarrowSum
}

// narrowSumTable is the sums of a column that hasNarrowSums, from one scan.
type narrowSumTable struct {
	firstCode uint32
	cells     []uint64
}

func newNarrowSumTable(ctx context.Context, rows weightedRows, codes codeRange) *narrowSumTable {
	table := &narrowSumTable{firstCode: codes.start, cells: getZeroedBuffer[uint64](codes.countCodes() + counterPadding)}
	rows.scanWeights(ctx, codes, func(block weightedBlock) {
		cells, firstCode, nullCode := table.cells, table.firstCode, rows.weight.GetNullCode()
		weights, weightCodes := block.weights[:len(block.codes)], block.weightCodes[:len(block.codes)]
		for index, code := range block.codes {
			// The top bit of the difference is set for every code below nullCode.
			flags := hasRowFlag | (weightCodes[index]-nullCode)>>31*hasValueFlag
			cell := &cells[code-firstCode]
			*cell = (*cell + uint64(weights[index])<<flagBits) | uint64(flags)
		}
	})
	return table
}

func (t *narrowSumTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	if minWeight > maxNarrowSum {
		return output
	}
	cells := t.cells[codes.start-t.firstCode:]
	var buffer matchBuffer
	for offset := range findAtLeast(&buffer, cells, codes.countCodes(), minWeight<<flagBits|hasRowFlag).ScanValues() {
		output = appendCount(output, codes.start+uint32(offset), cells[offset]>>flagBits)
		if cells[offset]&hasValueFlag == 0 {
			output[len(output)-1].partIndex = nullSumFlag
		}
	}
	return output
}

func (t *narrowSumTable) release() { putBuffer(t.cells) }

// sumCell is a sum of at most segment.MaxRows int64 values, which fits in 96 bits.
type sumCell struct {
	low              uint64
	high             int32
	hasRow, hasValue bool
}

const sumCellBytes = 16

func (c *sumCell) addWeight(weight int64, isValid bool) {
	low, carry := bits.Add64(c.low, uint64(weight), 0)
	c.low, c.high, c.hasRow = low, c.high+int32(weight>>63)+int32(carry), true
	if isValid {
		c.hasValue = true
	}
}

// appendTotal appends the cell if a row has its code and it reaches minWeight.
func (c *sumCell) appendTotal(output []keyTotal, code uint32, minWeight uint64) []keyTotal {
	sum := value.Int128{High: int64(c.high), Low: c.low}
	if !c.hasRow || sum.Clamp() < minWeight {
		return output
	}
	total := keyTotal{code: code, sum: sum}
	if !c.hasValue {
		total.partIndex = nullSumFlag
	}
	return append(output, total)
}

// sumTable is the sums of any bigint column, from one scan.
type sumTable struct {
	firstCode uint32
	cells     []sumCell
}

func newSumTable(ctx context.Context, rows weightedRows, codes codeRange) *sumTable {
	cells := getZeroedBuffer[sumCell](codes.countCodes())
	rows.scanWeights(ctx, codes, func(block weightedBlock) {
		for index, code := range block.codes {
			cells[code-codes.start].addWeight(block.weights[index], block.weightCodes[index] != rows.weight.GetNullCode())
		}
	})
	return &sumTable{firstCode: codes.start, cells: cells}
}

func (t *sumTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	for code := codes.start; code < codes.end; code++ {
		output = t.cells[code-t.firstCode].appendTotal(output, code, minWeight)
	}
	return output
}

func (t *sumTable) release() { putBuffer(t.cells) }
