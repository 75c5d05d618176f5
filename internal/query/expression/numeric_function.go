package expression

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
)

// FitNumeric is the cast to numeric(precision, scale). Its arguments are the number, the precision and the scale.
const FitNumeric = "numeric"

func (l library) addNumericFunctions() {
	l.addNumericFunction("sign", func(number *apd.Decimal) (*apd.Decimal, error) {
		if number.Form == apd.NaN {
			return number, nil
		}
		return apd.New(int64(number.Sign()), 0), nil
	})
	l.addNumericFunction("sqrt", computeNumericRoot)
	l.addNumericFunction(RootAtSameScale, func(number *apd.Decimal) (*apd.Decimal, error) {
		if number.Form != apd.Finite {
			return number, nil
		}
		return approximate(getMagnitude(number)/2+1, getScale(number), func(context *apd.ErrDecimal, result *apd.Decimal) { context.Sqrt(result, number) })
	})
	l.addNumericFunction("exp", computeNumericExp)
	l.addNumericFunction("ln", func(number *apd.Decimal) (*apd.Decimal, error) { return computeNumericLog(nil, number, nil) })
	l.addFactory("log log10", signature{value.Numeric, value.Numeric}, 0, newNumericLog)
	l.addFactory("log", signature{value.Numeric, value.Numeric, value.Numeric}, 0, newNumericLog)
	l.addFactory("^ power pow", signature{value.Numeric, value.Numeric, value.Numeric}, 0, newNumericPower)
	l.addFunction(FitNumeric, signature{value.Numeric, value.Integer, value.Integer, value.Numeric}, func(arguments []Datum) (Datum, error) {
		precision, scale := int(arguments[1].Number), int(arguments[2].Number)
		if precision < 1 || precision > value.MaxNumericDigits || scale < -value.MaxNumericScale || scale > value.MaxNumericScale {
			return Datum{}, newInvalidError("the precision or the scale of numeric(%d, %d) is out of range", precision, scale)
		}
		key, err := value.FitNumeric(arguments[0].getKey(), precision, scale)
		return Datum{Text: string(key), Valid: err == nil}, err
	})
	l.addFunction("width_bucket", signature{value.Numeric, value.Numeric, value.Numeric, value.Integer, value.Integer}, findNumericBucket)
	l.addTotalFunction("pg_size_pretty", signature{value.Numeric, value.Text}, formatByteCount)
}

// RootAtSameScale is the last step of stddev: a square root with as many decimal places as its argument.
const RootAtSameScale = "root_at_same_scale"

// approximate rounds the result of compute, which is about 10^magnitude, to scale decimal places.
func approximate(magnitude, scale int, compute func(context *apd.ErrDecimal, result *apd.Decimal)) (*apd.Decimal, error) {
	const guardDigits = 20
	if magnitude > value.MaxNumericDigits {
		return nil, value.ErrNumericOverflow
	}
	context, result := apd.MakeErrDecimal(apd.BaseContext.WithPrecision(uint32(max(magnitude+scale, 0)+guardDigits))), new(apd.Decimal)
	if compute(&context, result); context.Err() != nil {
		return nil, newInvalidError("the result of a numeric function is out of range: %w", context.Err())
	}
	return roundNumeric(result, scale, apd.RoundHalfUp), nil
}

func computeNumericRoot(number *apd.Decimal) (*apd.Decimal, error) {
	switch {
	case number.Sign() < 0:
		return nil, errNegativeRoot
	case number.Form != apd.Finite:
		return number, nil
	}
	magnitude := 2*(getMagnitude(number)>>2) + 1
	return approximate(magnitude, chooseScale(magnitude, number), func(context *apd.ErrDecimal, result *apd.Decimal) { context.Sqrt(result, number) })
}

// limitMagnitude converts the estimated decimal logarithm of a result to an int that cannot overflow.
func limitMagnitude(estimate float64) int {
	return int(max(min(estimate, 2*value.MaxNumericDigits), -2*value.MaxNumericScale))
}

func computeNumericExp(number *apd.Decimal) (*apd.Decimal, error) {
	if number.Form == apd.Infinite && number.Negative {
		return apd.New(0, 0), nil
	} else if number.Form != apd.Finite {
		return number, nil
	}
	estimate, _ := number.Float64()
	magnitude := limitMagnitude(estimate * math.Log10E)
	return approximate(magnitude, chooseScale(magnitude, number), func(context *apd.ErrDecimal, result *apd.Decimal) { context.Exp(result, number) })
}

// estimateLog10 returns about log10(|number|) for a finite number that is not zero.
func estimateLog10(number *apd.Decimal) float64 {
	magnitude := getMagnitude(number)
	mantissa, _ := apd.NewWithBigInt(&number.Coeff, number.Exponent-int32(magnitude)).Float64()
	return float64(magnitude) + computeLog10(mantissa)
}

// estimateLogMagnitude follows PostgreSQL's estimate_ln_dweight.
func estimateLogMagnitude(number *apd.Decimal) int {
	if number.Cmp(apd.New(9, -1)) >= 0 && number.Cmp(apd.New(11, -1)) <= 0 {
		return getMagnitude(applyExactly(exactContext.Sub, number, apd.New(1, 0)))
	}
	return int(computeLog10(math.Abs(estimateLog10(number) * math.Ln10)))
}

// baseLogCache holds natural logarithms of the bases of one call of log. Each is as precise as its row needs, so that no result depends on an earlier row.
type baseLogCache map[baseLogKey]*apd.Decimal

type baseLogKey struct {
	base      string
	precision uint32
}

func (c baseLogCache) computeLog(context *apd.ErrDecimal, base *apd.Decimal) *apd.Decimal {
	const maxEntryCount = 8
	key := baseLogKey{base.String(), context.Ctx.Precision}
	logarithm, found := c[key]
	if found {
		return logarithm
	}
	if len(c) == maxEntryCount {
		clear(c)
	}
	if logarithm = context.Ln(new(apd.Decimal), base); context.Err() == nil {
		c[key] = logarithm
	}
	return logarithm
}

// newNumericLog implements log(number), whose base is 10, and log(base, number).
func newNumericLog(callSite) implementation {
	cache := baseLogCache{}
	return func(arguments []Datum) (Datum, error) {
		base := apd.New(10, 0)
		if len(arguments) == 2 {
			base = arguments[0].getNumeric()
		}
		logarithm, err := computeNumericLog(base, arguments[len(arguments)-1].getNumeric(), cache)
		if err != nil {
			return Datum{}, err
		}
		return newNumeric(logarithm)
	}
}

// computeNumericLog returns the natural logarithm if base is nil, and then needs no cache.
func computeNumericLog(base, number *apd.Decimal, cache baseLogCache) (*apd.Decimal, error) {
	switch {
	case number.Sign() <= 0 || base != nil && base.Sign() <= 0:
		return nil, errLogarithm
	case base != nil && base.Form != apd.Finite:
		return nil, newUnsupportedError("a logarithm with base %s is not supported", base)
	case number.Form != apd.Finite:
		return number, nil
	}
	magnitude := estimateLogMagnitude(number)
	if base == nil {
		return approximate(magnitude, chooseScale(magnitude, number), func(context *apd.ErrDecimal, result *apd.Decimal) { context.Ln(result, number) })
	}
	magnitude -= estimateLogMagnitude(base)
	return approximate(magnitude, chooseScale(magnitude, number, base), func(context *apd.ErrDecimal, result *apd.Decimal) {
		context.Quo(result, context.Ln(result, number), cache.computeLog(context, base))
	})
}

func newNumericPower(callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		power, err := computeNumericPower(arguments[0].getNumeric(), arguments[1].getNumeric())
		if err != nil {
			return Datum{}, err
		}
		return newNumeric(power)
	}
}

// computeNumericPower has the scales of PostgreSQL 15.
func computeNumericPower(base, exponent *apd.Decimal) (*apd.Decimal, error) {
	if base.Form != apd.Finite || exponent.Form != apd.Finite {
		return nil, newUnsupportedError("the numeric power %s ^ %s is not supported", base, exponent)
	}
	isIntegral := roundNumeric(exponent, 0, apd.RoundDown).Cmp(exponent) == 0
	switch {
	case base.IsZero() && exponent.Sign() < 0 || base.Sign() < 0 && !isIntegral:
		return nil, errUndefinedPower
	case base.IsZero():
		return roundNumeric(apd.New(value.EncodeBoolean(exponent.IsZero()), 0), significantDigits, apd.RoundDown), nil
	}
	estimate, _ := exponent.Float64()
	if estimate < math.MinInt32 || estimate > math.MaxInt32 {
		return computeLargePower(base, exponent)
	}
	magnitude, scale := limitMagnitude(estimate*estimateLog10(base)), chooseScale(0, base)
	if !isIntegral {
		scale = chooseScale(magnitude, base, exponent)
	}
	if magnitude < -scale-1 {
		return apd.New(0, int32(-scale)), nil
	}
	return approximate(magnitude, scale, func(context *apd.ErrDecimal, result *apd.Decimal) { context.Pow(result, base, exponent) })
}

// computeLargePower is computeNumericPower for an exponent beyond 32 bits. A double may hold neither that nor the distance of base from 1.
func computeLargePower(base, exponent *apd.Decimal) (*apd.Decimal, error) {
	computeLogOfPower := func(context *apd.ErrDecimal) *apd.Decimal {
		return context.Mul(new(apd.Decimal), exponent, context.Ln(new(apd.Decimal), new(apd.Decimal).Abs(base)))
	}
	estimate, _ := computeLogOfPower(new(apd.MakeErrDecimal(apd.BaseContext.WithPrecision(significantDigits)))).Float64()
	magnitude := limitMagnitude(estimate * math.Log10E)
	scale := chooseScale(magnitude, base, exponent)
	if magnitude < -scale-1 {
		return apd.New(0, int32(-scale)), nil
	}
	return approximate(magnitude, scale, func(context *apd.ErrDecimal, result *apd.Decimal) {
		context.Exp(result, computeLogOfPower(context))
		result.Negative = base.Negative && roundNumeric(exponent, 0, apd.RoundDown).Coeff.Bit(0) == 1
	})
}

func findNumericBucket(arguments []Datum) (Datum, error) {
	operand, low, high, count := arguments[0].getNumeric(), arguments[1].getNumeric(), arguments[2].getNumeric(), arguments[3].Number
	if count <= 0 || operand.Form == apd.NaN || low.Form != apd.Finite || high.Form != apd.Finite || low.Cmp(high) == 0 {
		return Datum{}, errBucketBounds
	}
	switch direction := high.Cmp(low); {
	case operand.Cmp(low) == -direction:
		return newNumber(0), nil
	case operand.Cmp(high) != -direction:
		return newCheckedInteger(value.Integer, count+1, false)
	}
	offset := applyExactly(exactContext.Mul, applyExactly(exactContext.Sub, operand, low), apd.New(count, 0))
	return newNumber(divideToScale(offset, applyExactly(exactContext.Sub, high, low), 0, apd.RoundDown).Coeff.Int64() + 1), nil
}

// formatByteCount uses the smallest unit in which the rounded number is below 10,240.
func formatByteCount(arguments []Datum) Datum {
	byteCount := arguments[0].getNumeric()
	if byteCount.Form != apd.Finite {
		return newText(byteCount.Text('f') + " PB")
	}
	size, unit := byteCount, "bytes"
	for index, larger := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if new(apd.Decimal).Abs(size).Cmp(apd.New(10<<10, 0)) < 0 {
			break
		}
		size, unit = divideToScale(byteCount, apd.New(1<<(10*(index+1)), 0), 0, apd.RoundHalfUp), larger
	}
	return newText(size.Text('f') + " " + unit)
}
