package reference

import "math/bits"

// Tally is the result of a Request in a counting pass. Tallies of disjoint records add up.
type Tally struct {
	Groups []GroupTally
	// UnclaimedCount counts the records that no claimed row or partition accounts for.
	UnclaimedCount uint64
	Searches       []SearchTally
	// BucketSums serves a query with an OuterPermille. It has the sum of every time bucket, for each code of the first key if there are two.
	BucketSums []uint64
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

// SearchTally describes all keys of a Search, the claimed ones included.
type SearchTally struct {
	// RecordCounts is indexed by partition, and BucketTotals by Search.getBucket.
	RecordCounts, BucketTotals []uint64
}

func newTally(request *Request) *Tally {
	tally := &Tally{Groups: make([]GroupTally, len(request.Groups)), BucketSums: make([]uint64, request.BucketSumCount)}
	cellCount := len(request.Query.Aggregates)
	cells := make([]Cell, len(request.Groups)*cellCount)
	for row := range tally.Groups {
		tally.Groups[row].Cells = cells[row*cellCount:][:cellCount]
	}
	for _, search := range request.Searches {
		tally.Searches = append(tally.Searches, SearchTally{make([]uint64, search.PartitionCount), make([]uint64, search.PartitionCount<<search.BucketBits)})
	}
	return tally
}

func (c *Cell) addToSum(high, low uint64) {
	var carry uint64
	c.SumLow, carry = bits.Add64(c.SumLow, low, 0)
	c.SumHigh += high + carry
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

func (c *Cell) add(other Cell) {
	c.Below, c.Equal, c.Max = c.Below+other.Below, c.Equal+other.Equal, max(c.Max, other.Max)
	c.addToSum(other.SumHigh, other.SumLow)
}

func addCounts(counts, others []uint64) {
	for index, count := range others {
		counts[index] += count
	}
}

// add includes the tally of the same request over other records.
func (t *Tally) add(other *Tally) {
	t.UnclaimedCount += other.UnclaimedCount
	addCounts(t.BucketSums, other.BucketSums)
	for row, group := range other.Groups {
		t.Groups[row].RecordCount += group.RecordCount
		for index, addend := range group.Cells {
			t.Groups[row].Cells[index].add(addend)
		}
	}
	for index, addend := range other.Searches {
		addCounts(t.Searches[index].RecordCounts, addend.RecordCounts)
		addCounts(t.Searches[index].BucketTotals, addend.BucketTotals)
	}
}
