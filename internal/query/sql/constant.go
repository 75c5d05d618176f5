package sql

import (
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Type is the type of a constant or a parameter. Within the numbers and within
// the times, a type converts implicitly to each later one.
type Type uint8

// The types. Unknown is that of a quoted literal, NULL or an undeclared
// parameter, and is resolved from the context.
const (
	Unknown Type = iota
	Boolean
	Text
	Interval
	Integer
	Numeric
	Double
	Date
	LocalTimestamp
	Timestamp
)

// String returns the type's name in PostgreSQL's catalog.
func (t Type) String() string {
	return [...]string{"unknown", "bool", "text", "interval", "int8", "numeric", "float8", "date", "timestamp", "timestamptz"}[t]
}

// FindType returns the type with the given name in PostgreSQL's catalog, or Unknown.
func FindType(name string) Type {
	switch name {
	case "int", "integer", "smallint", "int2", "int4":
		return Integer
	case "varchar", "name":
		return Text
	}
	for candidate := Boolean; candidate <= Timestamp; candidate++ {
		if candidate.String() == name {
			return candidate
		}
	}
	return Unknown
}

func (t Type) isNumber() bool { return Integer <= t && t <= Double }

func (t Type) isTime() bool { return t >= Date }

// getConstantType returns the type of the constants that a column holds.
func getConstantType(columnType value.Type) Type {
	return [...]Type{value.Bigint: Integer, value.Text: Text, value.Timestamp: Timestamp, value.Double: Double, value.WideInteger: Numeric}[columnType]
}

// findCommonType returns the type in which values of types a and b are compared or combined.
func findCommonType(a, b Type) (Type, bool) {
	if a == Unknown && b == Unknown {
		return Text, true
	}
	return max(a, b), a == b || min(a, b) == Unknown || a.isNumber() && b.isNumber() || a.isTime() && b.isTime()
}

// constant is the value of an expression without columns. Its type selects the field that holds it.
type constant struct {
	dataType Type
	isNull   bool
	// inferredType, for an undeclared parameter, receives the first type that it is converted to.
	inferredType *Type

	text     string   // Unknown and Text; "t" or "f" for Boolean.
	exact    *big.Rat // Integer and Numeric.
	scale    int      // The decimal places of exact.
	double   float64
	time     int64 // An instant for Timestamp; a local time for Date and LocalTimestamp.
	interval calendar.Interval
}

func newNull(dataType Type) constant { return constant{dataType: dataType, isNull: true} }

// newExact returns an Integer or a Numeric, if number is in the type's range.
func newExact(dataType Type, number *big.Rat, scale int) (constant, error) {
	const maxBits = 4096
	if dataType == Integer && !number.Num().IsInt64() || number.Num().BitLen() > maxBits || scale > maxBits {
		return constant{}, newInvalidError("%s is out of range for type %s", abbreviate(number.FloatString(0)), dataType)
	}
	return constant{dataType: dataType, exact: number, scale: scale}, nil
}

// Times range over the years 1 to 9999, with a year to spare for zone offsets and exclusive bounds.
const (
	minTime = -62_167_219_200 * calendar.Second
	maxTime = 253_433_923_200 * calendar.Second
)

func newTime(dataType Type, microseconds int64) (constant, error) {
	if microseconds < minTime || microseconds > maxTime {
		return constant{}, newInvalidError("%s is out of range: expected a year from 1 to 9999", dataType)
	}
	return constant{dataType: dataType, time: microseconds}, nil
}

var decimalPattern = newLazyPattern(`^[+-]?(?:\d{1,400}(?:\.(\d{0,400}))?|\.(\d{1,400}))(?:[eE]([+-]?\d{1,3}))?$`)

// newLazyPattern compiles pattern at first use, so that nodes which parse no SQL do not pay for it.
func newLazyPattern(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

func newInputError(dataType Type, text string) error {
	return newInvalidError("invalid input syntax for type %s: %q", dataType, abbreviate(text))
}

func parseExact(dataType Type, text string) (constant, error) {
	match := decimalPattern().FindStringSubmatch(text)
	if match == nil || dataType == Integer && strings.ContainsAny(text, ".eE") {
		return constant{}, newInputError(dataType, text)
	}
	number, _ := new(big.Rat).SetString(text)
	exponent, _ := strconv.Atoi(match[3])
	return newExact(dataType, number, max(0, len(match[1])+len(match[2])-exponent))
}

func parseDouble(text string) (constant, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return constant{}, newInputError(Double, text)
	}
	return constant{dataType: Double, double: number}, nil
}

func parseBoolean(text string) (constant, error) {
	switch strings.ToLower(text) {
	case "t", "true", "y", "yes", "on", "1":
		return constant{dataType: Boolean, text: "t"}, nil
	case "f", "false", "n", "no", "off", "0":
		return constant{dataType: Boolean, text: "f"}, nil
	}
	return constant{}, newInputError(Boolean, text)
}

// parseAs reads text in PostgreSQL's input format for dataType.
func (b *binder) parseAs(dataType Type, text string) (constant, error) {
	switch trimmed := strings.TrimSpace(text); dataType {
	case Unknown, Text:
		return constant{dataType: dataType, text: text}, nil
	case Boolean:
		return parseBoolean(trimmed)
	case Integer, Numeric:
		return parseExact(dataType, trimmed)
	case Double:
		return parseDouble(trimmed)
	case Interval:
		interval, err := parseInterval(trimmed)
		return constant{dataType: Interval, interval: interval}, err
	default:
		return b.parseTime(dataType, trimmed)
	}
}

// convert is an explicit cast. It includes every implicit conversion.
func (b *binder) convert(c constant, target Type) (constant, error) {
	if c.inferredType != nil && *c.inferredType == Unknown {
		*c.inferredType = target
	}
	switch source := c.dataType; {
	case c.isNull:
		return newNull(target), nil
	case source == target:
		return c, nil
	case source == Unknown || source == Text:
		return b.parseAs(target, c.text)
	case source.isTime() && target.isTime():
		return newTime(target, convertTime(c.time, source, target, b.Zone))
	case source.isNumber() && target.isNumber():
		return convertNumber(c, target)
	case target == Text && c.exact != nil:
		return constant{dataType: Text, text: c.exact.FloatString(c.scale)}, nil
	}
	return constant{}, newUnsupportedError("a cast from %s to %s is not supported", c.dataType, target)
}

func convertTime(microseconds int64, source, target Type, zone calendar.Zone) int64 {
	switch {
	case source == target:
		return microseconds
	case target == Timestamp:
		return zone.ToInstant(microseconds)
	case source == Timestamp:
		microseconds = zone.ToLocal(microseconds)
	}
	if target == Date {
		return calendar.NewDate(time.UnixMicro(microseconds).UTC().Date())
	}
	return microseconds
}

func convertNumber(c constant, target Type) (constant, error) {
	switch {
	case target == Double:
		return parseDouble(c.exact.FloatString(c.scale))
	case c.dataType == Double && target == Integer:
		return parseExact(Integer, strconv.FormatFloat(math.RoundToEven(c.double), 'f', 0, 64))
	case c.dataType == Double:
		return parseExact(Numeric, strconv.FormatFloat(c.double, 'g', 15, 64))
	case target == Integer: // FloatString rounds halves away from zero, as PostgreSQL does.
		return parseExact(Integer, c.exact.FloatString(0))
	}
	return newExact(Numeric, c.exact, 0)
}

// toCell returns the constant as a result cell. A type that no column can have becomes text.
func (c constant) toCell() (value.Value, value.Type, error) {
	cell, cellType := value.NewText(c.text), value.Text
	switch c.dataType {
	case Interval:
		return cell, cellType, newUnsupportedError("an interval in the select list is not supported")
	case Double:
		cell, cellType = value.NewInt(value.EncodeDouble(c.double)), value.Double
	case Timestamp:
		cell, cellType = value.NewInt(c.time), value.Timestamp
	case Date:
		cell.Key = value.Key(time.UnixMicro(c.time).UTC().Format(time.DateOnly))
	case LocalTimestamp:
		cell.Key = value.Key(time.UnixMicro(c.time).UTC().Format(time.DateTime + ".999999"))
	case Integer:
		if cellType = value.Bigint; !c.isNull {
			cell = value.NewInt(c.exact.Num().Int64())
		}
	case Numeric:
		if !c.isNull {
			cell.Key = value.Key(c.exact.FloatString(c.scale))
		}
	}
	if c.isNull {
		cell = value.Value{}
	}
	return cell, cellType, nil
}
