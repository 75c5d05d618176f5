package topk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/wire"
)

// A Rice-coded array stores, for each number, number>>shift zero bits, a one
// bit, and the low shift bits. With shift = log2(mean), geometric numbers take
// within 0.1 bit of their entropy.
//
//	shift uvarint | size uvarint | bits, least significant first

const (
	// windowBits is the number of bits that one unaligned 8-byte load or store always covers.
	windowBits = 56
	// maxRiceShift keeps the one bit and the low bits within a window.
	maxRiceShift = windowBits - 1
)

// riceCoder holds the scratch space for Rice coding. The zero value is ready for use.
type riceCoder struct {
	// padded has 8 bytes beyond the current array, so that every access is in bounds.
	padded []byte
}

// write appends numbers to writer. The reader must know their count.
func (c *riceCoder) write(writer *wire.Writer, numbers []uint64) {
	if len(numbers) == 0 {
		return
	}
	var sumHigh, sumLow, carry uint64
	for _, number := range numbers {
		sumLow, carry = bits.Add64(sumLow, number, 0)
		sumHigh += carry
	}
	mean, _ := bits.Div64(sumHigh, sumLow, uint64(len(numbers)))
	shift := uint64(min(bits.Len64(mean>>1), maxRiceShift))
	c.padded = resize(c.padded, len(numbers)*int(mean>>shift+2+shift)/8+16)
	writer.PutUint(shift)
	writer.PutBytes(c.padded[:packRice(c.padded, numbers, shift)])
}

// packRice returns the number of bytes that it wrote to output.
func packRice(output []byte, numbers []uint64, shift uint64) int {
	shift &= 63
	var pending, pendingBits, offset uint64
	for _, number := range numbers {
		pendingBits += number >> shift
		for pendingBits+shift > 62 {
			output[offset] = byte(pending)
			pending, pendingBits, offset = 0, pendingBits-8, offset+1
		}
		pending |= (number&(1<<shift-1)<<1 | 1) << (pendingBits & 63)
		pendingBits += shift + 1
		binary.LittleEndian.PutUint64(output[offset:offset+8], pending)
		pending, pendingBits, offset = pending>>(pendingBits&56), pendingBits%8, offset+pendingBits/8
	}
	return int(offset + (pendingBits+7)/8)
}

// read fills numbers from reader.
func (c *riceCoder) read(reader *wire.Reader, numbers []uint64) {
	if len(numbers) == 0 {
		return
	}
	shift, encoded := reader.ReadUint(), reader.ReadBytes()
	c.padded = append(append(slices.Grow(c.padded[:0], len(encoded)+8), encoded...), 0, 0, 0, 0, 0, 0, 0, 0)
	if shift > maxRiceShift || !unpackRice(numbers, c.padded, shift) {
		reader.Fail()
	}
}

// unpackRice reports whether padded had enough bits.
func unpackRice(numbers []uint64, padded []byte, shift uint64) bool {
	shift &= 63
	var position, high uint64
	for index := 0; index < len(numbers); {
		offset := position / 8
		if offset+8 > uint64(len(padded)) {
			return false
		}
		window := binary.LittleEndian.Uint64(padded[offset:offset+8]) >> (position % 8)
		zeroCount := uint64(bits.TrailingZeros64(window | 1<<63))
		if zeroCount+shift >= windowBits {
			zeroCount = min(zeroCount, windowBits)
			position, high = position+zeroCount, high+zeroCount
			continue
		}
		numbers[index] = (high+zeroCount)<<shift | window>>(zeroCount&63)>>1&(1<<shift-1)
		index, position, high = index+1, position+zeroCount+1+shift, 0
	}
	return true
}
