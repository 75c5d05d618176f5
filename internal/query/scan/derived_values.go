package scan

import (
	"cmp"
	"context"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// evaluationsPerChunk evaluations are one unit of parallel work, which pays for compiling the expression.
	evaluationsPerChunk = 1 << 15
	evaluationsPerYield = 1 << 10
)

// evaluateCodes returns count results, the n-th of which has the inputs codes[0][n], codes[1][n] and so on.
// fixedBytes is the scratch space that the evaluation needs besides the texts of the results.
func (e *columnEvaluation) evaluateCodes(ctx context.Context, codes [][]uint32, count, fixedBytes int) (*batch.Vector, error) {
	chunks := make([]batch.Vector, (count+evaluationsPerChunk-1)/evaluationsPerChunk)
	var mutex sync.Mutex
	textBytes := 0
	// The texts are held twice, while the chunks are concatenated.
	coverTexts := func(addedBytes int) error {
		mutex.Lock()
		defer mutex.Unlock()
		if textBytes += addedBytes; textBytes > maxComputedTextBytes {
			return errComputedTextsTooLarge
		}
		return e.scratch.Cover(int64(fixedBytes + 2*textBytes))
	}
	if err := coverTexts(0); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	err := cpu.ForEach(ctx, len(chunks), e.parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		start := index * evaluationsPerChunk
		chunks[index].Type = e.Column.Type
		return e.evaluateChunk(ctx, codes, start, min(start+evaluationsPerChunk, count), &chunks[index], coverTexts)
	})
	if err != nil {
		return nil, err
	}
	values := &batch.Vector{Column: e.Column.ID, Type: e.Column.Type, TextBytes: make([]byte, 0, textBytes)}
	for index := range chunks {
		values.AppendVector(&chunks[index])
		chunks[index] = batch.Vector{}
	}
	return values, nil
}

// maxComputedTextBytes keeps the offsets of a batch.Vector within 32 bits.
const maxComputedTextBytes = 1 << 31

var errComputedTextsTooLarge = errcode.New(errcode.TooLarge, "an expression computes more than %d bytes of text for one segment", maxComputedTextBytes)

func (e *columnEvaluation) evaluateChunk(
	ctx context.Context, codes [][]uint32, start, end int, results *batch.Vector, coverTexts func(addedBytes int) error,
) error {
	program, err := expression.Compile(e.Expression)
	if err != nil {
		return err
	}
	readers, row := make([]datumReader, len(e.inputs)), make([]expression.Datum, len(e.inputs))
	for index, input := range e.inputs {
		readers[index] = newDatumReader(input, codes[index][start:end], len(codes[index]))
	}
	const uncoveredLimit = 1 << 20
	coveredBytes := 0
	for offset := range end - start {
		for index := range readers {
			row[index] = readers[index].readDatum(offset)
		}
		result, err := program.Evaluate(row)
		if err != nil {
			return err
		}
		result.AppendTo(results)
		if len(results.TextBytes)-coveredBytes > uncoveredLimit {
			err, coveredBytes = coverTexts(len(results.TextBytes)-coveredBytes), len(results.TextBytes)
		} else if offset%evaluationsPerYield == 0 {
			err = cpu.Yield(ctx)
		}
		if err != nil {
			return err
		}
	}
	return coverTexts(len(results.TextBytes) - coveredBytes)
}

// datumReader reads the values of a list of codes.
type datumReader struct {
	codes    []uint32
	nullCode uint32
	// numbers holds the value of each of codes, unless the column has texts.
	numbers []int64
	texts   segment.TextReader
	// arena holds the texts that were read. A Program may keep a text, so its bytes are never reused.
	arena []byte
}

// newDatumReader returns the reader of codes, which are some of the totalCount codes that the caller reads from column.
func newDatumReader(column *segment.Column, codes []uint32, totalCount int) datumReader {
	reader := datumReader{codes: codes, nullCode: column.GetNullCode()}
	if column.GetType() == value.Text {
		reader.texts = column.NewTextReader()
		return reader
	}
	// Decoding a number in sequence costs about an eighth of reading one at random.
	if column.DistinctCount <= min(8*totalCount, segment.MaxLoadedNumbers) {
		column.LoadNumbers()
	}
	reader.numbers = make([]int64, len(codes))
	column.ReadNumbers(codes, reader.numbers)
	return reader
}

func (r *datumReader) readDatum(index int) expression.Datum {
	const arenaBytes = 32 << 10
	switch {
	case r.codes[index] == r.nullCode:
		return expression.Datum{}
	case r.numbers != nil:
		return expression.Datum{Number: r.numbers[index], Valid: true}
	}
	text := r.texts.ReadText(r.codes[index])
	if len(text) > cap(r.arena)-len(r.arena) {
		r.arena = make([]byte, 0, max(len(text), arenaBytes))
	}
	r.arena = append(r.arena, text...)
	return expression.Datum{Text: unsafe.String(unsafe.SliceData(r.arena[len(r.arena)-len(text):]), len(text)), Valid: true}
}
