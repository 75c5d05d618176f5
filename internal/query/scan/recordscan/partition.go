package recordscan

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/records"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// partitionCandidate is a candidate with the number of its partition.
type partitionCandidate struct {
	candidate
	partition uint32
}

// partitionSorter keeps the first limit rows of each partition of one segment. Its recordSorter has the keys that order a partition.
type partitionSorter struct {
	*recordSorter
	limit      int
	candidates []partitionCandidate
	keptCount  int
	// lastRows has the last kept row of each partition that has limit rows, which another must precede to matter.
	lastRows []candidate
	isFull   []bool
}

// findPartitionRows returns, ascending, the indexes of the first list.Limit rows of each partition.
func findPartitionRows(ctx context.Context, rows *rowfilter.Selection, list *records.List) ([]uint32, error) {
	var keys []plan.GroupKey
	for _, key := range list.Order[:list.PartitionKeyCount] {
		keys = append(keys, plan.GroupKey{Column: key.Column})
	}
	partitions, err := grouping.NewNumbering(rows, keys, list.GetMaxCount())
	if err != nil {
		return nil, err
	}
	// The last key of the partition does not affect the order, and stands in if there is no other.
	s := &partitionSorter{recordSorter: newRecordSorter(rows, list.Order[min(len(keys), len(list.Order)-1):]), limit: list.Limit}
	s.lastRows, s.isFull = make([]candidate, partitions.GroupLimit), make([]bool, partitions.GroupLimit)
	current := &grouping.BlockRows{SegmentRowCount: rows.Segment.CountRows()}
	for current.Block, current.Mask = range rows.ScanBlocksUntilDone(ctx) {
		numbers := partitions.NumberEachRow(current)
		if partitions.HasOverflowed || s.keptCount > list.GetMaxCount() {
			return nil, list.NewCountError()
		}
		s.addBlock(current, numbers)
	}
	s.truncate()
	indexes := make([]uint32, len(s.candidates))
	for position, chosen := range s.candidates {
		indexes[position] = chosen.row
	}
	slices.Sort(indexes)
	return indexes, ctx.Err()
}

func (s *partitionSorter) addBlock(rows *grouping.BlockRows, partitions []uint32) {
	key := &s.keys[0]
	codes, index := rows.ReadCodes(key.column), 0
	for wordIndex, word := range rows.Mask {
		for ; word != 0; word, index = word&(word-1), index+1 {
			partition, position := partitions[index], key.getPosition(codes[index])
			if s.isFull[partition] && position > s.lastRows[partition].position {
				continue
			}
			next := candidate{position, uint32(rows.Block*bitpack.BlockSize + 64*wordIndex + bits.TrailingZeros64(word))}
			if !s.isFull[partition] || s.compareCandidates(next, s.lastRows[partition]) < 0 {
				s.candidates = append(s.candidates, partitionCandidate{next, partition})
			}
		}
	}
	if len(s.candidates) > 2*s.keptCount+bitpack.BlockSize {
		s.truncate()
	}
}

func (s *partitionSorter) truncate() {
	slices.SortFunc(s.candidates, func(a, b partitionCandidate) int {
		if a.partition != b.partition {
			return cmp.Compare(a.partition, b.partition)
		}
		return s.compareCandidates(a.candidate, b.candidate)
	})
	kept, rank := s.candidates[:0], 0
	for _, next := range s.candidates {
		if rank++; len(kept) == 0 || kept[len(kept)-1].partition != next.partition {
			rank = 1
		}
		if rank <= s.limit {
			kept, s.lastRows[next.partition], s.isFull[next.partition] = append(kept, next), next.candidate, rank == s.limit
		}
	}
	s.candidates, s.keptCount = kept, len(kept)
}
