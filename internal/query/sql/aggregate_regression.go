package sql

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

func isRegressionFunction(name string) bool {
	return containsWord(" corr covar_pop covar_samp regr_count regr_avgx regr_avgy regr_sxx regr_syy regr_sxy regr_slope regr_intercept regr_r2 ", name)
}

// bindRegression binds an aggregate of the pairs (y, x) in which neither is NULL. Like bindVariance, it uses exact sums of numerics.
func (a aggregateBinder) bindRegression() *expression.Node {
	y, x := a.bindRegressionArgument(0), a.bindRegressionArgument(1)
	for _, argument := range []*expression.Node{y, x} {
		inner, _ := splitMonotonic(argument) // It is NULL in the same rows, and may be a stored column.
		a.restrictRows(a.Call(expression.Not, a.Call(expression.IsNull, inner)))
	}
	count := a.bindCount(expression.NewBoolean(true))
	toDouble := func(number *expression.Node) *expression.Node { return a.Cast(number, value.Double) }
	// divide is NULL where the divisor is 0.
	divide := func(dividend, divisor *expression.Node) *expression.Node {
		return a.Call("/", toDouble(dividend), a.Call("nullif", toDouble(divisor), expression.NewInteger(value.Integer, 0)))
	}
	comoment := func(left, right *expression.Node) *expression.Node { return a.bindScaledComoment(count, left, right) }
	switch name, one := a.node.name, expression.NewInteger(value.Integer, 1); name {
	case "regr_count":
		return count
	case "regr_avgx", "regr_avgy":
		return divide(a.bindSum(map[string]*expression.Node{"regr_avgx": x, "regr_avgy": y}[name]), count)
	case "regr_sxx", "regr_syy", "regr_sxy":
		factors := map[byte]*expression.Node{'x': x, 'y': y}
		return divide(comoment(factors[name[len(name)-2]], factors[name[len(name)-1]]), count)
	case "covar_pop":
		return divide(comoment(x, y), a.Call("*", toDouble(count), count))
	case "covar_samp":
		return divide(comoment(x, y), a.Call("*", toDouble(count), a.Call("-", count, one)))
	case "regr_slope":
		return divide(comoment(x, y), comoment(x, x))
	case "regr_intercept":
		sumX, sumY := a.Cast(a.bindSum(x), value.Numeric), a.Cast(a.bindSum(y), value.Numeric)
		return divide(a.Call("-", a.Call("*", sumY, comoment(x, x)), a.Call("*", sumX, comoment(x, y))), a.Call("*", count, comoment(x, x)))
	case "regr_r2": // A horizontal line fits perfectly.
		squared := divide(a.Call("*", comoment(x, y), comoment(x, y)), a.Call("*", comoment(x, x), comoment(y, y)))
		return a.Call(expression.Coalesce, squared, divide(comoment(x, x), comoment(x, x)))
	}
	return divide(comoment(x, y), a.Call("sqrt", toDouble(a.Call("*", comoment(x, x), comoment(y, y)))))
}

func (a aggregateBinder) bindRegressionArgument(index int) *expression.Node {
	argument := a.bindExpression(a.node.operands[index])
	if !expression.IsNumberType(argument.Type) {
		argument = a.Coerce(argument, value.Double, "an argument of "+a.node.name)
	}
	return a.Cast(argument, value.Numeric)
}
