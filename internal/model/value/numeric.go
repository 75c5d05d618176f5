package value

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/apd/v3"
)

// The first byte of a Numeric key, in the order of the values.
const (
	negativeInfinityClass = iota + 1
	negativeClass
	zeroClass
	positiveClass
	positiveInfinityClass
	notANumberClass
)

// The limits of a Numeric, in decimal digits before and after the point.
const (
	MaxNumericDigits = 1000
	MaxNumericScale  = 1000
)

const (
	magnitudeBias  = 1 << 15
	scaleByteCount = 2
)

// NewNumericKey returns the key of a Numeric within the limits above. Its scale,
// the number of decimal places that are printed, is -number.Exponent. The key is:
//
//	class | position of the first digit | digits without trailing zeros | 0 | scale
//
// In a negative number, the three middle fields are inverted. The scale comes
// last, so it orders only equal numbers, such as 1.0 and 1.00.
func NewNumericKey(number *apd.Decimal) Key {
	var buffer [48]byte
	key := buffer[:1]
	switch {
	case number.Form == apd.Infinite && number.Negative:
		key[0] = negativeInfinityClass
	case number.Form == apd.Infinite:
		key[0] = positiveInfinityClass
	case number.Form != apd.Finite:
		key[0] = notANumberClass
	case number.IsZero():
		key[0] = zeroClass
	default:
		key = number.Coeff.Append(append(key[:0], positiveClass, 0, 0), 10)
		binary.BigEndian.PutUint16(key[1:], uint16(magnitudeBias+len(key[3:])+int(number.Exponent)))
		key = append(bytes.TrimRight(key, "0"), 0)
		if number.Negative {
			key[0] = negativeClass
			invertBytes(key[1:])
		}
	}
	return Key(binary.BigEndian.AppendUint16(key, uint16(max(0, -number.Exponent))))
}

// ReadNumeric sets number to the value of a Numeric key. Its Exponent is at most 0.
func (k Key) ReadNumeric(number *apd.Decimal) {
	scale := int(binary.BigEndian.Uint16([]byte(k[len(k)-scaleByteCount:])))
	number.SetFinite(0, int32(-scale))
	switch number.Negative = k[0] < zeroClass; k[0] {
	case negativeInfinityClass, positiveInfinityClass:
		number.Form = apd.Infinite
	case notANumberClass:
		number.Form = apd.NaN
	case negativeClass, positiveClass:
		var buffer [48]byte
		fields := append(buffer[:0], k[1:len(k)-scaleByteCount-1]...)
		if number.Negative {
			invertBytes(fields)
		}
		digits, digitCount := fields[2:], int(binary.BigEndian.Uint16(fields))-magnitudeBias+scale
		for len(digits) < digitCount {
			digits = append(digits, '0')
		}
		setDigits(&number.Coeff, digits)
	}
}

func setDigits(coefficient *apd.BigInt, digits []byte) {
	const maxUint64Digits = 19
	if len(digits) > maxUint64Digits {
		if _, isValid := coefficient.SetString(string(digits), 10); !isValid { // IsNumeric reads arbitrary keys.
			coefficient.SetUint64(0)
		}
		return
	}
	var number uint64
	for _, digit := range digits {
		number = 10*number + uint64(digit-'0')
	}
	coefficient.SetUint64(number)
}

func invertBytes(data []byte) {
	for index := range data {
		data[index] = ^data[index]
	}
}

// NewIntervalKey returns the key of an Interval. PostgreSQL orders intervals by
// their length at 30 days a month and 24 hours a day, so the key is: length | months | days.
func NewIntervalKey(months, days, microseconds int64) Key {
	var buffer [24]byte
	length := (30*months+days)*microsecondsPerDay + microseconds
	return Key(AppendIntKey(AppendIntKey(AppendIntKey(buffer[:0], length), months), days))
}

// Interval is the inverse of NewIntervalKey.
func (k Key) Interval() (months, days, microseconds int64) {
	months, days = k[8:].Int(), k[16:].Int()
	return months, days, k.Int() - (30*months+days)*microsecondsPerDay
}

// TrimDisplaySuffix returns the part of key that determines its equality and order.
// That is all of it, except for the scale of a Numeric and the units of an Interval, also in an array.
func (t Type) TrimDisplaySuffix(key Key) Key {
	switch t {
	case Numeric:
		return key[:len(key)-scaleByteCount]
	case Interval:
		return key[:8]
	case Numeric | arrayFlag, Interval | arrayFlag:
		return t.GetElementType().trimElements(key)
	}
	return key
}

func (t Type) trimElements(array Key) Key {
	elements := array.ListElements()
	for index, element := range elements {
		if element.Valid {
			elements[index].Key = t.TrimDisplaySuffix(element.Key)
		}
	}
	return NewArrayKey(elements)
}

// HasDisplaySuffix reports whether equal values of t can have different keys.
func (t Type) HasDisplaySuffix() bool {
	return t.GetElementType() == Numeric || t.GetElementType() == Interval
}
