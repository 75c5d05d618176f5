package daytopk

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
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

func (t *keyTable) release() {
	bufferpool.Put(t.totals)
	bufferpool.Put(t.slots)
	t.totals, t.slots = nil, nil
	t.memory.Release()
}

// cellVectors is the selected cells of one page.
type cellVectors struct{ groups, codes, hashes, counts, valueCounts, sums []int64 }

// runFinder finds the runs of cells that have the same group and key. Their lengths are unpredictable, so no loop branches on them.
type runFinder struct {
	// ends has the end of each run, and prefixSums[i] is the sum of the first i elements of a vector.
	ends       [intpack.MaxCount + 1]uint16
	prefixSums [intpack.MaxCount + 1]int64
}

var runFinders = sync.Pool{New: func() any { return new(runFinder) }}

// appendRuns appends the total of each run of cells, which is not empty, to totals, which has the capacity for that.
func (f *runFinder) appendRuns(totals []keyTotal, cells cellVectors, hasher keyhash.Hasher) []keyTotal {
	codes, groups, runCount := cells.codes, cells.groups[:len(cells.codes)], 0
	for index := 1; index < len(codes); index++ {
		difference := (codes[index] ^ codes[index-1]) | (groups[index] ^ groups[index-1])
		f.ends[runCount] = uint16(index)
		runCount += int(uint64(-difference) >> 63)
	}
	f.ends[runCount] = uint16(len(codes))
	ends := f.ends[:runCount+1]
	totals = totals[:len(totals)+len(ends)]
	runs, start := totals[len(totals)-len(ends):], uint16(0)
	f.accumulate(cells.counts)
	for index, end := range ends {
		count := f.prefixSums[end] - f.prefixSums[start]
		runs[index] = keyTotal{cellTotal{count, count, count}, convertHash(hasher, cells.hashes[start]), uint32(codes[start]), uint32(groups[start])}
		start = end
	}
	if &cells.valueCounts[0] != &cells.counts[0] {
		f.accumulate(cells.valueCounts)
		for index, start := 0, uint16(0); index < len(ends); index, start = index+1, ends[index] {
			runs[index].valueCount = f.prefixSums[ends[index]] - f.prefixSums[start]
		}
	}
	if &cells.sums[0] != &cells.counts[0] {
		f.accumulate(cells.sums)
		for index, start := 0, uint16(0); index < len(ends); index, start = index+1, ends[index] {
			runs[index].sum = f.prefixSums[ends[index]] - f.prefixSums[start]
		}
	}
	return totals
}

func (f *runFinder) accumulate(numbers []int64) {
	sum, prefixSums := int64(0), f.prefixSums[1:][:len(numbers)]
	for index, number := range numbers {
		sum += number
		prefixSums[index] = sum
	}
}

// addRuns adds totals, whose keys may repeat.
func (t *keyTable) addRuns(runs []keyTotal) {
	// The totals grow by doubling, and are copied once more when they are sorted.
	const copyCount = 4
	segment.RaiseReadError(t.memory.Cover(int64(len(t.totals)+len(runs)) * copyCount * keyTotalBytes))
	t.totals = bufferpool.Grow(t.totals, len(runs))
	for index := range runs {
		total := t.findTotal(runs[index].getID())
		total.add(runs[index].cellTotal)
		total.hash = runs[index].hash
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
		bufferpool.Put(t.slots)
		t.slots = bufferpool.GetZeroed[uint32](4 << bits.Len(uint(len(t.totals))))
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
	order := bufferpool.Get[radix.Item](2 * len(t.totals))[:2*len(t.totals)]
	defer bufferpool.Put(order)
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
