package expression

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
)

// significantDigits is the least number of digits that PostgreSQL gives an inexact numeric result.
const significantDigits = 16

// exactContext never rounds. It has no traps, so an undefined result is NaN.
var exactContext = apd.Context{MaxExponent: apd.MaxExponent, MinExponent: apd.MinExponent}

func (d Datum) getNumeric() *apd.Decimal {
	number := new(apd.Decimal)
	d.getKey().ReadNumeric(number)
	return number
}

func newNumeric(number *apd.Decimal) (Datum, error) {
	if number.Form != apd.Finite {
		number.Exponent = 0
	} else if err := value.CheckNumericLimits(number); err != nil {
		return Datum{}, err
	}
	return newText(value.NewNumericKey(number)), nil
}

func parseNumeric(text string) (Datum, error) {
	key, err := value.ParseNumeric(text)
	return Datum{Text: string(key), Valid: err == nil}, err
}

func getScale(number *apd.Decimal) int { return max(0, -int(number.Exponent)) }

// getMagnitude returns the power of ten of the first digit, or 0 for zero.
func getMagnitude(number *apd.Decimal) int {
	if number.IsZero() {
		return 0
	}
	return int(number.NumDigits()) + int(number.Exponent) - 1
}

// scaleUp sets product to number * 10^exponent, or to number if exponent is negative.
func scaleUp(product, number *apd.BigInt, exponent int) {
	const maxUint64Exponent = 19
	var factor apd.BigInt
	for product.Set(number); exponent > 0; exponent -= maxUint64Exponent {
		product.Mul(product, factor.SetUint64(computePowerOfTen(min(exponent, maxUint64Exponent))))
	}
}

func computePowerOfTen(exponent int) uint64 {
	power := uint64(1)
	for range exponent {
		power *= 10
	}
	return power
}

// divideToScale returns dividend/divisor with scale decimal places. Both are finite, and divisor is not zero.
func divideToScale(dividend, divisor *apd.Decimal, scale int, rounding apd.Rounder) *apd.Decimal {
	quotient := &apd.Decimal{Exponent: int32(-scale), Negative: dividend.Negative != divisor.Negative}
	shift := scale + int(dividend.Exponent-divisor.Exponent)
	var numerator, denominator, remainder apd.BigInt
	scaleUp(&numerator, &dividend.Coeff, shift)
	scaleUp(&denominator, &divisor.Coeff, -shift)
	quotient.Coeff.QuoRem(&numerator, &denominator, &remainder)
	if remainder.Sign() != 0 && rounding.ShouldAddOne(&quotient.Coeff, quotient.Negative, remainder.Lsh(&remainder, 1).Cmp(&denominator)) {
		quotient.Coeff.Add(&quotient.Coeff, apd.NewBigInt(1))
	}
	return quotient
}

func roundNumeric(number *apd.Decimal, scale int, rounding apd.Rounder) *apd.Decimal {
	if number.Form != apd.Finite {
		return number
	}
	return divideToScale(number, apd.New(1, 0), scale, rounding)
}

// getLeadingGroup returns the position and the value of the first digit in base 10,000, which PostgreSQL stores.
func getLeadingGroup(number *apd.Decimal) (weight int, digit int64) {
	weight = getMagnitude(number) >> 2
	if shift := 4*weight - int(number.Exponent); number.Coeff.IsUint64() && shift >= 0 && !number.IsZero() {
		return weight, int64(number.Coeff.Uint64() / computePowerOfTen(shift))
	}
	return weight, roundNumeric(number, -4*weight, apd.RoundDown).Coeff.Int64()
}

// divideNumerics chooses the scale as PostgreSQL's select_div_scale does.
func divideNumerics(dividend, divisor *apd.Decimal) (*apd.Decimal, error) {
	switch {
	case divisor.IsZero() && dividend.Form != apd.NaN:
		return nil, errDivisionByZero
	case dividend.Form == apd.Finite && divisor.Form == apd.Infinite:
		return apd.New(0, 0), nil
	case dividend.Form == apd.Infinite && divisor.Form == apd.Finite:
		return &apd.Decimal{Form: apd.Infinite, Negative: dividend.Negative != divisor.Negative}, nil
	case dividend.Form != apd.Finite || divisor.Form != apd.Finite:
		return &apd.Decimal{Form: apd.NaN}, nil
	}
	return divideToScale(dividend, divisor, chooseScale(estimateQuotientMagnitude(dividend, divisor), dividend, divisor), apd.RoundHalfUp), nil
}

func estimateQuotientMagnitude(dividend, divisor *apd.Decimal) int {
	dividendWeight, dividendDigit := getLeadingGroup(dividend)
	divisorWeight, divisorDigit := getLeadingGroup(divisor)
	weight := dividendWeight - divisorWeight - int(value.EncodeBoolean(dividendDigit <= divisorDigit))
	return 4 * weight
}

// chooseScale returns the scale of an inexact result of about 10^magnitude.
func chooseScale(magnitude int, operands ...*apd.Decimal) int {
	scale := significantDigits - magnitude
	for _, operand := range operands {
		scale = max(scale, getScale(operand))
	}
	return min(scale, value.MaxNumericScale)
}

func divideIntegrally(dividend, divisor *apd.Decimal) (*apd.Decimal, error) {
	if dividend.Form != apd.Finite || divisor.Form != apd.Finite || divisor.IsZero() {
		return divideNumerics(dividend, divisor)
	}
	return divideToScale(dividend, divisor, 0, apd.RoundDown), nil
}

func computeRemainder(dividend, divisor *apd.Decimal) (*apd.Decimal, error) {
	if dividend.Form == apd.Finite && divisor.Form == apd.Infinite {
		return dividend, nil
	}
	quotient, err := divideIntegrally(dividend, divisor)
	if err != nil {
		return nil, err
	}
	return applyExactly(exactContext.Sub, dividend, applyExactly(exactContext.Mul, quotient, divisor)), nil
}

// applyExactly applies an operation of exactContext, which cannot fail within the limits of a numeric.
func applyExactly(operation func(result, a, b *apd.Decimal) (apd.Condition, error), a, b *apd.Decimal) *apd.Decimal {
	result := new(apd.Decimal)
	_, _ = operation(result, a, b)
	return result
}

func (l library) addNumericOperator(names string, apply func(a, b *apd.Decimal) (*apd.Decimal, error)) {
	l.addFunction(names, signature{value.Numeric, value.Numeric, value.Numeric}, func(arguments []Datum) (Datum, error) {
		result, err := apply(arguments[0].getNumeric(), arguments[1].getNumeric())
		if err != nil {
			return Datum{}, err
		}
		return newNumeric(result)
	})
}

func (l library) addNumericFunction(names string, apply func(*apd.Decimal) (*apd.Decimal, error)) {
	l.addFunction(names, signature{value.Numeric, value.Numeric}, func(arguments []Datum) (Datum, error) {
		result, err := apply(arguments[0].getNumeric())
		if err != nil {
			return Datum{}, err
		}
		return newNumeric(result)
	})
}

func (l library) addNumericArithmetic() {
	l.addNumericOperator("+", func(a, b *apd.Decimal) (*apd.Decimal, error) { return applyExactly(exactContext.Add, a, b), nil })
	l.addNumericOperator("-", func(a, b *apd.Decimal) (*apd.Decimal, error) { return applyExactly(exactContext.Sub, a, b), nil })
	l.addNumericOperator("*", func(a, b *apd.Decimal) (*apd.Decimal, error) { return applyExactly(exactContext.Mul, a, b), nil })
	l.addNumericOperator("/", divideNumerics)
	l.addNumericOperator("div", divideIntegrally)
	l.addNumericOperator("% mod", computeRemainder)
	l.addNumericFunction("+", func(number *apd.Decimal) (*apd.Decimal, error) { return number, nil })
	l.addNumericFunction("-", func(number *apd.Decimal) (*apd.Decimal, error) { return number.Neg(number), nil })
	l.addNumericFunction("abs @", func(number *apd.Decimal) (*apd.Decimal, error) { return number.Abs(number), nil })
	l.addNumericFunction("trim_scale", func(number *apd.Decimal) (*apd.Decimal, error) {
		number.Reduce(number)
		return number, nil
	})
	for names, rounding := range map[string]apd.Rounder{
		"round": apd.RoundHalfUp, "trunc": apd.RoundDown, "floor": apd.RoundFloor, "ceil ceiling": apd.RoundCeiling,
	} {
		l.addNumericFunction(names, func(number *apd.Decimal) (*apd.Decimal, error) { return roundNumeric(number, 0, rounding), nil })
		if names == "round" || names == "trunc" {
			l.addFunction(names, signature{value.Numeric, value.Integer, value.Numeric}, func(arguments []Datum) (Datum, error) {
				scale := min(max(int(arguments[1].Number), -value.MaxNumericDigits-1), value.MaxNumericScale+1)
				return newNumeric(roundNumeric(arguments[0].getNumeric(), scale, rounding))
			})
		}
	}
}
