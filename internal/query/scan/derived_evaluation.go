package scan

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// columnEvaluation computes one derived column on the selected rows of one segment.
//
// It numbers the tuples of input codes, and evaluates the expression once per tuple that a
// selected row has. For one input, that is once per dictionary entry in use. Only where there
// are more possible tuples than rows does it evaluate each row.
type columnEvaluation struct {
	*plan.DerivedColumn
	inputs      []*segment.Column
	rows        *selection
	parallelism int
	scratch     *memory.Allowance
}

const (
	// bytesPerEvaluation is the scratch space of a result apart from its text: its inputs, itself, and the builder's sort.
	bytesPerEvaluation = 72
	// minTupleLimit tuples are cheap to count however few rows there are.
	minTupleLimit = 1 << 12
)

func (e *columnEvaluation) computeColumn(ctx context.Context) (segment.ComputedColumn, error) {
	tupleCount := 1
	for _, input := range e.inputs {
		if tupleCount *= input.DistinctCount + 1; len(e.inputs) > 1 && tupleCount > max(e.rows.rowCount, minTupleLimit) {
			return e.evaluateRows(ctx)
		}
	}
	return e.evaluateTuples(ctx, tupleCount)
}

// evaluateRows gives each selected row its own result.
func (e *columnEvaluation) evaluateRows(ctx context.Context) (computed segment.ComputedColumn, err error) {
	fixedBytes := 4*e.rows.segment.CountRows() + (bytesPerEvaluation+4*len(e.inputs))*e.rows.rowCount
	if err := e.scratch.Cover(int64(fixedBytes)); err != nil {
		return computed, err
	}
	codes := make([][]uint32, len(e.inputs))
	for index, input := range e.inputs {
		codes[index] = make([]uint32, 0, e.rows.rowCount)
		var buffer codeBuffer
		for block, mask := range e.rows.scanBlocksUntilDone(ctx) {
			codes[index] = append(codes[index], buffer.readCodes(input, block, mask)...)
		}
	}
	valueIndexes := make([]uint32, e.rows.rowCount)
	if computed.Values, err = e.evaluateCodes(ctx, codes, valueIndexes, fixedBytes); err != nil {
		return computed, err
	}
	computed.RowCounts = make([]uint32, computed.Values.Len())
	for _, index := range valueIndexes {
		computed.RowCounts[index]++
	}
	computed.AssignCodes = func(rowCodes, valueCodes []uint32) {
		codes := translateCodes(valueIndexes, valueCodes)
		for block, mask := range e.rows.scanBlocks() {
			codes = codes[scatterCodes(rowCodes[block*bitpack.BlockSize:], mask, codes):]
		}
	}
	return computed, nil
}

// translateCodes replaces each of codes by that element of table.
func translateCodes(codes, table []uint32) []uint32 {
	for index, code := range codes {
		codes[index] = table[code]
	}
	return codes
}

// scatterCodes copies the first codes to the rows of a block that mask selects, and returns their number.
func scatterCodes(block []uint32, mask *bitpack.Mask, codes []uint32) (count int) {
	if mask.IsFull() {
		return copy(block, codes[:bitpack.BlockSize])
	}
	for wordIndex, word := range mask {
		for ; word != 0; word &= word - 1 {
			block[64*wordIndex+bits.TrailingZeros64(word)] = codes[count]
			count++
		}
	}
	return count
}

// evaluateTuples gives each of tupleCount tuples that a selected row has its own result.
func (e *columnEvaluation) evaluateTuples(ctx context.Context, tupleCount int) (computed segment.ComputedColumn, err error) {
	fixedBytes := 4 * (e.rows.segment.CountRows() + (2+len(e.inputs))*tupleCount)
	if err := e.scratch.Cover(int64(fixedBytes)); err != nil {
		return computed, err
	}
	slots := e.countTuples(ctx, tupleCount)
	codes, rowCounts := e.listEvaluations(slots)
	valueIndexes := make([]uint32, len(rowCounts))
	if computed.Values, err = e.evaluateCodes(ctx, codes, valueIndexes, fixedBytes+bytesPerEvaluation*len(rowCounts)); err != nil {
		return computed, err
	}
	computed.RowCounts = make([]uint32, computed.Values.Len())
	for evaluation, index := range valueIndexes {
		computed.RowCounts[index] += rowCounts[evaluation]
	}
	computed.AssignCodes = func(rowCodes, valueCodes []uint32) {
		if len(valueCodes) == 0 {
			return
		}
		tupleCodes := translateCodes(slots, translateCodes(valueIndexes, valueCodes))
		var buffers [2]codeBuffer
		for block, mask := range e.rows.scanBlocksUntilDone(ctx) {
			scatterCodes(rowCodes[block*bitpack.BlockSize:], mask, translateCodes(e.readTuples(block, mask, &buffers), tupleCodes))
		}
	}
	return computed, nil
}

// listEvaluations returns the input codes and the number of rows of each necessary evaluation. It
// replaces each element of slots, the number of rows with a tuple, by the index of the tuple's evaluation.
func (e *columnEvaluation) listEvaluations(slots []uint32) (codes [][]uint32, rowCounts []uint32) {
	codes, rowCounts = make([][]uint32, len(e.inputs)), make([]uint32, 0, min(len(slots), e.rows.rowCount))
	for index := range codes {
		codes[index] = make([]uint32, 0, cap(rowCounts))
	}
	findRunEnd, runEnd := e.newRunFinder(), 0
	for tuple, count := range slots {
		if count == 0 {
			continue
		}
		if tuple >= runEnd {
			runEnd, rowCounts = findRunEnd(tuple), append(rowCounts, 0)
			for index, remainder := len(codes)-1, uint32(tuple); index >= 0; index-- {
				codeCount := uint32(e.inputs[index].DistinctCount + 1)
				codes[index], remainder = append(codes[index], remainder%codeCount), remainder/codeCount
			}
		}
		slots[tuple] = uint32(len(rowCounts) - 1)
		rowCounts[slots[tuple]] += count
	}
	return codes, rowCounts
}

// countTuples returns the number of selected rows with each tuple.
func (e *columnEvaluation) countTuples(ctx context.Context, tupleCount int) []uint32 {
	counts := make([]uint32, 0, tupleCount)
	if len(e.inputs) == 1 && e.rows.isComplete() {
		var buffer [bitpack.BlockSize]uint32
		for block := range bitpack.CountBlocks(e.inputs[0].DistinctCount) {
			counts = append(counts, e.inputs[0].ReadCounts(block, &buffer)...)
		}
		return append(counts, uint32(e.inputs[0].NullCount))
	}
	var buffers [2]codeBuffer
	counts = counts[:tupleCount]
	for block, mask := range e.rows.scanBlocksUntilDone(ctx) {
		for _, tuple := range e.readTuples(block, mask, &buffers) {
			counts[tuple]++
		}
	}
	return counts
}

// readTuples returns the tuple of each selected row of a block: its codes as the digits of one number.
func (e *columnEvaluation) readTuples(block int, mask *bitpack.Mask, buffers *[2]codeBuffer) []uint32 {
	if len(e.inputs) == 0 {
		clear(buffers[0][:])
		return buffers[0][:mask.Count()]
	}
	tuples := buffers[0].readCodes(e.inputs[0], block, mask)
	for _, input := range e.inputs[1:] {
		for index, code := range buffers[1].readCodes(input, block, mask) {
			tuples[index] = tuples[index]*uint32(input.DistinctCount+1) + code
		}
	}
	return tuples
}

// newRunFinder returns a function that returns the first tuple after the given one whose result may differ.
// The dictionary is sorted, so the plan's Boundaries and TimeStride delimit runs of codes. Tuples must ascend.
func (e *columnEvaluation) newRunFinder() func(tuple int) int {
	if len(e.inputs) != 1 || e.Boundaries == nil && e.TimeStride == 0 {
		return func(tuple int) int { return tuple + 1 }
	}
	input, boundaries := e.inputs[0], e.Boundaries
	return func(code int) (end int) {
		if code == input.DistinctCount {
			return code + 1
		}
		if boundaries == nil {
			bucketer, _ := calendar.NewBucketer(calendar.NewBin(e.TimeStride, 0)) // The stride is positive.
			end, _ = input.FindCode(value.NewIntKey(bucketer.FindSpan(input.GetNumber(uint32(code))).Last + 1))
			return end
		}
		for ; len(boundaries) > 0; boundaries = boundaries[1:] {
			if end, _ = input.FindCode(boundaries[0]); end > code {
				return end
			}
		}
		return input.DistinctCount
	}
}
