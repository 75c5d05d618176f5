// Package bitpack stores integers in bit-packed blocks and evaluates range
// predicates on the packed form. Its byte layouts are part of the segment format.
package bitpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// BlockSize is the number of values in every block of an Array but the last.
	BlockSize = 256
	// MaxValue is the largest value in an Array. A value of 25 bits lies within
	// four bytes at any bit offset, so the kernels decode it in one 32-bit lane.
	MaxValue = 1<<maxWidth - 1

	maxWidth = 25
	// bytesPerBit is the size of a block whose width is one bit.
	bytesPerBit = BlockSize / 8
	// paddingBytes follow the last block, because the kernels load whole vectors.
	paddingBytes = 64
)

// Block describes BlockSize values, stored as differences from Min in the fewest
// bits that hold Max-Min, least significant bit first.
type Block struct {
	Min, Max uint32
	// Offset is the start of the block's bits in Array.Data.
	Offset uint32
}

func (b Block) getWidth() int { return bits.Len32(b.Max - b.Min) }

// Overlaps reports whether the block may have a value in bounds.
func (b Block) Overlaps(bounds Range) bool { return b.Max >= bounds.Min && b.Min <= bounds.Max }

// IsWithin reports whether all of the block's values are in bounds.
func (b Block) IsWithin(bounds Range) bool { return b.Min >= bounds.Min && b.Max <= bounds.Max }

// Array is an immutable sequence of values in [0, MaxValue].
type Array struct {
	Blocks []Block
	Data   []byte
}

// CountBlocks returns the number of blocks that hold valueCount values.
func CountBlocks(valueCount int) int { return (valueCount + BlockSize - 1) / BlockSize }

// Pack returns the Array of values. The last block is padded with its minimum.
func Pack(values []uint32) (packed Array) {
	packed.Repack(values)
	return packed
}

// Repack replaces the array with Pack(values), and reuses its memory.
func (a *Array) Repack(values []uint32) {
	a.Blocks = slices.Grow(a.Blocks[:0], CountBlocks(len(values)))
	size := 0
	for chunk := range slices.Chunk(values, BlockSize) {
		block := Block{Offset: uint32(size)}
		block.Min, block.Max = FindBounds(chunk)
		a.Blocks = append(a.Blocks, block)
		size += block.getWidth() * bytesPerBit
	}
	a.Data = slices.Grow(a.Data[:0], size+paddingBytes)[:size+paddingBytes]
	clear(a.Data)
	for index, block := range a.Blocks {
		chunk := values[index*BlockSize : min((index+1)*BlockSize, len(values))]
		packBlock(a.Data[block.Offset:], chunk, block.Min, uint(block.getWidth()))
	}
}

// NewZeros returns an Array of valueCount zeros.
func NewZeros(valueCount int) Array {
	return Array{Blocks: make([]Block, CountBlocks(valueCount)), Data: make([]byte, paddingBytes)}
}

// FindBounds returns the minimum and the maximum of at least one value.
func FindBounds(values []uint32) (low, high uint32) {
	if len(values) == BlockSize {
		return findBlockBounds((*[BlockSize]uint32)(values))
	}
	return findBoundsPortable(values)
}

// packBlockPortable defines packBlock. It may write zeros to the 8 bytes after the packed values.
func packBlockPortable(data []byte, values []uint32, base uint32, width uint) {
	if width == 0 {
		return
	}
	var pending uint64
	var pendingBits, offset uint
	// Two values and the pending bits fit in one word, which halves the number of stores.
	for index := 0; index < len(values); index += 2 {
		pair := uint64(values[index] - base)
		if index+1 < len(values) {
			pair |= uint64(values[index+1]-base) << (width & 63)
		}
		pending |= pair << (pendingBits & 63)
		pendingBits += 2 * width
		binary.LittleEndian.PutUint64(data[offset:], pending)
		offset += pendingBits / 8
		pending >>= pendingBits & 56
		pendingBits %= 8
	}
}

// Get returns the value at index.
func (a *Array) Get(index int) uint32 {
	block := a.Blocks[uint(index)/BlockSize]
	width := uint(block.getWidth())
	return block.Min + readBits(a.Data[block.Offset:], uint(index)%BlockSize*width, width)
}

func readBits(data []byte, bitOffset, width uint) uint32 {
	return binary.LittleEndian.Uint32(data[bitOffset/8:]) >> (bitOffset % 8) & (1<<(width&31) - 1)
}

// getBits returns the packed values of block, followed by paddingBytes readable bytes.
func (a *Array) getBits(block Block) []byte {
	return a.Data[block.Offset:][:block.getWidth()*bytesPerBit+paddingBytes]
}

// Range is the values v with Min <= v <= Max.
type Range struct {
	Min, Max uint32
}

// AllValues contains every value of an Array.
var AllValues = Range{Max: MaxValue}

// Match clears the bits of mask whose values in the block lie outside bounds.
func (a *Array) Match(blockIndex int, bounds Range, mask *Mask) {
	block := a.Blocks[blockIndex]
	switch {
	case !block.Overlaps(bounds):
		*mask = Mask{}
	case !block.IsWithin(bounds):
		match(a.getBits(block), block.getWidth(), block.Min, bounds, mask)
	}
}

// Extract writes to output, in order, the values of the block that mask selects
// and bounds contains, and returns their number. It also counts the selected
// values below bounds. It may overwrite all of output[:BlockSize].
func (a *Array) Extract(blockIndex int, bounds Range, mask *Mask, output []uint32) (count, belowCount int) {
	block := a.Blocks[blockIndex]
	switch {
	case block.Max < bounds.Min:
		return 0, mask.Count()
	case block.Min > bounds.Max:
		return 0, 0
	}
	return extract(a.getBits(block), block.getWidth(), block.Min, bounds, mask, (*[BlockSize]uint32)(output))
}

// Unpack writes all BlockSize values of the block, including padding, to output.
func (a *Array) Unpack(blockIndex int, output []uint32) {
	a.Extract(blockIndex, AllValues, &fullMask, output)
}

// AppendAll appends the first valueCount values to buffer.
func (a *Array) AppendAll(buffer []uint32, valueCount int) []uint32 {
	start := len(buffer)
	buffer = slices.Grow(buffer, valueCount+BlockSize)
	for blockIndex := range CountBlocks(valueCount) {
		a.Unpack(blockIndex, buffer[start+blockIndex*BlockSize:cap(buffer)])
	}
	return buffer[:start+valueCount]
}
