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
	keys []pageKey
}

type pageKey struct {
	plan.GroupKey
	descending, nullsFirst bool
}

// planPaging returns a paging without keys for a query that is small, or whose steps need all rows at once.
func planPaging(query *plan.Query) paging {
	single := paging{pageQuery: query, remaining: plan.Limit{Count: plan.Unlimited}}
	split := plan.Split{Final: query.Steps}
	if query.Records == nil {
		split = query.SplitSteps()
	}
	paged, final := single, split.Final
	var order []plan.SortKey
	if final[0].Sort != nil {
		order, final = final[0].Sort, final[1:]
	}
	if limit := final[0].Limit; limit != nil {
		paged.remaining, final = *limit, final[1:]
	}
	if len(final) > 1 || paged.remaining.Offset+paged.remaining.Count <= plan.MaxResultRows {
		return single
	}
	if query.Records != nil {
		paged.keys = listRecordKeys(query.Records)
	} else if paged.keys = listGroupKeys(query, split, order); paged.keys == nil {
		return single
	}
	paged.pageQuery = new(*query)
	paged.pageQuery.Steps = slices.DeleteFunc(slices.Clone(query.Steps), func(step plan.Step) bool { return step.Limit != nil })
	return paged
}

// listRecordKeys returns the order of records: the sort keys, and then all columns.
func listRecordKeys(records *plan.Records) (keys []pageKey) {
	for _, key := range records.Order {
		keys = append(keys, pageKey{plan.GroupKey{Column: key.Column}, key.Descending, key.NullsFirst})
	}
	for _, column := range records.Columns {
		keys = append(keys, pageKey{GroupKey: plan.GroupKey{Column: column}})
	}
	return keys
}

// listGroupKeys returns the leading keys of order that the steps can be split by, followed by the other such keys if that is all of order.
func listGroupKeys(query *plan.Query, split plan.Split, order []plan.SortKey) (keys []pageKey) {
	// A bucket in a zone can consist of several spans of time, so a range of time could cut a group in two.
	isUsable := func(index int) bool {
		return slices.Contains(split.KeyIndexes, index) && (query.GroupBy[index].Bucket == nil || query.GroupBy[index].Bucket.Zone.Name == "")
	}
	for _, key := range order {
		position := key.Expression.TrimRelabeling().Input
		if position == 0 || position > len(split.Origins) || !isUsable(split.Origins[position-1]) {
			return keys
		}
		keys = append(keys, pageKey{query.GroupBy[split.Origins[position-1]], key.Descending, key.NullsFirst})
	}
	for _, index := range split.Origins {
		if isUsable(index) {
			keys = append(keys, pageKey{GroupKey: query.GroupBy[index]})
		}
	}
	return keys
}
