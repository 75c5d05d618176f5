package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// valuesPerYield values of a dictionary take about a millisecond to write.
const valuesPerYield = 8192

// offerCore lets a query run within a step that cannot stop halfway. The next step notices if ctx has ended.
func offerCore(ctx context.Context) { _ = cpu.Yield(ctx) }

// prefetchCount texts are touched in a loop of their own before they are used. The
// loads of such a loop do not depend on each other, so their cache misses overlap.
const prefetchCount = 64

// textSet numbers distinct texts in order of arrival.
type textSet struct {
	// slots is an open-addressing table of 1<<slotBits elements, at most half full. An element is 0,
	// or the inverse of the Digest of a hash and an index in texts.
	slots    []Digest
	slotBits int
	texts    []hashedText
}

type hashedText struct {
	text []byte
	hash keyhash.Hash
}

// addRows adds the texts of vector in [start, start+len(indexes)), and sets indexes to their numbers.
func (s *textSet) addRows(ctx context.Context, vector *batch.Vector, start int, indexes []uint32) {
	var buffer [prefetchCount]keyhash.Hash
	for len(indexes) > 0 {
		hashes, touched := buffer[:min(len(indexes), prefetchCount)], Digest(0)
		s.reserve(len(hashes))
		if len(indexes)%valuesPerYield < prefetchCount {
			offerCore(ctx)
		}
		for offset := range hashes {
			hashes[offset] = keyhash.Hasher{}.HashText(vector.GetText(start + offset))
		}
		for _, hash := range hashes {
			touched ^= s.slots[s.findFirstSlot(hash)]
		}
		runtime.KeepAlive(touched)
		for offset, hash := range hashes {
			indexes[offset] = s.addText(vector.GetText(start+offset), hash)
		}
		start, indexes = start+len(hashes), indexes[len(hashes):]
	}
}

// reserve makes room for count more texts.
func (s *textSet) reserve(count int) {
	if len(s.texts)+count > cap(s.texts) {
		s.texts = slices.Grow(s.texts, max(count, len(s.texts)))
	}
	if 2*(len(s.texts)+count) <= len(s.slots) {
		return
	}
	previous := s.slots
	s.slotBits = bits.Len(uint(2*(len(s.texts)+count) - 1))
	s.slots = make([]Digest, 1<<s.slotBits)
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
	return int(hash >> (uint(keyhash.Bits-s.slotBits) & 63))
}

func (s *textSet) addText(text []byte, hash keyhash.Hash) uint32 {
	for probe := s.findFirstSlot(hash); ; probe = (probe + 1) & (len(s.slots) - 1) {
		slot := &s.slots[probe]
		if *slot == 0 {
			*slot, s.texts = ^NewDigest(hash, uint32(len(s.texts))), append(s.texts, hashedText{text, hash})
			return uint32(len(s.texts) - 1)
		}
		if stored := ^*slot; stored.GetHash() == hash && bytes.Equal(s.texts[stored.GetCode()].text, text) {
			return stored.GetCode()
		}
	}
}

// writeSorted adds the texts to column in ascending order, and returns the code of each. It empties the set.
func (s *textSet) writeSorted(ctx context.Context, column *draftColumn) []uint32 {
	texts := s.texts
	*s = textSet{}
	items, codes := sortTexts(ctx, texts), make([]uint32, len(texts))
	column.beginTexts(ctx, len(texts))
	var buffer [prefetchCount]hashedText
	for group := range slices.Chunk(items, prefetchCount) {
		if column.distinctCount%valuesPerYield == 0 && cpu.Yield(ctx) != nil {
			return nil
		}
		for offset, item := range group {
			buffer[offset], codes[item.Index] = texts[item.Index], column.distinctCount+uint32(offset)
		}
		touchTexts(buffer[:len(group)])
		for _, sorted := range buffer[:len(group)] {
			column.addText(sorted.text, sorted.hash)
		}
	}
	return codes
}

func touchTexts(texts []hashedText) {
	var touched byte
	for _, current := range texts {
		if text := current.text; len(text) > 0 {
			touched ^= text[0] ^ text[len(text)/2] ^ text[len(text)-1]
		}
	}
	runtime.KeepAlive(touched)
}

// sortTexts returns the indexes of distinct texts in their ascending order.
func sortTexts(ctx context.Context, texts []hashedText) []radix.Item {
	items := make([]radix.Item, len(texts))
	for index := range items {
		items[index].Index = uint32(index)
	}
	sortBySuffix(ctx, items, make([]radix.Item, len(items)), texts, 0)
	return items
}

// sortBySuffix sorts items by their texts, which are distinct and equal in the first depth bytes.
func sortBySuffix(ctx context.Context, items, buffer []radix.Item, texts []hashedText, depth int) {
	for index := range items {
		items[index].Key = readSortKey(texts[items[index].Index].text[depth:])
	}
	// Most calls sort a few items, which takes less time than a yield.
	const minYieldingItemCount = 32
	if len(items) >= minYieldingItemCount {
		offerCore(ctx)
	}
	radix.Sort(items, buffer[:len(items)])
	for start, end := 0, 0; start < len(items); start = end {
		for end = start + 1; end < len(items) && items[end].Key == items[start].Key; {
			end++
		}
		if end-start > 1 {
			sortBySuffix(ctx, items[start:end], buffer, texts, depth+sortKeyBytes)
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
