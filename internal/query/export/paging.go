package export

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan"
)

// paging states how a query divides into pages.
type paging struct {
	// pageQuery is the query without the limit that spans the pages, which is remaining.
	pageQuery *plan.Query
	remaining plan.Limit
	// keys are the columns whose ranges, one column after the other, cut the result into consecutive parts.
	keys []plan.PageKey
	// endingIndex is the plan.Ending.StartIndex of pageQuery.
	endingIndex int
}

// planPaging finds none for a query whose steps need all rows at once.
func planPaging(query *plan.Query, groups *plan.GroupPaging) (_ paging, found bool) {
	ending, found := query.FindEnding()
	hasSingleRecords := query.Records != nil && ending.StartIndex == 0
	if !found || !hasSingleRecords && groups == nil {
		return paging{}, false
	}
	paged := paging{pageQuery: new(*query), remaining: ending.Limit, endingIndex: ending.StartIndex}
	paged.pageQuery.Steps = slices.DeleteFunc(slices.Clone(query.Steps), func(step plan.Step) bool { return step.Limit != nil })
	if paged.isSmall() { // The limit may be what permits omitting groups.
		paged.pageQuery.TopK = nil
	}
	if records := query.Records; hasSingleRecords {
		paged.keys, paged.pageQuery.Records = listRecordKeys(records), &plan.Records{Columns: records.Columns, Order: records.Order}
	} else {
		paged.keys = groups.Keys
	}
	return paged, true
}

// hasPartitions reports whether window functions combine the records of pageQuery, so that a page needs all of those with equal keys.
func (p paging) hasPartitions() bool { return p.pageQuery.Records != nil && p.endingIndex > 0 }

// isSmall reports whether one query can return the result, unless its rows are too wide.
func (p paging) isSmall() bool { return p.remaining.Offset+p.remaining.Count <= plan.GetMaxPageRows() }

// listRecordKeys returns the order of records: the sort keys, and then all columns.
func listRecordKeys(records *plan.Records) (keys []plan.PageKey) {
	for _, key := range records.Order {
		keys = append(keys, plan.PageKey{Key: plan.GroupKey{Column: key.Column}, Descending: key.Descending, NullsFirst: key.NullsFirst})
	}
	for _, column := range records.Columns {
		keys = append(keys, plan.PageKey{Key: plan.GroupKey{Column: column}})
	}
	return keys
}
