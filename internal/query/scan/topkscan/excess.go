package topkscan

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// excessTable adds up positive weights by hash. Its slots follow the order of hashes, so reading it needs hardly any sorting.
type excessTable struct {
	// An empty slot has the Weight 0. A hash is at or after the slot hash>>shift, and the last slot stays empty.
	slots []topk.Entry
	shift uint8
	count int
}

func newExcessTable(expectedCount int) *excessTable {
	const minBits, slotsPerKey = 6, 2
	slotBits := max(bits.Len(uint(slotsPerKey*expectedCount)), minBits)
	return &excessTable{slots: bufferpool.GetZeroed[topk.Entry](1<<slotBits + 1), shift: uint8(keyhash.Bits - slotBits)}
}

func (t *excessTable) addExcess(hash keyhash.Hash, excess uint64) {
	index := hash >> t.shift
	for t.slots[index].Weight != 0 && t.slots[index].Hash != hash {
		index++
	}
	if slot := &t.slots[index]; slot.Weight != 0 {
		slot.Weight = saturating.Add(slot.Weight, excess)
		return
	}
	if t.slots[index], t.count = (topk.Entry{Hash: hash, Weight: excess}), t.count+1; int(index) == len(t.slots)-1 {
		t.slots = append(bufferpool.Grow(t.slots, 1), topk.Entry{})
	}
	if 2*t.count > len(t.slots) {
		t.grow()
	}
}

func (t *excessTable) grow() {
	slots := t.slots
	defer bufferpool.Put(slots)
	*t = *newExcessTable(t.count)
	for _, slot := range slots {
		if slot.Weight != 0 {
			t.addExcess(slot.Hash, slot.Weight)
		}
	}
}

// listBounds returns the ascending hashes, each with its weight plus residual.
func (t *excessTable) listBounds(residual uint64) []topk.Entry {
	// Whether a slot is empty is unpredictable, so the first loop has no branch.
	entries, count := make([]topk.Entry, t.count+1), 0
	for _, slot := range t.slots {
		entries[count] = slot
		count += int((slot.Weight | -slot.Weight) >> 63)
	}
	for index, entry := range entries[:count] {
		for ; index > 0 && entries[index-1].Hash > entry.Hash; index-- {
			entries[index] = entries[index-1]
		}
		entries[index] = topk.Entry{Hash: entry.Hash, Weight: saturating.Add(entry.Weight, residual)}
	}
	return entries[:count]
}

func (t *excessTable) release() { bufferpool.Put(t.slots) }
