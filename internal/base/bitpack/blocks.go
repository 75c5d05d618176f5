package bitpack

import (
	"encoding/binary"
	"unsafe"
)

// MaxMaskCount is the most masks that one call of MatchBlocks or ExtractBlocks takes.
const MaxMaskCount = 64

const (
	// sparseValuesPerBlock is the mean number of selected values up to which reading each loads fewer cache lines than a kernel.
	sparseValuesPerBlock = 4
	maxSparseCount       = sparseValuesPerBlock * MaxMaskCount
)

// CountSelected returns the number of values that masks select.
func CountSelected(masks []Mask) (count int) {
	for index := range masks {
		count += masks[index].Count()
	}
	return count
}

// ViewSet returns the memory of masks, in which value i of masks[j] is j*BlockSize + i.
func ViewSet(masks []Mask) Set {
	return unsafe.Slice((*uint64)(unsafe.Pointer(unsafe.SliceData(masks))), len(masks)*len(Mask{}))
}

// isSparse stops at the first masks if they are dense.
func isSparse(masks []Mask) bool {
	count, usedCount := 0, 0
	for index := 0; index < len(masks) && count <= maxSparseCount; index++ {
		added := masks[index].Count()
		count, usedCount = count+added, usedCount+min(added, 1)
	}
	return count <= sparseValuesPerBlock*usedCount
}

// sparseValues is the selected values of a few blocks.
type sparseValues struct {
	indexes [maxSparseCount + paddingBytes/2]uint16
	values  [maxSparseCount]uint32
}

// read returns the indexes of the values in ViewSet(masks), and the values. Each value is a cache miss.
// They overlap only because the loop over them has no branch that depends on the data.
func (s *sparseValues) read(a *Array, firstBlock int, masks []Mask) ([]uint16, []uint32) {
	indexes, blocks, data := ViewSet(masks).AppendValues(s.indexes[:0]), a.Blocks[firstBlock:], a.Data
	values := s.values[:len(indexes)]
	for position, index := range indexes {
		block := &blocks[index/BlockSize]
		values[position] = block.Offset*8 + uint32(index%BlockSize)*uint32(block.getWidth())
	}
	for position, bitOffset := range values {
		values[position] = binary.LittleEndian.Uint32(data[bitOffset/8:]) >> (bitOffset % 8)
	}
	for position, index := range indexes {
		block := &blocks[index/BlockSize]
		values[position] = block.Min + values[position]&(1<<(block.getWidth()&31)-1)
	}
	return indexes, values
}

// MatchBlocks is Match for masks[i] and block firstBlock+i.
func (a *Array) MatchBlocks(firstBlock int, bounds Range, masks []Mask) {
	if isSparse(masks) {
		var sparse sparseValues
		set := ViewSet(masks)
		indexes, values := sparse.read(a, firstBlock, masks)
		for position, index := range indexes {
			set[index/64] &^= uint64(convertToInt(values[position]-bounds.Min > bounds.Max-bounds.Min)) << (index % 64)
		}
		return
	}
	splitBlocks(a, firstBlock, bounds, masks, false)
}

// splitBlocksPortable is MatchBlocks that also counts the selected values below bounds.
func splitBlocksPortable(a *Array, firstBlock int, bounds Range, masks []Mask) (belowCount int) {
	for index := range masks {
		if below := masks[index]; bounds.Min > 0 {
			a.Match(firstBlock+index, Range{Max: bounds.Min - 1}, &below)
			belowCount += below.Count()
		}
		a.Match(firstBlock+index, bounds, &masks[index])
	}
	return belowCount
}

// trimBlocks removes the blocks with empty masks from both ends. A filter on a sorted column leaves only a few in between.
func (a *Array) trimBlocks(masks []Mask) (Array, []Mask) {
	start, end := 0, len(masks)
	for start < end && masks[start].IsEmpty() {
		start++
	}
	for start < end && masks[end-1].IsEmpty() {
		end--
	}
	return Array{Blocks: a.Blocks[start:end], Data: a.Data}, masks[start:end]
}

// ExtractFewBlocks is ExtractBlocks for bounds that contain about one value in a hundred, or fewer. It only compares the others.
func (a *Array) ExtractFewBlocks(bounds Range, masks []Mask, output []uint32) (count, belowCount int) {
	used, masks := a.trimBlocks(masks)
	if len(masks) < MaxMaskCount/4 || isSparse(masks) {
		return used.ExtractBlocks(bounds, masks, output)
	}
	var buffer [MaxMaskCount]Mask
	matches := append(buffer[:0], masks...)
	belowCount = splitBlocks(&used, 0, bounds, matches, true)
	count, _ = used.ExtractBlocks(bounds, matches, output)
	return count, belowCount
}

// ExtractBlocks is Extract for masks[i] and block i. output has room for BlockSize more values than it receives.
func (a *Array) ExtractBlocks(bounds Range, masks []Mask, output []uint32) (count, belowCount int) {
	used, masks := a.trimBlocks(masks)
	if isSparse(masks) {
		var sparse sparseValues
		_, values := sparse.read(&used, 0, masks)
		for _, value := range values {
			output[count] = value
			count, belowCount = count+convertToInt(value-bounds.Min <= bounds.Max-bounds.Min), belowCount+convertToInt(value < bounds.Min)
		}
		return count, belowCount
	}
	for index := range masks {
		if !masks[index].IsEmpty() {
			added, below := used.Extract(index, bounds, &masks[index], output[count:])
			count, belowCount = count+added, belowCount+below
		}
	}
	return count, belowCount
}
