package derive

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// evaluateTuples gives each of tupleCount tuples that a selected row has its own result.
func (e *ColumnEvaluation) evaluateTuples(ctx context.Context, computed *segment.ComputedColumn, tupleCount int) error {
	if err := e.scratch.reserveFixed(ctx, 4*tupleCount); err != nil {
		return err
	}
	if err := e.scratch.reserve(ctx, 4*(2+len(e.InputColumns))*min(tupleCount, e.rows.RowCount)); err != nil {
		return err
	}
	slots := e.countTuples(ctx, tupleCount)
	codes, rowCounts := e.listEvaluations(slots)
	allNumbers := e.takeBuffer(len(rowCounts))[:len(rowCounts)]
	resultNumbers := slices.Collect(slices.Chunk(allNumbers, evaluationsPerChunk))
	computed.AssignCodes = func(rowCodes, resultCodes []uint32, nullCode uint32) {
		if len(resultCodes) == 0 {
			return
		}
		translateResults(computed, resultNumbers, resultCodes, nullCode)
		tupleCodes := scan.TranslateCodes(slots, allNumbers)
		var buffers [2]rowfilter.CodeBuffer
		for block, mask := range e.rows.ScanBlocksUntilDone(ctx) {
			scatterCodes(rowCodes[block*bitpack.BlockSize:], mask, scan.TranslateCodes(e.readTuples(block, mask, &buffers), tupleCodes))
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
func (e *ColumnEvaluation) listEvaluations(slots []uint32) (codes [][]uint32, rowCounts []uint32) {
	codes, rowCounts = make([][]uint32, len(e.InputColumns)), e.takeBuffer(min(len(slots), e.rows.RowCount))
	for index := range codes {
		codes[index] = e.takeBuffer(min(len(slots), e.rows.RowCount))
	}
	findRunEnd, runEnd := e.newRunFinder(), 0
	for tuple, count := range slots {
		if count == 0 {
			continue
		}
		if tuple >= runEnd {
			runEnd, rowCounts = findRunEnd(tuple), append(rowCounts, 0)
			for index, remainder := len(codes)-1, uint32(tuple); index >= 0; index-- {
				code := remainder
				if codeCount := uint32(e.InputColumns[index].DistinctCount + 1); index > 0 {
					code, remainder = remainder%codeCount, remainder/codeCount
				}
				codes[index] = append(codes[index], code)
			}
		}
		slots[tuple] = uint32(len(rowCounts) - 1)
		rowCounts[slots[tuple]] += count
	}
	return codes, rowCounts
}

// countTuples returns the number of selected rows with each tuple.
func (e *ColumnEvaluation) countTuples(ctx context.Context, tupleCount int) []uint32 {
	counts := e.takeBuffer(tupleCount)
	if len(e.InputColumns) == 1 && e.rows.IsComplete() {
		var buffer [bitpack.BlockSize]uint32
		for block := range bitpack.CountBlocks(e.InputColumns[0].DistinctCount) {
			counts = append(counts, e.InputColumns[0].ReadCounts(block, &buffer)...)
		}
		return append(counts, uint32(e.InputColumns[0].NullCount))
	}
	var buffers [2]rowfilter.CodeBuffer
	counts = counts[:tupleCount]
	clear(counts)
	for block, mask := range e.rows.ScanBlocksUntilDone(ctx) {
		for _, tuple := range e.readTuples(block, mask, &buffers) {
			counts[tuple]++
		}
	}
	return counts
}

// readTuples returns the tuple of each selected row of a block: its codes as the digits of one number.
func (e *ColumnEvaluation) readTuples(block int, mask *bitpack.Mask, buffers *[2]rowfilter.CodeBuffer) []uint32 {
	if len(e.InputColumns) == 0 {
		clear(buffers[0][:])
		return buffers[0][:mask.Count()]
	}
	tuples := buffers[0].ReadCodes(e.InputColumns[0], block, mask)
	for _, input := range e.InputColumns[1:] {
		for index, code := range buffers[1].ReadCodes(input, block, mask) {
			tuples[index] = tuples[index]*uint32(input.DistinctCount+1) + code
		}
	}
	return tuples
}

// newRunFinder returns a function that returns the first tuple after the given one whose result may differ.
// The dictionary is sorted, so the plan's IsStepFunction, Boundaries and TimeStride delimit runs of codes. Tuples must ascend.
func (e *ColumnEvaluation) newRunFinder() func(tuple int) int {
	if e.IsStepFunction {
		return newStepFinder(e.Expression, e.InputColumns[0]).findRunEnd
	}
	if len(e.InputColumns) != 1 || e.Boundaries == nil && e.TimeStride == 0 {
		return func(tuple int) int { return tuple + 1 }
	}
	input, boundaries := e.InputColumns[0], e.Boundaries
	times := input.NewNumberCursor()
	return func(code int) (end int) {
		if code == input.DistinctCount {
			return code + 1
		}
		if boundaries == nil {
			instant, stride := times.GetNumber(uint32(code)), e.TimeStride
			if instant < plan.WholeMinuteOffsetsSince {
				stride = calendar.Second
			}
			bucketer, _ := calendar.NewBucketer(calendar.NewBin(stride, 0)) // The stride is positive.
			return int(times.FindFirstAbove(uint32(code), bucketer.FindSpan(instant).Last))
		}
		for ; len(boundaries) > 0; boundaries = boundaries[1:] {
			if end, _ = input.FindCode(boundaries[0]); end > code {
				return end
			}
		}
		return input.DistinctCount
	}
}
