package postprocess

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func groupRows(ctx context.Context, grouping *plan.Grouping, rows []row) ([]row, error) {
	groups, err := listGroups(ctx, grouping.Keys, rows)
	if err != nil {
		return nil, err
	}
	if err := memory.NewAllowance(ctx).Cover(int64(len(groups)*(len(grouping.Keys)+len(grouping.Calls))) * cellBytes); err != nil {
		return nil, err
	}
	firstRows, arrays := []row{nil}, &arrayCollector{allowance: memory.NewAllowance(ctx)}
	if len(grouping.Keys) > 0 {
		firstRows = make([]row, len(groups))
		for index, members := range groups {
			firstRows[index] = rows[members[0]]
		}
	} else if len(groups) == 0 {
		groups = [][]int{nil}
	}
	nulls := slices.Repeat([]*expression.Node{expression.NewNull(value.Text)}, len(grouping.Calls))
	results, err := projectRows(ctx, slices.Concat(grouping.Keys, nulls), firstRows)
	if err != nil {
		return nil, err
	}
	pacer := cpu.NewPacer(ctx)
	for callIndex, call := range grouping.Calls {
		arguments, err := computeArguments(ctx, call, rows)
		for index := 0; index < len(groups) && err == nil; index++ {
			result := &results[index][len(grouping.Keys)+callIndex]
			switch {
			case call.Aggregate.Function == plan.Collect:
				*result, err = arrays.collectValues(ctx, call, SelectElements(rows, groups[index]))
			case call.Weight != nil:
				*result, err = computeWeightedAggregate(ctx, call, SelectElements(rows, groups[index]))
			default:
				*result, err = computeAggregate(ctx, call, SelectElements(arguments, groups[index]))
			}
			err = cmp.Or(err, pacer.AddSteps(1+len(groups[index])))
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// listGroups returns the ascending indexes of the rows of each group, in the order of the groups' keys.
func listGroups(ctx context.Context, keyNodes []*expression.Node, rows []row) ([][]int, error) {
	keyMemory := memory.NewAllowance(ctx)
	defer keyMemory.Release()
	if err := keyMemory.Cover(int64(len(rows)*len(keyNodes)) * cellBytes); err != nil {
		return nil, err
	}
	keys, err := computeKeys(ctx, keyNodes, rows)
	if err != nil {
		return nil, err
	}
	distinctKeys, rowGroups := new(RowIndex), make([]int, len(keys))
	var sizes []int
	for index, cells := range keys {
		group, isNew, err := distinctKeys.AddRow(ctx, cells)
		if err != nil {
			return nil, err
		} else if isNew {
			sizes = append(sizes, 0)
		}
		rowGroups[index] = group
		sizes[group]++
	}
	groups, unassigned := make([][]int, len(sizes)), make([]int, len(keys))
	for group, size := range sizes {
		groups[group], unassigned = unassigned[:0:size], unassigned[size:]
	}
	for index, group := range rowGroups {
		groups[group] = append(groups[group], index)
	}
	return groups, cpu.SortFunc(ctx, groups, func(a, b []int) int { return compareRows(keys[a[0]], keys[b[0]]) })
}

// computeArguments returns the argument of call for each row, which is NULL where its Filter is not true.
func computeArguments(ctx context.Context, call plan.Call, rows []row) ([]value.Value, error) {
	return computeCells(ctx, []*expression.Node{call.GetFilteredArgument()}, rows)
}

// computeAggregate reorders arguments. Its work does not depend on the size of the padding.
func computeAggregate(ctx context.Context, whole plan.Call, arguments []value.Value) (value.Value, error) {
	call, arguments := whole.Aggregate, slices.DeleteFunc(arguments, func(argument value.Value) bool { return !argument.Valid })
	var padding plan.Padding // Its Count is the number of missing arguments.
	if whole.Padding != nil {
		padding = plan.Padding{Value: whole.Padding.Value, Count: max(0, whole.Padding.Count-len(arguments))}
	}
	if whole.IsDistinct {
		if err := cpu.SortFunc(ctx, arguments, value.Compare); err != nil {
			return value.Value{}, err
		}
		arguments = compactEqualValues(whole.Argument.Type, arguments)
	}
	switch {
	case call.Function.IsMergeable():
		return computeMergeable(ctx, call, arguments, padding)
	case call.Function == plan.Percentile:
		return computePercentile(call, arguments, padding), nil
	}
	// Further copies change neither a mode nor a distinct count.
	arguments = append(arguments, slices.Repeat([]value.Value{value.New(padding.Value)}, min(padding.Count, len(arguments)+1))...)
	if err := cpu.SortFunc(ctx, arguments, value.Compare); err != nil {
		return value.Value{}, err
	}
	switch {
	case call.Function == plan.CountDistinct:
		return value.NewInt(int64(len(slices.Compact(arguments)))), nil
	case len(arguments) == 0:
		return value.Value{}, nil
	case call.Descending:
		slices.Reverse(arguments)
	}
	return findLongestRun(arguments), nil
}

// computeMergeable aggregates arguments, none of which is NULL, and padding.Count further values.
func computeMergeable(ctx context.Context, call plan.Aggregate, arguments []value.Value, padding plan.Padding) (value.Value, error) {
	var state aggregate.State
	pacer := cpu.NewPacer(ctx)
	for _, argument := range arguments {
		state.Add(call, argument.Key)
		if err := pacer.AddSteps(1); err != nil {
			return value.Value{}, err
		}
	}
	state.AddRepeated(call, padding.Value, uint64(padding.Count))
	return state.GetResult(call.Function)
}

// computePercentile selects among arguments, none of which is NULL, and padding.Count further values.
func computePercentile(call plan.Aggregate, arguments []value.Value, padding plan.Padding) value.Value {
	if len(arguments)+padding.Count == 0 {
		return value.Value{}
	}
	keys := make([]value.Key, len(arguments))
	for index, argument := range arguments {
		keys[index] = argument.Key
	}
	index := int(call.GetRank(uint64(len(keys)+padding.Count))) - 1
	index, isPadding := quickselect.RemovePadding(keys, index, padding.Value, padding.Count, cmp.Compare)
	if isPadding {
		return value.New(padding.Value)
	}
	return value.New(quickselect.Select(keys, index))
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

// arrayCollector builds the arrays of one grouping.
type arrayCollector struct {
	allowance *memory.Allowance
	byteCount int
}

func (c *arrayCollector) collectValues(ctx context.Context, call plan.Call, rows []row) (value.Value, error) {
	arguments := []*expression.Node{call.Argument}
	steps := []plan.Step{{Filter: call.Filter}, {Sort: call.Order}}
	if call.IsDistinct && call.Order == nil {
		steps[1].Sort = sortAscending(arguments)
	}
	rows, err := ApplySteps(ctx, steps, rows)
	if len(rows) == 0 {
		return value.Value{}, err
	}
	elements, err := computeCells(ctx, arguments, rows)
	if call.IsDistinct {
		elements = compactEqualValues(call.Argument.Type, elements)
	}
	if err = cmp.Or(err, CheckSize(len(elements), 1)); err != nil {
		return value.Value{}, err
	}
	if c.byteCount += value.CountArrayKeyBytes(elements, maxComputedBytes); c.byteCount > maxComputedBytes {
		return value.Value{}, errTooMuchText
	}
	if err := c.allowance.Cover(int64(c.byteCount)); err != nil {
		return value.Value{}, err
	}
	return value.New(value.NewArrayKey(elements)), nil
}

// compactEqualValues keeps the first of each run of equal values, whose keys may differ.
func compactEqualValues(cellType value.Type, cells []value.Value) []value.Value {
	return slices.CompactFunc(cells, func(a, b value.Value) bool {
		return a == b || a.Valid && b.Valid && cellType.TrimDisplaySuffix(a.Key) == cellType.TrimDisplaySuffix(b.Key)
	})
}

// MergeResults returns the result of a mergeable call on two disjoint sets of rows, given its result on each.
// NULL stands for an empty set, also in a count. A sum of doubles would be rounded twice.
func MergeResults(call plan.Aggregate, first, second value.Value) (value.Value, error) {
	switch {
	case !first.Valid || !second.Valid:
		return cmp.Or(first, second), nil
	case call.Function == plan.Count:
		return value.NewInt(first.Key.Int() + second.Key.Int()), nil
	}
	var state aggregate.State
	call.Column.Type = call.GetResultType()
	state.Add(call, first.Key)
	state.Add(call, second.Key)
	return state.GetResult(call.Function)
}
