package expression

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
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

func (l library) addNumberFormatting() {
	for _, numberType := range []value.Type{value.Numeric, value.Integer, value.Bigint, value.Real, value.Double} {
		l.addFactory("to_char", signature{numberType, value.Text, value.Text}, 0, newNumberFormatter)
	}
}

func newNumberFormatter(site callSite) implementation {
	compile := memoize(site, estimateNameBytes, compileNumberFormat)
	return func(arguments []Datum) (Datum, error) {
		format, err := compile(arguments[1].Text)
		if err != nil {
			return Datum{}, err
		}
		return newText(format.formatNumber(formatDigits(site.Operands[0].Type, arguments[0], len(format.fraction)))), nil
	}
}

// formatDigits returns number with scale decimal places. That is maxScale, unless a double or a real would exceed 15 or 6 digits.
func formatDigits(numberType value.Type, number Datum, maxScale int) (text string, scale int) {
	maxDigitCount := 15
	switch {
	case numberType == value.Numeric:
		rounded := roundNumeric(number.getNumeric(), maxScale, apd.RoundHalfUp)
		rounded.Negative = rounded.Sign() < 0
		return rounded.Text('f'), maxScale
	case numberType.IsInteger():
		return roundNumeric(apd.New(number.Number, 0), maxScale, apd.RoundHalfUp).Text('f'), maxScale
	case numberType == value.Real:
		maxDigitCount = 6
	}
	float := number.getDouble()
	if math.IsInf(float, 0) {
		return numberType.Format(number.ToValue(numberType).Key), min(maxScale, max(0, maxDigitCount-len("Infinity")))
	}
	scale = min(maxScale, max(0, maxDigitCount-len(strconv.FormatFloat(math.Abs(float), 'f', 0, 64))))
	return strconv.FormatFloat(float, 'f', scale, 64), scale
}

// formatNumber lays out the results of formatDigits. Like PostgreSQL, it treats the letters of NaN and Infinity
// as digits, and ends the text, without the suffix, at the first position for which number has no character.
func (f numberFormat) formatNumber(number string, scale int) string {
	sign, padding := " ", " "
	if f.isCompact {
		sign, padding = "", ""
	}
	number, isNegative := strings.CutPrefix(number, "-")
	if isNegative {
		sign = "-"
	}
	digits, fraction, hasPoint := strings.Cut(number, ".")
	if width := len(f.integer) - strings.Count(f.integer, ","); len(digits) > width {
		digits, fraction, hasPoint = strings.Repeat("#", width), strings.Repeat("#", scale), f.hasPoint
	}
	minScale := len(f.fraction)
	if f.isCompact {
		minScale = strings.LastIndexByte(f.fraction, '0') + 1
	}
	for len(fraction) > minScale && strings.HasSuffix(fraction, "0") {
		fraction = fraction[:len(fraction)-1]
	}
	if digits == "0" && fraction != "" {
		digits = ""
	}
	text := f.formatIntegerPart(digits)
	text = strings.Repeat(padding, len(f.integer)-len(text)) + sign + text
	if hasPoint {
		text += "." + fraction
	}
	if hasPoint != f.hasPoint || len(fraction) < minScale {
		return text
	}
	return text + f.suffix
}

// formatIntegerPart adds leading zeros and commas to digits.
func (f numberFormat) formatIntegerPart(digits string) (text string) {
	for end := len(f.integer); end > 0 && (digits != "" || strings.Contains(f.integer[:end], "0")); end-- {
		switch {
		case f.integer[end-1] == ',':
			text = "," + text
		case digits == "":
			text = "0" + text
		default:
			text, digits = digits[len(digits)-1:]+text, digits[:len(digits)-1]
		}
	}
	return text
}
