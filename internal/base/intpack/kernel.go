package intpack

import (
	"encoding/binary"
	"math/bits"
)

// Each function in this file calls an AVX-512 kernel for whole vectors if it can, and otherwise runs the portable loop that defines it.

func countVectors(count int) int { return (count + laneCount - 1) / laneCount }

func unpack(data []byte, width int, base int64, count int, output []int64) {
	if hasAVX512 {
		unpackAVX512(data, width, base, countVectors(count), &output[0])
		return
	}
	// The last values are read from a copy, because a load of one word would pass the end of data.
	var tail [16]byte
	tailStart := max(len(data)-8, 0)
	copy(tail[:], data[tailStart:])
	mask := uint64(1)<<width - 1
	for index := range output[:count] {
		source, offset := data, index*width/8
		if offset >= tailStart {
			source, offset = tail[:], offset-tailStart
		}
		output[index] = base + int64(binary.LittleEndian.Uint64(source[offset:])>>(index*width%8)&mask)
	}
}

func getBit(bitmap []byte, index int) int { return int(bitmap[uint(index)/8] >> (uint(index) % 8) & 1) }

// interleave takes each value of output from marked if its bit of marks is set, and otherwise from unmarked.
// unmarkedMask is -1, or else 0 to repeat the first vector of unmarked, whose values are equal.
func interleave(marks []byte, unmarked, marked []int64, unmarkedMask, count int, output []int64) {
	if hasAVX512 {
		interleaveAVX512(marks, &unmarked[0], &marked[0], unmarkedMask, countVectors(count), &output[0])
		return
	}
	markedCount := 0
	for index := range output[:count] {
		number, alternative, bit := unmarked[(index-markedCount)&unmarkedMask], marked[markedCount], getBit(marks, index)
		if bit != 0 {
			number = alternative
		}
		output[index], markedCount = number, markedCount+bit
	}
}

// expandRuns repeats each of runs up to and including the next set bit of ends.
func expandRuns(ends []byte, runs []int64, count int, output []int64) {
	if hasAVX512 {
		expandRunsAVX512(ends, &runs[0], countVectors(count), &output[0])
		return
	}
	run := 0
	for index := range output[:count] {
		output[index], run = runs[run], run+getBit(ends, index)
	}
}

// convertDecimals replaces each of values[:count] with its convertDecimal.
func convertDecimals(divisor float64, count int, values []int64) {
	if hasAVX512 {
		convertDecimalsAVX512(divisor, countVectors(count), &values[0])
		return
	}
	for index, scaled := range values[:count] {
		values[index] = convertDecimal(scaled, divisor)
	}
}

// accumulate replaces count-1 differences with the count values that start at first.
func accumulate(first int64, count int, values *Buffer) {
	if hasAVX512 {
		accumulateAVX512(first, countVectors(count), values)
		return
	}
	for index, difference := range values[:count] {
		values[index], first = first, first+difference
	}
}

// markChanges sets the bits below count of the values that differ from their successors. changes is empty.
func markChanges(values *Buffer, count int, changes *Bitmap) {
	index := 0
	if hasAVX512 {
		markChangesAVX512(values, count/laneCount, changes)
		index = count / laneCount * laneCount
	}
	for ; index < count; index++ {
		if values[index] != values[index+1] {
			changes[index/64] |= 1 << (index % 64)
		}
	}
}

// FindBounds returns the minimum and the maximum of values[:count], or zeros if count is 0.
func FindBounds(values *Buffer, count int) (low, high int64) {
	if count == 0 {
		return 0, 0
	}
	remaining := values[:count]
	if low, high = values[0], values[0]; hasAVX512 && count >= laneCount {
		low, high = findBoundsAVX512(values, count/laneCount)
		remaining = remaining[count/laneCount*laneCount:]
	}
	for _, number := range remaining {
		low, high = min(low, number), max(high, number)
	}
	return low, high
}

// Compress writes the selected ones of values[:count] to the start of output, and returns their number. selection has no bit from count on.
func Compress(selection *Bitmap, values *Buffer, count int, output *Buffer) (selectedCount int) {
	if hasAVX512 {
		start, end := selection.FindRange()
		first := start / laneCount
		return compressAVX512(selection.getBytes()[first:], &values[first*laneCount], countVectors(min(end, count))-first, &output[0])
	}
	for wordIndex, word := range selection {
		for ; word != 0; word &= word - 1 {
			output[selectedCount] = values[64*wordIndex+bits.TrailingZeros64(word)]
			selectedCount++
		}
	}
	return selectedCount
}

// MatchRange clears the bits of selection whose values are outside [low, high], with low <= high. selection has no bit from count on.
func MatchRange(values *Buffer, count int, low, high int64, selection *Bitmap) {
	matchSpan(values, count, low, uint64(high-low), selection)
}

// matchSpan is MatchRange for the values whose unsigned difference from low is at most span.
func matchSpan(values *Buffer, count int, low int64, span uint64, selection *Bitmap) {
	if hasAVX512 {
		start, end := selection.FindRange()
		first := start / laneCount
		matchSpanAVX512(&values[first*laneCount], countVectors(end)-first, low, span, selection.getBytes()[first:])
		return
	}
	for index, number := range values[:count] {
		_, isOutside := bits.Sub64(span, uint64(number-low), 0)
		selection[index/64] &^= isOutside << (index % 64)
	}
}

// MatchSet clears the bits of selection whose values have no set bit in set. selection has no bit from count on.
func MatchSet(values *Buffer, count int, set []uint64, selection *Bitmap) {
	if hasAVX512 {
		start, end := selection.FindRange()
		first := start / laneCount
		matchSetAVX512(&values[first*laneCount], countVectors(min(end, count))-first, set, selection.getBytes()[first:])
		return
	}
	for wordIndex, word := range selection {
		for ; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			if number := uint64(values[64*wordIndex+bit]); number/64 >= uint64(len(set)) || set[number/64]>>(number%64)&1 == 0 {
				selection[wordIndex] &^= 1 << bit
			}
		}
	}
}
