package reference

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// firstSplitBits splits a search's positions in the first pass, when no total is known.
	firstSplitBits = 12
	// A later pass spreads at least 2^spareSplitBits parts over its buckets, since more parts save passes.
	spareSplitBits = 14
	// maxSplitBits bounds the parts of one search and pass.
	maxSplitBits = 26
	// A bucket is listed once the keys that merely share it with a heavy one have at most listedRecordCount records.
	listedRecordCount = 256
)

// rivalSearch decides which buckets of a Search need another pass.
type rivalSearch struct {
	column *workload.Column
	// leaders holds the last claimed key of each partition, which every other key must rank after.
	leaders []leader
	// totals holds the total of all other keys in each partition, from the first pass.
	totals []uint64
	// cost estimates the counters and keys of the next pass.
	cost int
}

type leader struct {
	code  int64
	total uint64
}

func (v *verification) startSearches() {
	query := &v.request.Query
	for index, aggregate := range query.Aggregates {
		if aggregate.Function == workload.Mode {
			v.startSearch(index, v.dataset.GetColumn(aggregate.Column), len(v.request.Groups))
		} else if index == 0 && query.Limit > 0 {
			v.startSearch(index, v.dataset.GetColumn(query.GroupBy[len(query.GroupBy)-1].Column), len(listPartitions(query, v.request.Groups)))
		}
	}
}

func (v *verification) startSearch(aggregate int, column *workload.Column, partitionCount int) {
	partitionBits := bits.Len(uint(max(partitionCount, 1) - 1))
	everything := Bucket{SizeBits: 64, SplitBits: uint8(max(firstSplitBits, partitionBits))}
	v.request.Searches = append(v.request.Searches, Search{aggregate, partitionCount, partitionBits, []Bucket{everything}})
	v.searches = append(v.searches, &rivalSearch{column: column, cost: 1 << everything.SplitBits})
}

// setLeaders takes the first tally, whose groups are known to match the claims.
func (v *verification) setLeaders(tally *Tally) error {
	for index, search := range v.searches {
		aggregate := v.request.Searches[index].Aggregate
		if v.request.Query.Aggregates[aggregate].Function != workload.Mode {
			if err := v.setLimitLeaders(search, tally.Searches[index].RecordCounts); err != nil {
				return err
			}
			continue
		}
		for row, group := range tally.Groups {
			search.leaders = append(search.leaders, leader{v.request.Claims[row][aggregate], group.Cells[aggregate].Equal})
		}
	}
	return nil
}

func (v *verification) setLimitLeaders(search *rivalSearch, otherRecordCounts []uint64) error {
	query, groups, rowCount := &v.request.Query, v.request.Groups, 0
	for row, group := range groups {
		if rowCount++; row+1 < len(groups) && getPartition(query, groups[row+1]) == getPartition(query, group) {
			continue
		}
		if rowCount > query.Limit || rowCount < query.Limit && otherRecordCounts[len(search.leaders)] > 0 {
			return fmt.Errorf("row %d is number %d of its ranking and the last, expected %d rows", row, rowCount, query.Limit)
		}
		search.leaders, rowCount = append(search.leaders, leader{group[len(query.GroupBy)-1], uint64(v.request.Claims[row][0])}), 0
	}
	return nil
}

// applyTally fails if a listed key is a rival, and replaces search.Buckets by the parts that could hold one.
func (s *rivalSearch) applyTally(search *Search, tally *SearchTally) error {
	for key, total := range tally.KeyTotals {
		if last := s.leaders[key.Partition]; total > last.total || total == last.total && compareValues(s.column, key.Code, last.code) < 0 {
			return fmt.Errorf("%s with a total of %d ranks before %s with %d",
				s.column.FormatValue(key.Code), total, s.column.FormatValue(last.code), last.total)
		}
	}
	isFirstPass := s.totals == nil
	if isFirstPass {
		s.totals = make([]uint64, search.PartitionCount)
	}
	var suspects []Bucket
	var suspectTotals []uint64
	partTotals := tally.PartTotals
	for _, bucket := range search.Buckets {
		if bucket.IsListed {
			continue
		}
		for index, total := range partTotals[:1<<bucket.SplitBits] {
			part := Bucket{SizeBits: bucket.SizeBits - bucket.SplitBits}
			part.Start = bucket.Start + uint64(index)<<part.SizeBits
			partition := search.getPartition(part)
			if partition >= search.PartitionCount || tally.RecordCounts[partition] == 0 {
				continue
			}
			if isFirstPass {
				s.totals[partition] += total
			}
			if total >= s.leaders[partition].total {
				suspects, suspectTotals = append(suspects, part), append(suspectTotals, total)
			}
		}
		partTotals = partTotals[1<<bucket.SplitBits:]
	}
	search.Buckets, s.cost = suspects, 0
	for index, total := range suspectTotals {
		s.planBucket(search, &suspects[index], total, tally.RecordCounts)
	}
	return nil
}

func (s *Search) getPartition(bucket Bucket) int { return int(bucket.Start >> (64 - s.PartitionBits)) }

// planBucket splits bucket so that its parts have about a quarter of the leader's total, or lists it if that is no larger.
func (s *rivalSearch) planBucket(search *Search, bucket *Bucket, total uint64, recordCounts []uint64) {
	partition := search.getPartition(*bucket)
	partitionRecords := float64(recordCounts[partition])
	typicalRecords := math.Ldexp(partitionRecords, int(bucket.SizeBits)+search.PartitionBits-64)
	bucketRecords := partitionRecords * float64(total) / float64(max(1, s.totals[partition]))
	partCount := 4 * float64(total) / float64(max(1, s.leaders[partition].total))
	if bucket.IsListed = typicalRecords <= listedRecordCount || partCount >= bucketRecords/4; bucket.IsListed {
		s.cost += 1 + 4*int(typicalRecords) // A listed key takes the memory of several counters.
		return
	}
	bucketCountBits := bits.Len(uint(len(search.Buckets) - 1))
	splitBits := max(bits.Len64(uint64(partCount)), spareSplitBits-bucketCountBits, 4)
	bucket.SplitBits = uint8(min(splitBits, max(1, maxSplitBits-bucketCountBits), int(bucket.SizeBits)))
	s.cost += 1 << bucket.SplitBits
}
