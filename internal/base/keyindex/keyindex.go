// Package keyindex numbers distinct byte strings. Unlike a map it allocates
// nothing per key and holds no pointers, so millions of keys cost the garbage collector nothing.
package keyindex

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// Index numbers keys in the order of their first occurrence. The zero Index is
// empty. Find and GetKey may run concurrently with each other.
type Index struct {
	// Key i is arena[ends[i-1]:ends[i]].
	arena []byte
	ends  []int
	// slots is an open-addressing table that is at most half full. A used slot is
	// the high half of a key's hash, above the key's number plus one.
	slots []uint64
}

const (
	numberBits   = 32
	minSlotCount = 16
)

// CountKeys returns the number of distinct keys.
func (x *Index) CountKeys() int { return len(x.ends) }

// CountBytes returns the memory that the index holds.
func (x *Index) CountBytes() int { return cap(x.arena) + 8*(cap(x.ends)+cap(x.slots)) }

// GetKey returns the key with the given number. It is valid until Reset.
func (x *Index) GetKey(number int) []byte {
	start := 0
	if number > 0 {
		start = x.ends[number-1]
	}
	return x.arena[start:x.ends[number]:x.ends[number]]
}

// Reset removes all keys, and prepares for keyCount new ones.
func (x *Index) Reset(keyCount int) {
	slotCount := minSlotCount
	for slotCount <= 2*keyCount {
		slotCount *= 2
	}
	x.arena, x.ends, x.slots = x.arena[:0], slices.Grow(x.ends[:0], keyCount), slices.Grow(x.slots[:0], slotCount)[:slotCount]
	clear(x.slots)
}

// ReserveBytes allocates for byteCount more bytes of keys at once, which is faster than growing.
func (x *Index) ReserveBytes(byteCount int) { x.arena = slices.Grow(x.arena, byteCount) }

// Add returns the number of key, which is CountKeys()-1 if the key is new.
func (x *Index) Add(key []byte) (number int, isNew bool) {
	if 2*len(x.ends) >= len(x.slots) {
		x.growSlots()
	}
	hash := xxh3.Hash(key) >> numberBits
	slot := x.findSlot(key, hash)
	if isNew = *slot == 0; isNew {
		x.arena = append(x.arena, key...)
		x.ends = append(x.ends, len(x.arena))
		*slot = hash<<numberBits | uint64(len(x.ends))
	}
	return int(uint32(*slot)) - 1, isNew
}

// Find returns the number of key.
func (x *Index) Find(key []byte) (number int, found bool) {
	if len(x.ends) == 0 {
		return 0, false
	}
	slot := *x.findSlot(key, xxh3.Hash(key)>>numberBits)
	return int(uint32(slot)) - 1, slot != 0
}

// findSlot returns the slot that refers to key, or the empty one that would.
func (x *Index) findSlot(key []byte, hash uint64) *uint64 {
	for position := hash; ; position++ {
		slot := &x.slots[position&uint64(len(x.slots)-1)]
		if *slot == 0 || *slot>>numberBits == hash && bytes.Equal(x.GetKey(int(uint32(*slot))-1), key) {
			return slot
		}
	}
}

func (x *Index) growSlots() {
	grown := make([]uint64, max(2*len(x.slots), minSlotCount))
	mask := uint64(len(grown) - 1)
	for _, slot := range x.slots {
		if slot == 0 {
			continue
		}
		position := slot >> numberBits & mask
		for grown[position] != 0 {
			position = (position + 1) & mask
		}
		grown[position] = slot
	}
	x.slots = grown
}
