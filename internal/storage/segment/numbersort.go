package segment

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/radix"
)

const signBit = 1 << 63

func appendNumber(items []radix.Item, number int64, index int) []radix.Item {
	items = items[:len(items)+1]
	item := &items[len(items)-1]
	item.Key, item.Index = uint64(number)^signBit, uint32(index)
	return items
}

// sortNumbers returns the distinct numbers of items in ascending order, and sets
// codes[item.Index] for each item.
func sortNumbers(items []radix.Item, codes []uint32) []int64 {
	low, high := uint64(math.MaxUint64), uint64(0)
	for _, item := range items {
		low, high = min(low, item.Key), max(high, item.Key)
	}
	if (high-low)/64 < uint64(len(items)) {
		return sortDenseNumbers(items, low, high, codes)
	}
	radix.Sort(items, make([]radix.Item, len(items)))
	count := 0
	for _, item := range items {
		if count == 0 || item.Key != items[count-1].Key {
			items[count].Key = item.Key
			count++
		}
		codes[item.Index] = uint32(count - 1)
	}
	distinct := make([]int64, count)
	for code := range distinct {
		distinct[code] = int64(items[code].Key ^ signBit)
	}
	return distinct
}

// sortDenseNumbers is sortNumbers for keys in a narrow range. A code is a rank in their bitmap.
func sortDenseNumbers(items []radix.Item, low, high uint64, codes []uint32) []int64 {
	present := make(bitpack.Set, (high-low)/64+1)
	for _, item := range items {
		present.Add(uint32(item.Key - low))
	}
	firstCodes, count := make([]uint32, len(present)), 0
	for word, members := range present {
		firstCodes[word] = uint32(count)
		count += bits.OnesCount64(members)
	}
	for _, item := range items {
		word, bit := (item.Key-low)/64, (item.Key-low)%64
		codes[item.Index] = firstCodes[word] + uint32(bits.OnesCount64(present[word]&(1<<bit-1)))
	}
	distinct := make([]int64, 0, count)
	for offset := range present.ScanValues() {
		distinct = append(distinct, int64((low+uint64(offset))^signBit))
	}
	return distinct
}
