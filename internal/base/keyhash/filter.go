package keyhash

import "math/bits"

// FilterPadding is the number of elements by which the output of FilterInts must be longer than its input.
const FilterPadding = 8

// FilterInts finds the numbers whose hashes, by the zero Hasher, lie in hashes. For each, it writes to output
// the hash above firstIndex plus the number's index, which must fit the other 64-Bits bits. It returns their count.
func FilterInts(numbers []int64, firstIndex uint64, hashes Range, output []uint64) int {
	output = output[:len(numbers)+FilterPadding]
	doneCount, count := filterIntsVectorized(numbers, firstIndex, hashes, output)
	return count + filterIntsPortable(numbers[doneCount:], firstIndex+uint64(doneCount), hashes, output[count:])
}

func filterIntsPortable(numbers []int64, firstIndex uint64, hashes Range, output []uint64) (count int) {
	for index, number := range numbers {
		hash := Mix(number) >> (64 - Bits)
		output[count] = hash<<(64-Bits) | (firstIndex + uint64(index))
		// Whether a hash is inside is unpredictable, so the loop takes no branch on it.
		_, isInside := bits.Sub64(hash-uint64(hashes.Start), uint64(hashes.End-hashes.Start), 0)
		count += int(isInside)
	}
	return count
}
