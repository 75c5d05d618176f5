package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
)

// What a number must look like, for error messages.
const (
	integerSyntax = "digits without grouping, fraction, exponent or unit"
	floatSyntax   = "no grouping or unit, and a decimal point unless --decimal-mark is comma"
)

// maxSafeDigits is the length of the longest digit strings that always fit in an int64.
const maxSafeDigits = 18

// parseDigits returns the value of 1 to maxSafeDigits decimal digits, or -1.
func parseDigits(text []byte) int64 {
	if len(text) == 0 || len(text) > maxSafeDigits {
		return -1
	}
	number := int64(0)
	for _, character := range text {
		if character -= '0'; character > 9 {
			return -1
		}
		number = number*10 + int64(character)
	}
	return number
}

// countDigits returns the number of decimal digits at the start of text.
func countDigits(text []byte) int {
	count := 0
	for count < len(text) && text[count]-'0' <= 9 {
		count++
	}
	return count
}

// parseInteger also accepts a fraction of zeros, which data frames write for a
// column with NULLs. "1.000" is refused: many locales write 1000 that way.
func parseInteger(text []byte, columnType value.Type) (int64, error) {
	number, err := parseDigits(text), error(nil)
	if number < 0 {
		integer, fraction, _ := bytes.Cut(text, []byte("."))
		if number, err = strconv.ParseInt(string(integer), 10, 64); len(fraction) == 3 || len(bytes.TrimLeft(fraction, "0")) > 0 {
			err = strconv.ErrSyntax
		}
	}
	if err == nil && !columnType.CanHold(number) {
		err = strconv.ErrRange
	}
	return number, describeNumberError(err, columnType, integerSyntax)
}

// parseFloat returns the physical int64 of a Double or a Real.
func parseFloat(text []byte, columnType value.Type, hasDecimalComma bool) (int64, error) {
	if bytes.ContainsAny(text, "xX_") || (hasDecimalComma && bytes.IndexByte(text, '.') >= 0) {
		return 0, describeNumberError(strconv.ErrSyntax, columnType, floatSyntax)
	}
	if hasDecimalComma {
		text = bytes.Replace(text, []byte(","), []byte("."), 1)
	}
	bitSize := 64
	if columnType == value.Real {
		bitSize = 32
	}
	number, err := strconv.ParseFloat(string(text), bitSize)
	if err == nil && number == 0 && bytes.ContainsAny(text, "123456789") {
		if _, underflowErr := columnType.ParseNumber(string(text)); underflowErr != nil {
			err = strconv.ErrRange
		}
	}
	return value.EncodeDouble(number), describeNumberError(err, columnType, floatSyntax)
}

func describeNumberError(err error, columnType value.Type, syntax string) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return fmt.Errorf("%w of %s", errOutOfRange, columnType)
	case columnType == value.Integer:
		return fmt.Errorf("is not an integer: expected %s", syntax)
	}
	return fmt.Errorf("is not a %s: expected %s", columnType, syntax)
}
