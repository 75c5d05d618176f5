package radix

import (
	"math/bits"
	"slices"
)

// SortNumbers sorts numbers, and overwrites buffer, which has the same length. It is a
// least-significant-digit radix sort, with as few digits as the largest number and the length allow.
func SortNumbers(numbers, buffer []uint32) {
	const maxComparedCount = 48
	if len(numbers) <= maxComparedCount {
		slices.Sort(numbers)
		return
	}
	if slices.IsSorted(numbers) {
		return
	}
	totalBits, widestDigit := bits.Len32(slices.Max(numbers)), min(bits.Len(uint(len(numbers))), maxDigitBits+1)
	passCount := (totalBits + widestDigit - 1) / widestDigit
	digitBits := (totalBits + passCount - 1) / passCount
	source, target := numbers, buffer
	for pass := range passCount {
		distributeNumbers(target, source, uint(pass*digitBits)&31, 1<<digitBits-1)
		source, target = target, source
	}
	if passCount%2 == 1 {
		copy(numbers, source)
	}
}

// distributeNumbers copies source to target, stably sorted by one digit.
func distributeNumbers(target, source []uint32, shift uint, mask uint32) {
	var storage [2 << maxDigitBits]uint32
	mask &= uint32(len(storage) - 1) // This lets the compiler drop the bounds checks.
	for _, number := range source {
		storage[number>>shift&mask]++
	}
	total := uint32(0)
	for digit, count := range storage[:mask+1] {
		storage[digit], total = total, total+count
	}
	for _, number := range source {
		offset := &storage[number>>shift&mask]
		target[*offset] = number
		*offset++
	}
}
