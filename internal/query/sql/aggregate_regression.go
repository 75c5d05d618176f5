package sql

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

func isRegressionFunction(name string) bool {
	return syntax.ContainsWord(" corr covar_pop covar_samp regr_count regr_avgx regr_avgy regr_sxx regr_syy regr_sxy regr_slope regr_intercept regr_r2 ", name)
}

// bindRegression binds an aggregate of the pairs (y, x) in which neither is NULL. Like bindVariance, it uses exact sums of numerics.
func (a aggregateBinder) bindRegression() *expression.Node {
	y, x := a.bindRegressionArgument(0), a.bindRegressionArgument(1)
	for _, argument := range []*expression.Node{y, x} {
		inner, _ := splitMonotonic(argument) // It is NULL in the same rows, and may be a stored column.
		a.restrictRows(a.Call(expression.Not, a.Call(expression.IsNull, inner)))
	}
	y, x = a.castExactly(y), a.castExactly(x)
	count := a.bindCount(expression.NewBoolean(true))
	// divide is NULL where the divisor is 0.
	divide := func(dividend, divisor *expression.Node) *expression.Node {
		return a.Call(expression.RoundedQuotient, dividend, divisor)
	}
	multiply := func(left, right *expression.Node) *expression.Node {
		return a.Call(expression.ExactProduct, left, right)
	}
	bindTotal := func(number *expression.Node) *expression.Node { return a.Cast(a.bindSum(number), value.Numeric) }
	comoment := func(left, right *expression.Node) *expression.Node { return a.bindScaledComoment(count, left, right) }
	switch name := a.node.Name; name {
	case "regr_count":
		return count
	case "regr_avgx", "regr_avgy":
		return divide(bindTotal(map[string]*expression.Node{"regr_avgx": x, "regr_avgy": y}[name]), count)
	case "regr_sxx", "regr_syy", "regr_sxy":
		factors := map[byte]*expression.Node{'x': x, 'y': y}
		return divide(comoment(factors[name[len(name)-2]], factors[name[len(name)-1]]), count)
	case "covar_pop":
		return divide(comoment(x, y), multiply(count, count))
	case "covar_samp":
		return divide(comoment(x, y), multiply(count, a.Call("-", count, expression.NewInteger(value.Integer, 1))))
	case "regr_slope":
		return divide(comoment(x, y), comoment(x, x))
	case "regr_intercept":
		return divide(a.Call(expression.ExactDeterminant, bindTotal(y), comoment(x, x), bindTotal(x), comoment(x, y)), multiply(count, comoment(x, x)))
	}
	return a.bindCorrelation(comoment(x, x), comoment(x, y), comoment(y, y))
}

// bindCorrelation binds corr or regr_r2 from the comoments. A constant x or y decides the result even if the other is NaN.
func (a aggregateBinder) bindCorrelation(xx, xy, yy *expression.Node) *expression.Node {
	dividend, divisor := a.Call(expression.ExactProduct, xy, xy), a.Call(expression.ExactProduct, xx, yy)
	zero, null := expression.NewInteger(value.Integer, 0), expression.NewNull(value.Double)
	result, resultForConstantY := a.Call("*", a.Call("sign", xy), a.Call(expression.RoundedQuotientRoot, dividend, divisor)), null
	if a.node.Name == "regr_r2" { // A horizontal line fits perfectly.
		result, resultForConstantY = a.Call(expression.RoundedQuotient, dividend, divisor), expression.NewInteger(value.Integer, 1)
	}
	return a.Call(expression.Case, a.Call("=", xx, zero), null, a.Call("=", yy, zero), resultForConstantY, result)
}

func (a aggregateBinder) bindRegressionArgument(index int) *expression.Node {
	argument := a.bindExpression(a.node.Operands[index])
	if !expression.IsNumberType(argument.Type) {
		argument = a.Coerce(argument, value.Double, "an argument of "+a.node.Name)
	}
	return argument
}
