package intpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// Each function in this file calls a kernel for whole vectors if it can, and otherwise runs the portable loop that defines it.

func countVectors(count int) int { return (count + laneCount - 1) / laneCount }

// MaxUnpackedWidth is the largest width of Unpack, apart from 64.
const MaxUnpackedWidth = maxUnalignedWidth

// Unpack sets output to base plus each of count values of width bits, least significant bit first. It reads and writes whole groups of 8.
func Unpack(data []byte, width int, base int64, count int, output []int64) {
	if hasAVX512 {
		unpackAVX512(data, width, base, countVectors(count), &output[0])
		return
	}
	// A load would pass the end of data for the last groups, so those are read from a copy.
	groupCount := countVectors(count)
	safeCount := min(max(len(data)-loadBytes, 0)/max(width, 1), groupCount)
	var tail [64 + 2*loadBytes]byte
	copy(tail[:], data[safeCount*width:])
	unpackGroups(data, width, base, safeCount, output)
	unpackGroups(tail[:], width, base, groupCount-safeCount, output[safeCount*laneCount:])
}

// loadBytes is the size of the widest load of unpackGroups.
const loadBytes = 16

// unpackGroups requires loadBytes of data beyond the last group. Checking each load would double its time.
func unpackGroups(data []byte, width int, base int64, groupCount int, output []int64) {
	if groupCount == 0 {
		return
	}
	if _ = data[groupCount*width+loadBytes-1]; hasAVX2 {
		unpackGroupsAVX2(data, width, base, groupCount, &output[0])
		return
	}
	start, mask, position := unsafe.Pointer(&data[0]), uint64(1)<<width-1, uint(0)
	for index := range output[:groupCount*laneCount] {
		word := binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(start, position/8))[:])
		output[index], position = base+int64(word>>(position%8)&mask), position+uint(width)
	}
}

func fill(values []int64, number int64) {
	for index := range values {
		values[index] = number
	}
}

// loadBits returns the bits of bitmap from start on, which is a multiple of 8, up to 64 and without those from end on.
func loadBits(bitmap []byte, start, end int) uint64 {
	var word [8]byte
	copy(word[:], bitmap[start/8:])
	return binary.LittleEndian.Uint64(word[:]) & (1<<uint(end-start) - 1)
}

// scatter writes the first values of source to the indexes of the set bits of word, and returns the other values.
func scatter(word uint64, source, output []int64) []int64 {
	count := bits.OnesCount64(word)
	for _, number := range source[:count] {
		output[bits.TrailingZeros64(word)], word = number, word&(word-1)
	}
	return source[count:]
}

// interleave takes each value of output from marked if its bit of marks is set, and otherwise from unmarked.
// unmarkedMask is -1, or else 0 to repeat the first vector of unmarked, whose values are equal.
func interleave(marks []byte, unmarked, marked []int64, unmarkedMask, count int, output []int64) {
	if hasAVX512 {
		interleaveAVX512(marks, &unmarked[0], &marked[0], unmarkedMask, countVectors(count), &output[0])
		return
	}
	if hasAVX2 {
		interleaveAVX2(marks, &unmarked[0], &marked[0], unmarkedMask, countVectors(count), &output[0])
		return
	}
	for start := 0; start < count; start += 64 {
		word, chunk := loadBits(marks, start, count), output[start:min(start+64, count)]
		if unmarkedMask == 0 {
			fill(chunk, unmarked[0])
		} else {
			unmarked = scatter(^word&(1<<uint(len(chunk))-1), unmarked, chunk)
		}
		marked = scatter(word, marked, chunk)
	}
}

// expandRuns repeats each of runs up to and including the next set bit of ends.
func expandRuns(ends []byte, runs []int64, count int, output []int64) {
	if hasAVX512 {
		expandRunsAVX512(ends, &runs[0], countVectors(count), &output[0])
		return
	}
	if hasAVX2 {
		expandRunsAVX2(ends, &runs[0], countVectors(count), &output[0])
		return
	}
	run := uint64(0)
	for start := 0; start < count; start += 64 {
		word, chunk := loadBits(ends, start, count), output[start:min(start+64, count)]
		for index := range chunk {
			chunk[index], run, word = runs[run], run+word&1, word>>1
		}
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

// findVectors returns the range of the vectors of count values that have a selected one.
func findVectors(selection *Bitmap, count int) (first, vectorCount int) {
	start, end := selection.FindRange()
	return start / laneCount, countVectors(min(end, count)) - start/laneCount
}

// Compress writes the selected ones of values[:count] to the start of output, and returns their number. selection has no bit from count on.
func Compress(selection *Bitmap, values *Buffer, count int, output *Buffer) (selectedCount int) {
	switch first, vectorCount := findVectors(selection, count); {
	case hasAVX512:
		return compressAVX512(selection.getBytes()[first:], &values[first*laneCount], vectorCount, &output[0])
	case hasAVX2:
		return compressAVX2(selection.getBytes()[first:], &values[first*laneCount], vectorCount, &output[0])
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
	switch first, vectorCount := findVectors(selection, count); {
	case hasAVX512:
		matchSpanAVX512(&values[first*laneCount], vectorCount, low, span, selection.getBytes()[first:])
		return
	case hasAVX2:
		matchSpanAVX2(&values[first*laneCount], vectorCount, low, span, selection.getBytes()[first:])
		return
	}
	for wordIndex, word := range selection[:(count+63)/64] {
		if word == 0 {
			continue
		}
		var outside uint64
		for _, number := range slices.Backward(values[64*wordIndex:][:64]) {
			_, isOutside := bits.Sub64(span, uint64(number-low), 0)
			outside = 2*outside + isOutside
		}
		selection[wordIndex] = word &^ outside
	}
}

// MatchSet clears the bits of selection whose values have no set bit in set. selection has no bit from count on.
func MatchSet(values *Buffer, count int, set []uint64, selection *Bitmap) {
	if hasAVX512 {
		first, vectorCount := findVectors(selection, count)
		matchSetAVX512(&values[first*laneCount], vectorCount, set, selection.getBytes()[first:])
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
