package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// groupByArrays lets the workers group the records by the arrays of the set-returning keys and by the other keys,
// if the aggregates can be merged from those groups. It returns the grouping that remains after their expansion.
func (s *selection) groupByArrays(keys []*expression.Node) *plan.Grouping {
	source, calls := s.source, s.grouping.calls
	arrayKeys := slices.DeleteFunc(mapSlice(keys, func(key *expression.Node) *expression.Node {
		if isExpansion(key) {
			return key.Operands[0]
		}
		return key
	}), func(key *expression.Node) bool { return len(key.ListInputs()) == 0 })
	if !slices.ContainsFunc(keys, isExpansion) || len(arrayKeys) == 0 || !source.isRecords() || slices.ContainsFunc(calls, needsRecords) {
		return &plan.Grouping{Keys: keys, Calls: calls}
	}
	steps, cells := s.splitGrouping(&plan.Grouping{Keys: arrayKeys, Calls: calls})
	inner, outer := steps[0].Group, steps[1].Group
	source.steps, source.width = append(slices.Clip(source.steps), steps[0]), len(inner.Keys)+len(inner.Calls)
	replace := func(node *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			switch index := slices.IndexFunc(arrayKeys, part.Equal); {
			case index >= 0:
				return outer.Keys[index]
			case isSlot(part) && part.Input < firstWindowSlot:
				return cells[part.Input-firstAggregateSlot].ReplaceInputs(func(cell *expression.Node) *expression.Node {
					return expression.NewInput(cell.Type, part.Input)
				})
			case part.Input > 0 && !isSlot(part):
				s.Fail(newInvalidError("column %q %s", findColumnName(source.columns, part), ungroupedProblem))
			}
			return nil
		})
	}
	s.rewrite(replace)
	return &plan.Grouping{Keys: mapSlice(keys, replace), Calls: outer.Calls}
}
