package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The lengths of the varints in a list of samples are unpredictable, so these
// functions convert each varint of up to a word at once, without a branch on its length.
const (
	wordBytes        = 8
	continuationBits = 0x8080808080808080
	// wordVarintLimit is above the numbers whose varints fit in a word.
	wordVarintLimit = 1 << (7 * wordBytes)
)

// PutInts is PutInt of each of numbers minus base.
func (w *Writer) PutInts(numbers []int64, base int64) {
	length := len(w.Buffer)
	buffer := slices.Grow(w.Buffer, len(numbers)*binary.MaxVarintLen64)
	buffer = buffer[:cap(buffer)]
	for _, number := range numbers {
		zigzag := uint64((number-base)<<1 ^ (number-base)>>63)
		if zigzag >= wordVarintLimit {
			length += binary.PutUvarint(buffer[length:], zigzag)
			continue
		}
		word := zigzag&0xfffffff | zigzag>>28<<32
		word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
		word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
		lastByte := uint(bits.Len64(word|1)) / 8 // The highest bit of each byte is clear.
		binary.LittleEndian.PutUint64(buffer[length:], word|continuationBits&(1<<(8*lastByte&63)-1))
		length += int(lastByte) + 1
	}
	w.Buffer = buffer[:length]
}

// AppendInts reads all remaining bytes as PutInts has written them.
func (r *Reader) AppendInts(numbers []int64, base int64) []int64 {
	for r.HasMore() {
		payload, offset := r.payload, r.offset
		for offset+wordBytes <= len(payload) {
			word := binary.LittleEndian.Uint64(payload[offset:])
			lastBits := ^word & continuationBits
			if lastBits == 0 {
				break
			}
			word &= lastBits ^ (lastBits - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			word = word&0xfffffff | word>>32<<28
			numbers, offset = append(numbers, base+(int64(word>>1)^-int64(word&1))), offset+bits.TrailingZeros64(lastBits)/8+1
		}
		if r.offset = offset; r.HasMore() {
			numbers = append(numbers, base+r.ReadInt())
		}
	}
	return numbers
}
