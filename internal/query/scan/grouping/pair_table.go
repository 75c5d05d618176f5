package grouping

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
)

// PairTable numbers distinct 64-bit pairs in the order of their first occurrence. It holds up to segment.MaxRows.
type PairTable struct {
	Pairs []uint64
	// slots is an open-addressing table that is at most half full. A used slot is an index in Pairs plus one,
	// below some bits of the pair's hash. Those spare most unequal pairs from being read, which would miss the cache.
	slots []uint32
	// touchedBits only keeps the compiler from removing the reads that warm the cache.
	touchedBits uint32
}

const (
	pairIndexBits = 25
	pairIndexMask = 1<<pairIndexBits - 1
)

// NumberPairs replaces each of groups by the number of the pair that it forms with the corresponding digit.
func (t *PairTable) NumberPairs(groups, digits []uint32) {
	t.reserve(len(groups))
	// Independent reads overlap their cache misses, which the searches cannot.
	touchedBits := uint32(0)
	for index, digit := range digits {
		position, _ := t.hashPair(uint64(groups[index])<<32 | uint64(digit))
		touchedBits |= t.slots[position]
	}
	t.touchedBits = touchedBits
	var previous uint64
	for index, digit := range digits {
		pair := uint64(groups[index])<<32 | uint64(digit)
		if index > 0 && pair == previous {
			groups[index] = groups[index-1]
			continue
		}
		slot, tag := t.findSlot(pair)
		if *slot == 0 {
			t.Pairs = append(t.Pairs, pair)
			*slot = tag | uint32(len(t.Pairs))
		}
		groups[index], previous = *slot&pairIndexMask-1, pair
	}
}

// reserve makes room for extraCount more pairs.
func (t *PairTable) reserve(extraCount int) {
	if 2*(len(t.Pairs)+extraCount) < len(t.slots) {
		return
	}
	const growthFactor, maxCheapSlotCount = 4, 1 << 20
	slotCount := 2 << bits.Len(uint(len(t.Pairs)+extraCount))
	t.slots = make([]uint32, max(slotCount, min(growthFactor*len(t.slots), maxCheapSlotCount)))
	// A fresh page that is read before it is written would take a second page fault.
	clear(t.slots)
	t.Pairs = append(make([]uint64, 0, len(t.slots)/2), t.Pairs...)
	for index, pair := range t.Pairs {
		slot, tag := t.findSlot(pair)
		*slot = tag | uint32(index+1)
	}
}

func (t *PairTable) hashPair(pair uint64) (position uint64, tag uint32) {
	const goldenRatio = 0x9e3779b97f4a7c15
	position, fraction := bits.Mul64((pair^pair>>29)*goldenRatio, uint64(len(t.slots)))
	return position, uint32(fraction>>32) &^ pairIndexMask
}

// findSlot returns the slot that refers to pair, or the empty one that would.
func (t *PairTable) findSlot(pair uint64) (_ *uint32, tag uint32) {
	position, tag := t.hashPair(pair)
	for ; ; position = (position + 1) & uint64(len(t.slots)-1) {
		if slot := &t.slots[position]; *slot == 0 || *slot&^pairIndexMask == tag && t.Pairs[*slot&pairIndexMask-1] == pair {
			return slot, tag
		}
	}
}

// countBytes returns the memory of the table.
func (t *PairTable) countBytes() int {
	return bufferpool.CountBytes(t.Pairs) + bufferpool.CountBytes(t.slots)
}

// ReleaseSlots frees the hash table and keeps Pairs. No further pair may be numbered.
func (t *PairTable) ReleaseSlots() { t.slots = nil }
