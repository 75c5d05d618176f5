package segment

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/radix"
)

const signBit = 1 << 63

// workspace is the memory in which one column after another is sorted. It has two
// items per row, and is the largest allocation of a build.
type workspace []radix.Item

// getItems returns an empty slice with capacity for one item per row.
func (w workspace) getItems() []radix.Item { return w[: 0 : len(w)/2] }

// sortItems sorts a subslice of getItems.
func (w workspace) sortItems(items []radix.Item) { radix.Sort(items, w[len(w)/2:][:len(items)]) }

func appendNumber(items []radix.Item, number int64, index int) []radix.Item {
	items = items[:len(items)+1]
	item := &items[len(items)-1]
	item.Key, item.Index = uint64(number)^signBit, uint32(index)
	return items
}

// sortNumbers returns the distinct numbers of items in ascending order, and sets
// ordinals[item.Index] for each item.
func (w workspace) sortNumbers(items []radix.Item, ordinals []uint32) []int64 {
	low, high := uint64(math.MaxUint64), uint64(0)
	for _, item := range items {
		low, high = min(low, item.Key), max(high, item.Key)
	}
	if (high-low)/64 < uint64(len(items)) {
		return sortDenseNumbers(items, low, high, ordinals)
	}
	w.sortItems(items)
	count := 0
	for _, item := range items {
		if count == 0 || item.Key != items[count-1].Key {
			items[count].Key = item.Key
			count++
		}
		ordinals[item.Index] = uint32(count - 1)
	}
	distinct := make([]int64, count)
	for ordinal := range distinct {
		distinct[ordinal] = int64(items[ordinal].Key ^ signBit)
	}
	return distinct
}

// sortDenseNumbers is sortNumbers for keys in a narrow range. An ordinal is a rank in their bitmap.
func sortDenseNumbers(items []radix.Item, low, high uint64, ordinals []uint32) []int64 {
	present := make(bitpack.Set, (high-low)/64+1)
	for _, item := range items {
		present.Add(uint32(item.Key - low))
	}
	firstOrdinals, count := make([]uint32, len(present)), 0
	for word, members := range present {
		firstOrdinals[word] = uint32(count)
		count += bits.OnesCount64(members)
	}
	for _, item := range items {
		word, bit := (item.Key-low)/64, (item.Key-low)%64
		ordinals[item.Index] = firstOrdinals[word] + uint32(bits.OnesCount64(present[word]&(1<<bit-1)))
	}
	distinct := make([]int64, 0, count)
	for offset := range present.ScanValues() {
		distinct = append(distinct, int64((low+uint64(offset))^signBit))
	}
	return distinct
}

// translate replaces each of indexes with its element of table.
func translate(indexes, table []uint32) {
	for position, index := range indexes {
		indexes[position] = table[index]
	}
}

// gather sets target[i] to source[order[i]], and returns target.
func gather(target, source, order []uint32) []uint32 {
	for index, row := range order {
		target[index] = source[row]
	}
	return target
}
