package logformat

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
)

var (
	errNotBigint   = errors.New("is not a bigint: expected digits without grouping, fraction, exponent or unit")
	errBigintRange = errors.New("is outside the range of bigint")
	errNotDouble   = errors.New("is not a double precision number: " +
		"expected no grouping or unit, and a decimal point unless --decimal-mark is comma")
	errDoubleRange = errors.New("is outside the range of double precision")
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

// parseBigint also accepts a fraction of zeros, which data frames write for a
// column with NULLs. "1.000" is refused: many locales write 1000 that way.
func parseBigint(text []byte) (int64, error) {
	if number := parseDigits(text); number >= 0 {
		return number, nil
	}
	integer, fraction, _ := bytes.Cut(text, []byte("."))
	if len(fraction) == 3 || len(bytes.TrimLeft(fraction, "0")) > 0 {
		return 0, errNotBigint
	}
	number, err := strconv.ParseInt(string(integer), 10, 64)
	return number, classifyNumberError(err, errNotBigint, errBigintRange)
}

// parseDouble returns the physical int64 of a double.
func parseDouble(text []byte, hasDecimalComma bool) (int64, error) {
	if bytes.ContainsAny(text, "xX_") || (hasDecimalComma && bytes.IndexByte(text, '.') >= 0) {
		return 0, errNotDouble
	}
	if hasDecimalComma {
		text = bytes.Replace(text, []byte(","), []byte("."), 1)
	}
	number, err := strconv.ParseFloat(string(text), 64)
	return value.EncodeDouble(number), classifyNumberError(err, errNotDouble, errDoubleRange)
}

func classifyNumberError(err, syntaxError, rangeError error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, strconv.ErrRange):
		return rangeError
	}
	return syntaxError
}
