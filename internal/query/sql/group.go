package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// Until its step is added, the result of the n-th aggregate or window function
// of a SELECT is an input at one of these positions plus n, which no row has.
const (
	firstAggregateSlot = 1 << 20
	firstWindowSlot    = 2 << 20
)

// maxCallCount bounds the aggregate calls, and the window function calls, of one SELECT.
const maxCallCount = 1024

func isSlot(node *expression.Node) bool { return node.Input >= firstAggregateSlot }

// grouping collects the distinct aggregate calls of one SELECT.
type grouping struct {
	calls []plan.Call
	// hasKeys is set if the SELECT has keys of GROUP BY, and hasSets if it has grouping sets.
	hasKeys, hasSets bool
	// source has the columns that the calls read.
	source *relation
	// groupingCalls are the calls of groupingFunction that were bound.
	groupingCalls []*syntax.Node
}

// addCall returns the index of call, which it appends if necessary.
func (g *grouping) addCall(call plan.Call) int {
	index := slices.IndexFunc(g.calls, func(other plan.Call) bool {
		return call.Aggregate == other.Aggregate && call.Argument.Equal(other.Argument) && call.Filter.Equal(other.Filter) &&
			call.IsDistinct == other.IsDistinct && call.Aggregate.Function != plan.Collect
	})
	if index < 0 {
		index, g.calls = len(g.calls), append(g.calls, call)
	}
	return index
}

// addGrouping groups the rows of r. It returns the function that rewrites an expression on the old rows,
// with slots for calls, into one on the group rows. problem describes a column that prevents that.
func (b *binder) addGrouping(r *relation, keys []*expression.Node, calls []plan.Call, problem string) plan.Mapper {
	step, collected := &plan.Grouping{}, grouping{calls: slices.Clone(calls)}
	// A constant key does not divide the rows, but without any row it leaves no group.
	keyCount := len(keys)
	for _, key := range keys {
		if isConstantKey(key) {
			b.evaluateConstant(key, "a key") // Nothing else would report that it fails.
		}
	}
	keys = slices.DeleteFunc(slices.Clone(keys), isConstantKey)
	outputs := mapSlice(keys, func(key *expression.Node) *expression.Node { return b.addGroupKey(step, &collected, key) })
	condition := expression.NewBoolean(true)
	if keyCount > 0 && len(keys) == 0 {
		rowCount := expression.NewInput(value.Bigint, firstAggregateSlot+collected.addCall(plan.Call{Aggregate: plan.Aggregate{Function: plan.Count}}))
		condition = b.Call(">", rowCount, expression.NewInteger(value.Bigint, 0))
	}
	step.Calls = collected.calls
	callResults := b.addGroupSteps(r, step)
	resolveSlot := func(input *expression.Node) *expression.Node {
		switch {
		case !isSlot(input) || input.Input >= firstWindowSlot:
			return input
		case callResults != nil:
			return callResults[input.Input-firstAggregateSlot]
		}
		return expression.NewInput(input.Type, len(step.Keys)+input.Input-firstAggregateSlot+1)
	}
	b.addFilter(r, condition.ReplaceInputs(resolveSlot))
	oldColumns, ungrouped := r.columns, r.listNodes() // The column of a lookup is no input.
	return func(node *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			if index := slices.IndexFunc(keys, part.Equal); index >= 0 {
				return outputs[index]
			}
			if part.Input > 0 && !isSlot(part) || part.IsCall(expression.GetElement) && readsRow(part) && slices.ContainsFunc(ungrouped, part.Equal) {
				b.Fail(newInvalidError("column %q %s", findColumnName(oldColumns, part), problem))
			}
			return nil
		}).ReplaceInputs(resolveSlot)
	}
}

// isConstantKey reports whether key can be computed without a row. A subquery that has failed is an error only if there is one.
func isConstantKey(key *expression.Node) bool {
	return !key.Contains(func(node *expression.Node) bool { return node.Input > 0 || node.IsCall(expression.Failure) })
}

// addGroupSteps makes the rows of r those of step. It returns the result of each call, or nil if those are plain cells.
func (b *binder) addGroupSteps(r *relation, step *plan.Grouping) (callResults []*expression.Node) {
	b.dropJoinOrder(r, step)
	if r.isRecords() && b.maybeComputeModesSeparately(r, step) {
		return nil
	}
	if replacement, results := b.maybeGroupGrid(r, step); replacement != nil {
		r.steps, r.width = []plan.Step{{Group: replacement}}, len(step.Keys)+len(step.Calls)
		return results
	}
	var innerSteps []plan.Step
	outer := step
	// Finer groups let a call such as array_agg(DISTINCT x) do without single records.
	if r.isRecords() && slices.ContainsFunc(step.Calls, plan.Call.NeedsAllValues) && !slices.ContainsFunc(step.Calls, needsRecords) {
		innerSteps, outer, callResults = b.splitGrouping(step)
	}
	if innerSteps != nil || !slices.ContainsFunc(step.Calls, isCollect) {
		r.removeTrailingSorts()
	}
	r.steps, r.width = slices.Concat(r.steps, innerSteps, []plan.Step{{Group: outer}}), len(step.Keys)+len(step.Calls)
	return callResults
}

// removeTrailingSorts precedes a grouping that the order of a subquery does not affect.
func (r *relation) removeTrailingSorts() {
	for len(r.steps) > 0 && r.steps[len(r.steps)-1].Sort != nil {
		r.steps = slices.Clip(r.steps[:len(r.steps)-1])
	}
}

// replacePart returns root with replacement in the place of part.
func replacePart(root, part, replacement *expression.Node) *expression.Node {
	return root.Rewrite(func(node *expression.Node) *expression.Node {
		if node == part {
			return replacement
		}
		return nil
	})
}

func isCollect(call plan.Call) bool { return call.Aggregate.Function == plan.Collect }

func findColumnName(columns []namedColumn, input *expression.Node) string {
	if index := slices.IndexFunc(columns, func(column namedColumn) bool { return column.node.Equal(input) }); index >= 0 {
		return columns[index].name
	}
	if index := slices.IndexFunc(columns, func(column namedColumn) bool { return column.node.Contains(input.Equal) }); index >= 0 {
		return columns[index].name
	}
	return "?column?"
}

// addGroupKey adds the cheapest key that forms the same groups as key, and returns the value of key in a group row.
func (b *binder) addGroupKey(step *plan.Grouping, calls *grouping, key *expression.Node) *expression.Node {
	addKey := func(physical *expression.Node) *expression.Node {
		if !slices.ContainsFunc(step.Keys, physical.Equal) {
			step.Keys = append(step.Keys, physical)
		}
		return expression.NewInput(physical.Type, slices.IndexFunc(step.Keys, physical.Equal)+1)
	}
	if bucket, replaced := b.findBucketKey(key); bucket != nil && choice.Allow(choice.BucketKey) {
		label := replacePart(key, replaced, addKey(bucket))
		step.BucketLabels = append(step.BucketLabels, label)
		return label
	}
	normalized := b.normalizeKey(key)
	if output := addKey(normalized); normalized == key {
		return output
	}
	// The group is printed as the member with the smallest key, scale and units included.
	return expression.NewInput(key.Type, firstAggregateSlot+calls.addCall(newAggregateCall(plan.Aggregate{Function: plan.Min}, key)))
}

// normalizeKey returns an expression whose keys are equal wherever the values of node are, as for 1.0 and 1.00.
func (b *binder) normalizeKey(node *expression.Node) *expression.Node {
	switch {
	case hasOneKeyPerValue(node):
		return node
	case node.Type == value.Numeric:
		return b.Call("trim_scale", node)
	}
	return b.Call(expression.ComparisonKey, node)
}

// hasOneKeyPerValue reports whether the scale or the units of node, if it has any, follow from its value.
func hasOneKeyPerValue(node *expression.Node) bool {
	switch {
	case !node.Type.HasDisplaySuffix() || node.IsConstant():
		return true
	case node.Type.IsArray():
		return node.IsCall(expression.Array) && !slices.ContainsFunc(node.Operands, func(element *expression.Node) bool { return !hasOneKeyPerValue(element) })
	case node.Type == value.Interval: // The difference of two times always has the same units.
		return node.IsCall("-") && node.Operands[0].Type != value.Interval
	}
	return hasFixedScale(node) || node.IsCall("trim_scale") || expression.HasOneScalePerQuotient(node) ||
		node.IsCall(expression.Cast) && expression.IsNumberType(node.Operands[0].Type)
}

// hasFixedScale reports whether a numeric has the same scale in every row.
func hasFixedScale(node *expression.Node) bool {
	switch {
	case node.IsCall(expression.Cast):
		return node.Operands[0].Type.IsInteger() || node.Operands[0].Type == value.WideInteger
	case node.IsCall("round", "trunc", "floor", "ceil", "ceiling", "sign", expression.FitNumeric):
		return !slices.ContainsFunc(node.Operands[1:], func(operand *expression.Node) bool { return !operand.IsConstant() })
	case node.IsCall("extract"):
		return node.Operands[0].IsConstant()
	case node.IsCall("+", "-", "*", "%", "abs"):
		return !slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return !hasFixedScale(operand) })
	}
	return node.IsConstant()
}
