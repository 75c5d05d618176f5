package grouping

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// hintsPerBucket makes the search that follows a hint rare, and keeps the hints of few buckets in the processor's first cache.
const hintsPerBucket = 64

// BucketIndex maps the codes of a timestamp column, which are in time order, to buckets.
type BucketIndex struct {
	// Digit d is the codes from EndCodes[d-1] up to EndCodes[d], in the bucket that
	// starts at Starts[d]. The last digit is NULL, and has no start.
	EndCodes []uint32
	Starts   []int64
	// hints[i] has the digit of the code firstCode + i<<hintShift.
	firstCode uint32
	hintShift uint
	hints     []bucketHint
	// Around a change of UTC offset one bucket can have several digits. FirstDigits then maps each to the first of them.
	FirstDigits []uint32
}

type bucketHint struct{ digit, endCode uint32 }

// newBucketIndex covers the codes of the blocks that have selected rows.
func newBucketIndex(rows *rowfilter.Selection, column *segment.Column, bucketer calendar.Bucketer) *BucketIndex {
	firstCode, lastCode := findCodeBounds(rows, column)
	index := &BucketIndex{firstCode: firstCode}
	times, minutes, previousWidth := column.NewNumberCursor(), column.LoadMinuteIndex(), uint32(0)
	for code := index.firstCode; code <= lastCode && code != column.GetNullCode(); {
		span := bucketer.FindSpan(times.GetNumber(code))
		start := code
		code = minutes.FindFirstAbove(span.Last, func() uint32 {
			// A bucket usually has about as many times as the one before it, and each step of a search from its start would miss the cache.
			if guess := start + previousWidth - previousWidth/16; guess < column.GetNullCode() && times.GetNumber(guess) <= span.Last {
				return times.FindFirstAbove(guess, span.Last)
			}
			return times.FindFirstAbove(start, span.Last)
		})
		previousWidth = code - start
		if last := len(index.Starts) - 1; last >= 0 && index.Starts[last] == span.Start {
			index.EndCodes[last] = code
		} else {
			index.Starts, index.EndCodes = append(index.Starts, span.Start), append(index.EndCodes, code)
		}
	}
	index.EndCodes = append(index.EndCodes, column.GetNullCode()+1)
	index.findFirstDigits()
	const minHintShift = 6
	// A hint is worth its time only if rows will use it.
	hintCount := min(max(rows.RowCount, len(index.EndCodes)), hintsPerBucket*len(index.EndCodes))
	index.hintShift = uint(max(bits.Len(uint(lastCode-index.firstCode)/uint(hintCount)), minHintShift))
	index.hints = make([]bucketHint, (lastCode-index.firstCode)>>index.hintShift+1)
	digit := uint32(0)
	for position := range index.hints {
		digit = index.advanceDigit(digit, index.firstCode+uint32(position)<<index.hintShift)
		index.hints[position] = bucketHint{digit, index.EndCodes[digit]}
	}
	return index
}

// findCodeBounds returns the smallest and the largest code of column in the blocks that have selected rows.
func findCodeBounds(rows *rowfilter.Selection, column *segment.Column) (first, last uint32) {
	if rows.IsComplete() {
		return 0, column.GetNullCode() - uint32(value.EncodeBoolean(column.NullCount == 0))
	}
	first = column.GetNullCode()
	for block := range rows.ScanBlocks() {
		bounds := column.Codes.GetBlock(block)
		first, last = min(first, bounds.Min), max(last, bounds.Max)
	}
	return first, last
}

func (b *BucketIndex) advanceDigit(digit, code uint32) uint32 {
	for code >= b.EndCodes[digit] {
		digit++
	}
	return digit
}

func (b *BucketIndex) findDigit(code uint32) uint32 {
	return b.advanceDigit(b.hints[(code-b.firstCode)>>b.hintShift].digit, code)
}

// ConvertToDigits replaces each of codes, which must be those of selected rows, by its digit.
func (b *BucketIndex) ConvertToDigits(codes []uint32) {
	hints, firstCode, shift := b.hints, b.firstCode, b.hintShift&31
	// With many buckets, the codes of a hint often lie on both sides of a bound, and a branch on that would be unpredictable.
	if endCodes := b.EndCodes; len(hints) < hintsPerBucket/4*len(endCodes) {
		for position, code := range codes {
			hint := hints[(code-firstCode)>>shift]
			digit := hint.digit + (hint.endCode-1-code)>>31
			if codes[position] = digit; code >= endCodes[digit] {
				codes[position] = b.advanceDigit(digit, code)
			}
		}
		return
	}
	for position, code := range codes {
		hint := hints[(code-firstCode)>>shift]
		if codes[position] = hint.digit; code >= hint.endCode {
			codes[position] = b.advanceDigit(hint.digit, code)
		}
	}
}

func (b *BucketIndex) findFirstDigits() {
	if slices.IsSorted(b.Starts) { // Adjacent starts differ, so none repeats.
		return
	}
	digitsByStart := map[int64]uint32{}
	for digit, start := range b.Starts {
		if _, found := digitsByStart[start]; !found {
			digitsByStart[start] = uint32(digit)
		}
		b.FirstDigits = append(b.FirstDigits, digitsByStart[start])
	}
	b.FirstDigits = append(b.FirstDigits, uint32(len(b.Starts)))
}

// unifyDigits replaces each digit by the first one of its bucket, so that a group has one number. A nil index is allowed.
func (b *BucketIndex) unifyDigits(digits []uint32) {
	for index := 0; b != nil && b.FirstDigits != nil && index < len(digits); index++ {
		digits[index] = b.FirstDigits[digits[index]]
	}
}

// unifyCounts moves the count of each digit to the first digit of its bucket. A nil index is allowed.
func (b *BucketIndex) unifyCounts(counts []uint32) {
	for digit := 0; b != nil && digit < len(b.FirstDigits); digit++ {
		count := counts[digit]
		counts[digit] = 0
		counts[b.FirstDigits[digit]] += count
	}
}
