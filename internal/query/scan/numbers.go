package scan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// numberReader decodes the numbers of a column; NULL reads as 0. It must not outlive a round.
type numberReader struct {
	column *segment.Column
	// numbersByCode is the decoded dictionary, once usesUntilDecoding more numbers have been read.
	numbersByCode     []int64
	usesUntilDecoding int
	numbers           [bitpack.BlockSize]int64
}

// decodingSpeedup is how many numbers are decoded in sequence in the time of one at a random code.
const decodingSpeedup = 16

// newNumberReader returns a reader for at least useCount numbers.
func newNumberReader(column *segment.Column, useCount int) numberReader {
	reader := numberReader{column: column, usesUntilDecoding: column.DistinctCount / decodingSpeedup}
	if useCount >= reader.usesUntilDecoding {
		reader.usesUntilDecoding = 0
	}
	return reader
}

// readNumbers returns the numbers of one block's codes, which are valid until the next call.
func (r *numberReader) readNumbers(codes []uint32) []int64 {
	if r.numbersByCode == nil && r.usesUntilDecoding <= 0 && r.column.DistinctCount <= segment.MaxLoadedNumbers {
		r.numbersByCode = r.column.LoadNumbers()
	}
	numbers, dictionary := r.numbers[:len(codes)], r.numbersByCode
	if dictionary == nil {
		r.usesUntilDecoding -= len(codes)
		r.column.ReadNumbers(codes, numbers)
		return numbers
	}
	for index, code := range codes {
		numbers[index] = dictionary[code]
	}
	return numbers
}

// sumCodes returns the sum of the integers of any number of codes.
func (r *numberReader) sumCodes(codes []uint32) (sum value.Int128) {
	for block := range slices.Chunk(codes, bitpack.BlockSize) {
		sum = sum.Add(sumNumbers(r.readNumbers(block)))
	}
	return sum
}

// gatherNumbers sets numbers to those of codes, which are all that a scan needs of column.
func gatherNumbers(column *segment.Column, codes []uint32, numbers []int64) {
	if len(codes) < column.DistinctCount/decodingSpeedup || column.DistinctCount > segment.MaxLoadedNumbers {
		column.GatherNumbers(codes, numbers)
		return
	}
	dictionary := column.LoadNumbers()
	for index, code := range codes {
		numbers[index] = dictionary[code]
	}
}
