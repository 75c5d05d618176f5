package intpack

import (
	"math/bits"
	"unsafe"
)

// Bitmap has one bit for each value of a sequence: bit i%64 of word i/64 belongs to value i.
type Bitmap [MaxCount / 64]uint64

// SetFirst sets the first count bits, and clears the others.
func (b *Bitmap) SetFirst(count int) {
	*b = Bitmap{}
	for index := range count / 64 {
		b[index] = 1<<64 - 1
	}
	if count%64 != 0 {
		b[count/64] = 1<<(count%64) - 1
	}
}

func (b *Bitmap) getBytes() *[MaxCount / 8]byte { return (*[MaxCount / 8]byte)(unsafe.Pointer(b)) }

// Count returns the number of set bits.
func (b *Bitmap) Count() int { return b.countBelow(MaxCount) }

// countBelow returns the number of set bits before the one at end.
func (b *Bitmap) countBelow(end int) (count int) {
	for _, word := range b[:end/64] {
		count += bits.OnesCount64(word)
	}
	if end%64 != 0 {
		count += bits.OnesCount64(b[end/64] << (64 - end%64))
	}
	return count
}

// FindRange returns the smallest range [start, end) that has all set bits. It is empty if there are none.
func (b *Bitmap) FindRange() (start, end int) {
	first, last := 0, len(b)-1
	for ; b[first] == 0; first++ {
		if first == last {
			return 0, 0
		}
	}
	for b[last] == 0 {
		last--
	}
	return 64*first + bits.TrailingZeros64(b[first]), 64*last + bits.Len64(b[last])
}
