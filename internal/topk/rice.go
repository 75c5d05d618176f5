package topk

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/wire"
)

// A Rice-coded array stores the low shift bits of every number at a fixed
// width, then the remaining high bits of every number in unary. Keeping the two
// apart lets both loops run without a branch that depends on the data.
//
//	shift uvarint | size uvarint | low bits | unary bits
//
// With shift = log2(mean), geometric numbers take within 0.1 bit of their entropy.

// maxRiceShift keeps a low part inside one unaligned 8-byte load.
const maxRiceShift = 56

// writeRice appends numbers to writer. The reader must know their count.
func writeRice(writer *wire.Writer, numbers []uint64) {
	if len(numbers) == 0 {
		return
	}
	var sumHigh, sumLow, carry uint64
	for _, number := range numbers {
		sumLow, carry = bits.Add64(sumLow, number, 0)
		sumHigh += carry
	}
	mean, _ := bits.Div64(sumHigh, sumLow, uint64(len(numbers)))
	shift := uint(min(bits.Len64(mean>>1), maxRiceShift))
	unaryBitCount := uint64(len(numbers))
	for _, number := range numbers {
		unaryBitCount += number >> (shift & 63)
	}
	lowSize := (len(numbers)*int(shift) + 7) / 8
	size := lowSize + int(unaryBitCount+7)/8
	writer.PutUint(uint64(shift))
	writer.PutCount(size)

	start := len(writer.Buffer)
	writer.Buffer = slices.Grow(writer.Buffer, size+8)[:start+size]
	output := writer.Buffer[start : start+size+8]
	var pending uint64
	var pendingBits, offset uint
	for _, number := range numbers {
		pending |= number & (1<<(shift&63) - 1) << (pendingBits & 63)
		pendingBits += shift
		binary.LittleEndian.PutUint64(output[offset:], pending)
		offset += pendingBits / 8
		pending >>= pendingBits & 56
		pendingBits %= 8
	}
	unary := output[lowSize:]
	clear(unary)
	position := uint64(0)
	for _, number := range numbers {
		position += number >> (shift & 63)
		unary[position/8] |= 1 << (position % 8)
		position++
	}
}

// riceDecoder reads Rice-coded arrays. The zero value is ready for use.
type riceDecoder struct {
	// padded is a copy of the current array with 8 more zero bytes, so that every load is in bounds.
	padded []byte
}

// read fills numbers from reader.
func (d *riceDecoder) read(reader *wire.Reader, numbers []uint64) {
	if len(numbers) == 0 {
		return
	}
	shift := uint(reader.ReadUint())
	encoded := reader.ReadBytes()
	lowSize := (len(numbers)*int(shift) + 7) / 8
	if shift > maxRiceShift || lowSize > len(encoded) {
		reader.Fail()
		return
	}
	d.padded = append(append(d.padded[:0], encoded...), make([]byte, 8)...)
	padded := d.padded

	index, nextPosition, lowPosition := 0, 0, uint(0)
	for offset := lowSize; offset < len(encoded); offset += 8 {
		word := binary.LittleEndian.Uint64(padded[offset:])
		for ; word != 0 && index < len(numbers); word &= word - 1 {
			position := (offset-lowSize)*8 + bits.TrailingZeros64(word)
			low := binary.LittleEndian.Uint64(padded[lowPosition/8:]) >> (lowPosition % 8) & (1<<(shift&63) - 1)
			numbers[index] = uint64(position-nextPosition)<<(shift&63) | low
			index, nextPosition, lowPosition = index+1, position+1, lowPosition+shift
		}
	}
	if index < len(numbers) {
		reader.Fail()
	}
}
