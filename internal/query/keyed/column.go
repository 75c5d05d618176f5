package keyed

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// A column is blocks of blockLength numbers, of which the last may be shorter. The reader knows the number of all.
//
//	block  width in bits | smallest number, as an int64 | the differences from it, least significant bit first
//
// Package intpack would pad a series of two groups to eight, and panics on malformed input.
const (
	blockLength = 128
	// maxUnalignedWidth is the width up to which a number lies within one unaligned word. Wider ones take 64 bits.
	maxUnalignedWidth = 56
)

func putColumn(writer *wire.Writer, numbers []uint64) {
	for block := range slices.Chunk(numbers, blockLength) {
		base, largest := int64(block[0]), int64(block[0])
		for _, number := range block {
			base, largest = min(base, int64(number)), max(largest, int64(number))
		}
		width := uint(bits.Len64(uint64(largest - base)))
		if width > maxUnalignedWidth {
			width = 64
		}
		writer.PutUint(uint64(width))
		if writer.PutInt(base); width == 0 {
			continue
		}
		offset, byteCount := len(writer.Buffer), (len(block)*int(width)+7)/8
		buffer := slices.Grow(writer.Buffer, byteCount+8)[:offset+byteCount+8]
		writer.Buffer = buffer[:offset+byteCount]
		packBlock(buffer[offset:], block, uint64(base), width)
	}
}

// packBlock stores whole words, so output has 8 spare bytes.
func packBlock(output []byte, block []uint64, base uint64, width uint) {
	var pending uint64
	var pendingWidth uint
	for _, number := range block {
		pending |= (number - base) << (pendingWidth & 63)
		if pendingWidth += width; pendingWidth >= 64 {
			binary.LittleEndian.PutUint64(output, pending)
			output, pendingWidth = output[8:], pendingWidth-64
			pending = (number - base) >> 1 >> ((width - pendingWidth - 1) & 63)
		}
	}
	binary.LittleEndian.PutUint64(output, pending)
}

// readColumn fills numbers, or fails reader.
func readColumn(reader *wire.Reader, numbers []uint64) {
	var padded [8*blockLength + 8]byte
	for block := range slices.Chunk(numbers, blockLength) {
		width, base := uint(min(reader.ReadUint(), 64)), uint64(reader.ReadInt())
		if width == 0 {
			for index := range block {
				block[index] = base
			}
			continue
		}
		copy(padded[:], reader.ReadFixed((len(block)*int(width)+7)/8))
		mask, position := uint64(1)<<width-1, uint(0)
		for index := range block {
			block[index] = base + binary.LittleEndian.Uint64(padded[position/8%(8*blockLength):])>>(position%8)&mask
			position += width
		}
	}
}
