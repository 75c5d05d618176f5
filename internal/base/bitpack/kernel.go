package bitpack

import (
	"math/bits"
	"unsafe"
)

// The portable kernels define the behavior of the vectorized ones. Most take
// one block's packed bits with their padding, its width and its minimum.

func matchPortable(data []byte, width int, base uint32, bounds Range, mask *Mask) {
	for word, remaining := range mask {
		for ; remaining != 0; remaining &= remaining - 1 {
			bit := bits.TrailingZeros64(remaining)
			value := base + readBits(data, uint((word*64+bit)*width), uint(width))
			mask[word] &^= uint64(convertToInt(value-bounds.Min > bounds.Max-bounds.Min)) << (bit & 63)
		}
	}
}

func matchSetPortable(data []byte, width int, base uint32, set Set, mask *Mask) {
	for word, remaining := range mask {
		for ; remaining != 0; remaining &= remaining - 1 {
			bit := bits.TrailingZeros64(remaining)
			mask[word] &^= (set.GetBit(base+readBits(data, uint((word*64+bit)*width), uint(width))) ^ 1) << (bit & 63)
		}
	}
}

func extractPortable(data []byte, width int, base uint32, bounds Range, mask *Mask, output *[BlockSize]uint32) (count, belowCount int) {
	for word, remaining := range mask {
		for ; remaining != 0; remaining &= remaining - 1 {
			value := base + readBits(data, uint((word*64+bits.TrailingZeros64(remaining))*width), uint(width))
			output[uint(count)%BlockSize] = value
			count += convertToInt(value-bounds.Min <= bounds.Max-bounds.Min)
			belowCount += convertToInt(value < bounds.Min)
		}
	}
	return count, belowCount
}

func extractFilteredPortable(data []byte, width int, base uint32, bounds Range, filter *Filter, mask *Mask, output *[BlockSize]uint32) (count int) {
	extractedCount, _ := extract(data, width, base, bounds, mask, output)
	for _, value := range output[:extractedCount] {
		output[count] = value
		count += convertToInt(filter.MayContain(value))
	}
	return count
}

func matchAtLeastPortable[T Counter](counters []T, minimum T, matches Set) {
	if bytes, areBytes := any(counters).([]uint8); areBytes {
		matchUint8Portable(bytes, uint8(minimum), matches)
		return
	}
	for word := range matches {
		var members uint64
		for bit, counter := range counters[word*64:][:64] {
			members |= uint64(convertToInt(counter >= minimum)) << (bit & 63)
		}
		matches[word] = members
	}
}

// matchUint8Portable compares the eight bytes of a word at once.
func matchUint8Portable(counters []uint8, minimum uint8, matches Set) {
	const lowBits, highBits, gatherMultiplier = 0x0101010101010101, 0x8080808080808080, 0x0002040810204081
	minimums := uint64(minimum) * lowBits
	for word := range matches {
		var members uint64
		for _, values := range (*[8]uint64)(unsafe.Pointer((*[64]uint8)(counters[word*64:]))) {
			// A byte's high bit states that its low 7 bits reach the minimum's, which decides if the high bits are equal.
			lowReaches := values | highBits - minimums&^highBits
			reaches := (values&lowReaches | (values|lowReaches)&^minimums) & highBits
			members = members>>8 | reaches*gatherMultiplier&(0xff<<56)
		}
		matches[word] = members
	}
}

func findBoundsPortable(values []uint32) (low, high uint32) {
	low, high = values[0], values[0]
	for _, value := range values {
		low, high = min(low, value), max(high, value)
	}
	return low, high
}

// listValuesPortable writes the values of set to values, which has paddingBytes beyond them.
func listValuesPortable(set Set, values []uint16) {
	count := 0
	for value := range set.ScanValues() {
		values[count] = uint16(value)
		count++
	}
}

// convertToInt compiles to an instruction without a branch.
func convertToInt(flag bool) int {
	if flag {
		return 1
	}
	return 0
}
