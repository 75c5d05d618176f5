package scan

import (
	"context"
	"iter"
	"math/bits"

	"github.com/shardstat/shardstat/internal/bitpack"
	"github.com/shardstat/shardstat/internal/segment"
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

// scanMatches is scanBlocksUntilDone for the rows whose code in column is in the set.
func (s *rankedSet) scanMatches(ctx context.Context, rows *selection, column *segment.Column) iter.Seq2[int, *bitpack.Mask] {
	return func(yield func(int, *bitpack.Mask) bool) {
		var matches bitpack.Mask
		for block, mask := range rows.scanBlocksUntilDone(ctx) {
			matches = *mask
			if column.Codes.MatchSet(block, s.codes, &matches); !matches.IsEmpty() && !yield(block, &matches) {
				return
			}
		}
	}
}

func (s *rankedSet) release() {
	putBuffer(s.codes)
	putBuffer(s.ranks)
}
