package reference

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Group holds the codes of a row's group keys, followed by zeros.
type Group [2]int64

// Request asks for one pass over the records that match a query.
type Request struct {
	Query     workload.Query
	RowCounts []int
	// Groups are the claimed rows, and Claims[row][index] is the code that is claimed for the mode or percentile Query.Aggregates[index].
	Groups []Group
	Claims [][]int64
	// CountsGroups asks for Tally.Groups, which only the first pass needs.
	CountsGroups bool
	Searches     []Search
}

// Search looks for a rival: a key that is not claimed to lead its partition, but should.
//
// For a mode, each claimed row is a partition. For a Limit, each value of the first of two group
// keys is one, and otherwise there is only one. A key's position is its partition in the top
// PartitionBits bits, followed by its hash.
type Search struct {
	// Aggregate is the index of the mode, or of the aggregate that the Limit ranks by.
	Aggregate                     int
	PartitionCount, PartitionBits int
	// Buckets are ascending and disjoint. Keys at other positions are known to be no rivals.
	Buckets []Bucket
}

// Bucket is the 2^SizeBits positions from Start on. If IsListed, its keys are listed. Otherwise
// it is split into 2^SplitBits parts, which are totaled.
type Bucket struct {
	Start               uint64
	SizeBits, SplitBits uint8
	IsListed            bool
}

// Tally is the reply to a Request. Tallies of disjoint records add up.
type Tally struct {
	Groups []GroupTally
	// UnclaimedCount counts the records that no claimed row or partition accounts for.
	UnclaimedCount uint64
	Searches       []SearchTally
}

// GroupTally describes the records of a claimed row, with one cell per aggregate.
type GroupTally struct {
	RecordCount uint64
	Cells       []Cell
}

// Cell describes the values of one aggregate's column in one group. No value is negative.
type Cell struct {
	// Below and Equal count the values relative to the claim.
	Below, Equal    uint64
	SumHigh, SumLow uint64
	Max             int64
}

// SearchTally describes the keys that are not claimed to lead.
type SearchTally struct {
	// RecordCounts counts their records by partition.
	RecordCounts []uint64
	// PartTotals has the totals of the parts of all split buckets, in order.
	PartTotals []uint64
	// KeyTotals has the total of each key in a listed bucket.
	KeyTotals map[PartitionKey]uint64
}

// PartitionKey is a key's code within a partition.
type PartitionKey struct {
	Partition int
	Code      int64
}

func (c *Cell) addToSum(high, low uint64) {
	var carry uint64
	c.SumLow, carry = bits.Add64(c.SumLow, low, 0)
	c.SumHigh += high + carry
}

func addCounts(counts, others []uint64) {
	for index, count := range others {
		counts[index] += count
	}
}

// add includes the tally of the same request over other records.
func (t *Tally) add(other *Tally) {
	t.UnclaimedCount += other.UnclaimedCount
	for row, group := range other.Groups {
		t.Groups[row].RecordCount += group.RecordCount
		for index, addend := range group.Cells {
			cell := &t.Groups[row].Cells[index]
			cell.Below, cell.Equal, cell.Max = cell.Below+addend.Below, cell.Equal+addend.Equal, max(cell.Max, addend.Max)
			cell.addToSum(addend.SumHigh, addend.SumLow)
		}
	}
	for index, addend := range other.Searches {
		search := &t.Searches[index]
		addCounts(search.RecordCounts, addend.RecordCounts)
		addCounts(search.PartTotals, addend.PartTotals)
		if search.KeyTotals == nil {
			search.KeyTotals = addend.KeyTotals
			continue
		}
		for key, total := range addend.KeyTotals {
			search.KeyTotals[key] += total
		}
	}
}
