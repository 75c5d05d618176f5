package sql

import (
	"math/big"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// findTopK returns which groups the steps of query depend on, or nil if they may depend on all.
func findTopK(query *plan.Query) *plan.TopK {
	if len(query.GroupBy) == 0 {
		return nil
	}
	filterCount := countLeadingFilters(query.Steps)
	filters, topK := query.Steps[:filterCount], findRanking(query, query.Steps[filterCount:])
	// A filter may only cut off the end of the ranking. Any other would need the groups that follow the first K.
	for _, step := range filters {
		if aggregate, _ := findLowerBound(query, step.Filter); topK != nil && aggregate != topK.Aggregate {
			topK = nil
		}
	}
	for _, step := range filters {
		aggregate, bound := findLowerBound(query, step.Filter)
		if topK == nil && aggregate >= 0 {
			topK = &plan.TopK{Aggregate: aggregate}
		}
		if topK != nil && aggregate == topK.Aggregate && (topK.MinTotal == nil || bound.Compare(*topK.MinTotal) > 0) {
			topK.MinTotal, topK.NullSumsFirst = &bound, false
		}
	}
	// Every group has a count of at least 1, so such a bound alone prunes nothing.
	if topK != nil && topK.K == 0 && topK.MinTotal.Compare(value.NewInt128(1)) <= 0 {
		return nil
	}
	return topK
}

// findTotal returns the index of the count(*) or the sum of integers that has the same order and the same ties as node, or -1.
func findTotal(query *plan.Query, node *expression.Node) int {
	for {
		switch {
		case node.IsCall(expression.Cast) && (node.Type == value.Numeric || node.Type == value.Bigint && isWholeNumber(node.Operands[0])),
			node.IsCall("*") && node.Type == value.Numeric && isPositiveConstant(node.Operands[1]):
			node = node.Operands[0]
		case node.Input <= len(query.GroupBy) || node.Input > len(query.GroupBy)+len(query.Aggregates):
			return -1
		default:
			index := node.Input - len(query.GroupBy) - 1
			if aggregate := query.Aggregates[index]; aggregate == (plan.Aggregate{Function: plan.Count}) ||
				aggregate.Function == plan.Sum && aggregate.Column.Type == value.Bigint {
				return index
			}
			return -1
		}
	}
}

// isWholeNumber reports whether node is known to have no fraction, so that a cast to an integer does not round it.
func isWholeNumber(node *expression.Node) bool {
	switch {
	case node.Type != value.Numeric:
		return node.Type.IsInteger() || node.Type == value.WideInteger
	case node.IsConstant():
		return node.Constant.Valid && !strings.Contains(value.Numeric.Format(node.Constant.Key), ".")
	}
	return node.IsCall(expression.Cast, "*") && !slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return !isWholeNumber(operand) })
}

// findIntegerBound returns condition as "subject >= bound", or as "subject <= bound" if isUpper, for an integer subject.
func findIntegerBound(condition *expression.Node, isUpper bool) (subject *expression.Node, bound *big.Int) {
	if !condition.IsCall("<", "<=", ">", ">=", "=") {
		return nil, nil
	}
	operator, subject, constant := condition.Function, condition.Operands[0], condition.Operands[1]
	if subject.IsConstant() {
		operator, subject, constant = mirroredOperators[operator], constant, subject
	}
	if !constant.IsConstant() || !constant.Constant.Valid || !constant.Type.IsInteger() && constant.Type != value.Numeric ||
		operator != "=" && (operator[0] == '<') != isUpper || operator == "=" && !isUpper {
		return nil, nil
	}
	exact, isFinite := new(big.Rat).SetString(constant.Type.Format(constant.Constant.Key))
	if !isFinite {
		return nil, nil
	}
	bound = new(big.Int).Div(exact.Num(), exact.Denom()) // This rounds down.
	if operator == ">" || operator == ">=" && !exact.IsInt() {
		bound.Add(bound, big.NewInt(1))
	} else if operator == "<" && exact.IsInt() {
		bound.Sub(bound, big.NewInt(1))
	}
	if subject.IsCall(expression.Cast) {
		subject = subject.Operands[0]
	}
	return subject, bound
}

// findLowerBound returns the aggregate that condition requires to be at least some total, or -1.
func findLowerBound(query *plan.Query, condition *expression.Node) (int, value.Int128) {
	subject, bound := findIntegerBound(condition, false)
	if subject == nil || subject.Input == 0 || !bound.IsInt64() {
		return -1, value.Int128{}
	}
	return findTotal(query, subject), value.NewInt128(bound.Int64())
}

// findRanking recognizes "ORDER BY total DESC LIMIT k" and "row_number() OVER (PARTITION BY keys ORDER BY total DESC) <= k".
func findRanking(query *plan.Query, steps []plan.Step) *plan.TopK {
	windowCount := slices.IndexFunc(steps, func(step plan.Step) bool { return step.Window == nil })
	windows, steps := steps[:windowCount], steps[windowCount:]
	topK := findBoundedWindow(query, windows, steps[:countLeadingFilters(steps)])
	if topK == nil && steps[0].Sort != nil && steps[1].Limit != nil {
		topK = newRanking(query, nil, steps[0].Sort, steps[1].Limit.Offset+steps[1].Limit.Count)
	}
	// The leading groups suffice for a window function only if it numbers them in the same ranking.
	for _, step := range windows {
		other := newRanking(query, step.Window.Partition, step.Window.Order, 1)
		if topK == nil || other == nil || !slices.Contains([]string{"row_number", "rank", "dense_rank"}, step.Window.Function) ||
			other.Aggregate != topK.Aggregate || other.NullSumsFirst != topK.NullSumsFirst || !slices.Equal(other.PartitionKeys, topK.PartitionKeys) {
			return nil
		}
		topK.KeepsTies = topK.KeepsTies || other.KeepsTies
	}
	return topK
}

// findBoundedWindow returns the ranking of the first of windows whose row_number or rank one of filters bounds.
func findBoundedWindow(query *plan.Query, windows, filters []plan.Step) *plan.TopK {
	for _, step := range filters {
		subject, bound := findIntegerBound(step.Filter, true)
		if subject == nil || !bound.IsInt64() {
			continue
		}
		index := subject.Input - len(query.GroupBy) - len(query.Aggregates) - 1
		if index < 0 || windows[index].Window.Function != "row_number" && windows[index].Window.Function != "rank" {
			continue
		}
		window := windows[index].Window
		if topK := newRanking(query, window.Partition, window.Order, int(bound.Int64())); topK != nil {
			topK.KeepsTies = topK.KeepsTies || window.Function == "rank"
			return topK
		}
	}
	return nil
}

// newRanking returns the first k groups of each partition by order, or nil if that is no ranking by a total.
func newRanking(query *plan.Query, partition []*expression.Node, order []plan.SortKey, k int) *plan.TopK {
	topK := &plan.TopK{K: max(k, 1)}
	var tieKeys []int
	for index := range query.GroupBy {
		if slices.ContainsFunc(partition, func(node *expression.Node) bool { return node.TrimRelabeling().Input == index+1 }) {
			topK.PartitionKeys = append(topK.PartitionKeys, index)
		} else {
			tieKeys = append(tieKeys, index)
		}
	}
	order = slices.DeleteFunc(slices.Clone(order), func(key plan.SortKey) bool { return slices.ContainsFunc(partition, key.Expression.Equal) })
	if len(topK.PartitionKeys) != len(partition) || tieKeys == nil || len(order) == 0 || !order[0].Descending || k > plan.MaxResultRows {
		return nil
	}
	if topK.Aggregate = findTotal(query, order[0].Expression); topK.Aggregate < 0 {
		return nil
	}
	topK.NullSumsFirst = order[0].NullsFirst && query.Aggregates[topK.Aggregate].Function == plan.Sum
	for index, key := range order[1:min(len(order), len(tieKeys)+1)] {
		topK.KeepsTies = topK.KeepsTies || key.Expression.TrimRelabeling().Input != tieKeys[index]+1 || key.Descending || key.NullsFirst
	}
	return topK
}
