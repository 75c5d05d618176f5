package reference

import (
	"slices"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// accumulator computes the Tally of one Request. One goroutine at a time uses it.
type accumulator struct {
	request            *Request
	tally              *Tally
	groups, partitions *groupIndex
	searches           []searchAccumulator
	// notableHashes is nil unless the query ranks KeyColumn and does nothing else.
	notableHashes *hashSet
	// claimedRows holds, for each row being added, the index of its group or -1.
	claimedRows []int
}

type searchAccumulator struct {
	*Search
	tally   *SearchTally
	buckets *bucketIndex
	// firstParts holds, for each bucket, the index of its first part in tally.PartTotals.
	firstParts []int
}

// getPartition returns the partition of a Limit that group belongs to: its keys without the last.
func getPartition(query *workload.Query, group Group) Group {
	group[len(query.GroupBy)-1] = 0
	return group
}

// listPartitions returns the partitions of a Limit that have claimed rows, in order.
func listPartitions(query *workload.Query, groups []Group) (partitions []Group) {
	for _, group := range groups {
		partitions = append(partitions, getPartition(query, group))
	}
	return slices.Compact(partitions)
}

func newAccumulator(request *Request) *accumulator {
	a := &accumulator{request: request, groups: newGroupIndex(request.Groups), tally: &Tally{Searches: make([]SearchTally, len(request.Searches))}}
	if request.Query.Limit > 0 {
		a.partitions = newGroupIndex(listPartitions(&request.Query, request.Groups))
	}
	if request.CountsGroups {
		for range request.Groups {
			a.tally.Groups = append(a.tally.Groups, GroupTally{Cells: make([]Cell, len(request.Query.Aggregates))})
		}
	}
	for index := range request.Searches {
		search := searchAccumulator{Search: &request.Searches[index], tally: &a.tally.Searches[index]}
		partCount := 0
		for _, bucket := range search.Buckets {
			if search.firstParts = append(search.firstParts, partCount); !bucket.IsListed {
				partCount += 1 << bucket.SplitBits
			}
		}
		search.buckets = newBucketIndex(search.Buckets)
		*search.tally = SearchTally{make([]uint64, search.PartitionCount), make([]uint64, partCount), map[PartitionKey]uint64{}}
		a.searches = append(a.searches, search)
	}
	a.notableHashes = listNotableHashes(request)
	return a
}

func (a *accumulator) getGroup(records *workload.Records, row int32) (group Group) {
	for index := range a.request.Query.GroupBy {
		key := &a.request.Query.GroupBy[index]
		if group[index] = records[key.Column][row]; key.BucketWidth > 0 {
			group[index] -= (group[index] - key.BucketOffset) % key.BucketWidth
		}
	}
	return group
}

func (a *accumulator) addRows(records *workload.Records, rows []int32) {
	query := &a.request.Query
	a.claimedRows = slices.Grow(a.claimedRows[:0], len(rows))[:len(rows)]
	if len(query.GroupBy) > 0 { // Otherwise all stay 0.
		for index, row := range rows {
			a.claimedRows[index] = a.groups.findGroup(a.getGroup(records, row))
		}
	}
	if a.request.CountsGroups {
		a.addToGroups(records, rows)
	}
	for index := range a.searches {
		if search := &a.searches[index]; query.Aggregates[search.Aggregate].Function == workload.Mode {
			a.addModeRivals(search, records, rows)
		} else {
			a.addLimitRivals(search, records, rows)
		}
	}
}

func (a *accumulator) addToGroups(records *workload.Records, rows []int32) {
	query := &a.request.Query
	for index, claimedRow := range a.claimedRows {
		if claimedRow < 0 {
			if query.Limit == 0 {
				a.tally.UnclaimedCount++
			}
			continue
		}
		group := &a.tally.Groups[claimedRow]
		group.RecordCount++
		for cellIndex := range query.Aggregates {
			if column := query.Aggregates[cellIndex].Column; column != 0 {
				group.Cells[cellIndex].addValue(records[column][rows[index]], a.request.Claims[claimedRow][cellIndex])
			}
		}
	}
}

func (c *Cell) addValue(code, claim int64) {
	var below, equal uint64
	if code < claim {
		below = 1
	}
	if code == claim {
		equal = 1
	}
	c.Below, c.Equal, c.Max = c.Below+below, c.Equal+equal, max(c.Max, code)
	c.addToSum(0, uint64(code))
}

func (a *accumulator) addModeRivals(search *searchAccumulator, records *workload.Records, rows []int32) {
	codes := records[a.request.Query.Aggregates[search.Aggregate].Column]
	for index, claimedRow := range a.claimedRows {
		if code := codes[rows[index]]; claimedRow >= 0 && code != a.request.Claims[claimedRow][search.Aggregate] {
			search.addRival(PartitionKey{claimedRow, code}, 1)
		}
	}
}

func (a *accumulator) addLimitRivals(search *searchAccumulator, records *workload.Records, rows []int32) {
	query := &a.request.Query
	codes, weights := records[query.GroupBy[len(query.GroupBy)-1].Column], records[query.Aggregates[0].Column]
	for index, claimedRow := range a.claimedRows {
		if claimedRow >= 0 {
			continue
		}
		row, partition, weight := rows[index], 0, uint64(1)
		if len(query.GroupBy) > 1 || search.PartitionCount == 0 {
			partition = a.partitions.findGroup(getPartition(query, a.getGroup(records, row)))
		}
		if weights != nil {
			weight = uint64(weights[row])
		}
		if partition < 0 {
			a.tally.UnclaimedCount++
		} else {
			search.addRival(PartitionKey{partition, codes[row]}, weight)
		}
	}
}

func (s *searchAccumulator) addRival(key PartitionKey, weight uint64) {
	s.tally.RecordCounts[key.Partition]++
	position := uint64(key.Partition)<<(64-s.PartitionBits) | hashCode(key.Code)>>s.PartitionBits
	index := s.buckets.findBucket(position)
	if index < 0 {
		return
	}
	if bucket := &s.Buckets[index]; bucket.IsListed {
		s.tally.KeyTotals[key] += weight
	} else {
		s.tally.PartTotals[s.firstParts[index]+int((position-bucket.Start)>>(bucket.SizeBits-bucket.SplitBits))] += weight
	}
}
