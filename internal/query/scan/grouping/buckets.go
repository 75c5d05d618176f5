package grouping

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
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

// newBucketIndex covers the codes of the blocks that have selected rows. A code that no selected row has may get an adjacent digit.
func newBucketIndex(rows *rowfilter.Selection, column *segment.Column, bucketer calendar.Bucketer) *BucketIndex {
	firstCode, lastCode := findCodeBounds(rows, column)
	index, used := &BucketIndex{firstCode: firstCode}, bitpack.Range{Min: firstCode, Max: lastCode}
	// In key order each block has times of the whole segment, so the blocks of a short window would have far more buckets than its rows.
	if !rows.IsComplete() && rows.RowCount <= rowfilter.CountSparseRows(rows.Segment) {
		used = findSelectedBounds(rows, column)
	}
	if used.Min <= used.Max && used.Min != column.GetNullCode() {
		index.addBuckets(column, bucketer, used.Min, min(used.Max, column.GetNullCode()-1))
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

// addBuckets adds the digits of the non-NULL codes from firstCode to lastCode.
func (b *BucketIndex) addBuckets(column *segment.Column, bucketer calendar.Bucketer, firstCode, lastCode uint32) {
	times, minutes, previousWidth := column.NewNumberCursor(), column.LoadMinuteIndex(), uint32(0)
	span := bucketer.FindSpan(times.GetNumber(firstCode))
	const maxInitialCapacity = 1 << 11
	spanCount := (float64(times.GetNumber(lastCode)) - float64(span.First)) / (float64(span.Last) - float64(span.First) + 1)
	capacity := int(min(spanCount, float64(lastCode-firstCode), maxInitialCapacity)) + 2
	b.Starts, b.EndCodes = make([]int64, 0, capacity), make([]uint32, 0, capacity)
	for start := firstCode; ; {
		end := minutes.FindFirstAbove(span.Last, func() uint32 {
			// A bucket usually has about as many times as the one before it, and each step of a search from its start would miss the cache.
			if guess := start + previousWidth - previousWidth/16; guess < column.GetNullCode() && times.GetNumber(guess) <= span.Last {
				return times.FindFirstAbove(guess, span.Last)
			}
			return times.FindFirstAbove(start, span.Last)
		})
		if last := len(b.Starts) - 1; last >= 0 && b.Starts[last] == span.Start {
			b.EndCodes[last] = end
		} else {
			b.Starts, b.EndCodes = append(b.Starts, span.Start), append(b.EndCodes, end)
		}
		if end > lastCode {
			return
		}
		// If minutes knows that the following span has a code, then that is end, and its time need not be read.
		start, previousWidth, span = end, end-start, bucketer.FindSpan(span.Last+1)
		if minutes.BoundFirstAbove(span.Last) <= start {
			span = bucketer.FindSpan(times.GetNumber(start))
		}
	}
}

// findSelectedBounds returns the smallest and the largest code of column in rows. Without a row, Min exceeds Max.
func findSelectedBounds(rows *rowfilter.Selection, column *segment.Column) bitpack.Range {
	bounds, buffer := bitpack.Range{Min: math.MaxUint32}, bufferpool.Get[uint32](bitpack.BlockSize)
	defer bufferpool.Put(buffer)
	for block, mask := range rows.ScanBlocks() {
		count, _ := column.Codes.Extract(block, bitpack.AllValues, mask, buffer[:bitpack.BlockSize])
		low, high := bitpack.FindBounds(buffer[:count])
		bounds.Min, bounds.Max = min(bounds.Min, low), max(bounds.Max, high)
	}
	return bounds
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
