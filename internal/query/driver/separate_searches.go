package driver

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// A call such as sum(DISTINCT x) makes the planner group by x too, and then compute all calls from those finer groups, in the first
// step. A mode or a percentile beside it thus has its argument among the keys, and every value of that would cross the network.

// separation divides such a query into two with the same groups.
type separation struct {
	// searches has the modes, percentiles and distinct counts, whose indexes among the calls of the first step are searchCalls.
	searches    plan.Query
	searchCalls []int
	// searchedKeys are the ascending indexes in the query's GroupBy of their arguments. The other calls do not depend on those keys.
	searchedKeys []int
}

// maybeSeparateSearches returns nil unless the first step of query has a call with DISTINCT and a search, and they can be separated.
func maybeSeparateSearches(query *plan.Query) *separation {
	if query.Records != nil || len(query.Steps) == 0 || query.Steps[0].Group == nil || query.TopK != nil || query.RankLimit > 0 || slices.ContainsFunc(query.Aggregates, isHolistic) {
		return nil
	}
	step, s := query.Steps[0].Group, &separation{searches: *query}
	s.searches.GroupBy, s.searches.Aggregates, s.searches.Steps = nil, nil, nil
	for _, node := range step.Keys {
		key, isKey := findKeyIndex(query, node)
		if !isKey {
			return nil
		}
		s.searches.GroupBy = append(s.searches.GroupBy, query.GroupBy[key])
	}
	// The other calls need these keys anyway, so a search of one of them would save nothing.
	keptInputs := listInputs(step.Keys...)
	for _, call := range step.Calls {
		if call.IsDistinct {
			keptInputs = append(keptInputs, listCallInputs(call)...)
		}
	}
	for index, call := range step.Calls {
		key, isKey := findKeyIndex(query, call.Argument)
		isSearch := call.Aggregate.Function == plan.CountDistinct || isHolistic(call.Aggregate) && isRecordCount(query, call.Weight)
		if isSearch && isKey && call.Filter == nil && call.Padding == nil && query.GroupBy[key].Bucket == nil && !slices.Contains(keptInputs, key+1) {
			call.Aggregate.Column = query.GroupBy[key].Column
			s.searches.Aggregates, s.searchCalls, s.searchedKeys = append(s.searches.Aggregates, call.Aggregate), append(s.searchCalls, index), append(s.searchedKeys, key)
		}
	}
	slices.Sort(s.searchedKeys)
	s.searchedKeys = slices.Compact(s.searchedKeys)
	for index, call := range step.Calls {
		if !slices.Contains(s.searchCalls, index) && !s.ignoresSearchedKeys(query, call) {
			return nil
		}
	}
	if len(s.searchCalls) == 0 || len(s.searchedKeys) == len(query.GroupBy) || !slices.ContainsFunc(step.Calls, func(call plan.Call) bool { return call.IsDistinct }) {
		return nil
	}
	return s
}

// findKeyIndex returns the index in query.GroupBy of the key that node is. It refuses a type in which equal values have different keys.
func findKeyIndex(query *plan.Query, node *expression.Node) (index int, isKey bool) {
	if node == nil || node.Type.HasDisplaySuffix() {
		return 0, false
	}
	index = node.TrimRelabeling().Input - 1
	return index, index >= 0 && index < len(query.GroupBy)
}

// findAggregate returns the element of query.Aggregates that node is, or the zero Aggregate.
func findAggregate(query *plan.Query, node *expression.Node) plan.Aggregate {
	if node == nil || node.TrimRelabeling().Input <= len(query.GroupBy) {
		return plan.Aggregate{}
	}
	return query.Aggregates[node.TrimRelabeling().Input-1-len(query.GroupBy)]
}

func isRecordCount(query *plan.Query, node *expression.Node) bool {
	return findAggregate(query, node) == plan.Aggregate{Function: plan.Count}
}

func listInputs(nodes ...*expression.Node) (inputs []int) {
	for _, node := range nodes {
		if node == nil {
			continue
		}
		for _, input := range node.ListInputs() {
			inputs = append(inputs, input.Input)
		}
	}
	return inputs
}

// listCallInputs leaves out the weight.
func listCallInputs(call plan.Call) []int {
	return listInputs(append(plan.Step{Sort: call.Order}.ListExpressions(), call.Argument, call.Filter)...)
}

// ignoresSearchedKeys reports whether call has the same result if the groups that differ only in s.searchedKeys are merged first.
func (s *separation) ignoresSearchedKeys(query *plan.Query, call plan.Call) bool {
	if call.Padding != nil {
		return false
	}
	if partial, function := findAggregate(query, call.Argument), call.Aggregate.Function; partial.Function != 0 {
		isExactSum := partial.Function == plan.Count || partial.Function == plan.Sum && partial.GetResultType() != value.Double
		return call.Filter == nil && !call.NeedsAllValues() &&
			(function == plan.Sum && isExactSum || function == partial.Function && (function == plan.Min || function == plan.Max))
	}
	// Which of the equal numerics 1.0 and 1.00 a call with DISTINCT keeps depends on the order of the groups.
	ignoresRepetitions := call.Aggregate.Function == plan.CountDistinct || call.IsDistinct && !call.Argument.Type.HasDisplaySuffix()
	return (ignoresRepetitions || isRecordCount(query, call.Weight)) && !slices.ContainsFunc(listCallInputs(call), func(input int) bool {
		return input > len(query.GroupBy) || slices.Contains(s.searchedKeys, input-1)
	})
}

// computeSeparately returns the result of the query's first step.
func (e *execution) computeSeparately(ctx context.Context, s *separation) ([][]value.Value, error) {
	request := e.request
	query, groupBy := request.Query, slices.Clone(request.Query.GroupBy)
	for _, key := range slices.Backward(s.searchedKeys) {
		groupBy = slices.Delete(groupBy, key, key+1)
	}
	rows, err := e.computeMergeable(ctx, query.Filter, groupBy, query.Aggregates)
	for index := range rows {
		for _, key := range s.searchedKeys {
			rows[index] = slices.Insert(rows[index], key, value.Value{})
		}
	}
	if err == nil {
		rows, err = postprocess.ApplyToSourceRows(ctx, query.Steps[:1], rows)
	}
	if err != nil {
		return nil, err
	}

	defer func() { e.request = request }()
	e.request = new(*request)
	e.request.Query = &s.searches
	var found [][]value.Value
	keyCount := len(s.searches.GroupBy)
	if keyCount == 0 {
		found, err = e.computeOnlyRow(ctx)
	} else {
		found, err = e.computeAggregates(ctx, query.Filter, nil)
	}
	if err != nil {
		return nil, err
	}
	groups := indexRows(rows, keyCount)
	for _, row := range found {
		group, _ := groups.Find(aggregate.NewGroupKey(row[:keyCount])) // Both queries have read the same records.
		for position, call := range s.searchCalls {
			rows[group][keyCount+call] = row[keyCount+position]
		}
	}
	return rows, nil
}
