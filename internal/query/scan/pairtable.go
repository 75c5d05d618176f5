package scan

import "math/bits"

// pairTable numbers distinct 64-bit pairs in the order of their first occurrence.
type pairTable struct {
	pairs []uint64
	// slots is an open-addressing table of indexes in pairs, plus one. It is at most half full.
	slots []uint32
}

// numberPair returns the index of pair in t.pairs, to which it is appended if it is new.
func (t *pairTable) numberPair(pair uint64) uint32 {
	if 2*len(t.pairs) >= len(t.slots) {
		const minSlotCount = 256
		t.slots = make([]uint32, max(4*len(t.slots), minSlotCount))
		for index, known := range t.pairs {
			*t.findSlot(known) = uint32(index + 1)
		}
	}
	slot := t.findSlot(pair)
	if *slot == 0 {
		t.pairs = append(t.pairs, pair)
		*slot = uint32(len(t.pairs))
	}
	return *slot - 1
}

// findSlot returns the slot that refers to pair, or the empty one that would.
func (t *pairTable) findSlot(pair uint64) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(pair*goldenRatio, uint64(len(t.slots)))
	for t.slots[index] != 0 && t.pairs[t.slots[index]-1] != pair {
		index = (index + 1) & uint64(len(t.slots)-1)
	}
	return &t.slots[index]
}
