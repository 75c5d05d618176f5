package sql

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// bindMode counts equal values together even if their keys differ, as those of 1.0 and 1.00 or of 1 day and 24 hours do.
func (a aggregateBinder) bindMode(argument *expression.Node, descending bool) *expression.Node {
	mode := plan.Aggregate{Function: plan.Mode, Descending: descending}
	switch {
	case hasOneKeyPerValue(argument):
		return a.newResult(mode, argument, argument.Type)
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
