package reference

import "github.com/shardstat/shardstat/internal/tools/workload"

// This file has tight loops for the two shapes that nearly all timed queries have: one aggregate
// without groups, and a ranking of KeyColumn. They lead to the same judgment as accumulator.addRows.

const hashSetBits = 17

// hashSet is a set of hash prefixes, with 1 for each member.
type hashSet [1 << hashSetBits]uint8

// listNotableHashes returns a superset of the hashes of the claimed keys and, after the
// first pass, of the buckets that are still searched. It returns nil for a query of another shape.
func listNotableHashes(request *Request) *hashSet {
	query := &request.Query
	isMode := len(query.GroupBy) == 0 && query.Aggregates[0] == workload.NewMode(workload.KeyColumn)
	isTopK := len(query.GroupBy) == 1 && query.Limit > 0 && query.GroupBy[0].Column == workload.KeyColumn
	if !isMode && !isTopK || len(query.Aggregates) > 1 || len(request.Groups) == 0 {
		return nil
	}
	notable := new(hashSet)
	for row, group := range request.Groups {
		if isMode {
			group[0] = request.Claims[row][0]
		}
		notable[hashCode(group[0])>>(64-hashSetBits)] = 1
	}
	for _, bucket := range request.Searches[0].Buckets {
		for prefix := bucket.Start >> (64 - hashSetBits); !request.CountsGroups && prefix <= bucket.getLastPosition()>>(64-hashSetBits); prefix++ {
			notable[prefix] = 1
		}
	}
	return notable
}

// addChunk adds rows of chunk, and may reorder them.
func (a *accumulator) addChunk(chunk *chunk, rows []int32) {
	switch query := &a.request.Query; {
	case a.notableHashes != nil:
		a.addRows(&chunk.records, a.addOrdinaryKeys(chunk, rows))
	case len(query.GroupBy) == 0 && len(a.searches) == 0:
		group := &a.tally.Groups[0]
		group.RecordCount += uint64(len(rows))
		for index, aggregate := range query.Aggregates {
			if aggregate.Function != workload.Count {
				group.Cells[index].addValues(aggregate.Function, chunk.records[aggregate.Column], rows, a.request.Claims[0][index])
			}
		}
	default:
		a.addRows(&chunk.records, rows)
	}
}

// addOrdinaryKeys adds the rows whose hashes are not notable, and returns the others.
func (a *accumulator) addOrdinaryKeys(chunk *chunk, rows []int32) (notableRows []int32) {
	query, search, notableCount := &a.request.Query, &a.tally.Searches[0], 0
	if !a.request.CountsGroups {
		notableCount = keepNotableRows(rows, chunk.keyHashes, a.notableHashes)
	} else if totals := (*[1 << firstSplitBits]uint64)(search.PartTotals); query.Aggregates[0].Function == workload.Sum {
		notableCount = sumOrdinaryRows(rows, chunk.keyHashes, a.notableHashes, totals, chunk.records[query.Aggregates[0].Column])
	} else {
		notableCount = countOrdinaryRows(rows, chunk.keyHashes, a.notableHashes, totals)
	}
	search.RecordCounts[0] += uint64(len(rows) - notableCount)
	if a.request.CountsGroups && query.Limit == 0 {
		a.tally.Groups[0].RecordCount += uint64(len(rows) - notableCount)
	}
	return rows[:notableCount]
}

// The next three functions move the notable rows to the front, without a branch, and return their number.

//go:noinline
func keepNotableRows(rows []int32, hashes []uint64, notable *hashSet) (notableCount int) {
	for _, row := range rows {
		rows[notableCount] = row
		notableCount += int(notable[hashes[row]>>(64-hashSetBits)])
	}
	return notableCount
}

//go:noinline
func countOrdinaryRows(rows []int32, hashes []uint64, notable *hashSet, totals *[1 << firstSplitBits]uint64) (notableCount int) {
	for _, row := range rows {
		hash := hashes[row]
		isNotable := notable[hash>>(64-hashSetBits)]
		totals[hash>>(64-firstSplitBits)] += uint64(isNotable ^ 1)
		rows[notableCount] = row
		notableCount += int(isNotable)
	}
	return notableCount
}

//go:noinline
func sumOrdinaryRows(rows []int32, hashes []uint64, notable *hashSet, totals *[1 << firstSplitBits]uint64, weights []int64) (notableCount int) {
	for _, row := range rows {
		hash := hashes[row]
		isNotable := notable[hash>>(64-hashSetBits)]
		totals[hash>>(64-firstSplitBits)] += uint64(weights[row]) & (uint64(isNotable) - 1)
		rows[notableCount] = row
		notableCount += int(isNotable)
	}
	return notableCount
}

// addValues updates at least the fields that function needs.
func (c *Cell) addValues(function workload.Function, codes []int64, rows []int32, claim int64) {
	if function != workload.Percentile {
		for _, row := range rows {
			c.addValue(codes[row], claim)
		}
		return
	}
	var below, above uint64
	for _, row := range rows { // Neither a code nor a claim is negative, so the differences do not overflow.
		below += uint64(codes[row]-claim) >> 63
		above += uint64(claim-codes[row]) >> 63
	}
	c.Below, c.Equal = c.Below+below, c.Equal+uint64(len(rows))-below-above
}
