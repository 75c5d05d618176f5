package scan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// NumberReader decodes the numbers of a column; NULL reads as 0. It must not outlive a round.
type NumberReader struct {
	Column *segment.Column
	// numbersByCode is the decoded dictionary, once usesUntilDecoding more numbers have been read.
	numbersByCode     []int64
	usesUntilDecoding int
	numbers           [bitpack.BlockSize]int64
}

// decodingSpeedup is how many numbers are decoded in sequence in the time of one at a random code.
const decodingSpeedup = 16

// NewNumberReader returns a reader for at least useCount numbers.
func NewNumberReader(column *segment.Column, useCount int) NumberReader {
	reader := NumberReader{Column: column, usesUntilDecoding: column.DistinctCount / decodingSpeedup}
	if useCount >= reader.usesUntilDecoding {
		reader.usesUntilDecoding = 0
	}
	return reader
}

// LimitDictionary returns the size of the decoded dictionary that r may keep alive, even after the page cache has evicted it.
// If that would exceed maxBytes, r decodes none, and the result is 0.
func (r *NumberReader) LimitDictionary(maxBytes int64) int64 {
	if byteCount := 8 * int64(r.Column.DistinctCount); r.Column.DistinctCount <= segment.MaxLoadedNumbers && byteCount <= maxBytes {
		return byteCount
	}
	r.usesUntilDecoding = math.MaxInt
	return 0
}

// ReadNumbers returns the numbers of one block's codes, which are valid until the next call.
func (r *NumberReader) ReadNumbers(codes []uint32) []int64 {
	if r.numbersByCode == nil && r.usesUntilDecoding <= 0 && r.Column.DistinctCount <= segment.MaxLoadedNumbers {
		r.numbersByCode = r.Column.LoadNumbers()
	}
	numbers, dictionary := r.numbers[:len(codes)], r.numbersByCode
	if dictionary == nil {
		r.usesUntilDecoding -= len(codes)
		r.Column.ReadNumbers(codes, numbers)
		return numbers
	}
	for index, code := range codes {
		numbers[index] = dictionary[code]
	}
	return numbers
}

// SumCodes returns the sum of the integers of any number of codes.
func (r *NumberReader) SumCodes(codes []uint32) (sum value.Int128) {
	for block := range slices.Chunk(codes, bitpack.BlockSize) {
		sum = sum.Add(SumNumbers(r.ReadNumbers(block)))
	}
	return sum
}

// GatherNumbers sets numbers to those of codes, which are all that a scan needs of column.
func GatherNumbers(column *segment.Column, codes []uint32, numbers []int64) {
	if len(codes) < column.DistinctCount/decodingSpeedup || column.DistinctCount > segment.MaxLoadedNumbers {
		column.GatherNumbers(codes, numbers)
		return
	}
	dictionary := column.LoadNumbers()
	for index, code := range codes {
		numbers[index] = dictionary[code]
	}
}

// SumNumbers adds the halves of one block's numbers apart, so that no addition needs a carry.
func SumNumbers(numbers []int64) value.Int128 {
	var high, low int64
	for _, number := range numbers {
		high, low = high+number>>32, low+int64(uint32(number))
	}
	return value.JoinHalves(high, low)
}

// TranslateCodes replaces each of codes by that element of table.
func TranslateCodes(codes, table []uint32) []uint32 {
	for index, code := range codes {
		codes[index] = table[code]
	}
	return codes
}
