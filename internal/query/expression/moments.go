package expression

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
)

// These functions compute variances and regressions. Their numerics may exceed the limits of the SQL type, because
// a double has up to 1,074 decimal places, so no statement may call them. Products of four doubles still fit a key.
const (
	// ExactNumeric converts a double without rounding.
	ExactNumeric = "exact_numeric"
	ExactProduct = "exact_product"
	// ExactDeterminant of a, b, c and d is a*b - c*d, or NaN unless all are finite.
	ExactDeterminant = "exact_determinant"
	// RoundedQuotient is the double nearest to the quotient of two numerics, or NULL if the divisor is 0.
	RoundedQuotient = "rounded_quotient"
	// RoundedQuotientRoot is the same for the square root of the quotient.
	RoundedQuotientRoot = "rounded_quotient_root"
)

func (l library) addMomentFunctions() {
	numeric := value.Numeric
	l.addTotalFunction(ExactNumeric, signature{value.Double, numeric}, convertDoubleExactly)
	l.addTotalFunction(ExactProduct, signature{numeric, numeric, numeric}, func(arguments []Datum) Datum {
		return newText(value.NewNumericKey(multiplyExactly(arguments)))
	})
	l.addTotalFunction(ExactDeterminant, signature{numeric, numeric, numeric, numeric, numeric}, func(arguments []Datum) Datum {
		determinant := applyExactly(exactContext.Sub, multiplyExactly(arguments), multiplyExactly(arguments[2:]))
		if determinant.Form != apd.Finite {
			determinant = &apd.Decimal{Form: apd.NaN}
		}
		return newText(value.NewNumericKey(determinant))
	})
	l.addFactory(RoundedQuotient+" "+RoundedQuotientRoot, signature{numeric, numeric, value.Double}, 0, newRoundedQuotient)
}

func multiplyExactly(factors []Datum) *apd.Decimal {
	return applyExactly(exactContext.Mul, factors[0].getNumeric(), factors[1].getNumeric())
}

// convertDoubleExactly uses that 2^-n is 5^n * 10^-n.
func convertDoubleExactly(arguments []Datum) Datum {
	const mantissaBits = 53
	number := arguments[0].getDouble()
	exact := &apd.Decimal{Negative: number < 0}
	switch {
	case math.IsNaN(number):
		exact.Form = apd.NaN
	case math.IsInf(number, 0):
		exact.Form = apd.Infinite
	case number != 0:
		fraction, exponent := math.Frexp(math.Abs(number))
		mantissa := uint64(fraction * (1 << mantissaBits))
		zeroCount := bits.TrailingZeros64(mantissa)
		exact.Coeff.SetUint64(mantissa >> zeroCount)
		if exponent += zeroCount - mantissaBits; exponent >= 0 {
			exact.Coeff.Lsh(&exact.Coeff, uint(exponent))
		} else {
			exact.Coeff.Mul(&exact.Coeff, new(apd.BigInt).Exp(apd.NewBigInt(5), apd.NewBigInt(int64(-exponent)), nil))
			exact.Exponent = int32(exponent)
		}
	}
	return newText(value.NewNumericKey(exact))
}

func newRoundedQuotient(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		dividend, divisor := arguments[0].getNumeric(), arguments[1].getNumeric()
		if divisor.IsZero() {
			return Datum{}, nil
		} else if dividend.Form != apd.Finite || divisor.Form != apd.Finite {
			special, _ := divideNumerics(dividend, divisor) // It fails only for a divisor of 0.
			return convertNumeric(special, value.Double)
		}
		var numerator, denominator apd.BigInt
		scaleUp(&numerator, &dividend.Coeff, int(dividend.Exponent-divisor.Exponent))
		scaleUp(&denominator, &divisor.Coeff, int(divisor.Exponent-dividend.Exponent))
		quotient := new(big.Rat).SetFrac(numerator.MathBigInt(), denominator.MathBigInt())
		magnitude, _ := quotient.Float64()
		if site.Function == RoundedQuotientRoot {
			// No root lies closer than this precision to the midpoint of two doubles, unless it is that midpoint.
			precise := new(big.Float).SetPrec(uint(128 + numerator.BitLen() + denominator.BitLen())).SetRat(quotient)
			magnitude, _ = precise.Sqrt(precise).Float64()
		}
		return newCheckedFloat(value.Double, float64(dividend.Sign()*divisor.Sign())*magnitude, false, true)
	}
}
