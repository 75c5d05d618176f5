package bitpack

import "math/bits"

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
	for word := range matches {
		var members uint64
		for bit, counter := range counters[word*64:][:64] {
			members |= uint64(convertToInt(counter >= minimum)) << (bit & 63)
		}
		matches[word] = members
	}
}

func matchLowBitsPortable(words []uint64, bounds Range, matches Set) {
	first, count := uint64(bounds.Min), uint64(bounds.Max-bounds.Min)+1
	for index := 0; index*64 < len(words); index++ {
		chunk := words[index*64 : min(index*64+64, len(words))]
		var members uint64
		for _, word := range chunk {
			members = members>>1 | ((word-first)&(1<<LowBits-1)-count)&(1<<63)
		}
		matches[index] = members >> (64 - len(chunk))
	}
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
