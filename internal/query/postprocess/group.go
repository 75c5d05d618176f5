package postprocess

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// groupRows sorts instead of hashing, because its input is often sorted by the same keys, and its output must be.
func groupRows(ctx context.Context, grouping *plan.Grouping, rows []row) ([]row, error) {
	indexes, keys, err := sortIndexes(ctx, sortAscending(grouping.Keys), rows)
	if err != nil {
		return nil, err
	}
	groups, firstRows := [][]int{indexes}, []row{nil}
	if len(grouping.Keys) > 0 {
		groups, firstRows = splitRuns(indexes, keys, len(grouping.Keys)), nil
		for _, members := range groups {
			firstRows = append(firstRows, rows[members[0]])
		}
	}
	nulls := slices.Repeat([]*expression.Node{expression.NewNull(value.Text)}, len(grouping.Calls))
	results, err := projectRows(ctx, slices.Concat(grouping.Keys, nulls), firstRows)
	if err != nil {
		return nil, err
	}
	for callIndex, call := range grouping.Calls {
		arguments, err := computeArguments(ctx, call, rows)
		for index := 0; index < len(groups) && err == nil; index++ {
			result := &results[index][len(grouping.Keys)+callIndex]
			if call.Aggregate.Function == plan.Collect {
				*result, err = collectValues(ctx, call, selectElements(rows, groups[index]))
			} else {
				*result, err = computeAggregate(call.Aggregate, selectElements(arguments, groups[index]))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// computeArguments returns the argument of call for each row, which is NULL where its Filter is not true.
func computeArguments(ctx context.Context, call plan.Call, rows []row) ([]value.Value, error) {
	argument := call.Argument
	if argument == nil {
		argument = expression.NewBoolean(true)
	}
	if call.Filter != nil {
		operands := []*expression.Node{call.Filter, argument, expression.NewNull(argument.Type)}
		argument = &expression.Node{Type: argument.Type, Function: expression.Case, Operands: operands}
	}
	projected, err := projectRows(ctx, []*expression.Node{argument}, rows)
	return slices.Concat(projected...), err
}

// computeAggregate reorders arguments.
func computeAggregate(call plan.Aggregate, arguments []value.Value) (value.Value, error) {
	arguments = slices.DeleteFunc(arguments, func(argument value.Value) bool { return !argument.Valid })
	if call.Function.IsMergeable() {
		var state aggregate.State
		for _, argument := range arguments {
			state.Add(call, argument.Key)
		}
		return state.GetResult(call.Function)
	}
	slices.SortFunc(arguments, value.Compare)
	switch {
	case call.Function == plan.CountDistinct:
		return value.NewInt(int64(len(slices.Compact(arguments)))), nil
	case len(arguments) == 0:
		return value.Value{}, nil
	case call.Function == plan.Percentile:
		return arguments[call.GetRank(uint64(len(arguments)))-1], nil
	case call.Descending:
		slices.Reverse(arguments)
	}
	return findLongestRun(arguments), nil
}

// findLongestRun returns the value of the first longest run of equal values.
func findLongestRun(cells []value.Value) value.Value {
	best, bestLength, start := cells[0], 0, 0
	for index, cell := range cells {
		if cell != cells[start] {
			start = index
		}
		if length := index - start + 1; length > bestLength {
			best, bestLength = cell, length
		}
	}
	return best
}

func collectValues(ctx context.Context, call plan.Call, rows []row) (value.Value, error) {
	steps := []plan.Step{{Filter: call.Filter}, {Sort: call.Order}, {Project: []*expression.Node{call.Argument}}}
	if call.IsDistinct && call.Order == nil {
		steps[1].Sort = sortAscending(steps[2].Project)
	}
	rows, err := ApplySteps(ctx, steps, rows)
	if len(rows) == 0 {
		return value.Value{}, err
	}
	elements := slices.Concat(rows...)
	if call.IsDistinct {
		elements = slices.Compact(elements)
	}
	return value.New(value.NewArrayKey(elements)), nil
}
