package daytopk

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyTable adds up cells by their group and key.
type keyTable struct {
	totals []keyTotal
	// slots is an open-addressing table of indexes in totals, plus one. It is nil as long as the IDs have only ascended.
	slots  []uint32
	memory *memory.Allowance
}

func newKeyTable(ctx context.Context) *keyTable { return &keyTable{memory: memory.NewAllowance(ctx)} }

func (t *keyTable) release() { t.memory.Release() }

// cellVectors is the selected cells of one page.
type cellVectors struct{ groups, codes, hashes, counts, valueCounts, sums []int64 }

func (t *keyTable) addCells(cells cellVectors, hasher keyhash.Hasher) {
	// The totals grow by doubling, and are copied once more when they are sorted.
	const copyCount = 4
	codes := cells.codes
	segment.RaiseReadError(t.memory.Cover(int64(len(t.totals)+len(codes)) * copyCount * keyTotalBytes))
	groups, counts, valueCounts, sums := cells.groups[:len(codes)], cells.counts[:len(codes)], cells.valueCounts[:len(codes)], cells.sums[:len(codes)]
	for index := 0; index < len(codes); {
		code, group, run := codes[index], groups[index], cellTotal{}
		for ; index < len(codes) && codes[index] == code && groups[index] == group; index++ {
			run.add(cellTotal{counts[index], valueCounts[index], sums[index]})
		}
		total := t.findTotal(uint64(group)<<32 | uint64(code))
		total.add(run)
		total.hash = convertHash(hasher, cells.hashes[index-1])
	}
}

// findTotal returns the total whose getID is id, which it inserts if it is new.
func (t *keyTable) findTotal(id uint64) *keyTotal {
	if last := len(t.totals) - 1; t.slots == nil {
		if last < 0 || t.totals[last].getID() < id {
			t.totals = append(t.totals, keyTotal{code: uint32(id), group: uint32(id >> 32)})
			return &t.totals[last+1]
		} else if t.totals[last].getID() == id {
			return &t.totals[last]
		}
	}
	if 2*len(t.totals) >= len(t.slots) {
		t.slots = make([]uint32, 4<<bits.Len(uint(len(t.totals))))
		for index := range t.totals {
			*t.findSlot(t.totals[index].getID()) = uint32(index + 1)
		}
	}
	slot := t.findSlot(id)
	if *slot == 0 {
		t.totals = append(t.totals, keyTotal{code: uint32(id), group: uint32(id >> 32)})
		*slot = uint32(len(t.totals))
	}
	return &t.totals[*slot-1]
}

// findSlot returns the slot of id, or the empty one that it would take.
func (t *keyTable) findSlot(id uint64) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	for position := id * goldenRatio >> 32; ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; *slot == 0 || t.totals[*slot-1].getID() == id {
			return slot
		}
	}
}

// listTotals returns the totals in ascending order of getID, without spare capacity.
func (t *keyTable) listTotals() []keyTotal {
	if t.slots == nil {
		return slices.Clone(t.totals)
	}
	order := make([]radix.Item, 2*len(t.totals))
	for index := range t.totals {
		order[index] = radix.Item{Key: t.totals[index].getID(), Index: uint32(index)}
	}
	radix.Sort(order[:len(t.totals)], order[len(t.totals):])
	sorted := make([]keyTotal, len(t.totals))
	for index := range sorted {
		sorted[index] = t.totals[order[index].Index]
	}
	return sorted
}
