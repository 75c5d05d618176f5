package plan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// GetMaxPageRows returns the most rows of one page of an export.
func GetMaxPageRows() int { return choice.Limit(choice.PageRows, MaxResultRows) }

// PageKey is a column whose ranges cut a result into consecutive parts.
type PageKey struct {
	Key        GroupKey `cbor:"1,keyasint"`
	Descending bool     `cbor:"2,keyasint,omitempty"`
	NullsFirst bool     `cbor:"3,keyasint,omitempty"`
}

// GroupPaging states how an export divides the result of a grouped query, or of one with partitions of records.
type GroupPaging struct {
	// Keys are the leading keys of the result's order that a record determines. Their buckets have no zone.
	Keys []PageKey `cbor:"1,keyasint,omitempty"`
	// Order is the whole order of the result, without ties, as texts that are computed from the input of the Ending. It is nil for records.
	Order []SortKey `cbor:"2,keyasint"`
	// WindowKeyCount is the number of the last Keys that divide one partition of records. If a partition can be divided,
	// each of the query's window functions has an element of Windows, from which its WindowCall.Carry is computed.
	WindowKeyCount int            `cbor:"3,keyasint,omitempty"`
	Windows        []WindowPaging `cbor:"4,keyasint,omitempty"`
	// DividesIdenticalRecords states that records with equal Keys are equal in every column that the query
	// reads, and that their rows differ only in results of row_number, lag and lead, and have the order of those windows.
	DividesIdenticalRecords bool `cbor:"5,keyasint,omitempty"`
}

// WindowPaging is the aggregate by which the records of other pages contribute to a window function.
type WindowPaging struct {
	Aggregate Aggregate `cbor:"1,keyasint"`
	// IsTotal states that all records of the partition contribute, and not only those of the earlier pages.
	IsTotal bool `cbor:"2,keyasint,omitempty"`
	// NestedKeyCount is the number of the leading keys among the last GroupPaging.WindowKeyCount by which this window is partitioned too.
	NestedKeyCount int `cbor:"3,keyasint,omitempty"`
	// PeerKeyCount is set if all peers have one result. It is the number of those leading keys in which peers are equal.
	PeerKeyCount *int `cbor:"4,keyasint,omitempty"`
	// RecordOrder is set for lag and lead, which need WindowCarry.Neighbors. It is the order of one partition, including that of peers.
	RecordOrder []ColumnOrder `cbor:"5,keyasint,omitempty"`
}

// Ending is the last steps of a query: an optional Sort, an optional Limit, and the Project.
type Ending struct {
	// StartIndex is the index in Query.Steps of the first of them.
	StartIndex int
	Order      []SortKey
	Limit      Limit
}

// FindEnding returns the Ending of q, unless an earlier step needs all rows at once. For records, the earlier steps are window functions, filters and the sorts between them, or else expansions and filters.
func (q *Query) FindEnding() (_ Ending, found bool) {
	final := q.Steps
	if q.Records == nil {
		final = q.SplitSteps().Final
		for final[0].Group != nil && len(final[0].Group.Keys) > 0 { // The driver merges such groups, as those of an element of unnest.
			final = (&Query{GroupBy: make([]GroupKey, len(final[0].Group.Keys)), Steps: final[1:]}).SplitSteps().Final
		}
	}
	for index := 0; q.Records != nil && (q.Steps[index].Window != nil || q.Steps[index].Filter != nil || q.Steps[index].Sort != nil); index++ {
		if q.Steps[index].Sort == nil {
			final = q.Steps[index+1:]
		}
	}
	if q.Records != nil && q.Steps[0].Expand != nil {
		final = q.Steps[slices.IndexFunc(q.Steps, func(step Step) bool { return step.Expand == nil && step.Filter == nil }):]
	}
	ending := Ending{StartIndex: len(q.Steps) - len(final), Limit: Limit{Count: Unlimited}}
	if final[0].Sort != nil {
		ending.Order, final = final[0].Sort, final[1:]
	}
	if limit := final[0].Limit; limit != nil {
		ending.Limit, final = *limit, final[1:]
	}
	return ending, len(final) == 1
}
