package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// earlyAggregation moves a grouping of joined records before the join: an inner grouping by the probed columns, which indexes and
// day files serve, is followed by the join of its groups and by an outer grouping that merges them.
//
// An expression is late if it can be evaluated only after the join: it reads a lookup or a matched row, or it can fail for a record that the join drops.
type earlyAggregation struct {
	*binder
	// recordWidth is the width of a record, which the matched rows of a key with several follow.
	recordWidth int
	inner       plan.Grouping
	partials    grouping
	// hasOtherLateInput is set once a late expression reads a record other than to probe a lookup of equal keys.
	hasOtherLateInput bool
}

// Until the inner grouping is complete, the cells after its keys are inputs from these positions on.
const firstPartialSlot, firstMatchSlot = firstAggregateSlot, firstWindowSlot

// aggregateBeforeJoin returns the replacement of steps, which read the records of table, or nil if it has none or would not pay.
// isOptional states that steps can also run as they are, with the lookups as derived columns.
func (b *binder) aggregateBeforeJoin(table *schema.Table, steps []plan.Step) (rewritten []plan.Step, isOptional bool) {
	groupIndex := slices.IndexFunc(steps, func(step plan.Step) bool { return step.Filter == nil && step.Expand == nil })
	whole := steps[groupIndex].Group
	isOptional = countLeadingFilters(steps) == groupIndex
	if whole == nil || slices.ContainsFunc(whole.Calls, plan.Call.NeedsAllValues) ||
		isOptional && !slices.ContainsFunc(steps[groupIndex].ListExpressions(), readsLookupTable) {
		return nil, false
	}
	e := &earlyAggregation{binder: b, recordWidth: newTableRelation(table).width}
	steps = disableUnreadCalls(steps, e.recordWidth)
	whole = steps[groupIndex].Group
	outer, results := e.splitGrouping(whole)
	var earlySteps, lateSteps []plan.Step
	for index, step := range steps[:groupIndex] {
		if index < countLeadingFilters(steps) && e.isEarlyFilter(step.Filter, lateSteps != nil) {
			earlySteps = append(earlySteps, step)
		} else {
			lateSteps = append(lateSteps, step.MapExpressions(e.lift))
		}
	}
	isCostly := e.hasOtherLateInput || len(e.inner.Keys) == 0 || ranksEarlyKey(whole, steps[groupIndex+1:])
	if isOptional && (isCostly && !choice.Force(choice.ManyEarlyGroups) || !choice.Allow(choice.AggregateBeforeJoin)) {
		return nil, false
	}
	if len(e.inner.Keys) == 0 { // Without keys, there is a group even if there is no record.
		lateSteps = slices.Insert(lateSteps, 0, plan.Step{Filter: b.Call(">", e.addRowCount(), expression.NewInteger(value.Bigint, 0))})
	}
	e.inner.Calls = e.partials.calls
	lateSteps = e.resolveSlots(append(lateSteps, plan.Step{Group: outer}))
	lateSteps[len(lateSteps)-1].Group.BucketLabels = whole.BucketLabels
	return slices.Concat(earlySteps, []plan.Step{{Group: &e.inner}}, lateSteps, replaceCallResults(steps[groupIndex+1:], len(whole.Keys), results)), isOptional
}

// ranksEarlyKey reports whether steps need only the leading groups by a key that reads no lookup. A search for those beats listing all groups.
func ranksEarlyKey(whole *plan.Grouping, steps []plan.Step) bool {
	query := &plan.Query{
		GroupBy: make([]plan.GroupKey, len(whole.Keys)), Aggregates: mapSlice(whole.Calls, func(call plan.Call) plan.Aggregate { return call.Aggregate }), Steps: steps,
	}
	return findTopK(query) != nil && slices.ContainsFunc(whole.Keys, func(key *expression.Node) bool { return !readsLookupTable(key) })
}

func (e *earlyAggregation) isLate(node *expression.Node) bool {
	return node != nil && (node.CanFail() || node.Contains(func(part *expression.Node) bool { return part.IsLookup() || part.Input > e.recordWidth }))
}

// isEarlyFilter reports whether the scan should test condition. It follows splitGrouping.
func (e *earlyAggregation) isEarlyFilter(condition *expression.Node, followsLateFilter bool) bool {
	// With a longer list of keys, dropping the unmatched groups costs less than searching each dictionary for the keys.
	const maxFilteredSlots = 256
	search, _ := findKeySetProbe(condition)
	switch {
	case condition.CanFail():
		return !followsLateFilter && !readsLookupTable(condition)
	case search != nil && slices.ContainsFunc(e.inner.Keys, search.Operands[0].Equal):
		return countSlots(search) <= maxFilteredSlots && !choice.Force(choice.LateKeySetFilter)
	}
	return search != nil || !readsLookupTable(condition)
}

// lift returns node as an expression on the inner groups, to whose keys it adds the largest early parts of node.
func (e *earlyAggregation) lift(node *expression.Node) *expression.Node {
	return e.liftOperand(node, !e.isLate(node))
}

func (e *earlyAggregation) liftOperand(node *expression.Node, isCheapKey bool) *expression.Node {
	switch {
	case node.Input > e.recordWidth:
		return expression.NewInput(node.Type, firstMatchSlot+node.Input-e.recordWidth)
	case len(node.ListInputs()) == 0:
		return node
	case e.isLate(node):
		return node.WithOperands(mapSlice(node.Operands, func(operand *expression.Node) *expression.Node {
			return e.liftOperand(operand, node.IsCall(expression.FindKey))
		})...)
	}
	if !slices.ContainsFunc(e.inner.Keys, node.Equal) {
		e.inner.Keys, e.hasOtherLateInput = append(e.inner.Keys, node), e.hasOtherLateInput || !isCheapKey
	}
	return expression.NewInput(node.Type, slices.IndexFunc(e.inner.Keys, node.Equal)+1)
}

func (e *earlyAggregation) addPartial(call plan.Call) *expression.Node {
	return expression.NewInput(getResultType(call), firstPartialSlot+e.partials.addCall(call))
}

func (e *earlyAggregation) addRowCount() *expression.Node {
	return e.addPartial(newAggregateCall(plan.Aggregate{Function: plan.Count}, nil))
}

// splitGrouping returns the grouping of the joined inner groups, and the result of each call of whole in its rows.
func (e *earlyAggregation) splitGrouping(whole *plan.Grouping) (outer *plan.Grouping, results []*expression.Node) {
	outer = &plan.Grouping{Keys: mapSlice(whole.Keys, e.lift)}
	for index, call := range whole.Calls {
		outer.Calls = append(outer.Calls, e.splitCall(call))
		result := expression.NewInput(getResultType(outer.Calls[index]), len(whole.Keys)+index+1)
		if call.Aggregate.Function == plan.Count {
			result = e.Call(expression.Coalesce, e.Cast(result, value.Bigint), expression.NewInteger(value.Bigint, 0))
		}
		results = append(results, result)
	}
	return outer, results
}

// splitCall returns the call of the outer grouping. That of a count is a sum.
func (e *earlyAggregation) splitCall(call plan.Call) (merged plan.Call) {
	function := call.Aggregate.Function
	var lateFilter *expression.Node
	if function == plan.Count && e.isLate(call.Argument) {
		lateFilter, call.Argument, call.Filter = e.lift(e.newNotNullTest(call.GetFilteredArgument())), nil, nil
		call.Aggregate.Column = plan.Column{}
	}
	if function == plan.Sum && call.Filter == nil && hasPartialResults(call) && e.isLate(call.Argument) {
		if product := e.liftProduct(call.Argument); product != nil {
			return newAggregateCall(call.Aggregate, product)
		}
	}
	if !hasPartialResults(call) || e.isLate(call.Argument) {
		merged = plan.Call{Aggregate: call.Aggregate, Argument: e.liftOperand(call.GetFilteredArgument(), false)}
		if function == plan.Sum || needsWeight(call) {
			merged.Weight = e.addRowCount()
		}
		return merged
	}
	if e.isLate(call.Filter) {
		lateFilter, call.Filter = e.lift(call.Filter), nil
	}
	if function == plan.Count {
		function = plan.Sum
	}
	merged = newAggregateCall(plan.Aggregate{Function: function}, e.addPartial(call))
	merged.Filter = lateFilter
	return merged
}

// liftProduct returns the sum of node over an inner group if node is a numeric product with an early integer factor, as in bytes * price, or else nil.
// If the other factors are finite, such a product is exact and has their scale, so the sum of the integers can replace that factor.
func (e *earlyAggregation) liftProduct(node *expression.Node) *expression.Node {
	total := e.liftProductOfPartial(node, plan.Sum)
	if total == nil || !canBeInfinite(node) {
		return total
	}
	// With an infinite factor, the sum is NaN if an integer is 0 or the signs differ. So is the sum of the products of the two extremes.
	extremeSum := e.Call("+", e.liftProductOfPartial(node, plan.Min), e.liftProductOfPartial(node, plan.Max))
	isFinite := e.Call("<", e.Call("abs", total), newInfinity(value.Numeric, "Infinity"))
	return e.Call(expression.Case, isFinite, total, extremeSum)
}

// liftProductOfPartial returns the product node with the partial result of function in place of its first early integer factor, or nil if it has none.
func (e *earlyAggregation) liftProductOfPartial(node *expression.Node, function plan.Function) *expression.Node {
	switch {
	case node.Type != value.Numeric:
	case node.IsCall(expression.Cast) && node.Operands[0].Type.IsInteger() && !e.isLate(node) && choice.Allow(choice.LiftProduct):
		return e.Cast(e.addPartial(newAggregateCall(plan.Aggregate{Function: function}, node.Operands[0])), value.Numeric)
	case node.IsCall("*"):
		for index, operand := range node.Operands {
			if product := e.liftProductOfPartial(operand, function); product != nil {
				return node.WithOperands(product, e.liftOperand(node.Operands[1-index], false))
			}
		}
	}
	return nil
}

// resolveSlots gives the partial results and the matched rows in steps their positions after the keys of the inner grouping.
func (e *earlyAggregation) resolveSlots(steps []plan.Step) []plan.Step {
	innerWidth := len(e.inner.Keys) + len(e.inner.Calls)
	return mapSlice(steps, func(step plan.Step) plan.Step {
		step = step.MapExpressions(func(node *expression.Node) *expression.Node {
			return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
				switch {
				case input.Input >= firstMatchSlot:
					return expression.NewInput(input.Type, input.Input-firstMatchSlot+innerWidth)
				case input.Input >= firstPartialSlot:
					return expression.NewInput(input.Type, input.Input-firstPartialSlot+len(e.inner.Keys)+1)
				}
				return input
			})
		})
		if step.Expand != nil {
			step.Expand.InputWidth += innerWidth - e.recordWidth
		}
		return step
	})
}

// replaceCallResults returns steps, which follow a grouping with keyCount keys, with results in place of the cells of its calls.
func replaceCallResults(steps []plan.Step, keyCount int, results []*expression.Node) []plan.Step {
	steps = slices.Clone(steps)
	for index, step := range steps[:slices.IndexFunc(steps, replacesCells)+1] {
		steps[index] = step.MapExpressions(func(node *expression.Node) *expression.Node {
			return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
				if callIndex := input.Input - keyCount - 1; callIndex >= 0 && callIndex < len(results) && results[callIndex].Input == 0 {
					return results[callIndex]
				}
				return input
			})
		})
	}
	return steps
}

// mergeJoinedGroupings returns steps with a grouping of records and a coarser one of its joined groups as one grouping, or else unchanged. The sums
// of each account per interval then never exist for each customer, unless aggregateBeforeJoin finds that those are few.
func mergeJoinedGroupings(steps []plan.Step) []plan.Step {
	index := countLeadingFilters(steps)
	if index+1 >= len(steps) || steps[index].Group == nil || steps[index+1].Group == nil {
		return steps
	}
	inner, outer := steps[index].Group, steps[index+1].Group
	merged := &plan.Grouping{BucketLabels: outer.BucketLabels}
	for _, key := range outer.Keys {
		merged.Keys = append(merged.Keys, moveFilterBefore(steps[index], key))
	}
	if !slices.ContainsFunc(outer.Keys, readsLookupTable) || slices.Contains(merged.Keys, nil) || slices.ContainsFunc(inner.Keys, (*expression.Node).CanFail) {
		return steps
	}
	for _, call := range outer.Calls {
		if call.Aggregate.Function != plan.Sum || call.Filter != nil || call.NeedsAllValues() || call.Padding != nil || call.Argument.Input <= len(inner.Keys) {
			return steps
		}
		total := inner.Calls[call.Argument.Input-len(inner.Keys)-1]
		if total.Aggregate.Function != plan.Sum || total.NeedsAllValues() || getResultType(total) != value.WideInteger {
			return steps
		}
		merged.Calls = append(merged.Calls, total)
	}
	if !choice.Allow(choice.MergeJoinedGroupings) {
		return steps
	}
	return slices.Concat(steps[:index], []plan.Step{{Group: merged}}, steps[index+2:])
}
