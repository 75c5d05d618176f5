//go:build !amd64 || purego

package bitpack

func match(data []byte, width int, base uint32, bounds Range, mask *Mask) {
	matchPortable(data, width, base, bounds, mask)
}

func extract(data []byte, width int, base uint32, bounds Range, mask *Mask, output *[BlockSize]uint32) (count, belowCount int) {
	return extractPortable(data, width, base, bounds, mask, output)
}

// HasVectorizedFilter reports whether Array.ExtractFiltered is as fast as Array.Extract.
func HasVectorizedFilter() bool { return false }

func extractFiltered(data []byte, width int, base uint32, bounds Range, filter *Filter, mask *Mask, output *[BlockSize]uint32) int {
	return extractFilteredPortable(data, width, base, bounds, filter, mask, output)
}

func matchSet(data []byte, width int, base uint32, set Set, mask *Mask) {
	matchSetPortable(data, width, base, set, mask)
}

func matchAtLeast[T Counter](counters []T, minimum T, matches Set) {
	matchAtLeastPortable(counters, minimum, matches)
}

func findBlockBounds(values *[BlockSize]uint32) (low, high uint32) {
	return findBoundsPortable(values[:])
}

func listValues(set Set, values []uint16) { listValuesPortable(set, values) }

func packRice(lowBits []byte, unary Set, numbers []uint64, sequence Sequence, shift int) int {
	return packRicePortable(lowBits, unary, 0, numbers, sequence, shift)
}

func unpackRice(numbers []uint64, lowBits []byte, unaryEnds []uint16, sequence Sequence, shift int) {
	unpackRicePortable(numbers, lowBits, unaryEnds, sequence, shift)
}

func splitBlocks(a *Array, firstBlock int, bounds Range, masks []Mask, _ bool) int {
	return splitBlocksPortable(a, firstBlock, bounds, masks)
}

func packBlock(data []byte, values []uint32, base uint32, width uint) {
	packBlockPortable(data, values, base, width)
}
