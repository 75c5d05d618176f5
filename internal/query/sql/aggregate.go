package sql

import (
	"math/big"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

func isAggregateFunction(name string) bool {
	return syntax.ContainsWord(" count sum avg min max bool_and bool_or every mode median percentile_disc percentile_cont array_agg string_agg ", name) ||
		isVarianceFunction(name) || isRegressionFunction(name)
}

// aggregateBinder expresses one SQL aggregate function in terms of the functions of a plan.
type aggregateBinder struct {
	// scope binds the arguments.
	*scope
	node   *syntax.Node
	filter *expression.Node
	// addCall returns the slot of a call's result.
	addCall func(plan.Call) int
}

func (s *scope) bindGroupAggregate(node *syntax.Node) *expression.Node {
	if s.grouping == nil {
		return s.Fail(newInvalidError("an aggregate function is not allowed in %s", s.clause))
	}
	arguments := &scope{binder: s.binder, source: s.grouping.source, clause: "another aggregate function"}
	defer func() { // In SQL, such an aggregate groups the rows of the outer query.
		if arguments.readsOuterColumn && !arguments.readsSourceColumn {
			s.Fail(newUnsupportedError("an aggregate of only the columns of an outer query is not supported"))
		}
	}()
	return arguments.bindAggregate(node, func(call plan.Call) int {
		if len(s.grouping.calls) == maxCallCount {
			s.Fail(newTooLargeError("the query has more than %d aggregate function calls", maxCallCount))
			return firstAggregateSlot
		}
		return firstAggregateSlot + s.grouping.addCall(call)
	})
}

func (s *scope) bindAggregate(node *syntax.Node, addCall func(plan.Call) int) *expression.Node {
	a, modifiers := aggregateBinder{scope: s, node: node, addCall: addCall}, node.Modifiers
	if s.inference != nil {
		s.analyzeAggregateArguments(node)
		defer bindOrder(modifiers.Order, s.bindValue) // It implies types even if the result does not depend on the order.
	}
	if modifiers.Filter != nil {
		a.filter = s.Coerce(s.bindExpression(modifiers.Filter), value.Boolean, "the argument of FILTER")
	}
	argumentCount := len(node.Operands)
	switch isPercentile := node.IsCall("percentile_disc", "percentile_cont"); {
	case modifiers.IsDistinct && !node.IsCall("count", "sum", "avg", "min", "max", "array_agg", "string_agg"):
		return s.Fail(newUnsupportedError("DISTINCT in %s is not supported", node.Name))
	case modifiers.WithinGroup != nil && node.Name == "mode" && argumentCount == 0:
		return a.bindMode(s.bindValue(modifiers.WithinGroup.Node), modifiers.WithinGroup.Descending)
	case modifiers.WithinGroup != nil && isPercentile && argumentCount == 1:
		return a.bindPercentiles(s.bindValue(modifiers.WithinGroup.Node))
	case modifiers.WithinGroup != nil && isHypotheticalFunction(node.Name) && argumentCount == 1:
		return a.bindHypotheticalRank()
	case modifiers.WithinGroup != nil || isPercentile:
	case node.Name == "count" && argumentCount == 1 && node.Operands[0].IsCall(syntax.RowConstructor):
		return a.bindCount(a.bindRowKey(node.Operands[0]))
	case isRegressionFunction(node.Name) && argumentCount == 2:
		return a.bindRegression()
	case isRegressionFunction(node.Name):
		return s.Fail(newInvalidError("%s has the wrong arguments: expected %s(y, x)", node, node.Name))
	case node.Name == "string_agg" && argumentCount == 2:
		return a.bindStringAggregate()
	case node.Name == "count" && argumentCount == 1 && node.Operands[0].Kind == syntax.Star:
		return a.bindRowCount(node.Operands[0].Qualifier)
	case node.Name != "string_agg" && argumentCount == 1:
		return a.bindUnary(s.bindValue(node.Operands[0]))
	}
	usage := map[string]string{
		"mode":            "mode(expression) or mode() WITHIN GROUP (ORDER BY expression)",
		"percentile_disc": "percentile_disc(fraction) WITHIN GROUP (ORDER BY expression)",
		"percentile_cont": "percentile_cont(fraction) WITHIN GROUP (ORDER BY expression)",
		"string_agg":      "string_agg(expression, delimiter)",
	}[node.Name]
	if usage == "" {
		usage = node.Name + "(expression)"
	}
	return s.Fail(newInvalidError("%s has the wrong arguments: expected %s", node, usage))
}

func newAggregateCall(aggregate plan.Aggregate, argument *expression.Node) plan.Call {
	if argument != nil {
		aggregate.Column.Type = argument.Type.GetStorageType()
	}
	return plan.Call{Aggregate: aggregate, Argument: argument}
}

// newResult returns the result of an aggregate of argument, which is nil for count(*).
func (a aggregateBinder) newResult(aggregate plan.Aggregate, argument *expression.Node, resultType value.Type) *expression.Node {
	call := newAggregateCall(aggregate, argument)
	call.IsDistinct = a.node.Modifiers.IsDistinct && (aggregate.Function == plan.Collect || aggregate.Function == plan.Sum)
	if call.Filter = a.filter; aggregate.Function == plan.Collect {
		call.Order = bindOrder(a.node.Modifiers.Order, a.bindValue)
	}
	isOtherKey := func(key plan.SortKey) bool { return !key.Expression.TrimRelabeling().Equal(argument.TrimRelabeling()) }
	if call.IsDistinct && slices.ContainsFunc(call.Order, isOtherKey) {
		return a.Fail(newInvalidError("%s with DISTINCT can be ordered only by its argument", a.node.Name))
	}
	return expression.NewInput(resultType, a.addCall(call))
}

// restrictRows adds condition to the filter of the calls that a binds from now on.
func (a *aggregateBinder) restrictRows(condition *expression.Node) {
	if a.filter != nil {
		condition = a.Call(expression.And, a.filter, condition)
	}
	a.filter = condition
}

func (a aggregateBinder) bindUnary(argument *expression.Node) *expression.Node {
	switch name := a.node.Name; {
	case name == "count" && !a.node.Modifiers.IsDistinct && argument.CanFail():
		// Each record evaluates the whole argument, on which the check of a new generated column relies.
		return a.newResult(plan.Aggregate{Function: plan.Count}, argument, value.Bigint)
	case name == "count":
		return a.bindCount(argument)
	case name == "mode":
		return a.bindMode(argument, false)
	case name == "median":
		return a.bindSelection(plan.Aggregate{Function: plan.Percentile, Fraction: plan.Fraction{Numerator: 1, Denominator: 2}}, argument)
	case name == "array_agg" && !argument.Type.IsArray():
		return a.newResult(plan.Aggregate{Function: plan.Collect}, argument, argument.Type.GetArrayType())
	case name == "sum" && expression.IsNumberType(argument.Type):
		sumType := map[value.Type]value.Type{value.Smallint: value.Bigint, value.Integer: value.Bigint, value.Real: value.Real, value.Double: value.Double}[argument.Type]
		if sumType == expression.Unknown {
			sumType = value.Numeric
		}
		return a.Cast(a.bindSum(argument), sumType)
	case name == "avg" && expression.IsNumberType(argument.Type):
		sum := a.bindSum(argument)
		if sum.Type == value.WideInteger {
			sum = a.Cast(sum, value.Numeric)
		}
		return a.Call("/", sum, a.Cast(a.bindCount(argument), sum.Type)) // Without values the sum is NULL, so nothing is divided by zero.
	case a.node.Modifiers.IsDistinct && (name == "sum" || name == "avg"):
		return a.Fail(newUnsupportedError("function %s(DISTINCT %s) is not supported", name, argument.Type))
	case name == "sum" && argument.Type == value.Interval:
		return a.bindIntervalSum(argument)
	case name == "avg" && argument.Type == value.Interval:
		return a.bindIntervalAverage(argument)
	case isVarianceFunction(name) && expression.IsNumberType(argument.Type):
		return a.bindVariance(argument)
	case name == "min" && argument.Type != value.Boolean, (name == "bool_and" || name == "every") && argument.Type == value.Boolean:
		return a.bindExtreme(plan.Min, argument)
	case name == "max" && argument.Type != value.Boolean, name == "bool_or" && argument.Type == value.Boolean:
		return a.bindExtreme(plan.Max, argument)
	}
	return a.Fail(newUnsupportedError("function %s(%s) is not supported", a.node.Name, argument.Type))
}

// bindRowCount binds count(*) and count(qualifier.*). The latter counts the rows in which that source has a row.
func (a aggregateBinder) bindRowCount(qualifier string) *expression.Node {
	switch index := slices.IndexFunc(a.source.columns, func(column namedColumn) bool { return column.qualifier == qualifier }); {
	case qualifier == "":
	case index < 0:
		return a.Fail(newInvalidError("%s matches no column", a.node.Operands[0]))
	case a.node.Modifiers.IsDistinct:
		return a.Fail(newUnsupportedError("%s is not supported: list the columns, as in count(DISTINCT (a, b))", a.node))
	case a.source.columns[index].isOuterJoined:
		return a.Fail(newUnsupportedError("%s is not supported for the nullable side of an outer join: count a column of the join's condition", a.node))
	}
	return a.bindCount(expression.NewBoolean(true))
}

// canBeGroupKey reports whether argument belongs to a window function, and may be a key of GROUP BY.
// It must then stay whole, because a group row may lack its operands, or have them NULL in other grouping sets.
func (a aggregateBinder) canBeGroupKey(argument *expression.Node) bool {
	return a.grouping != nil && a.grouping.hasKeys && !argument.Contains(isSlot)
}

// splitArgument is splitMonotonic, except that it returns argument itself if canBeGroupKey holds.
func (a aggregateBinder) splitArgument(argument *expression.Node) (inner *expression.Node, apply plan.Mapper) {
	if a.canBeGroupKey(argument) || findMonotonicOperand(argument) != nil && !choice.Allow(choice.MonotonicArgument) {
		return argument, func(result *expression.Node) *expression.Node { return result }
	}
	return splitMonotonic(argument)
}

func (a aggregateBinder) bindCount(argument *expression.Node) *expression.Node {
	if a.node.Modifiers.IsDistinct {
		return a.newResult(plan.Aggregate{Function: plan.CountDistinct}, a.normalizeKey(argument), value.Bigint)
	}
	if argument, _ = a.splitArgument(argument); argument.IsConstant() && argument.Constant.Valid {
		argument = nil
	}
	return a.newResult(plan.Aggregate{Function: plan.Count}, argument, value.Bigint)
}

// bindSum returns the exact sum as a WideInteger, a Double or a Numeric.
func (a aggregateBinder) bindSum(argument *expression.Node) *expression.Node {
	for !a.canBeGroupKey(argument) && argument.IsCall(expression.Cast) && (argument.Type == value.Numeric || argument.Type == value.Bigint) &&
		(argument.Operands[0].Type.IsInteger() || argument.Operands[0].Type == value.WideInteger) {
		argument = argument.Operands[0]
	}
	sumType := value.WideInteger
	if argument.Type == value.Numeric {
		sumType = value.Numeric
	} else if argument.Type.GetStorageType() == value.Double {
		sumType = value.Double
	}
	return a.newResult(plan.Aggregate{Function: plan.Sum}, argument, sumType)
}

// bindExtreme has the result types of PostgreSQL, which lacks min and max of varchar and cidr.
func (a aggregateBinder) bindExtreme(function plan.Function, argument *expression.Node) *expression.Node {
	if target, found := map[value.Type]value.Type{value.Varchar: value.Text, value.Cidr: value.Inet}[argument.Type]; found {
		argument = a.Cast(argument, target)
	}
	return a.bindSelection(plan.Aggregate{Function: function}, argument)
}

// bindSelection binds an aggregate that returns the value at some rank. A non-decreasing
// function keeps every rank, so it is applied to the result, and the scan reads a stored column.
func (a aggregateBinder) bindSelection(aggregate plan.Aggregate, argument *expression.Node) *expression.Node {
	inner, apply := a.splitArgument(argument)
	if inner.Type.IsArray() && !hasOneKeyPerValue(inner) { // The scale or the units of one element would outrank the next element.
		return a.Fail(newUnsupportedError("function %s(%s) is not supported", a.node.Name, inner.Type))
	}
	// The rounding of a numeric quotient can reorder very close values. Only on a table is ranking integers worth a check for that.
	if apply(expression.NewNull(inner.Type)).Contains(isNumericQuotient) && (inner.Type == value.Numeric || a.source.table == nil) {
		return a.newResult(aggregate, argument, argument.Type)
	}
	selected := a.newResult(aggregate, inner, inner.Type)
	return a.checkQuotientRanks(apply(selected), selected)
}

func (a aggregateBinder) bindStringAggregate() *expression.Node {
	texts := a.Coerce(a.bindExpression(a.node.Operands[0]), value.Text, "the argument of string_agg")
	delimiter := a.Coerce(a.bindExpression(a.node.Operands[1]), value.Text, "the delimiter of string_agg")
	a.evaluateConstant(delimiter, "a delimiter of string_agg")
	a.restrictRows(a.Call(expression.Not, a.Call(expression.IsNull, texts)))
	collected := a.newResult(plan.Aggregate{Function: plan.Collect}, texts, value.Text.GetArrayType())
	return a.Call("array_to_string", collected, a.Call(expression.Coalesce, delimiter, expression.NewText("")))
}

// bindPercentiles binds percentile_disc or percentile_cont, for one fraction or an array of them.
func (a aggregateBinder) bindPercentiles(argument *expression.Node) *expression.Node {
	const role = "the fraction of a percentile"
	if a.node.Name == "percentile_cont" && argument.Type != value.Interval {
		argument = a.Coerce(argument, value.Double, "the argument of percentile_cont")
	}
	fractions := a.bindExpression(a.node.Operands[0])
	fractionType, isArray := value.Double, fractions.Type.IsArray() || fractions.Type == expression.Unknown && fractions.Constant.Key >= "{"
	if fractions.Type.GetElementType() == value.Numeric {
		fractionType = value.Numeric // A literal stays exact.
	}
	if !isArray {
		fraction := a.evaluateConstant(a.Coerce(fractions, fractionType, role), role)
		return a.bindPercentile(argument, fractionType, fraction)
	}
	array := a.evaluateConstant(a.Coerce(fractions, fractionType.GetArrayType(), role), role)
	results := mapSlice(array.Key.ListElements(), func(fraction value.Value) *expression.Node { return a.bindPercentile(argument, fractionType, fraction) })
	// Without any value, the result is NULL instead of an array of NULLs. A count would cost a round.
	percentiles := expression.NewConstant(argument.Type.GetArrayType(), value.Value{Valid: array.Valid})
	if results != nil {
		percentiles = a.Call(expression.Array, results...)
	}
	anyValue := a.Call(expression.Coalesce, append(results, expression.NewNull(argument.Type))...)
	if anyValue.IsConstant() {
		anyValue = a.bindSelection(plan.Aggregate{Function: plan.Min}, argument)
	}
	return a.Call(expression.Case, a.Call(expression.IsNull, anyValue), expression.NewNull(percentiles.Type), percentiles)
}

// bindPercentile reads a double as the shortest decimal that identifies it, so the parameter 0.55 means 55/100, as the literal does.
func (a aggregateBinder) bindPercentile(argument *expression.Node, fractionType value.Type, constant value.Value) *expression.Node {
	if !constant.Valid {
		a.bindCount(expression.NewBoolean(true)) // The query is grouped all the same.
		return expression.NewNull(argument.Type)
	}
	text := fractionType.Format(constant.Key)
	fraction, _ := new(big.Rat).SetString(text)
	if fraction == nil || fraction.Sign() < 0 || fraction.Cmp(big.NewRat(1, 1)) > 0 {
		return a.Fail(newInvalidError("percentile value %s is not between 0 and 1", syntax.Abbreviate(text)))
	}
	percentile := plan.Aggregate{Function: plan.Percentile, Descending: a.node.Modifiers.WithinGroup.Descending, Fraction: roundFractionUp(fraction)}
	if a.node.Name == "percentile_disc" {
		if mayBeRounded(fraction, a.node.Operands[0]) {
			percentile.RankRule = plan.RoundedDiscreteRank
		}
		return a.bindSelection(percentile, argument)
	}
	nearest, _ := fraction.Float64()
	if !fraction.Denom().IsUint64() { // The ranks and the interpolation must use the same double.
		percentile.Fraction = roundFractionUp(fraction.SetFloat64(nearest))
	}
	lower, upper := percentile, percentile
	lower.RankRule, upper.RankRule = plan.LowerContinuousRank, plan.UpperContinuousRank
	share, count := expression.NewInteger(value.Double, value.EncodeDouble(nearest)), a.bindCount(argument)
	if argument.Type == value.Interval {
		return a.interpolateIntervals(share, count, a.bindSelection(lower, argument), a.bindSelection(upper, argument))
	}
	return a.Call(expression.Interpolate, share, count, a.bindSelection(lower, argument), a.bindSelection(upper, argument))
}
