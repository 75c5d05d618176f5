package sql

import (
	"cmp"
	"math"
	"math/big"
	"strings"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// signature is the operand and result types of an arithmetic operator.
type signature struct{ left, right, result Type }

// findSignature resolves an operator as PostgreSQL does. For + and *, left is the later Type.
func findSignature(operator string, left, right Type) (signature, bool) {
	common, hasCommon := findCommonType(left, right)
	isAdditive := operator == "+" || operator == "-"
	switch {
	case hasCommon && (common.isNumber() || common == Interval && isAdditive):
		return signature{common, common, common}, true
	case hasCommon && common == Date && operator == "-":
		return signature{Date, Date, Integer}, true
	case hasCommon && common.isTime() && operator == "-":
		return signature{common, common, Interval}, true
	case left == Date && right == Integer && isAdditive:
		return signature{Date, Integer, Date}, true
	case left.isTime() && right == Interval && isAdditive, left > Date && right == Unknown && operator == "+":
		return signature{max(left, LocalTimestamp), Interval, max(left, LocalTimestamp)}, true
	case left.isNumber() && right == Interval && operator == "*":
		return signature{Double, Interval, Interval}, true
	case left == Interval && right == Unknown && operator == "*":
		return signature{Interval, Double, Interval}, true
	}
	return signature{}, false
}

func (b *binder) applyOperator(operator string, left, right constant) (constant, error) {
	if (operator == "+" || operator == "*") && left.dataType < right.dataType {
		left, right = right, left
	}
	types, found := findSignature(operator, left.dataType, right.dataType)
	if !found {
		return constant{}, newUnsupportedError("operator %s is not supported for types %s and %s", operator, left.dataType, right.dataType)
	}
	left, leftErr := b.convert(left, types.left)
	right, rightErr := b.convert(right, types.right)
	switch err := cmp.Or(leftErr, rightErr); {
	case err != nil || left.isNull || right.isNull:
		return newNull(types.result), err
	case types.left.isTime():
		return b.applyTimeOperator(operator, left, right, types.result)
	case types.result == Interval:
		return applyIntervalOperator(operator, left, right)
	case operator == "/" && right.double == 0 && (right.exact == nil || right.exact.Sign() == 0):
		return constant{}, newInvalidError("division by zero")
	case types.result == Double:
		return applyDoubleOperator(operator, left.double, right.double)
	}
	return applyExactOperator(operator, left, right)
}

func getSign(operator string) int64 {
	if operator == "-" {
		return -1
	}
	return 1
}

func (b *binder) applyTimeOperator(operator string, left, right constant, result Type) (constant, error) {
	switch difference := left.time - right.time; result {
	case Integer:
		return newExact(Integer, big.NewRat(difference/calendar.Day, 1), 0)
	case Interval:
		return constant{
			dataType: Interval,
			interval: calendar.Interval{Days: difference / calendar.Day, Microseconds: difference % calendar.Day},
		}, nil
	case Date:
		var err error
		if right.interval, err = addScaledInterval(calendar.Interval{}, calendar.Interval{Days: 1}, right.exact.Num().Int64()); err != nil {
			return constant{}, err
		}
	}
	interval, err := addScaledInterval(calendar.Interval{}, right.interval, getSign(operator))
	if err != nil {
		return constant{}, err
	}
	var zone calendar.Zone
	if result == Timestamp {
		zone = b.Zone
	}
	return newTime(result, zone.Add(left.time, interval))
}

func applyIntervalOperator(operator string, left, right constant) (constant, error) {
	if operator != "*" {
		sum, err := addScaledInterval(left.interval, right.interval, getSign(operator))
		return constant{dataType: Interval, interval: sum}, err
	}
	if left.dataType == Interval {
		left, right = right, left
	}
	if left.double != math.Trunc(left.double) || math.Abs(left.double) > maxExactDouble {
		return constant{}, newUnsupportedError("multiplying an interval by %v is not supported: expected an integer", left.double)
	}
	product, err := addScaledInterval(calendar.Interval{}, right.interval, int64(left.double))
	return constant{dataType: Interval, interval: product}, err
}

func applyDoubleOperator(operator string, left, right float64) (constant, error) {
	result := map[string]float64{"+": left + right, "-": left - right, "*": left * right, "/": left / right}[operator]
	if math.IsInf(result, 0) && !math.IsInf(left, 0) && !math.IsInf(right, 0) {
		return constant{}, newInvalidError("%v %s %v is out of range for type %s", left, operator, right, Double)
	}
	return constant{dataType: Double, double: result}, nil
}

func applyExactOperator(operator string, left, right constant) (constant, error) {
	result := new(big.Rat)
	switch {
	case operator == "+":
		return newExact(left.dataType, result.Add(left.exact, right.exact), max(left.scale, right.scale))
	case operator == "-":
		return newExact(left.dataType, result.Sub(left.exact, right.exact), max(left.scale, right.scale))
	case operator == "*":
		return newExact(left.dataType, result.Mul(left.exact, right.exact), left.scale+right.scale)
	case left.dataType == Integer:
		return newExact(Integer, result.SetInt(new(big.Int).Quo(left.exact.Num(), right.exact.Num())), 0)
	}
	return constant{}, newUnsupportedError("division of type numeric is not supported")
}

// compareConstants orders two non-NULL constants of one type.
func compareConstants(left, right constant) int {
	if left.exact != nil {
		return left.exact.Cmp(right.exact)
	}
	return cmp.Or( // Every field but the one that holds the value is zero.
		strings.Compare(left.text, right.text),
		cmp.Compare(value.EncodeDouble(left.double), value.EncodeDouble(right.double)),
		cmp.Compare(left.time, right.time),
		cmp.Compare(measureInterval(left.interval), measureInterval(right.interval)))
}
