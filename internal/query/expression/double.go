package expression

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/value"
)

var (
	errNegativeRoot   = newInvalidError("cannot take square root of a negative number")
	errLogarithm      = newInvalidError("cannot take logarithm of zero or of a negative number")
	errUndefinedPower = newInvalidError("zero raised to a negative power, or a negative number raised to a non-integer power, is undefined")
)

// Interpolate is the last step of percentile_cont. Its arguments are the fraction,
// the number of values, and the values at the ranks below and above the fraction.
const Interpolate = "interpolate"

func (l library) addDoubleFunctions() {
	unary := signature{value.Double, value.Double}
	for names, apply := range map[string]func(float64) float64{
		"round": math.RoundToEven, "floor": math.Floor, "ceil ceiling": math.Ceil, "trunc": math.Trunc, "sign": computeSign,
	} {
		l.addTotalFunction(names, unary, func(arguments []Datum) Datum { return newDouble(apply(arguments[0].getDouble())) })
	}
	for names, apply := range map[string]func(float64) float64{"ln": computeLog, "log log10": computeLog10} {
		l.addFunction(names, unary, func(arguments []Datum) (Datum, error) {
			if arguments[0].getDouble() <= 0 {
				return Datum{}, errLogarithm
			}
			return newDouble(apply(arguments[0].getDouble())), nil
		})
	}
	l.addFunction("sqrt |/", unary, func(arguments []Datum) (Datum, error) {
		if arguments[0].getDouble() < 0 {
			return Datum{}, errNegativeRoot
		}
		return newDouble(math.Sqrt(arguments[0].getDouble())), nil
	})
	l.addFunction("exp", unary, func(arguments []Datum) (Datum, error) {
		number := arguments[0].getDouble()
		return newCheckedFloat(value.Double, computeExp(number), math.IsInf(number, 0), math.IsInf(number, 0))
	})
	l.addFunction("^ power pow", signature{value.Double, value.Double, value.Double}, func(arguments []Datum) (Datum, error) {
		base, exponent := arguments[0].getDouble(), arguments[1].getDouble()
		if base == 0 && exponent < 0 || base < 0 && math.Floor(exponent) < exponent {
			return Datum{}, errUndefinedPower
		}
		hasInfinity := math.IsInf(base, 0) || math.IsInf(exponent, 0)
		return newCheckedFloat(value.Double, computePower(base, exponent), hasInfinity, hasInfinity || base == 0)
	})
	l.addTotalFunction("pi", signature{value.Double}, func([]Datum) Datum { return newDouble(math.Pi) })
	l.addFunction("width_bucket", signature{value.Double, value.Double, value.Double, value.Integer, value.Integer}, findDoubleBucket)
	l.addTotalFunction(Interpolate, signature{value.Double, value.Bigint, value.Double, value.Double, value.Double}, interpolatePercentile)
}

func computeSign(number float64) float64 {
	return float64(value.EncodeBoolean(number > 0) - value.EncodeBoolean(number < 0))
}

// interpolatePercentile rounds each step, as PostgreSQL does. The conversions prevent a fused multiply-add.
func interpolatePercentile(arguments []Datum) Datum {
	position := float64(arguments[0].getDouble() * float64(arguments[1].Number-1))
	lower, upper := arguments[2].getDouble(), arguments[3].getDouble()
	if position == math.Floor(position) {
		return arguments[2]
	}
	return newDouble(lower + float64((position-math.Floor(position))*(upper-lower)))
}

var errBucketBounds = newInvalidError("width_bucket needs a positive count, different finite bounds, and an operand that is not NaN")

func findDoubleBucket(arguments []Datum) (Datum, error) {
	operand, low, high, count := arguments[0].getDouble(), arguments[1].getDouble(), arguments[2].getDouble(), arguments[3].Number
	if count <= 0 || math.IsNaN(operand) || low == high || math.IsNaN(high-low) || math.IsInf(high-low, 0) {
		return Datum{}, errBucketBounds
	}
	if low > high {
		operand, low, high = -operand, -low, -high
	}
	switch {
	case operand < low:
		return newNumber(0), nil
	case operand >= high:
		return newCheckedInteger(value.Integer, count+1, false)
	}
	return newNumber(int64(float64(count)*(operand-low)/(high-low) + 1)), nil
}
