package bitpack

// Filter is a Bloom filter of values that fits in six vectors, so a test needs no
// gather. With 300 values, it passes about 2% of the others. The zero Filter is empty.
type Filter [3][filterBits / 32]uint32

const filterBits = 1024

// listFilterIndexes returns the bit of value in each table of a Filter.
func listFilterIndexes(value uint32) [len(Filter{})]uint32 {
	return [...]uint32{value % filterBits, value >> 10 % filterBits, value * filterMultiplier >> 22}
}

// filterMultiplier is 2^32 divided by the golden ratio.
const filterMultiplier = 0x9e3779b1

// Add adds value.
func (f *Filter) Add(value uint32) {
	for table, index := range listFilterIndexes(value) {
		f[table][index/32] |= 1 << (index % 32)
	}
}

// MayContain is true for every value that was added.
func (f *Filter) MayContain(value uint32) bool {
	result := uint32(1)
	for table, index := range listFilterIndexes(value) {
		result &= f[table][index/32] >> (index % 32)
	}
	return result != 0
}

// ExtractFiltered is Extract for the values in bounds that filter may contain.
func (a *Array) ExtractFiltered(blockIndex int, bounds Range, filter *Filter, mask *Mask, output []uint32) (count int) {
	block := a.Blocks[blockIndex]
	if !block.Overlaps(bounds) {
		return 0
	}
	return extractFiltered(a.getBits(block), block.getWidth(), block.Min, bounds, filter, mask, (*[BlockSize]uint32)(output))
}
