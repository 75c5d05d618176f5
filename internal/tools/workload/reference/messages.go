package reference

import (
	"maps"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Pass asks for one pass over the records, which serves all its Requests.
type Pass struct {
	Requests []*Request
	// ListsKeys asks for the Rivals in the Suspects of each Search, instead of Tallies.
	ListsKeys bool
	// FirstSlice skips the slices of the key table that earlier listing passes of the same Requests have completed.
	FirstSlice int
}

// PassResult is the reply to a Pass. Its maps are keyed by the index in Pass.Requests.
type PassResult struct {
	Tallies map[int]*Tally
	Rivals  map[int]Rival
	// EndSlice is the first slice of the key table that did not fit into memory, or sliceCount.
	EndSlice int
	// KeyCount is the number of distinct keys of all requests in the completed slices, without those of dense searches.
	KeyCount int
}

// merge includes the result of another checker, which owns other tallies and keys.
func (r *PassResult) merge(other *PassResult) {
	maps.Copy(r.Tallies, other.Tallies)
	maps.Copy(r.Rivals, other.Rivals)
	r.KeyCount += other.KeyCount
	r.EndSlice = min(r.EndSlice, other.EndSlice)
}

func newPassResult() *PassResult {
	return &PassResult{Tallies: map[int]*Tally{}, Rivals: map[int]Rival{}, EndSlice: sliceCount}
}

// Group holds the codes of a row's group keys, followed by zeros.
type Group [2]int64

// Request describes the claims of one answer.
type Request struct {
	Query     workload.Query
	RowCounts []int
	// Groups are the claimed rows, and Claims[row][index] is the code that is claimed for the mode or percentile Query.Aggregates[index].
	Groups   []Group
	Claims   [][]int64
	Searches []Search
	// BucketSumCount is the length of Tally.BucketSums.
	BucketSumCount int
}

// countCounters returns about how many counters the Tally of r has.
func (r *Request) countCounters() int {
	counterCount := 8*len(r.Groups) + r.BucketSumCount
	for _, search := range r.Searches {
		counterCount += search.PartitionCount << search.BucketBits
	}
	return counterCount
}

// Search looks for a rival: a key that is not claimed to lead its partition, but should.
//
// For a mode, each claimed row is a partition. For a Limit, each value of the first of two group
// keys is one, and otherwise there is only one. Each partition has 2^BucketBits hash buckets.
type Search struct {
	// Aggregate is the index of the mode, or of the aggregate that the Limit ranks by.
	Aggregate int
	// Column holds the keys.
	Column                     schema.ColumnID
	PartitionCount, BucketBits int

	// Leaders holds the last claimed key of each partition, and Suspects the buckets that could hold
	// a rival. Both are derived from the Tally, for the listing passes.
	Leaders  []KeyTotal
	Suspects bitmap
	// IsDense counts the keys of a key ranking in a denseTable.
	IsDense bool
}

func (s *Search) getBucket(partition int, code int64) int {
	return partition<<s.BucketBits | int(hashCode(code)>>(64-s.BucketBits))
}

// KeyTotal is a key's code with its count or sum in one partition.
type KeyTotal struct {
	Code  int64
	Total uint64
}

// Rival is an unclaimed key that ranks before the Leader of its partition.
type Rival struct {
	Column      schema.ColumnID
	Key, Leader KeyTotal
}
