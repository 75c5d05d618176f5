package scan

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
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
	scratch     *scratchSpace
}

const (
	// evaluationsPerChunk evaluations are one unit of parallel work, which pays for compiling the expression.
	evaluationsPerChunk = 1 << 15
	// minTupleLimit tuples are cheap to count however few rows there are.
	minTupleLimit = 1 << 12
)

func (e *columnEvaluation) computeColumn(ctx context.Context) (*segment.ComputedColumn, error) {
	computed := &segment.ComputedColumn{ID: e.Column.ID, Type: e.Column.Type, RowCount: e.rows.segment.CountRows()}
	computed.ReserveScratch = func(byteCount int) error { return e.scratch.reserve(ctx, byteCount) }
	tupleCount := 1
	for _, input := range e.inputs {
		if tupleCount *= input.DistinctCount + 1; len(e.inputs) > 1 && tupleCount > max(e.rows.rowCount, minTupleLimit) {
			return computed, e.evaluateRows(ctx, computed)
		}
	}
	return computed, e.evaluateTuples(ctx, computed, tupleCount)
}

// evaluateChunks sets the chunks of computed, and the result number of each evaluation in resultNumbers. readChunk
// returns the input codes of a chunk's evaluations, and their row counts, or nil if each is 1.
func (e *columnEvaluation) evaluateChunks(ctx context.Context, computed *segment.ComputedColumn, resultNumbers [][]uint32,
	readChunk func(index int, buffers [][]uint32) (codes [][]uint32, rowCounts []uint32),
) error {
	for _, input := range e.inputs {
		// Decoding a number in sequence costs about an eighth of reading one at random.
		if !input.IsText() && len(resultNumbers) > 0 && input.DistinctCount <= min(8*len(resultNumbers)*len(resultNumbers[0]), segment.MaxLoadedNumbers) {
			input.LoadNumbers()
		}
	}
	computed.Chunks = make([]segment.ComputedChunk, len(resultNumbers))
	return cpu.ForEach(ctx, len(resultNumbers), e.parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		chunk, buffers := &computed.Chunks[index], make([][]uint32, len(e.inputs))
		for input := range buffers {
			buffers[input] = getBuffer[uint32](len(resultNumbers[index]))
			defer putBuffer(buffers[input])
		}
		codes, rowCounts := readChunk(index, buffers)
		if chunk.Values, err = e.evaluateChunk(ctx, codes, resultNumbers[index]); err != nil {
			return err
		}
		totals := make([]uint32, 1+chunk.Values.Len())
		for evaluation, number := range resultNumbers[index] {
			if rowCounts == nil {
				totals[number]++
			} else {
				totals[number] += rowCounts[evaluation]
			}
		}
		chunk.RowCounts = totals[nullResult+1:]
		return nil
	})
}

// translateResults replaces the result numbers of each chunk by their codes.
func translateResults(computed *segment.ComputedColumn, resultNumbers [][]uint32, resultCodes []uint32, nullCode uint32) {
	table := []uint32{nullResult: nullCode}
	for index, numbers := range resultNumbers {
		count := len(computed.Chunks[index].RowCounts)
		table, resultCodes = append(table[:nullResult+1], resultCodes[:count]...), resultCodes[count:]
		translateCodes(numbers, table)
	}
}

// splitRows returns the selected rows in parts of at most about evaluationsPerChunk.
func (e *columnEvaluation) splitRows() (parts []*selection) {
	for block, mask := range e.rows.scanBlocks() {
		if len(parts) == 0 || parts[len(parts)-1].rowCount >= evaluationsPerChunk {
			parts = append(parts, &selection{segment: e.rows.segment})
		}
		parts[len(parts)-1].addBlocks(block, block+1, mask)
	}
	return parts
}

// evaluateRows gives each selected row its own result.
func (e *columnEvaluation) evaluateRows(ctx context.Context, computed *segment.ComputedColumn) error {
	if err := e.scratch.reserve(ctx, 4*e.rows.rowCount); err != nil {
		return err
	}
	parts := e.splitRows()
	resultNumbers := make([][]uint32, len(parts))
	for index, part := range parts {
		resultNumbers[index] = getBuffer[uint32](part.rowCount)[:part.rowCount]
	}
	computed.AssignCodes = func(rowCodes, resultCodes []uint32, nullCode uint32) {
		translateResults(computed, resultNumbers, resultCodes, nullCode)
		for index, part := range parts {
			codes := resultNumbers[index]
			for block, mask := range part.scanBlocks() {
				codes = codes[scatterCodes(rowCodes[block*bitpack.BlockSize:], mask, codes):]
			}
			putBuffer(resultNumbers[index])
			part.release()
		}
	}
	return e.evaluateChunks(ctx, computed, resultNumbers, func(index int, codes [][]uint32) ([][]uint32, []uint32) {
		var buffer codeBuffer
		for block, mask := range parts[index].scanBlocks() {
			for input, column := range e.inputs {
				codes[input] = append(codes[input], buffer.readCodes(column, block, mask)...)
			}
		}
		return codes, nil
	})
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
func (e *columnEvaluation) evaluateTuples(ctx context.Context, computed *segment.ComputedColumn, tupleCount int) error {
	if err := e.scratch.reserve(ctx, 4*(tupleCount+(2+len(e.inputs))*min(tupleCount, e.rows.rowCount))); err != nil {
		return err
	}
	slots := e.countTuples(ctx, tupleCount)
	codes, rowCounts := e.listEvaluations(slots)
	allNumbers := make([]uint32, len(rowCounts))
	resultNumbers := slices.Collect(slices.Chunk(allNumbers, evaluationsPerChunk))
	computed.AssignCodes = func(rowCodes, resultCodes []uint32, nullCode uint32) {
		if len(resultCodes) == 0 {
			return
		}
		translateResults(computed, resultNumbers, resultCodes, nullCode)
		tupleCodes := translateCodes(slots, allNumbers)
		var buffers [2]codeBuffer
		for block, mask := range e.rows.scanBlocksUntilDone(ctx) {
			scatterCodes(rowCodes[block*bitpack.BlockSize:], mask, translateCodes(e.readTuples(block, mask, &buffers), tupleCodes))
		}
	}
	return cmp.Or(e.evaluateChunks(ctx, computed, resultNumbers, func(index int, chunkCodes [][]uint32) ([][]uint32, []uint32) {
		for input := range chunkCodes {
			chunkCodes[input] = codes[input][index*evaluationsPerChunk:]
		}
		return chunkCodes, rowCounts[index*evaluationsPerChunk:]
	}), ctx.Err())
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
