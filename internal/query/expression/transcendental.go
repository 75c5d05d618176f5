package expression

import "math"

// Package math may be wrong in the last bit, differently on each architecture, and its
// Log10(1000) is below 3. Workers must agree with each other and with PostgreSQL's C
// library, so the functions in this file compute about 100 bits and round once.

// doubleDouble is the unevaluated sum high + low, where low is below half a unit in the last place of high.
type doubleDouble struct{ high, low float64 }

func (a doubleDouble) add(b doubleDouble) doubleDouble {
	sum := a.high + b.high
	rounded := sum - a.high
	return newDoubleDouble(sum, (a.high-(sum-rounded))+(b.high-rounded)+a.low+b.low)
}

func (a doubleDouble) multiply(b doubleDouble) doubleDouble {
	product := float64(a.high * b.high)
	return newDoubleDouble(product, math.FMA(a.high, b.low, math.FMA(a.low, b.high, math.FMA(a.high, b.high, -product))))
}

func (a doubleDouble) divide(divisor float64) doubleDouble {
	quotient := a.high / divisor
	return newDoubleDouble(quotient, (math.FMA(-quotient, divisor, a.high)+a.low)/divisor)
}

func newDoubleDouble(large, small float64) doubleDouble {
	high := large + small
	return doubleDouble{high, small - (high - large)}
}

var ln2 = doubleDouble{math.Ln2, 2.319046813846299558e-17}

// computeExpMinusOne returns exp(x) - 1 for |x| < 1. It sums the series for
// x/2^8, and doubles that argument 8 times by exp(2y) - 1 = (exp(y) - 1) * (exp(y) + 1).
func computeExpMinusOne(x doubleDouble) doubleDouble {
	const halvingCount, termCount = 8, 10
	x = x.divide(1 << halvingCount)
	sum, term := x, x
	for degree := 2.0; degree <= termCount; degree++ {
		term = term.multiply(x).divide(degree)
		sum = sum.add(term)
	}
	for range halvingCount {
		sum = sum.multiply(sum.add(doubleDouble{high: 2}))
	}
	return sum
}

// roundExp returns exp(x) for a finite x.
func roundExp(x doubleDouble) float64 {
	const maxArgument = 800 // Beyond it, the result is zero or infinite.
	if math.Abs(x.high) > maxArgument {
		return math.Exp(x.high)
	}
	exponent := math.Round(x.high / math.Ln2)
	mantissa := computeExpMinusOne(x.add(ln2.multiply(doubleDouble{high: -exponent}))).add(doubleDouble{high: 1})
	return math.Ldexp(mantissa.high, int(exponent))
}

// computePreciseLog returns ln(x) for a finite, positive x, by one step of Newton's method from math.Log.
func computePreciseLog(x float64) doubleDouble {
	mantissa, exponent := math.Frexp(x)
	if mantissa < math.Sqrt2/2 {
		mantissa, exponent = 2*mantissa, exponent-1
	}
	estimate := math.Log(mantissa)
	residual := computeExpMinusOne(doubleDouble{high: -estimate}).multiply(doubleDouble{high: mantissa}).add(doubleDouble{high: mantissa - 1})
	return residual.add(doubleDouble{high: estimate}).add(ln2.multiply(doubleDouble{high: float64(exponent)}))
}

func isFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

func computeExp(x float64) float64 {
	if !isFinite(x) {
		return math.Exp(x)
	}
	return roundExp(doubleDouble{high: x})
}

func computeLog(x float64) float64 {
	if !isFinite(x) {
		return x
	}
	return computePreciseLog(x).high
}

// computeLog10 takes the steps of the GNU C library, which are exact for the powers of ten.
func computeLog10(x float64) float64 {
	const log2High, log2Low = 3.01029995663611771306e-01, 3.69423907715893078616e-13
	if !isFinite(x) {
		return x
	}
	mantissa, exponent := math.Frexp(x)
	if exponent > 0 {
		mantissa, exponent = 2*mantissa, exponent-1
	}
	return float64(float64(exponent)*log2Low) + float64(math.Log10E*computeLog(mantissa)) + float64(float64(exponent)*log2High)
}

// computePower requires an integer exponent if base is negative.
func computePower(base, exponent float64) float64 {
	estimate := math.Pow(base, exponent)
	if estimate == 0 || !isFinite(estimate) || !isFinite(base) || !isFinite(exponent) || base == 0 {
		return estimate
	}
	return math.Copysign(roundExp(computePreciseLog(math.Abs(base)).multiply(doubleDouble{high: exponent})), estimate)
}
