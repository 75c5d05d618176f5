package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// This file has the aggregates that follow from counts and sums of expressions.

func isVarianceFunction(name string) bool {
	return syntax.ContainsWord(" variance var_samp var_pop stddev stddev_samp stddev_pop ", name)
}

// bindVariance computes in numerics, in which the difference of two large sums loses no digit.
func (a aggregateBinder) bindVariance(argument *expression.Node) *expression.Node {
	number := a.castExactly(argument)
	count := a.Cast(a.bindCount(argument), value.Numeric)
	numerator := a.bindScaledComoment(count, number, number)
	zero, degreesOfFreedom := a.Cast(expression.NewInteger(value.Integer, 0), value.Numeric), count
	if !strings.HasSuffix(a.node.Name, "_pop") {
		degreesOfFreedom = a.Call("-", count, expression.NewInteger(value.Integer, 1))
	}
	denominator, isRoot := a.Call("*", count, degreesOfFreedom), strings.HasPrefix(a.node.Name, "stddev")
	if isFloat := argument.Type.GetStorageType() == value.Double; isFloat && isRoot {
		return a.Call(expression.RoundedQuotientRoot, numerator, denominator)
	} else if isFloat {
		return a.Call(expression.RoundedQuotient, numerator, denominator)
	}
	result := a.Call("/", numerator, denominator)
	if isRoot {
		result = a.Call(expression.RootAtSameScale, result)
	}
	return a.Call(expression.Case, a.Call("<=", degreesOfFreedom, zero), expression.NewNull(value.Numeric), a.Call("=", numerator, zero), zero, result)
}

// castExactly converts a number to a numeric. A cast would keep only 15 digits of a double, and 6 of a real.
func (b *binder) castExactly(number *expression.Node) *expression.Node {
	if number.Type.GetStorageType() == value.Double {
		return b.Call(expression.ExactNumeric, number)
	}
	return b.Cast(number, value.Numeric)
}

// bindScaledComoment returns count times the sum of the products of the deviations of two numerics from their means.
func (a aggregateBinder) bindScaledComoment(count, left, right *expression.Node) *expression.Node {
	leftSum, rightSum := a.Cast(a.bindSum(left), value.Numeric), a.Cast(a.bindSum(right), value.Numeric)
	return a.Call(expression.ExactDeterminant, count, a.bindSum(a.Call(expression.ExactProduct, left, right)), leftSum, rightSum)
}

// bindIntervalSum adds the months, the days and the microseconds separately.
func (a aggregateBinder) bindIntervalSum(argument *expression.Node) *expression.Node {
	return a.Call(expression.ComposeInterval, a.bindIntervalFieldSums(argument, value.Bigint)...)
}

// bindIntervalAverage divides the sum of each field, because the sum itself may exceed the range of an interval.
func (a aggregateBinder) bindIntervalAverage(argument *expression.Node) *expression.Node {
	sums, count := a.bindIntervalFieldSums(argument, value.Numeric), a.Cast(a.bindCount(argument), value.Double)
	return a.Call(expression.ComposeFractionalInterval, mapSlice(sums, func(sum *expression.Node) *expression.Node {
		return a.Call("/", a.Cast(sum, value.Double), count)
	})...)
}

// bindIntervalFieldSums returns the sums of the months, the days and the microseconds as sumType.
func (a aggregateBinder) bindIntervalFieldSums(argument *expression.Node, sumType value.Type) []*expression.Node {
	return mapSlice([]int64{0, 1, 2}, func(field int64) *expression.Node {
		return a.Cast(a.bindSum(a.Call(expression.IntervalField, argument, expression.NewInteger(value.Integer, field))), sumType)
	})
}

// interpolateIntervals is expression.Interpolate for intervals.
func (a aggregateBinder) interpolateIntervals(fraction, count, lower, upper *expression.Node) *expression.Node {
	position := a.Call("*", fraction, a.Call("-", count, expression.NewInteger(value.Bigint, 1)))
	return a.Call("+", a.Call("*", a.Call("-", upper, lower), a.Call("-", position, a.Call("floor", position))), lower)
}

func isHypotheticalFunction(name string) bool {
	return syntax.ContainsWord(" rank percent_rank cume_dist ", name)
}

// bindHypotheticalRank returns the rank that the argument would have among the values, as a window function gives it.
func (a aggregateBinder) bindHypotheticalRank() *expression.Node {
	order, operator := a.node.Modifiers.WithinGroup, "<"
	subject, constant := a.bindValue(order.Node), a.bindExpression(a.node.Operands[0])
	if len(constant.ListInputs()) > 0 || constant.IsConstant() && !constant.Constant.Valid {
		return a.Fail(newUnsupportedError("the argument of %s must be a constant that is not NULL", a.node.Name))
	}
	if order.Descending {
		operator = ">"
	}
	if a.node.Name == "cume_dist" {
		operator += "="
	}
	precedes := a.Call(operator, subject, constant)
	if order.NullsFirst {
		precedes = a.Call(expression.Or, precedes, a.Call(expression.IsNull, subject))
	}
	always, one := expression.NewBoolean(true), expression.NewInteger(value.Bigint, 1)
	count := a.bindCount(always)
	a.restrictRows(precedes)
	switch precedingCount := a.bindCount(always); a.node.Name {
	case "rank":
		return a.Call("+", precedingCount, one)
	case "cume_dist":
		return a.Call("/", a.Cast(a.Call("+", precedingCount, one), value.Double), a.Call("+", count, one))
	default:
		return a.Call("/", a.Cast(precedingCount, value.Double), a.Call("greatest", count, one))
	}
}

// bindRowKey returns a value that is equal for two rows exactly if none of their fields is distinct.
func (a aggregateBinder) bindRowKey(row *syntax.Node) *expression.Node {
	return a.Call(expression.Array, mapSlice(row.Operands, func(field *syntax.Node) *expression.Node {
		bound := a.bindValue(field)
		if bound.Type == value.Interval || bound.Type.IsArray() { // Equal values of these types can have different texts.
			return a.Fail(newUnsupportedError("a field of type %s in a row is not supported", bound.Type))
		}
		return a.Cast(a.normalizeKey(bound), value.Text)
	})...)
}

// splitGrouping divides grouping, none of whose calls needsRecords, into two. The first of steps also groups by the arguments of the
// calls that have no partial results, and outer merges the rows of steps. results has the result of each call in the rows of outer.
func (b *binder) splitGrouping(whole *plan.Grouping) (steps []plan.Step, outer *plan.Grouping, results []*expression.Node) {
	inner, partials := &plan.Grouping{}, grouping{}
	outer = &plan.Grouping{Calls: slices.Clone(whole.Calls)}
	addKey := func(key *expression.Node, keyCalls ...plan.Call) *expression.Node {
		if key == nil || len(key.ListInputs()) == 0 {
			return key
		}
		if !slices.ContainsFunc(inner.Keys, key.Equal) {
			inner.Keys, inner.KeyCalls = append(inner.Keys, key), append(inner.KeyCalls, keyCalls...)
		}
		return expression.NewInput(key.Type, slices.IndexFunc(inner.Keys, key.Equal)+1)
	}
	outer.Keys = mapSlice(whole.Keys, func(key *expression.Node) *expression.Node { return addKey(key) })
	for index, call := range whole.Calls {
		if merged := &outer.Calls[index]; !hasPartialResults(call) {
			argument := addKey(call.GetFilteredArgument(), plan.Call{Aggregate: plan.Aggregate{Function: plan.Min}, Argument: call.Argument, Filter: call.Filter})
			merged.Argument, merged.Order = argument, plan.Mapper(func(*expression.Node) *expression.Node { return argument }).MapOrder(call.Order)
			merged.Filter = addKey(call.Filter, plan.Call{Aggregate: plan.Aggregate{Function: plan.Count}, Filter: call.Filter})
		}
	}
	addPartial := func(call plan.Call) *expression.Node {
		return expression.NewInput(getResultType(call), len(inner.Keys)+partials.addCall(call)+1)
	}
	rowCount, zero := newAggregateCall(plan.Aggregate{Function: plan.Count}, nil), expression.NewInteger(value.Bigint, 0)
	for index, call := range whole.Calls {
		result := expression.NewInput(getResultType(call), len(outer.Keys)+index+1)
		switch function := call.Aggregate.Function; {
		case function == plan.Count:
			outer.Calls[index] = newAggregateCall(plan.Aggregate{Function: plan.Sum}, addPartial(call))
			result = b.Call(expression.Coalesce, b.Cast(expression.NewInput(value.WideInteger, result.Input), value.Bigint), zero)
		case hasPartialResults(call):
			outer.Calls[index] = newAggregateCall(plan.Aggregate{Function: function}, addPartial(call))
		case needsWeight(call):
			outer.Calls[index].Weight = addPartial(rowCount)
		}
		results = append(results, result)
	}
	if steps = []plan.Step{{Group: inner}}; inner.Keys == nil { // Without keys, there is a group even if there is no row.
		steps = append(steps, plan.Step{Filter: b.Call(">", addPartial(rowCount), zero)})
	}
	inner.Calls = partials.calls
	return steps, outer, results
}

// hasPartialResults reports whether the result of call follows from its results in finer groups. A sum of doubles would be rounded twice.
func hasPartialResults(call plan.Call) bool {
	isRounded := call.Aggregate.Function == plan.Sum && call.Argument.Type.GetStorageType() == value.Double
	return call.Aggregate.Function.IsMergeable() && !call.IsDistinct && !isRounded
}

// needsWeight reports whether call has no partial results, and depends on how often each argument occurs.
func needsWeight(call plan.Call) bool {
	return !hasPartialResults(call) && !call.IsDistinct && call.Aggregate.Function != plan.CountDistinct
}

// needsRecords reports whether call cannot be computed from groups that are finer than its own.
func needsRecords(call plan.Call) bool { return isCollect(call) && !call.IsDistinct }

// getResultType returns the type of the cell of a call.
func getResultType(call plan.Call) value.Type {
	switch function := call.Aggregate.Function; {
	case function == plan.Count || function == plan.CountDistinct:
		return value.Bigint
	case function == plan.Collect:
		return call.Argument.Type.GetArrayType()
	case function == plan.Sum && call.Argument.Type.GetStorageType() == value.Double:
		return value.Double
	case function == plan.Sum && call.Argument.Type != value.Numeric:
		return value.WideInteger
	}
	return call.Argument.Type
}
