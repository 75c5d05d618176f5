package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// textSet numbers distinct texts in order of arrival.
type textSet struct {
	// slots is an open-addressing table of (hash, 1 + index in texts), at most half full.
	slots []radix.Item
	texts [][]byte
}

// addRows adds the texts of vector in [start, start+len(indexes)), and sets indexes to their numbers.
func (s *textSet) addRows(vector *batch.Vector, start int, indexes []uint32) {
	// Hashing in a loop of its own lets the table's cache misses overlap.
	var hashes [64]uint64
	for len(indexes) > 0 {
		count := min(len(indexes), len(hashes))
		for offset := range count {
			hashes[offset] = xxh3.Hash(vector.GetText(start + offset))
		}
		if len(s.texts)+count > cap(s.texts) {
			s.texts = slices.Grow(s.texts, len(s.texts)+count) // append alone would copy five times as much.
		}
		for offset, hash := range hashes[:count] {
			indexes[offset] = s.addText(vector.GetText(start+offset), hash)
		}
		start, indexes = start+count, indexes[count:]
	}
}

func (s *textSet) addText(text []byte, hash uint64) uint32 {
	for probe, _ := bits.Mul64(hash, uint64(len(s.slots))); ; probe = (probe + 1) % uint64(len(s.slots)) {
		slot := &s.slots[probe]
		if slot.Index == 0 {
			s.texts = append(s.texts, text)
			slot.Key, slot.Index = hash, uint32(len(s.texts))
			return slot.Index - 1
		}
		if slot.Key == hash && bytes.Equal(s.texts[slot.Index-1], text) {
			return slot.Index - 1
		}
	}
}

// sortTexts appends the distinct texts to dictionary in ascending order, and returns the ordinal of each.
func (w workspace) sortTexts(texts [][]byte, dictionary *textWriter) []uint32 {
	items, size := w.getItems()[:len(texts)], 0
	for index, text := range texts {
		items[index].Index = uint32(index)
		size += len(text)
	}
	w.sortBySuffix(items, texts, 0)
	dictionary.grow(len(texts), size/2)
	ordinals := make([]uint32, len(texts))
	for ordinal, item := range items {
		ordinals[item.Index] = uint32(ordinal)
		dictionary.addText(texts[item.Index])
	}
	return ordinals
}

// sortBySuffix sorts items by their texts, which are distinct and equal in the first depth bytes.
func (w workspace) sortBySuffix(items []radix.Item, texts [][]byte, depth int) {
	for index := range items {
		items[index].Key = readSortKey(texts[items[index].Index][depth:])
	}
	w.sortItems(items)
	for start, end := 0, 0; start < len(items); start = end {
		for end = start + 1; end < len(items) && items[end].Key == items[start].Key; {
			end++
		}
		if end-start > 1 {
			w.sortBySuffix(items[start:end], texts, depth+sortKeyBytes)
		}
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
