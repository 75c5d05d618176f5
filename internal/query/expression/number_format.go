package expression

import (
	"regexp"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// numberFormat is a format of to_char for numbers.
type numberFormat struct {
	// isCompact is the prefix FM.
	isCompact bool
	// integer has 9 for a digit, 0 for a digit or a leading zero, and commas. fraction has 9 and 0.
	integer, fraction string
	hasPoint          bool
	suffix            string
}

var numberFormatPattern = regexp.MustCompile(`^(FM)?([09](?:[09,]{0,200}[09])?)(?:(\.)([09]{1,200}))?([ %]*)$`)

func compileNumberFormat(format string) (numberFormat, error) {
	parts := numberFormatPattern.FindStringSubmatch(strings.NewReplacer("G", ",", "D", ".").Replace(toUpper(format)))
	if parts == nil {
		return numberFormat{}, newUnsupportedError("the to_char format %.80q is not supported for numbers: expected a form of FM9,990.00%%", format)
	}
	return numberFormat{isCompact: parts[1] != "", integer: parts[2], hasPoint: parts[3] != "", fraction: parts[4], suffix: parts[5]}, nil
}

func newNumberFormatter(callSite) implementation {
	compile := memoize(compileNumberFormat)
	return func(arguments []Datum) (Datum, error) {
		format, err := compile(arguments[1].Text)
		if err != nil {
			return Datum{}, err
		}
		number := arguments[0].getNumeric()
		if number.Form != apd.Finite {
			return Datum{}, newUnsupportedError("to_char of %s is not supported", number)
		}
		return newText(format.formatNumber(roundNumeric(number, len(format.fraction), apd.RoundHalfUp))), nil
	}
}

// formatNumber formats a number that has as many decimal places as the format.
func (f numberFormat) formatNumber(number *apd.Decimal) string {
	sign, padding := " ", " "
	if f.isCompact {
		sign, padding = "", ""
	}
	if number.Sign() < 0 {
		sign = "-"
	}
	digits, fraction, _ := strings.Cut(strings.TrimPrefix(number.Text('f'), "-"), ".")
	if len(digits) > len(f.integer)-strings.Count(f.integer, ",") {
		return sign + strings.NewReplacer("9", "#", "0", "#").Replace(f.integer+"."[:min(len(f.fraction), 1)]+f.fraction) + f.suffix
	}
	for f.isCompact && strings.HasSuffix(fraction, "0") && !strings.Contains(f.fraction[len(fraction)-1:], "0") {
		fraction = fraction[:len(fraction)-1]
	}
	if digits == "0" && fraction != "" {
		digits = ""
	}
	text, end := "", len(f.integer)
	for ; end > 0 && (digits != "" || strings.Contains(f.integer[:end], "0")); end-- {
		switch {
		case f.integer[end-1] == ',':
			text = "," + text
		case digits == "":
			text = "0" + text
		default:
			text, digits = digits[len(digits)-1:]+text, digits[:len(digits)-1]
		}
	}
	if f.hasPoint {
		text += "." + fraction
	}
	return strings.Repeat(padding, end) + sign + text + f.suffix
}
