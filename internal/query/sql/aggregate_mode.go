package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// bindMode counts equal values together even if their keys differ, as those of 1.0 and 1.00 or of 1 day and 24 hours do.
func (a aggregateBinder) bindMode(argument *expression.Node, descending bool) *expression.Node {
	mode := plan.Aggregate{Function: plan.Mode, Descending: descending}
	switch {
	case hasOneKeyPerValue(argument):
		return a.newResult(mode, argument, argument.Type)
	case isNumericQuotient(argument) && hasFixedScale(argument.Operands[0]) && argument.Operands[1].IsConstant():
		return a.restoreQuotientScale(a.newResult(mode, a.normalizeKey(argument), argument.Type), argument)
	case argument.Type == value.Numeric:
		return a.restoreCommonScale(a.newResult(mode, a.normalizeKey(argument), argument.Type), argument)
	}
	// No normalized key tells whether the mode was written as 1 month or as 30 days, which adds differently to a time.
	call := newAggregateCall(mode, argument)
	call.Filter, call.Weight = a.filter, expression.NewInteger(value.Bigint, 1)
	return expression.NewInput(argument.Type, a.addCall(call))
}

// restoreCommonScale gives trimmed the scale of argument, if that is the same in all rows.
func (a aggregateBinder) restoreCommonScale(trimmed, argument *expression.Node) *expression.Node {
	scale := a.Call(expression.NumericScale, argument)
	minScale, maxScale := a.bindExtreme(plan.Min, scale), a.bindExtreme(plan.Max, scale)
	return a.Call(expression.Case, a.Call("=", minScale, maxScale), a.Call("round", trimmed, minScale), trimmed)
}

// restoreQuotientScale gives trimmed, a value of quotient, the scale that its dividend implies. Only
// a dividend of over 15 digits may not follow from the quotient, which then stays trimmed.
func (a aggregateBinder) restoreQuotientScale(trimmed, quotient *expression.Node) *expression.Node {
	dividendScale, divisor := a.bindExtreme(plan.Min, a.Call(expression.NumericScale, quotient.Operands[0])), quotient.Operands[1]
	repeated := a.Call("/", a.Call("round", a.Call("*", trimmed, divisor), dividendScale), divisor)
	return a.Call(expression.Case, a.Call("=", repeated, trimmed), repeated, trimmed)
}

func isWeighted(call plan.Call) bool { return call.Weight != nil }

// maybeComputeModesSeparately calls computeModesSeparately if step needs it, and reports whether that has settled the outcome.
// It has not if the groups exceed the limits of a subquery. The workers then merge finer groups, which suits many small groups but not a huge one.
func (b *binder) maybeComputeModesSeparately(r *relation, step *plan.Grouping) bool {
	needsFinerGroups := func(call plan.Call) bool { return needsWeight(call) && !isWeighted(call) }
	if b.Err != nil || !slices.ContainsFunc(step.Calls, isWeighted) || !slices.ContainsFunc(step.Calls, needsFinerGroups) ||
		!slices.ContainsFunc(step.Calls, needsRecords) && !choice.Allow(choice.SeparateModes) {
		return false
	}
	computed := *r
	if b.computeModesSeparately(&computed, step); errcode.Get(b.Err) == errcode.TooLarge && !slices.ContainsFunc(step.Calls, needsRecords) {
		b.Err = nil
		return false
	}
	*r = computed
	return true
}

// computeModesSeparately replaces the records of r by the rows of step. The weighted modes need finer groups than a call such as
// a percentile allows, so each of the two kinds runs as a subquery. Both return the same groups in the same order.
func (b *binder) computeModesSeparately(r *relation, step *plan.Grouping) {
	r.addTieBreakers(plan.Step{Group: step}.ListExpressions())
	var parts [2]*relation
	for partIndex := range parts {
		part := *r
		part.steps = slices.Clip(part.steps)
		var calls []plan.Call
		cells := slices.Clone(step.Keys)
		for _, call := range step.Calls {
			cell := expression.NewNull(getResultType(call))
			if isWeighted(call) == (partIndex == 0) {
				cell, calls = expression.NewInput(cell.Type, firstAggregateSlot+len(calls)), append(calls, call)
			}
			cells = append(cells, cell)
		}
		replace := b.addGrouping(&part, step.Keys, calls, "")
		part.columns = mapSlice(cells, func(cell *expression.Node) namedColumn { return namedColumn{node: replace(cell)} })
		parts[partIndex] = b.computeIntermediate(intermediateID{query: b.currentQuery, role: "modes", keyCount: len(step.Keys)}, &part)
	}
	modes, whole := parts[0], parts[1]
	hasSameKeys := func(first, second []value.Value) bool {
		return slices.Equal(first[:len(step.Keys)], second[:len(step.Keys)])
	}
	if b.Err == nil && !slices.EqualFunc(modes.rows, whole.rows, hasSameKeys) {
		b.Fail(errcode.New(errcode.Internal, "the plan of the modes has returned %d groups that differ from the %d of the other aggregates", len(modes.rows), len(whole.rows)))
		return
	}
	whole.rows, whole.columns = mapSlice(whole.rows, slices.Clone), r.columns
	for callIndex, call := range step.Calls {
		if cellIndex := len(step.Keys) + callIndex; isWeighted(call) {
			whole.origins[cellIndex] = modes.origins[cellIndex]
			for index, row := range whole.rows {
				row[cellIndex] = modes.rows[index][cellIndex]
			}
		}
	}
	*r = *whole
}
