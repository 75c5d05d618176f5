package bitpack

import "math/bits"

// Mask selects values of one block: bit i%64 of word i/64 selects value i.
type Mask [BlockSize / 64]uint64

var fullMask = Mask{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}

// NewMask returns the mask of the first min(count, BlockSize) values.
func NewMask(count int) Mask {
	if count >= BlockSize {
		return fullMask
	}
	var mask Mask
	for word := range mask {
		mask[word] = 1<<max(count-word*64, 0) - 1
	}
	return mask
}

// Count returns the number of selected values.
func (m *Mask) Count() int {
	return bits.OnesCount64(m[0]) + bits.OnesCount64(m[1]) + bits.OnesCount64(m[2]) + bits.OnesCount64(m[3])
}

// IsEmpty reports whether no value is selected.
func (m *Mask) IsEmpty() bool { return m[0]|m[1]|m[2]|m[3] == 0 }

// IsFull reports whether all BlockSize values are selected.
func (m *Mask) IsFull() bool { return ^(m[0] & m[1] & m[2] & m[3]) == 0 }

// Add selects the values that other selects.
func (m *Mask) Add(other *Mask) {
	m[0], m[1], m[2], m[3] = m[0]|other[0], m[1]|other[1], m[2]|other[2], m[3]|other[3]
}

// Remove deselects the values that other selects.
func (m *Mask) Remove(other *Mask) {
	m[0], m[1], m[2], m[3] = m[0]&^other[0], m[1]&^other[1], m[2]&^other[2], m[3]&^other[3]
}

// FindSelected returns the index of the selected value that has rank selected values before it.
func (m *Mask) FindSelected(rank int) int {
	word := 0
	for ; rank >= bits.OnesCount64(m[word]); word++ {
		rank -= bits.OnesCount64(m[word])
	}
	remaining := m[word]
	for range rank {
		remaining &= remaining - 1
	}
	return word*64 + bits.TrailingZeros64(remaining)
}
