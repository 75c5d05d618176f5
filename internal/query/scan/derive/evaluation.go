package derive

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// ColumnEvaluation computes one derived column on the selected rows of one segment.
//
// It numbers the tuples of input codes, and evaluates the expression once per tuple that a
// selected row has. For one input, that is once per dictionary entry in use. Only where there
// are more possible tuples than rows does it evaluate each row.
type ColumnEvaluation struct {
	*plan.DerivedColumn
	InputColumns []*segment.Column
	rows         *rowfilter.Selection
	scratch      *scratchSpace
	chunkLimits
	// buffers are recycled by release.
	buffers [][]uint32
}

const (
	// evaluationsPerChunk evaluations are one unit of parallel work, which pays for compiling the expression.
	evaluationsPerChunk = 1 << 15
	// minTupleLimit tuples are cheap to count however few rows there are.
	minTupleLimit = 1 << 12
)

// NewStreamedEvaluation returns the evaluation of column on rows for a caller that passes the input codes to a ChunkEvaluator
// itself and stores no column. The inputs and the result must be numbers, because it has no scratch space for texts.
func NewStreamedEvaluation(column *plan.DerivedColumn, rows *rowfilter.Selection) *ColumnEvaluation {
	e := &ColumnEvaluation{DerivedColumn: column, rows: rows}
	for _, input := range column.Inputs {
		e.InputColumns = append(e.InputColumns, rows.Segment.GetColumn(input.ID))
	}
	e.maybeLoadNumbers(rows.RowCount)
	return e
}

// takeBuffer returns an empty buffer that is valid until release.
func (e *ColumnEvaluation) takeBuffer(capacity int) []uint32 {
	e.buffers = append(e.buffers, bufferpool.Get[uint32](capacity))
	return e.buffers[len(e.buffers)-1]
}

func (e *ColumnEvaluation) release() {
	for _, buffer := range e.buffers {
		bufferpool.Put(buffer)
	}
	e.scratch.release()
}

func (e *ColumnEvaluation) computeColumn(ctx context.Context, rowCount int) (*segment.ComputedColumn, error) {
	computed := &segment.ComputedColumn{ID: e.Column.ID, Type: e.Column.Type, RowCount: rowCount, OmitsSums: e.IsOnlyTested}
	computed.ReserveScratch = func(byteCount int) error { return e.scratch.reserve(ctx, byteCount) }
	reserveRows := e.scratch.reserveFixed
	if e.IsOnlyColumn {
		reserveRows = e.scratch.reserve
	}
	if err := reserveRows(ctx, 4*computed.RowCount); err != nil {
		return nil, err
	}
	computed.RowBuffer = e.takeBuffer(computed.RowCount)
	tupleCount := 1
	for _, input := range e.InputColumns {
		if tupleCount *= input.DistinctCount + 1; len(e.InputColumns) > 1 && tupleCount > max(e.rows.RowCount, minTupleLimit) {
			return computed, e.evaluateRows(ctx, computed)
		}
	}
	return computed, e.evaluateTuples(ctx, computed, tupleCount)
}

// maybeLoadNumbers decodes the dictionaries of those inputs for which that costs less than evaluationCount reads.
func (e *ColumnEvaluation) maybeLoadNumbers(evaluationCount int) {
	// A read at a random code misses the cache twice, and the page cache keeps the decoded dictionary for later queries.
	const numbersPerRead = 64
	for _, input := range e.InputColumns {
		if !input.IsText() && input.DistinctCount <= min(numbersPerRead*evaluationCount, segment.MaxLoadedNumbers) {
			input.LoadNumbers()
		}
	}
}

// evaluateChunks sets the chunks of computed, and the result number of each evaluation in resultNumbers. readChunk
// returns the input codes of a chunk's evaluations, and their row counts, or nil if each is 1.
func (e *ColumnEvaluation) evaluateChunks(ctx context.Context, computed *segment.ComputedColumn, resultNumbers [][]uint32,
	readChunk func(index int, buffers [][]uint32) (codes [][]uint32, rowCounts []uint32),
) error {
	if len(resultNumbers) > 0 {
		e.maybeLoadNumbers(len(resultNumbers) * len(resultNumbers[0]))
	}
	computed.Chunks = make([]segment.ComputedChunk, len(resultNumbers))
	return cpu.ForEach(ctx, len(resultNumbers), e.parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		chunk, buffers := &computed.Chunks[index], make([][]uint32, len(e.InputColumns))
		for input := range buffers {
			buffers[input] = bufferpool.Get[uint32](len(resultNumbers[index]))
			defer bufferpool.Put(buffers[input])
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
		chunk.RowCounts = totals[NullResult+1:]
		return nil
	})
}

// translateResults replaces the result numbers of each chunk by their codes.
func translateResults(computed *segment.ComputedColumn, resultNumbers [][]uint32, resultCodes []uint32, nullCode uint32) {
	table := []uint32{NullResult: nullCode}
	for index, numbers := range resultNumbers {
		count := len(computed.Chunks[index].RowCounts)
		table, resultCodes = append(table[:NullResult+1], resultCodes[:count]...), resultCodes[count:]
		scan.TranslateCodes(numbers, table)
	}
}

// splitRows returns the selected rows in parts of at most about evaluationsPerChunk.
func (e *ColumnEvaluation) splitRows() (parts []*rowfilter.Selection) {
	for block, mask := range e.rows.ScanBlocks() {
		if len(parts) == 0 || parts[len(parts)-1].RowCount >= evaluationsPerChunk {
			parts = append(parts, &rowfilter.Selection{Segment: e.rows.Segment})
		}
		parts[len(parts)-1].AddBlocks(block, block+1, mask)
	}
	return parts
}

// evaluateRows gives each selected row its own result.
func (e *ColumnEvaluation) evaluateRows(ctx context.Context, computed *segment.ComputedColumn) error {
	if err := e.scratch.reserve(ctx, 4*e.rows.RowCount); err != nil {
		return err
	}
	parts := e.splitRows()
	resultNumbers := make([][]uint32, len(parts))
	for index, part := range parts {
		resultNumbers[index] = e.takeBuffer(part.RowCount)[:part.RowCount]
	}
	computed.AssignCodes = func(rowCodes, resultCodes []uint32, nullCode uint32) {
		translateResults(computed, resultNumbers, resultCodes, nullCode)
		for index, part := range parts {
			codes := resultNumbers[index]
			for block, mask := range part.ScanBlocks() {
				codes = codes[scatterCodes(rowCodes[block*bitpack.BlockSize:], mask, codes):]
			}
			part.Release()
		}
	}
	return e.evaluateChunks(ctx, computed, resultNumbers, func(index int, codes [][]uint32) ([][]uint32, []uint32) {
		var buffer rowfilter.CodeBuffer
		for block, mask := range parts[index].ScanBlocks() {
			for input, column := range e.InputColumns {
				codes[input] = append(codes[input], buffer.ReadCodes(column, block, mask)...)
			}
		}
		return codes, nil
	})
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
