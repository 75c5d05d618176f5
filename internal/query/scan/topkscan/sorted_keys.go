package topkscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

var _ topk.SortedSource = (*Totals)(nil)

// MaybeOpenSortedKeys implements topk.SortedSource with the dictionary of each part. It fails if the counts of a filter do not fit in memory.
func (t *Totals) MaybeOpenSortedKeys() (lists []topk.SortedKeys, isOpen bool) {
	t.lock()
	defer t.unlock()
	if !t.isCountOfNumbers() {
		return nil, false
	}
	t.forEachPart(func(index int) {
		if part := t.parts[index]; !part.hasStoredCounts() {
			part.maybeReserveCounts(t.ctx)
		}
	})
	for _, part := range t.parts {
		list := &sortedKeys{ctx: t.ctx, key: part.key}
		if !part.hasStoredCounts() {
			if list.selected = part.keptCounts; list.selected == nil {
				return nil, false
			}
		}
		lists = append(lists, list)
	}
	return lists, true
}

// MaybeOpenDictionaries implements topk.SortedSource. It reads no row.
func (t *Totals) MaybeOpenDictionaries() (lists []topk.SortedKeys, isOpen bool) {
	t.lock()
	defer t.unlock()
	if !t.isCountOfNumbers() {
		return nil, false
	}
	for _, part := range t.parts {
		lists = append(lists, &sortedKeys{ctx: t.ctx, key: part.key, omitsCounts: true})
	}
	return lists, true
}

func (t *Totals) isCountOfNumbers() bool {
	return !slices.ContainsFunc(t.parts, func(part *totalsPart) bool { return part.weight != nil || part.key.IsText() })
}

// GetParallelism implements topk.SortedSource.
func (t *Totals) GetParallelism() int { return t.parallelism }

// ForEach implements topk.SortedSource.
func (t *Totals) ForEach(count int, run func(index int)) { t.forEach(count, run) }

// sortedKeys is the dictionary of one part. It reads nothing that the lock of Totals guards.
type sortedKeys struct {
	ctx context.Context
	key *segment.Column
	// selected is nil if the counts are the stored ones.
	selected *selectedCounts
	// omitsCounts leaves all counts 0.
	omitsCounts bool
	numbers     [bitpack.BlockSize]int64
	counts      [bitpack.BlockSize]uint32
}

// CountKeys implements topk.SortedKeys.
func (k *sortedKeys) CountKeys() int { return k.key.DistinctCount }

// CountKeysBelow implements topk.SortedKeys.
func (k *sortedKeys) CountKeysBelow(key int64) int {
	code, _ := k.key.FindCode(value.NewIntKey(key))
	return code
}

// ReadBlock implements topk.SortedKeys.
func (k *sortedKeys) ReadBlock(code int) ([]int64, []uint32) {
	block, offset := code/bitpack.BlockSize, code%bitpack.BlockSize
	if block%segment.PageBlocks == 0 {
		yield(k.ctx)
	}
	length := min(k.key.DistinctCount-block*bitpack.BlockSize, bitpack.BlockSize)
	k.key.DecodeNumbers(block*bitpack.BlockSize, k.numbers[:length])
	if k.selected != nil {
		k.selected.readCounts(block, &k.counts)
	} else if !k.omitsCounts {
		k.key.ReadCounts(block, &k.counts)
	}
	return k.numbers[offset:length], k.counts[offset:length]
}

// readCounts sets the counts of one block of codes, for a part that has no stored counts.
func (c *selectedCounts) readCounts(block int, counts *[bitpack.BlockSize]uint32) {
	first := uint32(block * bitpack.BlockSize)
	for word, members := range getBlockMask(c.codes, block) {
		for bit := range 64 {
			counts[uint8(word*64+bit)] = uint32(members >> bit & 1)
		}
	}
	for index := c.findRepeat(first); index < len(c.repeats) && c.repeats[index].code-first < bitpack.BlockSize; index++ {
		counts[c.repeats[index].code-first] = c.repeats[index].count
	}
}
