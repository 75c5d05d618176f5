package rankscan

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rankIndex converts between codes and ranks among the selected values of one segment.
type rankIndex interface {
	CountRowsBelow(code int) int
	FindCodeAtRank(rank int) int
}

// sortedCodes is the rankIndex of few rows: the code of each, in ascending order.
type sortedCodes []uint32

// newSortedCodes recycles codes, which are a pooled buffer with codes of column.
func newSortedCodes(codes []uint32, column *segment.Column) sortedCodes {
	defer bufferpool.Put(codes)
	return sortCodes(codes, column.GetNullCode())
}

// sortCodes returns a sorted copy of codes, which are at most maxCode. It overwrites codes.
func sortCodes(codes []uint32, maxCode uint32) []uint32 {
	const minRadixCount, passCount = 256, 3
	sorted := slices.Clone(codes)
	if len(codes) < minRadixCount {
		slices.Sort(sorted)
		return sorted
	}
	// An odd number of passes ends in sorted.
	source, target, digitBits := codes, sorted, (bits.Len32(maxCode)+passCount-1)/passCount
	offsets, digitMask := make([]uint32, 1<<digitBits), uint32(1)<<digitBits-1
	for pass := range passCount {
		shift, total := uint(pass*digitBits)&31, uint32(0)
		clear(offsets)
		for _, code := range source {
			offsets[code>>shift&digitMask]++
		}
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, code := range source {
			offset := &offsets[code>>shift&digitMask]
			target[*offset] = code
			*offset++
		}
		source, target = target, source
	}
	return sorted
}

func (s sortedCodes) CountRowsBelow(code int) int {
	count, _ := slices.BinarySearch(s, uint32(code))
	return count
}

func (s sortedCodes) FindCodeAtRank(rank int) int { return int(s[rank]) }

// storedIndex is the rankIndex of the rows of base that have an allowed code, except for a few rejected ones.
type storedIndex struct {
	base     rankIndex
	allowed  rowfilter.CodeInterval
	rejected sortedCodes
	// skippedCount is the number of rows of base below allowed, whether rejected or not.
	skippedCount int
}

func newStoredIndex(base rankIndex, allowed rowfilter.CodeInterval, rejected sortedCodes) *storedIndex {
	rejected = rejected[rejected.CountRowsBelow(allowed.Start):rejected.CountRowsBelow(allowed.End)]
	return &storedIndex{base: base, allowed: allowed, rejected: rejected, skippedCount: base.CountRowsBelow(allowed.Start)}
}

// newSequentialIndex returns index in a form for many calls with ascending codes, by one goroutine.
func newSequentialIndex(index rankIndex) rankIndex {
	switch typed := index.(type) {
	case *segment.Column:
		return typed.NewRankCursor()
	case *storedIndex:
		sequential := *typed
		sequential.base = newSequentialIndex(typed.base)
		return &sequential
	}
	return index
}

func (s *storedIndex) CountRowsBelow(code int) int {
	code = min(max(code, s.allowed.Start), s.allowed.End)
	return s.base.CountRowsBelow(code) - s.skippedCount - s.rejected.CountRowsBelow(code)
}

// FindCodeAtRank orders the rejected rows of a code before its selected ones, and counts those that precede the answer.
//
// Each step skips the rejected rows up to the previous step's code, and never passes the answer. Rejected rows are
// rare, so a few steps on neighbouring pages reach it. If they are concentrated there, a binary search takes over.
func (s *storedIndex) FindCodeAtRank(rank int) int {
	const maxStepCount = 6
	rejectedCount := 0
	for range maxStepCount {
		code := s.base.FindCodeAtRank(s.skippedCount + rank + rejectedCount)
		addedCount := s.rejected[rejectedCount:].CountRowsBelow(code + 1)
		if addedCount == 0 {
			return code
		}
		rejectedCount += addedCount
	}
	remaining := s.rejected[rejectedCount:]
	rejectedCount += sort.Search(len(remaining), func(index int) bool { return s.CountRowsBelow(int(remaining[index])) > rank })
	return s.base.FindCodeAtRank(s.skippedCount + rank + rejectedCount)
}

// histogram is the rankIndex of any selection, for a range of codes. Nothing is sorted, because codes are dense.
type histogram struct {
	codes rowfilter.CodeInterval
	// rowsBelow[i] is the number of selected rows whose code is below codes.start+i.
	// len(rowsBelow) == codes.end - codes.start + 1.
	rowsBelow []uint32
}

// extractCodes returns, in buffer, the selected codes of page that addCodes needs, and the number of smaller ones.
// isDense states that many rows are likely to be in the range.
func (h *histogram) extractCodes(page *bitpack.Array, masks []bitpack.Mask, buffer []uint32, isDense bool) (codes []uint32, belowCount int) {
	if h.codes.End == 0 {
		return nil, 0
	}
	// A bitpack.Range cannot be empty, so the bounds also take in the code before the range.
	bounds, extract := bitpack.Range{Min: uint32(max(h.codes.Start-1, 0)), Max: uint32(h.codes.End - 1)}, (*bitpack.Array).ExtractFewBlocks
	if isDense {
		extract = (*bitpack.Array).ExtractBlocks
	}
	count, belowCount := extract(page, bounds, masks, buffer)
	return buffer[:count], belowCount
}

// addCodes adds the rows below the range to rowsBelow[0], and those with code start+i to rowsBelow[i+1].
func (h *histogram) addCodes(codes []uint32, belowCount int) {
	first, counts := h.codes.Start-1, h.rowsBelow
	counts[0] += uint32(belowCount)
	for _, code := range codes {
		counts[int(code)-first]++
	}
}

// accumulateCounts follows the last call of addCodes.
func (h *histogram) accumulateCounts() {
	for index := 1; index < len(h.rowsBelow); index++ {
		h.rowsBelow[index] += h.rowsBelow[index-1]
	}
}

func (h *histogram) CountRowsBelow(code int) int { return int(h.rowsBelow[code-h.codes.Start]) }

func (h *histogram) FindCodeAtRank(rank int) int {
	index, _ := slices.BinarySearch(h.rowsBelow, uint32(rank)+1)
	return h.codes.Start + index - 1
}

// complementIndex is the rankIndex of the rows that a histogram has not counted, for the same range of codes.
type complementIndex struct {
	column   *segment.Column
	rejected *histogram
}

func (c complementIndex) CountRowsBelow(code int) int {
	return c.column.CountRowsBelow(code) - c.rejected.CountRowsBelow(code)
}

func (c complementIndex) FindCodeAtRank(rank int) int {
	codes := c.rejected.codes
	return codes.Start + sort.Search(codes.End-codes.Start, func(offset int) bool { return c.CountRowsBelow(codes.Start+offset+1) > rank })
}
