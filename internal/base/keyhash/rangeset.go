package keyhash

import (
	"math/bits"
	"slices"
	"sort"
)

// RangeSet tests whether hashes lie in some ranges. It rejects most others without a search.
type RangeSet struct {
	ranges []Range
	// prefixes has bit (hash-first)>>shift set for every hash in ranges.
	prefixes []uint64
	// firstRanges[i] is the index of the first range that has a prefix in prefixes[i], if any has.
	firstRanges []uint32
	first       Hash
	shift       uint8
}

// NewRangeSet returns the set of the ascending, disjoint ranges. It refers to them.
func NewRangeSet(ranges []Range) RangeSet {
	if len(ranges) == 0 {
		return RangeSet{}
	}
	// About 64 bits per range let few other hashes pass, and the limit keeps them in the second-level cache.
	const maxPrefixBits = 22
	prefixBits := min(bits.Len(uint(len(ranges)))+6, maxPrefixBits)
	s := RangeSet{ranges: ranges, prefixes: make([]uint64, 1<<prefixBits/64), firstRanges: make([]uint32, 1<<prefixBits/64), first: ranges[0].Start}
	s.shift = uint8(max(bits.Len64(uint64(ranges[len(ranges)-1].End-s.first))-prefixBits, 0))
	for index, hashes := range slices.Backward(ranges) {
		for prefix := s.getPrefix(hashes.Start); hashes.Start < hashes.End && prefix <= s.getPrefix(hashes.End-1); prefix++ {
			s.prefixes[prefix/64] |= 1 << (prefix % 64)
			s.firstRanges[prefix/64] = uint32(index)
		}
	}
	return s
}

func (s *RangeSet) getPrefix(hash Hash) uint64 { return uint64(hash-s.first) >> (s.shift & 63) }

// Contains reports whether hash lies in one of the ranges.
func (s *RangeSet) Contains(hash Hash) bool {
	if !s.MayContain(hash) {
		return false
	}
	// A word has about one range, unless the ranges are far from uniform.
	const maxStepCount = 4
	ranges := s.ranges[s.firstRanges[s.getPrefix(hash)/64]:]
	for _, hashes := range ranges[:min(len(ranges), maxStepCount)] {
		if hashes.End > hash {
			return hashes.Start <= hash
		}
	}
	return IsInRanges(ranges, hash)
}

// FindIndex returns the index of the range that contains hash. There must be one.
func (s *RangeSet) FindIndex(hash Hash) int {
	first := int(s.firstRanges[s.getPrefix(hash)/64])
	if s.ranges[first].End > hash {
		return first
	}
	end := first + 2
	for end < len(s.ranges) && s.ranges[end-1].End <= hash {
		end += end - first
	}
	window := s.ranges[first:min(end, len(s.ranges))]
	return first + sort.Search(len(window), func(offset int) bool { return window[offset].End > hash })
}

// MayContain is true for every hash in the ranges, and for few others. Unlike Contains, it can be inlined.
func (s *RangeSet) MayContain(hash Hash) bool {
	prefix := s.getPrefix(hash)
	return prefix/64 < uint64(len(s.prefixes)) && s.prefixes[prefix/64]>>(prefix%64)&1 != 0
}

// IsInRanges reports whether hash lies in one of the ascending, disjoint ranges.
func IsInRanges(ranges []Range, hash Hash) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > hash })
	return index < len(ranges) && ranges[index].Start <= hash
}
