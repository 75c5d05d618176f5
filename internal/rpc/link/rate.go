package link

import (
	"fmt"
	"strconv"
	"strings"
)

// Rate is a bandwidth in bits per second. Zero is unlimited. It is a command-line flag value.
type Rate int64

const (
	minRate = 1e3
	maxRate = 1e12
)

var rateUnits = []struct {
	suffix string
	bits   float64
}{{"Gbit", 1e9}, {"Mbit", 1e6}, {"kbit", 1e3}}

// Set parses a rate as tc writes it, such as "100Mbit". The empty string is unlimited.
func (r *Rate) Set(text string) error {
	if text == "" {
		*r = 0
		return nil
	}
	for _, unit := range rateUnits {
		digits, hasUnit := strings.CutSuffix(strings.ToLower(text), strings.ToLower(unit.suffix))
		if number, err := strconv.ParseFloat(digits, 64); hasUnit && err == nil && number*unit.bits >= minRate && number*unit.bits <= maxRate {
			*r = Rate(number * unit.bits)
			return nil
		}
	}
	return fmt.Errorf("bandwidth %q is not a rate from 1kbit to 1000Gbit, such as 100Mbit", text)
}

// String is the inverse of Set.
func (r Rate) String() string {
	for _, unit := range rateUnits {
		if float64(r) >= unit.bits {
			return strconv.FormatFloat(float64(r)/unit.bits, 'f', -1, 64) + unit.suffix
		}
	}
	return ""
}

// Type names the flag's argument in help text.
func (Rate) Type() string { return "rate" }
