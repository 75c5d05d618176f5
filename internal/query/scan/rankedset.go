package scan

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rankedSet numbers scattered codes of one column from 0, so that their totals fit a small array.
type rankedSet struct {
	codes bitpack.Set
	// ranks[i] is the number of codes in codes[:i].
	ranks []uint32
}

func newRankedSet(column *segment.Column, addCodes func(bitpack.Set)) rankedSet {
	wordCount := bitpack.CountSetWords(column.DistinctCount + 1)
	s := rankedSet{codes: getZeroedBuffer[uint64](wordCount), ranks: getBuffer[uint32](wordCount)}
	addCodes(s.codes)
	rank := 0
	for _, word := range s.codes {
		s.ranks, rank = append(s.ranks, uint32(rank)), rank+bits.OnesCount64(word)
	}
	return s
}

// getRank returns the number of the set's codes below code.
func (s *rankedSet) getRank(code uint32) int {
	return int(s.ranks[code/64]) + bits.OnesCount64(s.codes[code/64]&(1<<(code%64)-1))
}

func (s *rankedSet) release() {
	putBuffer(s.codes)
	putBuffer(s.ranks)
}
