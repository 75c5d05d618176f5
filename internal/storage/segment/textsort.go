package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// valuesPerYield values of a dictionary take about a millisecond to write.
const valuesPerYield = 8192

// textSet numbers distinct texts in order of arrival.
type textSet struct {
	// slots is an open-addressing table of 1<<slotBits elements, at most half full. An element is 0,
	// or the inverse of the Digest of a hash and an index in texts.
	slots    []Digest
	slotBits int
	texts    [][]byte
	hashes   []keyhash.Hash
}

// addRows adds the texts of vector in [start, start+len(indexes)), and sets indexes to their numbers.
func (s *textSet) addRows(vector *batch.Vector, start int, indexes []uint32) {
	// Hashing in a loop of its own lets the table's cache misses overlap.
	var hashes [64]keyhash.Hash
	for len(indexes) > 0 {
		count := min(len(indexes), len(hashes))
		for offset := range count {
			hashes[offset] = keyhash.Hasher{}.HashText(vector.GetText(start + offset))
		}
		s.reserve(count)
		for offset, hash := range hashes[:count] {
			indexes[offset] = s.addText(vector.GetText(start+offset), hash)
		}
		start, indexes = start+count, indexes[count:]
	}
}

func (s *textSet) reserve(count int) {
	if 2*(len(s.texts)+count) <= len(s.slots) {
		return
	}
	for 2*(len(s.texts)+count) > 1<<s.slotBits {
		s.slotBits++
	}
	previous := s.slots
	s.slots = make([]Digest, 1<<s.slotBits)
	s.texts, s.hashes = slices.Grow(s.texts, len(s.slots)/2-len(s.texts)), slices.Grow(s.hashes, len(s.slots)/2-len(s.hashes))
	// The top bits of a hash choose its slot, so this writes the new table from front to back.
	for _, slot := range previous {
		if slot != 0 {
			probe := s.findFirstSlot((^slot).GetHash())
			for s.slots[probe] != 0 {
				probe = (probe + 1) & (len(s.slots) - 1)
			}
			s.slots[probe] = slot
		}
	}
}

func (s *textSet) findFirstSlot(hash keyhash.Hash) int {
	return int(hash >> (keyhash.Bits - s.slotBits))
}

func (s *textSet) addText(text []byte, hash keyhash.Hash) uint32 {
	for probe := s.findFirstSlot(hash); ; probe = (probe + 1) & (len(s.slots) - 1) {
		slot := &s.slots[probe]
		if *slot == 0 {
			*slot, s.texts, s.hashes = ^NewDigest(hash, uint32(len(s.texts))), append(s.texts, text), append(s.hashes, hash)
			return uint32(len(s.texts) - 1)
		}
		if stored := ^*slot; stored.GetHash() == hash && bytes.Equal(s.texts[stored.GetCode()], text) {
			return stored.GetCode()
		}
	}
}

// writeSorted adds the texts to column in ascending order, and returns the code of each. It empties the set.
func (s *textSet) writeSorted(ctx context.Context, column *draftColumn) []uint32 {
	texts, hashes := s.texts, s.hashes
	*s = textSet{}
	items := make([]radix.Item, len(texts))
	for index := range items {
		items[index].Index = uint32(index)
	}
	sortBySuffix(items, make([]radix.Item, len(items)), texts, 0)
	codes := make([]uint32, len(texts))
	column.beginTexts(len(texts))
	for code, item := range items {
		if code%valuesPerYield == 0 && cpu.Yield(ctx) != nil {
			return nil
		}
		codes[item.Index] = uint32(code)
		column.addText(texts[item.Index], hashes[item.Index])
	}
	return codes
}

// sortBySuffix sorts items by their texts, which are distinct and equal in the first depth bytes.
func sortBySuffix(items, buffer []radix.Item, texts [][]byte, depth int) {
	for index := range items {
		items[index].Key = readSortKey(texts[items[index].Index][depth:])
	}
	radix.Sort(items, buffer[:len(items)])
	for start, end := 0, 0; start < len(items); start = end {
		for end = start + 1; end < len(items) && items[end].Key == items[start].Key; {
			end++
		}
		if end-start > 1 {
			sortBySuffix(items[start:end], buffer, texts, depth+sortKeyBytes)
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
