package reference

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// accumulator processes the rows of one Request. All threads of a pass share it.
type accumulator struct {
	request            *Request
	window             workload.CodeRange
	groups, partitions *groupIndex
	// firstRankings holds, for each search, the keyEntry.ranking of its first partition.
	firstRankings []int

	// mutex guards tally, which is nil in a listing pass.
	mutex sync.Mutex
	tally *Tally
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
	filter := &request.Query.Filter
	a := &accumulator{request: request, groups: newGroupIndex(request.Groups)}
	a.window = workload.CodeRange{Min: filter.StartTime, Max: cmp.Or(filter.EndTime, math.MaxInt64) - 1}
	if request.Query.Limit > 0 {
		a.partitions = newGroupIndex(listPartitions(&request.Query, request.Groups))
	}
	return a
}

// overlapsTimelyRows reports whether any timely row of the span can be in the window and in the snapshot.
func (a *accumulator) overlapsTimelyRows(rows *span) bool {
	return a.window.Min <= rows.timelyRange.Max && rows.timelyRange.Min <= a.window.Max && rows.startRow < a.request.RowCounts[rows.shard]
}

// coversTimelyRows reports whether all timely rows of the span are in the window and in the snapshot.
func (a *accumulator) coversTimelyRows(rows *span) bool {
	return a.window.Min <= rows.timelyRange.Min && rows.timelyRange.Max <= a.window.Max && rows.endRow <= a.request.RowCounts[rows.shard]
}

// keepVisibleRows returns the rows that are in the window and in the snapshot. The result uses buffer.
func (a *accumulator) keepVisibleRows(chunk *chunk, rows []int32, buffer *rowBuffer) []int32 {
	rows = keepRowsInRange(rows, chunk.records[workload.TimeColumn], -1, a.window, buffer)
	if len(rows) == 0 || chunk.endRow <= a.request.RowCounts[chunk.shard] {
		return rows
	}
	return slices.DeleteFunc(rows, func(row int32) bool { return chunk.startRow+int(row) >= a.request.RowCounts[chunk.shard] })
}

// findGroups sets indexes[i] to the index in groups of the first keyCount group keys of rows[i], or to -1.
func (a *accumulator) findGroups(groups *groupIndex, keyCount int, records *workload.Records, rows, indexes []int32) {
	keys := a.request.Query.GroupBy[:keyCount]
	if keyCount == 0 {
		found := int32(groups.findGroup(Group{}))
		for index := range rows {
			indexes[index] = found
		}
		return
	}
	if keyCount == 1 && keys[0].BucketWidth == 0 {
		groups.findCodes(records[keys[0].Column], -1, rows, indexes)
		return
	}
	first, last := records[keys[0].Column], records[keys[keyCount-1].Column]
	for index, row := range rows {
		group := Group{getGroupKey(&keys[0], first[row])}
		if keyCount == 2 {
			group[1] = getGroupKey(&keys[1], last[row])
		}
		indexes[index] = int32(groups.findGroup(group))
	}
}

func getGroupKey(key *workload.GroupKey, code int64) int64 {
	if key.BucketWidth > 0 {
		return code - (code-key.BucketOffset)%key.BucketWidth
	}
	return code
}

// findPartitions sets partitions[i] to the partition of rows[i] in search, or to -1. It returns the
// column by which the search weighs the rows, or nil if it counts them.
func (a *accumulator) findPartitions(search *Search, records *workload.Records, rows, partitions []int32) (weights []int64) {
	query := &a.request.Query
	if query.Aggregates[search.Aggregate].Function == workload.Mode {
		a.findGroups(a.groups, len(query.GroupBy), records, rows, partitions)
		return nil
	}
	a.findGroups(a.partitions, len(query.GroupBy)-1, records, rows, partitions)
	return records[query.Aggregates[0].Column]
}

func getWeight(weights []int64, row int32) uint64 {
	if weights == nil {
		return 1
	}
	return uint64(weights[row])
}

// countRows adds rows to the tally.
func (a *accumulator) countRows(records *workload.Records, rows []int32, scratch *rowBuffer) {
	query, indexes := &a.request.Query, scratch[:len(rows)]
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if query.OuterPermille > 0 {
		addToBucketSums(a.tally.BucketSums, query, records, rows)
		return
	}
	if len(query.GroupBy) == 0 && len(a.request.Searches) == 0 {
		a.addToOnlyGroup(records, rows)
		return
	}
	a.findGroups(a.groups, len(query.GroupBy), records, rows, indexes)
	a.addToGroups(records, rows, indexes)
	for searchIndex := range a.request.Searches {
		search, totals := &a.request.Searches[searchIndex], &a.tally.Searches[searchIndex]
		codes, weights := records[search.Column], a.findPartitions(search, records, rows, indexes)
		for index, partition := range indexes {
			if partition >= 0 {
				totals.RecordCounts[partition]++
				totals.BucketTotals[search.getBucket(int(partition), codes[rows[index]])] += getWeight(weights, rows[index])
			} else if query.Limit > 0 && search.Aggregate == 0 {
				a.tally.UnclaimedCount++
			}
		}
	}
}

func (a *accumulator) addToGroups(records *workload.Records, rows, claimedRows []int32) {
	query := &a.request.Query
	for index, claimedRow := range claimedRows {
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

// addToOnlyGroup is addToGroups for a query without groups. It updates only the fields that each function needs.
func (a *accumulator) addToOnlyGroup(records *workload.Records, rows []int32) {
	group := &a.tally.Groups[0]
	group.RecordCount += uint64(len(rows))
	for index, aggregate := range a.request.Query.Aggregates {
		if codes := records[aggregate.Column]; aggregate.Function == workload.Percentile {
			group.Cells[index].add(compareWithClaim(codes, rows, a.request.Claims[0][index]))
		} else if aggregate.Function != workload.Count {
			group.Cells[index].add(sumValues(codes, rows))
		}
	}
}

//go:noinline
func compareWithClaim(codes []int64, rows []int32, claim int64) Cell {
	var below, above uint64
	for _, row := range rows { // Neither a code nor a claim is negative, so the differences do not overflow.
		below += uint64(codes[row]-claim) >> 63
		above += uint64(claim-codes[row]) >> 63
	}
	return Cell{Below: below, Equal: uint64(len(rows)) - below - above}
}

//go:noinline
func sumValues(codes []int64, rows []int32) Cell {
	var lowHalves, highHalves uint64
	var largest int64
	for _, row := range rows {
		code := codes[row]
		lowHalves, highHalves, largest = lowHalves+uint64(uint32(code)), highHalves+uint64(code)>>32, max(largest, code)
	}
	sum := Cell{SumLow: lowHalves, Max: largest}
	sum.addToSum(highHalves>>32, highHalves<<32)
	return sum
}
