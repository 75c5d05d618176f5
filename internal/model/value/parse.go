package value

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// ParseNumber reads text in PostgreSQL's input format for t, and returns its
// physical int64. t is Boolean, Real, Double or an integer type.
func (t Type) ParseNumber(text string) (int64, error) {
	var number int64
	var err error
	switch trimmed := strings.TrimSpace(text); t {
	case Boolean:
		number, err = parseBoolean(trimmed)
	case Real:
		number, err = parseFloat(trimmed, 32)
	case Double:
		number, err = parseFloat(trimmed, 64)
	default:
		if number, err = strconv.ParseInt(trimmed, 10, 64); !t.CanHold(number) {
			err = strconv.ErrRange
		}
	}
	if errors.Is(err, strconv.ErrRange) {
		return 0, errcode.New(errcode.InvalidInput, "value %.80q is out of range for type %s", text, t)
	} else if err != nil {
		return 0, t.NewSyntaxError(text)
	}
	return number, nil
}

// NewSyntaxError returns the error for a text that is no value of t.
func (t Type) NewSyntaxError(text string) error {
	return errcode.New(errcode.InvalidInput, "invalid input syntax for type %s: %.80q", t, text)
}

// parseBoolean accepts each word and its unambiguous prefixes, in any letter case.
func parseBoolean(text string) (int64, error) {
	switch strings.ToLower(text) {
	case "1", "on", "t", "tr", "tru", "true", "y", "ye", "yes":
		return 1, nil
	case "0", "of", "off", "f", "fa", "fal", "fals", "false", "n", "no":
		return 0, nil
	}
	return 0, strconv.ErrSyntax
}

func parseFloat(text string, bitSize int) (int64, error) {
	number, err := strconv.ParseFloat(text, bitSize)
	if strings.Contains(text, "_") {
		return 0, strconv.ErrSyntax
	}
	// PostgreSQL refuses a number that underflows to zero.
	if err == nil && number == 0 {
		if mantissa, _, _ := strings.Cut(strings.ToLower(text), "e"); strings.ContainsAny(mantissa, "123456789") {
			return 0, strconv.ErrRange
		}
	}
	return EncodeDouble(number), err
}

// IsValidNumber reports whether number is the physical int64 of a value of t, given that it is one of t's storage type.
func (t Type) IsValidNumber(number int64) bool {
	if t == Real {
		decoded := DecodeDouble(number)
		return float64(float32(decoded)) == decoded || math.IsNaN(decoded)
	}
	return t.CanHold(number) && (t != Date || number%microsecondsPerDay == 0)
}
