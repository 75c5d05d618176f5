package bitpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/intpack"
)

// SortedBlockSize values of width w occupy exactly w words.
const SortedBlockSize = 64

// CountSortedBlocks returns the number of blocks of a SortedArray of valueCount values.
func CountSortedBlocks(valueCount int) int {
	return (valueCount + SortedBlockSize - 1) / SortedBlockSize
}

// SortedBlock describes 64 values, stored as differences from the first.
type SortedBlock struct {
	First int64
	// Offset is the start of the block's bits in SortedArray.Words.
	Offset, Width uint32
}

// SortedArray is an immutable ascending sequence of int64 with random access.
type SortedArray struct {
	Blocks []SortedBlock
	// Words ends with two words of padding, so that Get reads two words unconditionally.
	Words []uint64
}

// PackSorted returns the SortedArray of the ascending numbers.
func PackSorted(numbers []int64) SortedArray {
	blocks := make([]SortedBlock, 0, len(numbers)/SortedBlockSize+1)
	wordCount := uint32(0)
	for chunk := range slices.Chunk(numbers, SortedBlockSize) {
		width := uint32(bits.Len64(uint64(chunk[len(chunk)-1] - chunk[0])))
		blocks = append(blocks, SortedBlock{First: chunk[0], Offset: wordCount, Width: width})
		wordCount += (width*uint32(len(chunk)) + 63) / 64
	}
	words := make([]uint64, wordCount+2)
	var lowWords [SortedBlockSize]uint32
	for blockIndex := range blocks {
		block, chunk := &blocks[blockIndex], numbers[blockIndex*SortedBlockSize:min((blockIndex+1)*SortedBlockSize, len(numbers))]
		if block.Width <= maxWidth {
			for index, number := range chunk {
				lowWords[index%SortedBlockSize] = uint32(number)
			}
			// The differences are so small that the low words have them.
			packBlock(getBytes(words[block.Offset:]), lowWords[:len(chunk)], uint32(block.First), uint(block.Width))
			continue
		}
		for index, number := range chunk {
			word, shift := block.locate(index)
			difference := uint64(number - block.First)
			words[word] |= difference << shift
			words[word+1] |= difference >> 1 >> (63 - shift)
		}
	}
	return SortedArray{Blocks: blocks, Words: words}
}

func (b *SortedBlock) locate(index int) (word, shift uint32) {
	bitOffset := uint32(index) % SortedBlockSize * b.Width
	return b.Offset + bitOffset/64, bitOffset % 64
}

// Get returns the value at index.
func (a *SortedArray) Get(index int) int64 {
	return a.getInBlock(&a.Blocks[uint(index)/SortedBlockSize], index)
}

func (a *SortedArray) getInBlock(block *SortedBlock, index int) int64 {
	word, shift := block.locate(index)
	difference := a.Words[word]>>shift | a.Words[word+1]<<1<<(63-shift)
	return block.First + int64(difference&(1<<block.Width-1))
}

// Decode sets numbers to the values from index start on, which is a multiple of SortedBlockSize.
func (a *SortedArray) Decode(start int, numbers []int64) { a.DecodeAndAdd(start, 0, numbers) }

// DecodeAndAdd is Decode that adds addend to each value.
func (a *SortedArray) DecodeAndAdd(start int, addend int64, numbers []int64) {
	data := getBytes(a.Words)
	for blockIndex := start / SortedBlockSize; len(numbers) > 0; blockIndex++ {
		block, chunk := a.Blocks[blockIndex], numbers[:min(len(numbers), SortedBlockSize)]
		numbers, block.First = numbers[len(chunk):], block.First+addend
		if len(chunk) == SortedBlockSize && block.Width <= intpack.MaxUnpackedWidth {
			intpack.Unpack(data[8*block.Offset:], int(block.Width), block.First, len(chunk), chunk)
			continue
		}
		for index := range chunk {
			chunk[index] = a.getInBlock(&block, index)
		}
	}
}

// maxUnalignedWidth is the width up to which a value lies within one unaligned word.
const maxUnalignedWidth = 57

func getBytes(words []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 8*len(words))
}

// Gather sets numbers[i] to the value at indexes[i], or to 0 if that index is not below valueCount.
func (a *SortedArray) Gather(indexes []uint32, valueCount uint32, numbers []int64) {
	blocks, data := a.Blocks, getBytes(a.Words)
	numbers = numbers[:len(indexes)]
	for position, index := range indexes {
		if index >= valueCount {
			numbers[position] = 0
			continue
		}
		block := &blocks[index/SortedBlockSize]
		if block.Width > maxUnalignedWidth {
			numbers[position] = a.Get(int(index))
			continue
		}
		bitOffset := uint(block.Offset)*64 + uint(index%SortedBlockSize*block.Width)
		word := binary.LittleEndian.Uint64(data[bitOffset/8 : bitOffset/8+8])
		numbers[position] = block.First + int64(word>>(bitOffset%8)&(1<<(block.Width&63)-1))
	}
}
