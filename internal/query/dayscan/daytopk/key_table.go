package daytopk

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyTable adds up cells by the code of their key.
type keyTable struct {
	totals []keyTotal
	// slots is an open-addressing table of indexes in totals, plus one. It is nil as long as the codes have only ascended.
	slots  []uint32
	memory *memory.Allowance
}

func newKeyTable(ctx context.Context) *keyTable { return &keyTable{memory: memory.NewAllowance(ctx)} }

func (t *keyTable) release() { t.memory.Release() }

// addCells adds the cells of one page.
func (t *keyTable) addCells(codes, counts, valueCounts, sums []int64) {
	// The totals grow by doubling, and are copied once more when they are sorted.
	const copyCount = 4
	segment.RaiseReadError(t.memory.Cover(int64(len(t.totals)+len(codes)) * copyCount * keyTotalBytes))
	counts, valueCounts, sums = counts[:len(codes)], valueCounts[:len(codes)], sums[:len(codes)]
	for index := 0; index < len(codes); {
		code, run := codes[index], cellTotal{}
		for ; index < len(codes) && codes[index] == code; index++ {
			run.add(cellTotal{counts[index], valueCounts[index], sums[index]})
		}
		t.findTotal(uint32(code)).add(run)
	}
}

// findTotal inserts code if it is new.
func (t *keyTable) findTotal(code uint32) *keyTotal {
	if last := len(t.totals) - 1; t.slots == nil {
		if last < 0 || t.totals[last].code < code {
			t.totals = append(t.totals, keyTotal{code: code})
			return &t.totals[last+1]
		} else if t.totals[last].code == code {
			return &t.totals[last]
		}
	}
	if 2*len(t.totals) >= len(t.slots) {
		t.slots = make([]uint32, 4<<bits.Len(uint(len(t.totals))))
		for index := range t.totals {
			*t.findSlot(t.totals[index].code) = uint32(index + 1)
		}
	}
	slot := t.findSlot(code)
	if *slot == 0 {
		t.totals = append(t.totals, keyTotal{code: code})
		*slot = uint32(len(t.totals))
	}
	return &t.totals[*slot-1]
}

// findSlot returns the slot of code, or the empty one that it would take.
func (t *keyTable) findSlot(code uint32) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	for position := uint64(code) * goldenRatio >> 32; ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; *slot == 0 || t.totals[*slot-1].code == code {
			return slot
		}
	}
}

// listTotals returns the totals in ascending order of code, without spare capacity.
func (t *keyTable) listTotals() []keyTotal {
	if t.slots == nil {
		return slices.Clone(t.totals)
	}
	order := make([]radix.Item, 2*len(t.totals))
	for index := range t.totals {
		order[index] = radix.Item{Key: uint64(t.totals[index].code), Index: uint32(index)}
	}
	radix.Sort(order[:len(t.totals)], order[len(t.totals):])
	sorted := make([]keyTotal, len(t.totals))
	for index := range sorted {
		sorted[index] = t.totals[order[index].Index]
	}
	return sorted
}
