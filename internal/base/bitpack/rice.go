package bitpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Sequence states what is known about some numbers, and therefore not stored.
type Sequence struct {
	// Min is at most the smallest number.
	Min uint64
	// IsAscending states that each number exceeds the one before it.
	IsAscending bool
}

// RiceCoder codes each number of a Sequence as its gap: the distance from the smallest value that it
// could have. A gap's low shift bits are packed, and the rest is that many zero bits and a one bit.
// With shift = log2(mean gap), geometric gaps take within 0.1 bit of their entropy.
//
//	shift byte | low bits of all gaps | unary bits of all gaps
//
// Bits are least significant first. Interleaving the two parts would make each gap's
// position depend on the one before it, which rules out vector instructions.
//
// The zero value is ready for use.
type RiceCoder struct {
	// encoded has paddingBytes beyond the low bits.
	encoded []byte
	unary   Set
	// unaryEnds holds -1 and then the position of each one bit of unary, modulo 1<<16.
	unaryEnds []uint16
}

const (
	// MaxRiceCount is the length of the longest sequence. It keeps a unary code below 1<<16 bits.
	MaxRiceCount = 1 << 14
	// maxRiceShift keeps the low bits of a gap within one unaligned word.
	maxRiceShift = 56
)

// Encode returns the code of 1 to MaxRiceCount numbers, which is valid until the next call.
func (c *RiceCoder) Encode(numbers []uint64, sequence Sequence) []byte {
	meanGap := computeMeanGap(numbers, sequence)
	shift := min(bits.Len64(meanGap>>1), maxRiceShift)
	lowBytes, maxUnaryBits := (len(numbers)*shift+7)/8, len(numbers)*int(meanGap>>shift+2)
	c.encoded = append(slices.Grow(c.encoded[:0], 1+lowBytes+paddingBytes), byte(shift))
	c.unary = append(c.unary[:0], make(Set, maxUnaryBits/64+2)...)
	unaryBits := packRice(c.encoded[1:1+lowBytes+paddingBytes], c.unary, numbers, sequence, shift)
	c.encoded = append(c.encoded[:1+lowBytes], getBytes(c.unary)[:(unaryBits+7)/8]...)
	return c.encoded
}

func computeMeanGap(numbers []uint64, sequence Sequence) uint64 {
	count := uint64(len(numbers))
	if sequence.IsAscending {
		return (numbers[count-1] - sequence.Min - (count - 1)) / count
	}
	var sumHigh, sumLow, carry uint64
	for _, number := range numbers {
		sumLow, carry = bits.Add64(sumLow, number-sequence.Min, 0)
		sumHigh, _ = bits.Add64(sumHigh, 0, carry)
	}
	mean, _ := bits.Div64(sumHigh, sumLow, count)
	return mean
}

// Decode fills numbers, and reports whether encoded has the code of exactly that many.
func (c *RiceCoder) Decode(numbers []uint64, sequence Sequence, encoded []byte) bool {
	if len(encoded) == 0 || encoded[0] > maxRiceShift {
		return false
	}
	shift, lowBits := int(encoded[0]), encoded[1:]
	lowBytes := (len(numbers)*shift + 7) / 8
	if lowBytes > len(lowBits) {
		return false
	}
	c.unary = append(c.unary[:0], make(Set, (len(lowBits)-lowBytes+7)/8)...)
	copy(getBytes(c.unary), lowBits[lowBytes:])
	if c.unaryEnds = c.unary.AppendValues(append(c.unaryEnds[:0], 1<<16-1)); len(c.unaryEnds) != 1+len(numbers) {
		return false
	}
	if len(lowBits) < lowBytes+paddingBytes {
		c.encoded = append(append(c.encoded[:0], lowBits...), make([]byte, paddingBytes)...)
		lowBits = c.encoded
	}
	unpackRice(numbers, lowBits, c.unaryEnds, sequence, shift)
	return true
}

// packRicePortable writes the gaps of numbers to lowBits, which is padded, and to
// unary, which is empty from unaryBits on. It returns the new number of unary bits.
func packRicePortable(lowBits []byte, unary Set, unaryBits int, numbers []uint64, sequence Sequence, shift int) int {
	width, ascendingMask := uint64(shift)&63, -uint64(convertToInt(sequence.IsAscending))
	floor, fixedFloor := sequence.Min, sequence.Min&^ascendingMask
	position := uint64(unaryBits)
	var pending, lowPosition uint64
	for _, number := range numbers {
		gap := number - floor
		floor, position = (number+1)&ascendingMask|fixedFloor, position+gap>>width
		unary[position/64] |= 1 << (position % 64)
		pending |= gap & (1<<width - 1) << (lowPosition % 8)
		binary.LittleEndian.PutUint64(lowBits[lowPosition/8:lowPosition/8+8:lowPosition/8+8], pending)
		position, pending, lowPosition = position+1, pending>>((lowPosition%8+width)&56), lowPosition+width
	}
	return int(position)
}

func unpackRicePortable(numbers []uint64, lowBits []byte, unaryEnds []uint16, sequence Sequence, shift int) {
	width, ascendingMask := uint64(shift)&63, -uint64(convertToInt(sequence.IsAscending))
	floor, position, previousEnd := sequence.Min, uint64(0), unaryEnds[0]
	for index, end := range unaryEnds[1:][:len(numbers)] {
		low := binary.LittleEndian.Uint64(lowBits[position/8:position/8+8:position/8+8]) >> (position % 8) & (1<<width - 1)
		gap := uint64(end-previousEnd-1)<<width | low
		numbers[index] = floor + gap
		floor, position, previousEnd = floor+(gap+1)&ascendingMask, position+width, end
	}
}
