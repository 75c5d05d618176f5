package postprocess

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// computeWeightedAggregate returns the result of a call that has a plan.Call.Weight.
func computeWeightedAggregate(ctx context.Context, call plan.Call, rows []row) (value.Value, error) {
	pairs, err := projectRows(ctx, []*expression.Node{call.GetFilteredArgument(), call.Weight}, rows)
	if pairs = slices.DeleteFunc(pairs, func(pair row) bool { return !pair[0].Valid }); len(pairs) == 0 {
		return value.Value{}, err
	}
	if !call.Aggregate.Function.IsMergeable() {
		if pairs, err = sortSourceRows(ctx, pairs); err != nil {
			return value.Value{}, err
		}
	}
	switch call.Aggregate.Function {
	case plan.Mode:
		return findWeightedMode(ctx, call, pairs)
	case plan.Percentile:
		return findWeightedPercentile(call.Aggregate, pairs), nil
	}
	var state aggregate.State
	pacer := cpu.NewPacer(ctx)
	for _, pair := range pairs {
		state.AddRepeated(call.Aggregate, pair[0].Key, uint64(pair[1].Key.Int()))
		if err := pacer.AddSteps(1); err != nil {
			return value.Value{}, err
		}
	}
	return state.GetResult(call.Aggregate.Function)
}

// findWeightedPercentile takes sorted pairs of a value and its weight.
func findWeightedPercentile(percentile plan.Aggregate, pairs []row) value.Value {
	count := int64(0)
	for _, pair := range pairs {
		count += pair[1].Key.Int()
	}
	rank := int64(percentile.GetRank(uint64(count)))
	for ; rank > pairs[0][1].Key.Int(); pairs = pairs[1:] {
		rank -= pairs[0][1].Key.Int()
	}
	return pairs[0][0]
}

// findWeightedMode takes sorted pairs of a value and its weight, so that the smallest key of equal values comes first.
func findWeightedMode(ctx context.Context, call plan.Call, pairs []row) (mode value.Value, _ error) {
	order := []plan.SortKey{{Expression: expression.NewInput(call.Argument.Type, 1), Descending: call.Aggregate.Descending}}
	indexes, keys, err := sortIndexes(ctx, order, pairs, len(pairs))
	maxWeight := int64(0)
	for _, members := range splitRuns(indexes, keys, 1) {
		weight := int64(0)
		for _, index := range members {
			weight += pairs[index][1].Key.Int()
		}
		if weight > maxWeight {
			mode, maxWeight = pairs[members[0]][0], weight
		}
	}
	return mode, err
}
