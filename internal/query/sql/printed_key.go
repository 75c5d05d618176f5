package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// newPrintedKeyMapper returns a Mapper for expressions on the rows of grouping. It returns the normalized
// key if node is the aggregate that addGroupKey prints in its place, and otherwise node. Both sort alike.
func (b *binder) newPrintedKeyMapper(grouping *plan.Grouping) plan.Mapper {
	return func(node *expression.Node) *expression.Node {
		index := node.Input - len(grouping.Keys) - 1
		if index < 0 || index >= len(grouping.Calls) {
			return node
		}
		if call := grouping.Calls[index]; call.Aggregate.Function == plan.Min && call.Filter == nil {
			if keyIndex := slices.IndexFunc(grouping.Keys, b.normalizeKey(call.Argument).Equal); keyIndex >= 0 {
				return expression.NewInput(grouping.Keys[keyIndex].Type, keyIndex+1)
			}
		}
		return node
	}
}

// orderByNormalizedKeys returns steps, which follow grouping, with the normalized key in place of each printed key that
// sorts or partitions the groups. Only a plain key lets the cluster prune tied groups, or rank each partition separately.
func (b *binder) orderByNormalizedKeys(grouping *plan.Grouping, steps []plan.Step) []plan.Step {
	steps = slices.Clone(steps)
	replace := b.newPrintedKeyMapper(grouping)
	for index, step := range steps[:slices.IndexFunc(steps, replacesCells)] {
		switch {
		case step.Sort != nil:
			steps[index].Sort = replace.MapOrder(step.Sort)
		case step.Window != nil && step.Window.Range == nil: // A range adds offsets to the sort key, and so depends on its type.
			window := *step.Window
			window.Partition = replace.MapList(window.Partition)
			window.Order = replace.MapOrder(window.Order)
			steps[index].Window = &window
		}
	}
	return steps
}
