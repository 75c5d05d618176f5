// Package radix sorts 64-bit keys that carry a 32-bit payload.
package radix

import "math/bits"

const (
	// maxDigitBits keeps the write positions of one pass within the L1 cache.
	maxDigitBits = 11
	// maxInsertionSize is the largest bucket that insertion sort finishes.
	maxInsertionSize = 24
)

// Item is a key and the index of what it stands for.
type Item struct {
	Key   uint64
	Index uint32
}

// Sort sorts items by Key, stably, and overwrites buffer, which has the same length.
// It is a most-significant-digit radix sort whose digits adapt to each bucket's key
// range, so skewed keys and duplicates add few passes.
func Sort(items, buffer []Item) {
	if len(items) <= maxInsertionSize {
		sortByInsertion(items, items)
	} else {
		sortByDigit(items, buffer)
	}
}

func sortByDigit(items, buffer []Item) {
	low, high, isSorted := findBounds(items)
	if isSorted {
		return
	}
	digitBits := min(bits.Len(uint(len(items))), maxDigitBits)
	shift := uint(max(bits.Len64(high-low)-digitBits, 0)) & 63
	var storage [1 << maxDigitBits]uint32
	offsets := storage[:(high-low)>>shift+1]
	for _, item := range items {
		offsets[(item.Key-low)>>shift]++
	}
	total, largest := uint32(0), uint32(0)
	for digit, count := range offsets {
		offsets[digit] = total
		total, largest = total+count, max(largest, count)
	}
	for _, item := range items {
		offset := &offsets[(item.Key-low)>>shift]
		buffer[*offset] = item
		*offset++
	}
	if shift > 0 && largest > maxInsertionSize {
		start := uint32(0)
		for _, end := range offsets {
			if end-start > maxInsertionSize {
				sortByDigit(buffer[start:end], items[start:end])
			}
			start = end
		}
	}
	// Only items within small buckets are still out of order.
	sortByInsertion(items, buffer)
}

func findBounds(items []Item) (low, high uint64, isSorted bool) {
	low, high = items[0].Key, items[0].Key
	var disorder uint64
	for _, item := range items {
		low, high = min(low, item.Key), max(high, item.Key)
		disorder |= high ^ item.Key
	}
	return low, high, disorder == 0
}

// sortByInsertion writes the sorted source to target, which may be the same slice.
func sortByInsertion(target, source []Item) {
	for index, item := range source {
		for ; index > 0 && target[index-1].Key > item.Key; index-- {
			target[index] = target[index-1]
		}
		target[index] = item
	}
}
