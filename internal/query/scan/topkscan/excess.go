package topkscan

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// sumExcesses adds up positive weights by hash. It returns the ascending hashes, each with its sum plus residual.
// With a large expectedCount of distinct hashes, it first partitions excesses, so that each table fits the second-level cache.
func sumExcesses(excesses []topk.Entry, expectedCount int, residual uint64) []topk.Entry {
	const maxDirectCount, partitionBits = 1 << 15, 6
	if expectedCount <= maxDirectCount {
		return appendSums(nil, excesses, 0, expectedCount, residual)
	}
	const shift = keyhash.Bits - partitionBits
	var offsets [1 << partitionBits]int
	for _, excess := range excesses {
		offsets[excess.Hash>>shift%(1<<partitionBits)]++
	}
	start := 0
	for index, count := range &offsets {
		offsets[index], start = start, start+count
	}
	partitioned := bufferpool.Get[topk.Entry](len(excesses))[:len(excesses)]
	defer bufferpool.Put(partitioned)
	for _, excess := range excesses {
		offset := &offsets[excess.Hash>>shift%(1<<partitionBits)]
		partitioned[*offset] = excess
		*offset++
	}
	sums, start := make([]topk.Entry, 0, expectedCount+1), 0
	for _, end := range &offsets {
		sums, start = appendSums(sums, partitioned[start:end], partitionBits, end-start, residual), end
	}
	return sums
}

// appendSums is sumExcesses for hashes whose first prefixBits bits are equal.
func appendSums(sums, excesses []topk.Entry, prefixBits uint8, expectedCount int, residual uint64) []topk.Entry {
	table := newExcessTable(prefixBits, expectedCount)
	defer table.release()
	for _, excess := range excesses {
		table.addExcess(excess.Hash, excess.Weight)
	}
	return table.appendBounds(sums, residual)
}

// excessTable adds up positive weights by hash. Its slots follow the order of hashes, so reading it needs hardly any sorting.
type excessTable struct {
	// An empty slot has the Weight 0. A hash is at or after the slot that its bits after the prefix select, and the last slot stays empty.
	slots             []topk.Entry
	prefixBits, shift uint8
	count             int
}

func newExcessTable(prefixBits uint8, expectedCount int) *excessTable {
	const minBits, slotsPerKey = 6, 2
	slotBits := max(bits.Len(uint(slotsPerKey*expectedCount)), minBits)
	return &excessTable{slots: bufferpool.GetZeroed[topk.Entry](1<<slotBits + 1), prefixBits: prefixBits, shift: uint8(64 - slotBits)}
}

func (t *excessTable) addExcess(hash keyhash.Hash, excess uint64) {
	index := uint64(hash) << ((64 - keyhash.Bits + t.prefixBits) & 63) >> (t.shift & 63)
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
	*t = *newExcessTable(t.prefixBits, t.count)
	for _, slot := range slots {
		if slot.Weight != 0 {
			t.addExcess(slot.Hash, slot.Weight)
		}
	}
}

// appendBounds appends the ascending hashes, each with its weight plus residual.
func (t *excessTable) appendBounds(bounds []topk.Entry, residual uint64) []topk.Entry {
	// Whether a slot is empty is unpredictable, so the first loop has no branch.
	bounds = slices.Grow(bounds, t.count+1)
	entries, count := bounds[len(bounds):cap(bounds)], 0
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
	return bounds[:len(bounds)+count]
}

func (t *excessTable) release() { bufferpool.Put(t.slots) }
