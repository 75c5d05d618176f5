package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/radix"
)

const signBit = 1 << 63

// sortNumbers returns the distinct numbers in ascending order, and the ordinal of each input.
func sortNumbers(sorter *radix.Sorter, numbers []int64) (distinct []int64, ordinals []uint32) {
	items := make([]radix.Item, len(numbers))
	for index, number := range numbers {
		items[index] = radix.Item{Key: uint64(number) ^ signBit, Index: uint32(index)}
	}
	sorter.Sort(items)
	// distinct reuses the input's memory.
	distinct, ordinals = numbers[:0], make([]uint32, len(numbers))
	for index, item := range items {
		if index == 0 || item.Key != items[index-1].Key {
			distinct = append(distinct, int64(item.Key^signBit))
		}
		ordinals[item.Index] = uint32(len(distinct) - 1)
	}
	return distinct, ordinals
}

// sortTexts returns the distinct texts in ascending order, and the ordinal of each input.
func sortTexts(sorter *radix.Sorter, texts [][]byte) (distinct [][]byte, ordinals []uint32) {
	unsorted, ordinals := deduplicateTexts(texts)
	items := make([]radix.Item, len(unsorted))
	for index := range items {
		items[index].Index = uint32(index)
	}
	sortBySuffix(sorter, items, unsorted, 0)
	distinct = make([][]byte, len(unsorted))
	ordinalsByIndex := make([]uint32, len(unsorted))
	for ordinal, item := range items {
		distinct[ordinal], ordinalsByIndex[item.Index] = unsorted[item.Index], uint32(ordinal)
	}
	translate(ordinals, ordinalsByIndex)
	return distinct, ordinals
}

// deduplicateTexts returns the distinct texts, in the input's memory, and the index among them of each input.
func deduplicateTexts(texts [][]byte) (distinct [][]byte, indexes []uint32) {
	type slot struct{ tag, indexPlusOne uint32 }
	slots := make([]slot, 1<<bits.Len(uint(len(texts)+len(texts)/2)))
	slotMask := uint32(len(slots) - 1)
	// Hashing in a loop of its own lets the table's cache misses overlap.
	indexes = make([]uint32, len(texts))
	for index, text := range texts {
		indexes[index] = uint32(xxh3.Hash(text))
	}
	distinct = texts[:0]
	for index, text := range texts {
		tag := indexes[index]
		for probe := tag; ; probe++ {
			current := &slots[probe&slotMask]
			if current.indexPlusOne == 0 {
				distinct = append(distinct, text)
				*current = slot{tag: tag, indexPlusOne: uint32(len(distinct))}
			} else if current.tag != tag || !bytes.Equal(distinct[current.indexPlusOne-1], text) {
				continue
			}
			indexes[index] = current.indexPlusOne - 1
			break
		}
	}
	return distinct, indexes
}

// sortBySuffix sorts items by their texts, which are distinct and equal in the first depth bytes.
func sortBySuffix(sorter *radix.Sorter, items []radix.Item, texts [][]byte, depth int) {
	for index := range items {
		items[index].Key = readSortKey(texts[items[index].Index][depth:])
	}
	sorter.Sort(items)
	for start := 0; start < len(items); {
		end := start + 1
		for end < len(items) && items[end].Key == items[start].Key {
			end++
		}
		if end-start > 1 {
			sortBySuffix(sorter, items[start:end], texts, depth+sortKeyBytes)
		}
		start = end
	}
}

const sortKeyBytes = 7

// readSortKey returns the first sortKeyBytes bytes of text, followed by its length
// up to 8. Distinct texts with equal keys are therefore longer than sortKeyBytes.
func readSortKey(text []byte) uint64 {
	if len(text) > sortKeyBytes {
		return binary.BigEndian.Uint64(text)&^0xff | 8
	}
	var padded [8]byte
	copy(padded[:], text)
	return binary.BigEndian.Uint64(padded[:]) | uint64(len(text))
}

// translate replaces each of indexes with its element of table.
func translate(indexes, table []uint32) {
	for position, index := range indexes {
		indexes[position] = table[index]
	}
}
