package segment

import (
	"iter"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// FindOrdinal returns the number of distinct values below key, and whether the column contains key.
func (c *Column) FindOrdinal(key value.Key) (ordinal int, found bool) {
	switch {
	case c.DistinctCount == 0:
		return 0, false
	case c.IsText():
		return c.texts.findText(string(key), c.DistinctCount)
	}
	number := key.Int()
	ordinal = sort.Search(c.DistinctCount, func(ordinal int) bool { return c.getNumberAt(ordinal) >= number })
	return ordinal, ordinal < c.DistinctCount && c.getNumberAt(ordinal) == number
}

func (c *Column) getNumberAt(ordinal int) int64 {
	if c.IsHashed() {
		return c.GetNumber(c.codesByOrdinal.Get(ordinal))
	}
	return c.numbers.Get(ordinal)
}

// GetKeyAt returns the value with the given ordinal. Ordinal 0 is the column's
// minimum, and DistinctCount-1 its maximum.
func (c *Column) GetKeyAt(ordinal int) value.Key {
	if c.IsText() {
		var buffer [256]byte
		return value.Key(c.texts.appendText(buffer[:0], ordinal))
	}
	return value.NewIntKey(c.getNumberAt(ordinal))
}

// CountRowsBelow returns the number of rows whose value has a smaller ordinal.
// ordinal is in [0, DistinctCount].
func (c *Column) CountRowsBelow(ordinal int) int {
	if ordinal == 0 {
		return 0
	}
	return ordinal + int(c.duplicatesBelow.Get(ordinal))
}

// FindOrdinalAtRank returns the ordinal of the value at a 0-based rank among the non-NULL rows.
func (c *Column) FindOrdinalAtRank(rank int) int {
	// A block's minimum is its first value, so the block headers alone narrow the search.
	blocks := c.duplicatesBelow.Blocks
	block := sort.Search(len(blocks), func(block int) bool { return block*bitpack.BlockSize+int(blocks[block].Min) > rank }) - 1
	first := block * bitpack.BlockSize
	return first + sort.Search(min(bitpack.BlockSize, c.DistinctCount-first), func(offset int) bool {
		return c.CountRowsBelow(first+offset+1) > rank
	})
}

// FindCode returns the code of the value with the given ordinal.
func (c *Column) FindCode(ordinal int) uint32 {
	switch {
	case !c.IsHashed():
		return uint32(ordinal)
	case !c.IsText():
		return c.codesByOrdinal.Get(ordinal)
	}
	var buffer [256]byte
	digest := computeTextDigest(c.texts.appendText(buffer[:0], ordinal), ordinal)
	for _, tier := range c.Tiers {
		if index, found := slices.BinarySearch(c.Digests[tier.Start:tier.End], digest); found {
			return tier.Start + uint32(index)
		}
	}
	panic("segment: text dictionary has no digest for one of its ordinals")
}

// MarkCodes adds to codes, which is empty, the code of every ordinal in ordinals.
func (c *Column) MarkCodes(ordinals []bitpack.Range, codes bitpack.Set) {
	if c.IsText() {
		c.markTextCodes(ordinals, codes)
		return
	}
	var buffer [bitpack.BlockSize]uint32
	for _, bounds := range ordinals {
		if !c.IsHashed() {
			codes.AddRange(bounds)
			continue
		}
		for first := bounds.Min &^ (bitpack.BlockSize - 1); first <= bounds.Max; first += bitpack.BlockSize {
			c.codesByOrdinal.Unpack(int(first/bitpack.BlockSize), buffer[:])
			for _, code := range buffer[max(bounds.Min, first)-first : min(bounds.Max-first+1, bitpack.BlockSize)] {
				codes.Add(code)
			}
		}
	}
}

func (c *Column) markTextCodes(ordinals []bitpack.Range, codes bitpack.Set) {
	if len(ordinals) == 1 {
		bitpack.MatchLowBits(c.Digests, ordinals[0], codes)
		return
	}
	members := make(bitpack.Set, len(codes))
	for _, bounds := range ordinals {
		members.AddRange(bounds)
	}
	for code, digest := range c.Digests {
		codes[code/64] |= members.GetBit(uint32(digest&ordinalMask)) << (code % 64)
	}
}

func computeTextDigest(text []byte, ordinal int) uint64 {
	return uint64(keyhash.Hasher{}.HashText(text))<<ordinalBits | uint64(ordinal)
}

// GetSortKey returns a number that orders the non-NULL codes of the column as their values.
// It is the ordinal, except for hashed numbers, which store no ordinal per code.
func (c *Column) GetSortKey(code uint32) int64 {
	switch {
	case !c.IsHashed():
		return int64(code)
	case c.IsText():
		return int64(c.GetTextOrdinal(code))
	}
	return c.GetNumber(code)
}

// GetKeyBySortKey returns the value that has a result of GetSortKey.
func (c *Column) GetKeyBySortKey(sortKey int64) value.Key {
	if c.IsHashed() && !c.IsText() {
		return value.NewIntKey(sortKey)
	}
	return c.GetKeyAt(int(sortKey))
}

// listOrdinals returns the ordinal of each code. The NULL code maps to itself.
func (c *Column) listOrdinals() []uint32 {
	ordinals := make([]uint32, c.DistinctCount+1)
	for code := range ordinals {
		ordinals[code] = uint32(code)
	}
	if c.IsText() {
		for code := range c.GetNullCode() {
			ordinals[code] = c.GetTextOrdinal(code)
		}
	} else if c.IsHashed() {
		for ordinal, code := range c.codesByOrdinal.AppendAll(nil, c.DistinctCount) {
			ordinals[code] = uint32(ordinal)
		}
	}
	return ordinals
}

// ScanTexts yields the ordinal and the bytes of each distinct value of a text
// column, in ascending order. The bytes are valid only during the iteration step.
func (c *Column) ScanTexts() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var text []byte
		encoded := c.texts.data
		for ordinal := range c.DistinctCount {
			text, encoded = decodeText(text, 0, encoded)
			if !yield(ordinal, text) {
				return
			}
		}
	}
}
