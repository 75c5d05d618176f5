package derive

import (
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// NullResult is the number of a result that is NULL. The n-th of a chunk's values has the number n.
const NullResult = 0

// resultList numbers the results of a chunk. It omits most repeated ones, so that the builder sorts fewer.
type resultList struct {
	values batch.Vector
	// smallResults holds the result numbers of the values from 0 on, such as booleans, or NullResult before their first use.
	smallResults [64]uint32
}

// reset removes all results, which are numbers.
func (l *resultList) reset() {
	l.values.Numbers = l.values.Numbers[:0]
	clear(l.smallResults[:])
}

func (l *resultList) addNumber(number int64) uint32 {
	isSmall, count := uint64(number) < uint64(len(l.smallResults)), len(l.values.Numbers)
	if isSmall && l.smallResults[number] != NullResult {
		return l.smallResults[number]
	}
	if count > 0 && l.values.Numbers[count-1] == number {
		return uint32(count)
	}
	if l.values.Numbers = append(l.values.Numbers, number); isSmall {
		l.smallResults[number] = uint32(count + 1)
	}
	return uint32(count + 1)
}

// addResult compares a text with the last one, because sorted inputs often give equal results in a row, as the URLs of one path do.
func (l *resultList) addResult(result expression.Datum) uint32 {
	switch count := len(l.values.TextEnds); {
	case !result.Valid:
		return NullResult
	case l.values.Type != value.Text:
		return l.addNumber(result.Number)
	case count == 0 || string(l.values.GetText(count-1)) != result.Text:
		l.values.TextBytes = append(l.values.TextBytes, result.Text...)
		l.values.TextEnds = append(l.values.TextEnds, uint32(len(l.values.TextBytes)))
	}
	return uint32(len(l.values.TextEnds))
}

// ChunkEvaluator evaluates an expression on lists of input codes. One goroutine uses it.
type ChunkEvaluator struct {
	*ColumnEvaluation
	program       *expression.Program
	vectorProgram expression.VectorProgram
	// texts has a reader for each input that is a text, and numbers the current vector of each other input.
	texts   []segment.TextReader
	numbers [][]int64
	row     []expression.Datum

	results resultList
	// reservedTextBytes of the results are covered by the scratch space.
	reservedTextBytes int
}

// NewChunkEvaluator returns an evaluator for evaluationCount evaluations. The evaluator is not nil even if there is an error.
func (e *ColumnEvaluation) NewChunkEvaluator(ctx context.Context, evaluationCount int) (*ChunkEvaluator, error) {
	program, err := expression.CompileContext(ctx, e.Expression)
	evaluator := &ChunkEvaluator{ColumnEvaluation: e, program: program, row: make([]expression.Datum, len(e.InputColumns))}
	if evaluationCount >= expression.VectorSize/4 { // Fewer rows do not pay for its vectors.
		evaluator.vectorProgram = expression.CompileVectorProgram(e.Expression)
	}
	for _, input := range e.InputColumns {
		evaluator.texts = append(evaluator.texts, input.NewTextReader())
		evaluator.numbers = append(evaluator.numbers, make([]int64, min(evaluationCount, expression.VectorSize)))
	}
	evaluator.results.values.Type = e.Column.Type
	return evaluator, err
}

// evaluateChunk sets resultNumbers[n] to the number of the result for the inputs codes[0][n], codes[1][n] and so on.
func (e *ColumnEvaluation) evaluateChunk(ctx context.Context, codes [][]uint32, resultNumbers []uint32) (batch.Vector, error) {
	evaluator, err := e.NewChunkEvaluator(ctx, len(resultNumbers))
	defer evaluator.program.Release()
	if e.isSpareOnly {
		evaluator.program.UseOnlySpareMemory()
	}
	values, vectorCodes := &evaluator.results.values, make([][]uint32, len(codes))
	for start := 0; start < len(resultNumbers) && err == nil; start += expression.VectorSize {
		end := min(start+expression.VectorSize, len(resultNumbers))
		for index := range codes {
			vectorCodes[index] = codes[index][start:end]
		}
		if err = cmp.Or(evaluator.EvaluateVector(ctx, vectorCodes, resultNumbers[start:end]), cpu.Yield(ctx)); err == nil && start == 0 {
			// The first results predict the rest, which spares most of the copies of a growing slice.
			predictRest := func(count int) int { return min(count*(len(resultNumbers)-end)/end*9/8, maxChunkTextBytes/256) }
			values.TextBytes = slices.Grow(values.TextBytes, predictRest(len(values.TextBytes)))
			values.TextEnds = slices.Grow(values.TextEnds, predictRest(len(values.TextEnds)))
			values.Numbers = slices.Grow(values.Numbers, predictRest(len(values.Numbers)))
		}
	}
	if err != nil {
		return batch.Vector{}, err
	}
	const rowCountBytes = 4
	unreservedBytes := cap(values.TextBytes) - evaluator.reservedTextBytes + bufferpool.CountBytes(values.TextEnds) + bufferpool.CountBytes(values.Numbers)
	return *values, e.scratch.reserve(ctx, unreservedBytes+rowCountBytes*values.Len())
}

// ResetResults removes all results, which must be numbers.
func (e *ChunkEvaluator) ResetResults() { e.results.reset() }

// GetNumberResults returns the results since ResetResults. The result number n refers to the element at index n-1.
func (e *ChunkEvaluator) GetNumberResults() []int64 { return e.results.values.Numbers }

// maxChunkTextBytes keeps the offsets of a batch.Vector within 32 bits.
const maxChunkTextBytes = 1 << 30

// EvaluateVector sets resultNumbers[n] to the number of the result for the inputs codes[0][n], codes[1][n] and so on. It takes at most
// expression.VectorSize evaluations.
func (e *ChunkEvaluator) EvaluateVector(ctx context.Context, codes [][]uint32, resultNumbers []uint32) (err error) {
	for index, input := range e.InputColumns {
		if input.GetType() != value.Text {
			input.ReadNumbers(codes[index], e.numbers[index])
		}
	}
	if e.vectorProgram != nil && e.tryVectorProgram(codes, resultNumbers) {
		return nil
	}
	for offset := range resultNumbers {
		for index, input := range e.InputColumns {
			switch code := codes[index][offset]; {
			case code == input.GetNullCode():
				e.row[index] = expression.Datum{}
			case input.IsText():
				text := e.texts[index].ReadText(code)
				e.row[index] = expression.Datum{Text: unsafe.String(unsafe.SliceData(text), len(text)), Valid: true}
			default:
				e.row[index] = expression.Datum{Number: e.numbers[index][offset], Valid: true}
			}
		}
		result, err := e.program.Evaluate(e.row)
		if err != nil {
			return err
		}
		resultNumbers[offset] = e.results.addResult(result)
		if textBytes := cap(e.results.values.TextBytes); textBytes > maxChunkTextBytes {
			return errScratchExceeded
		} else if textBytes > e.reservedTextBytes {
			if err := e.scratch.reserve(ctx, textBytes-e.reservedTextBytes); err != nil {
				return err
			}
			e.reservedTextBytes = textBytes
		}
	}
	return nil
}

// tryVectorProgram returns false if the rows must be evaluated one by one, which then reports any error.
func (e *ChunkEvaluator) tryVectorProgram(codes [][]uint32, resultNumbers []uint32) bool {
	// nullMasks has all bits set in a row with a NULL input. Masks avoid branches, which NULLs at random would mispredict.
	var buffer [expression.VectorSize]int64
	nullMasks := buffer[:len(resultNumbers)]
	for index, input := range e.InputColumns {
		if input.NullCount == 0 {
			continue
		}
		// NULL was read as 0, which would look like a division by zero.
		_, substitute := input.GetNumberBounds()
		numbers, nullCode := e.numbers[index], input.GetNullCode()
		for offset, code := range codes[index] {
			mask := -value.EncodeBoolean(code == nullCode)
			numbers[offset] |= substitute & mask
			nullMasks[offset] |= mask
		}
	}
	results, ok := e.vectorProgram(e.numbers, len(resultNumbers))
	for offset, number := range results {
		if known := e.results.smallResults[uint64(number)%64]; uint64(number) < 64 && known != NullResult {
			resultNumbers[offset] = known &^ uint32(nullMasks[offset])
		} else if resultNumbers[offset] = NullResult; nullMasks[offset] == 0 {
			resultNumbers[offset] = e.results.addNumber(number)
		}
	}
	return ok
}
