package expression

import (
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/model/value"
)

var errDivisionByZero = newInvalidError("division by zero")

func newCheckedInteger(integerType value.Type, number int64, hasOverflowed bool) (Datum, error) {
	if hasOverflowed || !integerType.CanHold(number) {
		return Datum{}, newInvalidError("%s out of range", integerType)
	}
	return newNumber(number), nil
}

// newCheckedFloat rounds number to floatType. As in PostgreSQL, it is an error if
// that gives infinity or zero where the operands do not explain it.
func newCheckedFloat(floatType value.Type, number float64, mayBeInfinite, mayBeZero bool) (Datum, error) {
	if floatType == value.Real {
		number = float64(float32(number))
	}
	switch {
	case !mayBeInfinite && math.IsInf(number, 0):
		return Datum{}, newInvalidError("value out of range for type %s: overflow", floatType)
	case !mayBeZero && number == 0:
		return Datum{}, newInvalidError("value out of range for type %s: underflow", floatType)
	}
	return newDouble(number), nil
}

func (l library) addArithmetic() {
	for _, integerType := range []value.Type{value.Smallint, value.Integer, value.Bigint} {
		l.addIntegerArithmetic(integerType)
		l.addBitOperators(integerType)
	}
	// The mixed signatures make a real and any other number a double.
	for _, types := range []signature{
		{value.Double, value.Double, value.Double}, {value.Real, value.Real, value.Real},
		{value.Real, value.Double, value.Double}, {value.Double, value.Real, value.Double},
	} {
		l.addFloatArithmetic(types)
	}
	for _, floatType := range []value.Type{value.Double, value.Real} {
		unary := signature{floatType, floatType}
		l.addTotalFunction("+", unary, func(arguments []Datum) Datum { return arguments[0] })
		l.addTotalFunction("-", unary, func(arguments []Datum) Datum { return newDouble(-arguments[0].getDouble()) })
		l.addTotalFunction("abs @", unary, func(arguments []Datum) Datum { return newDouble(math.Abs(arguments[0].getDouble())) })
	}
}

func (l library) addIntegerArithmetic(t value.Type) {
	unary, binary := signature{t, t}, signature{t, t, t}
	l.addFunction("+", binary, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].Number, arguments[1].Number
		return newCheckedInteger(t, a+b, (a+b > a) != (b > 0))
	})
	l.addFunction("-", binary, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].Number, arguments[1].Number
		return newCheckedInteger(t, a-b, (a-b < a) != (b > 0))
	})
	l.addFunction("*", binary, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].Number, arguments[1].Number
		// The high half of the signed product must be the sign extension of its low half.
		high, low := bits.Mul64(uint64(a), uint64(b))
		return newCheckedInteger(t, int64(low), int64(high)-a>>63&b-b>>63&a != int64(low)>>63)
	})
	l.addFunction("/", binary, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].Number, arguments[1].Number
		if b == 0 {
			return Datum{}, errDivisionByZero
		}
		return newCheckedInteger(t, a/b, a == math.MinInt64 && b == -1)
	})
	l.addFunction("% mod", binary, func(arguments []Datum) (Datum, error) {
		if arguments[1].Number == 0 {
			return Datum{}, errDivisionByZero
		}
		return newNumber(arguments[0].Number % arguments[1].Number), nil
	})
	l.addTotalFunction("+", unary, func(arguments []Datum) Datum { return arguments[0] })
	l.addFunction("-", unary, func(arguments []Datum) (Datum, error) {
		return newCheckedInteger(t, -arguments[0].Number, arguments[0].Number == math.MinInt64)
	})
	l.addFunction("abs @", unary, func(arguments []Datum) (Datum, error) {
		return newCheckedInteger(t, max(arguments[0].Number, -arguments[0].Number), arguments[0].Number == math.MinInt64)
	})
}

func (l library) addBitOperators(t value.Type) {
	binary, shift := signature{t, t, t}, signature{t, value.Integer, t}
	l.addTotalFunction("&", binary, func(arguments []Datum) Datum { return newNumber(arguments[0].Number & arguments[1].Number) })
	l.addTotalFunction("|", binary, func(arguments []Datum) Datum { return newNumber(arguments[0].Number | arguments[1].Number) })
	l.addTotalFunction("#", binary, func(arguments []Datum) Datum { return newNumber(arguments[0].Number ^ arguments[1].Number) })
	l.addTotalFunction("~", signature{t, t}, func(arguments []Datum) Datum { return newNumber(^arguments[0].Number) })
	// PostgreSQL shifts as the processor does: the distance is modulo the width of the register.
	unusedBitCount, distanceMask := map[value.Type]int{value.Smallint: 48, value.Integer: 32}[t], int64(31)
	if t == value.Bigint {
		distanceMask = 63
	}
	l.addTotalFunction("<<", shift, func(arguments []Datum) Datum {
		return newNumber(arguments[0].Number << (arguments[1].Number & distanceMask) << unusedBitCount >> unusedBitCount)
	})
	l.addTotalFunction(">>", shift, func(arguments []Datum) Datum {
		return newNumber(arguments[0].Number >> (arguments[1].Number & distanceMask))
	})
}

// addFloatArithmetic computes in double precision. Rounding that to a real gives
// the same result as computing in single precision, because 53 >= 2*24 + 2 bits.
func (l library) addFloatArithmetic(types signature) {
	t := types[2]
	l.addFunction("+", types, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].getDouble(), arguments[1].getDouble()
		return newCheckedFloat(t, a+b, math.IsInf(a, 0) || math.IsInf(b, 0), true)
	})
	l.addFunction("-", types, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].getDouble(), arguments[1].getDouble()
		return newCheckedFloat(t, a-b, math.IsInf(a, 0) || math.IsInf(b, 0), true)
	})
	l.addFunction("*", types, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].getDouble(), arguments[1].getDouble()
		return newCheckedFloat(t, a*b, math.IsInf(a, 0) || math.IsInf(b, 0), a == 0 || b == 0)
	})
	l.addFunction("/", types, func(arguments []Datum) (Datum, error) {
		a, b := arguments[0].getDouble(), arguments[1].getDouble()
		if b == 0 && !math.IsNaN(a) {
			return Datum{}, errDivisionByZero
		}
		return newCheckedFloat(t, a/b, math.IsInf(a, 0), a == 0 || math.IsInf(b, 0))
	})
}
