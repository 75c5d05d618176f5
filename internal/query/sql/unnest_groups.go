package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// expandedGrouping is a grouping whose set-returning keys are evaluated. Its keys and calls have their original indexes.
type expandedGrouping struct {
	plan.Grouping
	// results has the result of each original call as an expression of the slots of Calls. It is nil if those are the slots themselves.
	results []*expression.Node
}

// getResult returns the expression that replaces the slot of an original call.
func (g expandedGrouping) getResult(slot *expression.Node) *expression.Node {
	if g.results == nil {
		return slot
	}
	return g.results[slot.Input-firstAggregateSlot].ReplaceInputs(func(cell *expression.Node) *expression.Node {
		return expression.NewInput(cell.Type, slot.Input)
	})
}

// addExpandedGrouping groups the source by keys, some of which are set-returning. problem is as for addGrouping.
func (s *selection) addExpandedGrouping(keys []*expression.Node, problem string) {
	oldColumns := s.source.columns
	groups := s.expandKeys(s.source, &plan.Grouping{Keys: keys, Calls: s.grouping.calls})
	replace := s.addGrouping(s.source, groups.Keys, groups.Calls, problem)
	s.rewrite(func(node *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			switch index := slices.IndexFunc(keys, part.Equal); {
			case index >= 0:
				return replace(groups.Keys[index])
			case isSlot(part) && part.Input < firstWindowSlot:
				return replace(groups.getResult(part))
			case part.Input > 0 && !isSlot(part):
				s.Fail(newInvalidError("column %q %s", findColumnName(oldColumns, part), problem))
			}
			return nil
		})
	})
}

// expandKeys evaluates the set-returning keys of groups on the rows of r, and returns the grouping of the resulting rows.
func (b *binder) expandKeys(r *relation, groups *plan.Grouping) expandedGrouping {
	if slices.ContainsFunc(groups.Keys, isExpansion) && r.isRecords() && !slices.ContainsFunc(groups.Calls, needsRecords) {
		return b.groupByArrays(r, groups)
	}
	b.addExpansion(r, "expanded keys", groups.Keys, func(replace plan.Mapper) { groups = plan.Step{Group: groups}.MapExpressions(replace).Group })
	return expandedGrouping{Grouping: *groups}
}

// groupByArrays is expandKeys for any number of records. The workers group them by the arrays and
// by the other keys, and expand those groups. The grouping that it returns merges their aggregates.
func (b *binder) groupByArrays(r *relation, groups *plan.Grouping) expandedGrouping {
	innerKeys, replacedParts := slices.Clone(groups.Keys), slices.Clone(groups.Keys)
	for index, key := range groups.Keys {
		if isExpansion(key) {
			innerKeys[index] = key.Operands[0]
		} else if bucket, replaced := b.findBucketKey(key); bucket != nil {
			innerKeys[index], replacedParts[index] = bucket, replaced
		}
	}
	steps, outer, results := b.splitGrouping(&plan.Grouping{Keys: innerKeys, Calls: groups.Calls})
	expansion := &plan.Expansion{InputWidth: len(steps[0].Group.Keys) + len(steps[0].Group.Calls)}
	for index, key := range groups.Keys {
		if firstIndex := slices.IndexFunc(groups.Keys, key.Equal); firstIndex < index { // Each grouping set lists its keys again.
			outer.Keys[index] = outer.Keys[firstIndex]
			continue
		}
		cell := outer.Keys[index]
		if isExpansion(key) {
			expansion.Arrays, expansion.ReturnsSubscripts = append(expansion.Arrays, cell), append(expansion.ReturnsSubscripts, returnsSubscripts(key))
			cell = expression.NewInput(key.Type, expansion.InputWidth+len(expansion.Arrays))
		}
		outer.Keys[index] = replacePart(key, replacedParts[index], cell)
	}
	if r.removeTrailingSorts(); slices.ContainsFunc(groups.Calls, canCallFail) {
		b.addFilter(r, b.bindHasElements(groups.Keys))
	}
	r.steps, r.width = slices.Concat(r.steps, steps, []plan.Step{{Expand: expansion}}), expansion.InputWidth+len(expansion.Arrays)
	return expandedGrouping{*outer, results}
}

// bindHasElements returns the condition that the set-returning ones of keys give a record at least one row, and so that aggregates read it.
func (b *binder) bindHasElements(keys []*expression.Node) *expression.Node {
	var conditions []*expression.Node
	for _, key := range keys {
		if !isExpansion(key) {
			continue
		}
		array := key.Operands[0]
		if array.IsCall(expression.Array) && len(array.Operands) > 0 {
			return expression.NewBoolean(true)
		}
		conditions = append(conditions, b.Call(">", b.Call("cardinality", array), expression.NewInteger(value.Integer, 0)))
	}
	return b.Call(expression.Or, conditions...)
}

// listDistinctKeys returns the select items if they have a set-returning call, and SELECT DISTINCT can group the records by them.
func (s *selection) listDistinctKeys(query *Select) []*expression.Node {
	hasExpansion := slices.ContainsFunc(s.outputs, func(output namedColumn) bool { return isExpansion(output.node) })
	if !query.IsDistinct || !hasExpansion || !s.source.isRecords() || len(s.windowing.steps) > 0 || len(s.matches.calls) > 0 {
		return nil
	}
	return mapSlice(s.outputs, func(output namedColumn) *expression.Node { return s.resolveUnknown(output.node) })
}
