package scan

import (
	"cmp"
	"context"
	"slices"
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

// resultChunk holds the results of some evaluations. It omits most repeated ones, so that the builder sorts fewer.
type resultChunk struct {
	values batch.Vector
	// previous is the last result. Sorted inputs often give equal results in a row, as the URLs of one path do.
	previous      expression.Datum
	previousIndex uint32
	// smallIndexes holds 1 + the index in values of NULL, and then of the numbers from 0 on, such as booleans.
	smallIndexes [64]uint32
}

// addResult returns the index of result in values.
func (c *resultChunk) addResult(result expression.Datum) uint32 {
	if result == c.previous && c.values.Len() > 0 {
		return c.previousIndex
	}
	unused := uint32(0)
	known := &unused
	if !result.Valid {
		known = &c.smallIndexes[0]
	} else if c.values.Type != value.Text && uint64(result.Number) < uint64(len(c.smallIndexes)-1) {
		known = &c.smallIndexes[result.Number+1]
	}
	if *known == 0 {
		result.AppendTo(&c.values)
		*known = uint32(c.values.Len())
	}
	c.previous, c.previousIndex = result, *known-1
	return c.previousIndex
}

// evaluateCodes evaluates len(valueIndexes) times: the n-th time on the inputs codes[0][n], codes[1][n] and so on. It sets
// valueIndexes[n] to the index of that result in the vector. fixedBytes is the scratch space apart from the results' texts.
func (e *columnEvaluation) evaluateCodes(ctx context.Context, codes [][]uint32, valueIndexes []uint32, fixedBytes int) (*batch.Vector, error) {
	chunkIndexes := slices.Collect(slices.Chunk(valueIndexes, evaluationsPerChunk))
	chunks := make([]batch.Vector, len(chunkIndexes))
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
		chunks[index], err = e.evaluateChunk(ctx, codes, index*evaluationsPerChunk, chunkIndexes[index], coverTexts)
		return err
	})
	if err != nil {
		return nil, err
	}
	values, valueCount := &batch.Vector{Column: e.Column.ID, Type: e.Column.Type, TextBytes: make([]byte, 0, textBytes)}, 0
	for index := range chunks {
		for offset := range chunkIndexes[index] {
			chunkIndexes[index][offset] += uint32(valueCount)
		}
		valueCount += chunks[index].Len()
	}
	if values.Type == value.Text {
		values.TextEnds = make([]uint32, 0, valueCount)
	} else {
		values.Numbers = make([]int64, 0, valueCount)
	}
	for index := range chunks {
		values.AppendVector(&chunks[index])
	}
	return values, nil
}

// maxComputedTextBytes keeps the offsets of a batch.Vector within 32 bits.
const maxComputedTextBytes = 1 << 31

var errComputedTextsTooLarge = errcode.New(errcode.TooLarge, "an expression computes more than %d bytes of text for one segment", maxComputedTextBytes)

func (e *columnEvaluation) evaluateChunk(
	ctx context.Context, codes [][]uint32, start int, valueIndexes []uint32, coverTexts func(addedBytes int) error,
) (batch.Vector, error) {
	program, err := expression.Compile(e.Expression)
	readers, row := make([]datumReader, len(e.inputs)), make([]expression.Datum, len(e.inputs))
	for index, input := range e.inputs {
		readers[index] = newDatumReader(input, codes[index][start:][:len(valueIndexes)], len(codes[index]))
	}
	const uncoveredLimit = 1 << 20
	chunk, coveredBytes := resultChunk{values: batch.Vector{Type: e.Column.Type}}, 0
	for offset := 0; offset < len(valueIndexes) && err == nil; offset++ {
		for index := range readers {
			row[index] = readers[index].readDatum(offset)
		}
		var result expression.Datum
		if result, err = program.Evaluate(row); err != nil {
			break
		}
		valueIndexes[offset] = chunk.addResult(result)
		if textBytes := len(chunk.values.TextBytes); textBytes-coveredBytes > uncoveredLimit {
			err, coveredBytes = coverTexts(textBytes-coveredBytes), textBytes
		} else if offset%evaluationsPerYield == evaluationsPerYield-1 {
			err = cpu.Yield(ctx)
			// The texts so far predict the rest, which spares most of the copies of a growing slice.
			chunk.values.TextBytes = slices.Grow(chunk.values.TextBytes, min(textBytes*(len(valueIndexes)-offset)/offset, uncoveredLimit))
		}
	}
	if err != nil {
		return batch.Vector{}, err
	}
	return chunk.values, coverTexts(len(chunk.values.TextBytes) - coveredBytes)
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
