package postprocess

import (
	"context"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// findWeightedMode returns the result of a Mode that has a plan.Call.Weight.
func findWeightedMode(ctx context.Context, call plan.Call, rows []row) (mode value.Value, _ error) {
	pairs, err := projectRows(ctx, []*expression.Node{call.GetFilteredArgument(), call.Weight}, rows)
	if err != nil {
		return mode, err
	}
	pairs = SortSourceRows(pairs) // The smallest key of equal values thereby comes first.
	order := []plan.SortKey{{Expression: expression.NewInput(call.Argument.Type, 1), Descending: call.Aggregate.Descending}}
	indexes, keys, err := sortIndexes(ctx, order, pairs, len(pairs))
	maxWeight := int64(0)
	for _, members := range splitRuns(indexes, keys, 1) {
		weight := int64(0)
		for _, index := range members {
			weight += pairs[index][1].Key.Int()
		}
		if member := pairs[members[0]][0]; member.Valid && weight > maxWeight {
			mode, maxWeight = member, weight
		}
	}
	return mode, err
}
