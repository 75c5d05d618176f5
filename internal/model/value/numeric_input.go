package value

import (
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// ErrNumericOverflow is the error for a number beyond MaxNumericDigits or MaxNumericScale.
var ErrNumericOverflow = errcode.New(errcode.InvalidInput, "value overflows numeric format: the limits are %d digits before and %d after the point",
	MaxNumericDigits, MaxNumericScale)

// CheckNumericLimits returns ErrNumericOverflow unless NewNumericKey can encode number.
func CheckNumericLimits(number *apd.Decimal) error {
	if number.Form == apd.Finite && (-number.Exponent > MaxNumericScale || countIntegerDigits(number) > MaxNumericDigits) {
		return ErrNumericOverflow
	}
	return nil
}

// countIntegerDigits returns the power of ten that is just above the first digit of number, which is negative for a small fraction.
func countIntegerDigits(number *apd.Decimal) int {
	if number.IsZero() {
		return -MaxNumericScale
	}
	return int(number.NumDigits()) + int(number.Exponent)
}

// ParseNumeric reads PostgreSQL's input format for a Numeric, without surrounding spaces.
func ParseNumeric(text string) (Key, error) {
	if len(text) > 2*(MaxNumericDigits+MaxNumericScale) {
		return "", ErrNumericOverflow
	}
	number, _, err := apd.NewFromString(text)
	if err != nil || number.Form != apd.Finite && number.Form != apd.Infinite && !strings.EqualFold(text, "NaN") {
		return "", Numeric.NewSyntaxError(text)
	}
	if err := CheckNumericLimits(number); err != nil {
		return "", err
	}
	return NewNumericKey(number), nil
}

// FitNumeric converts a Numeric to numeric(precision, scale). It rounds half away from zero.
func FitNumeric(key Key, precision, scale int) (Key, error) {
	var number apd.Decimal
	if key.ReadNumeric(&number); number.Form == apd.NaN {
		return key, nil
	}
	var factor, remainder apd.BigInt
	addedCount := int64(scale) + int64(number.Exponent)
	factor.Exp(apd.NewBigInt(10), apd.NewBigInt(max(addedCount, -addedCount)), nil)
	if addedCount >= 0 {
		number.Coeff.Mul(&number.Coeff, &factor)
	} else if number.Coeff.QuoRem(&number.Coeff, &factor, &remainder); remainder.Lsh(&remainder, 1).Cmp(&factor) >= 0 {
		number.Coeff.Add(&number.Coeff, apd.NewBigInt(1))
	}
	if number.Exponent = int32(-scale); number.Form == apd.Infinite || countIntegerDigits(&number) > precision-scale {
		return "", errcode.New(errcode.InvalidInput, "numeric field overflow: %.80s does not fit numeric(%d, %d)", number.Text('f'), precision, scale)
	}
	if err := CheckNumericLimits(&number); err != nil {
		return "", err
	}
	return NewNumericKey(&number), nil
}

// IsNumeric reports whether k, which may be any bytes, is a result of NewNumericKey.
func (k Key) IsNumeric() bool {
	const emptyDigitsBytes = 1 + 2 + 1 + scaleByteCount
	if len(k) < 1+scaleByteCount || (k[0] == negativeClass || k[0] == positiveClass) && len(k) <= emptyDigitsBytes {
		return false
	}
	var number apd.Decimal
	k.ReadNumeric(&number)
	return (number.Form == apd.Finite || number.Exponent == 0) && CheckNumericLimits(&number) == nil && NewNumericKey(&number) == k
}
