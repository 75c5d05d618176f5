package bitpack

import (
	"iter"
	"math/bits"
	"slices"
)

// Set is a set of values: bit v%64 of word v/64 is set if it contains v.
type Set []uint64

// CountSetWords returns the length of a Set for the values in [0, valueLimit), in whole blocks.
func CountSetWords(valueLimit int) int { return CountBlocks(valueLimit) * len(Mask{}) }

// Add adds value.
func (s Set) Add(value uint32) { s[value/64] |= 1 << (value % 64) }

// AddRange adds the values of bounds.
func (s Set) AddRange(bounds Range) {
	for value := bounds.Min; value <= bounds.Max; value = value | 63 + 1 {
		s[value/64] |= (1<<min(bounds.Max-value+1, 64) - 1) << (value % 64)
	}
}

// GetBit returns 1 if the set contains value, and otherwise 0.
func (s Set) GetBit(value uint32) uint64 { return s[value/64] >> (value % 64) & 1 }

// ScanValues yields the values of the set in ascending order.
func (s Set) ScanValues() iter.Seq[int] {
	return func(yield func(int) bool) {
		for word, remaining := range s {
			for ; remaining != 0; remaining &= remaining - 1 {
				if !yield(word*64 + bits.TrailingZeros64(remaining)) {
					return
				}
			}
		}
	}
}

// AppendValues appends the values of the set in ascending order, modulo 1<<16.
func (s Set) AppendValues(values []uint16) []uint16 {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	values = slices.Grow(values, count+paddingBytes/2)
	listValues(s, values[len(values):cap(values)])
	return values[:len(values)+count]
}

// MatchSet clears the bits of mask whose values in the block are not in set.
// The set must have a bit for the block's maximum.
func (a *Array) MatchSet(blockIndex int, set Set, mask *Mask) {
	block := a.Blocks[blockIndex]
	_ = set[block.Max/64] // The AVX2 kernel checks no bounds.
	matchSet(a.getBits(block), block.getWidth(), block.Min, set, mask)
}
