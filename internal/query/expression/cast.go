package expression

import (
	"math"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

func isTextType(t value.Type) bool { return t == value.Text || t == value.Varchar }

func isFloatType(t value.Type) bool { return t == value.Double || t == value.Real }

// IsNumberType reports whether t is an integer type, a floating-point type or numeric.
func IsNumberType(t value.Type) bool {
	return t.IsInteger() || isFloatType(t) || t == value.Numeric || t == value.WideInteger
}

// IsTimeType reports whether t is date, timestamp or timestamptz.
func IsTimeType(t value.Type) bool { return t.GetStorageType() == value.Timestamp }

// isRelabeling reports whether a cast leaves every key unchanged.
func isRelabeling(source, target value.Type) bool {
	if source.IsArray() && target.IsArray() {
		return isRelabeling(source.GetElementType(), target.GetElementType())
	}
	isWidening := source.GetStorageType() == target.GetStorageType() && isImplicitCast(source, target)
	return isWidening && target != value.Timestamp && target != value.OID || source == value.Boolean && target == value.Integer ||
		source == value.OID && target == value.Bigint
}

// getZoneTrait returns usesZone for the types whose text depends on the session's time zone.
func getZoneTrait(t value.Type) traits {
	if t.GetElementType() == value.Timestamp {
		return usesZone
	}
	return 0
}

// findCast returns the conversion from source to target, if PostgreSQL has one.
func findCast(source, target value.Type) (definition, bool) {
	switch {
	case source == target || isRelabeling(source, target):
		return definition{traits: neverFails, instantiate: newTotalFactory(func(arguments []Datum) Datum { return arguments[0] })}, true
	case source.IsInteger() && target == value.OID, source == value.OID && target == value.Integer:
		return findOIDCast(source, target), true
	case isTextType(target):
		return definition{traits: neverFails | getZoneTrait(source), instantiate: newTextCast}, true
	case isTextType(source):
		return definition{traits: getZoneTrait(target), instantiate: newInputFunction}, true
	case source.IsArray() && target.IsArray():
		element, found := findCast(source.GetElementType(), target.GetElementType())
		return definition{traits: element.traits, instantiate: func(site callSite) implementation { return newArrayCast(site, element) }}, found
	case source == value.TimeOfDay || target == value.TimeOfDay:
		return findTimeOfDayCast(source, target)
	case IsTimeType(source) && IsTimeType(target):
		return definition{traits: neverFails | getZoneTrait(source) | getZoneTrait(target), instantiate: newTimeCast}, true
	case IsNumberType(source) && IsNumberType(target):
		cast := definition{instantiate: newNumberCast}
		if target == value.Numeric || source.IsInteger() && isFloatType(target) {
			cast.traits = neverFails
		}
		return cast, true
	case source == value.Integer && target == value.Boolean:
		return definition{traits: neverFails, instantiate: newTotalFactory(func(arguments []Datum) Datum { return newBoolean(arguments[0].isTrue()) })}, true
	case source == value.Inet && target == value.Cidr:
		return definition{traits: neverFails, instantiate: newNetworkFunction}, true
	}
	return definition{}, false
}

// findOIDCast converts between an OID, which is unsigned, and an integer type. As in PostgreSQL, an integer and an OID have the same 32 bits.
func findOIDCast(source, target value.Type) definition {
	cast := definition{instantiate: func(callSite) implementation {
		return func(arguments []Datum) (Datum, error) {
			number := arguments[0].Number
			switch {
			case target == value.Integer:
				return newNumber(int64(int32(number))), nil
			case source == value.Bigint && number != int64(uint32(number)):
				return Datum{}, newInvalidError("OID out of range")
			}
			return newNumber(int64(uint32(number))), nil
		}
	}}
	if source != value.Bigint {
		cast.traits = neverFails
	}
	return cast
}

// checkExpansion fails before the text of an array of numerics is formatted, if that must exceed MaxTextBytes.
func checkExpansion(keyType value.Type, key value.Key) error {
	return checkTextSize(int64(keyType.CountExpansionBytes(key)))
}

func (s callSite) formatKey(keyType value.Type, key value.Key) string {
	return keyType.FormatInZone(key, s.zone.GetLocation())
}

func newOutputFunction(site callSite) implementation {
	source := site.Operands[0].Type
	return func(arguments []Datum) (Datum, error) {
		key := arguments[0].ToValue(source).Key
		if err := checkExpansion(source, key); err != nil {
			return Datum{}, err
		}
		return newText(site.formatKey(source, key)), nil
	}
}

// newTextCast is the output function, except for the two types that PostgreSQL casts differently.
func newTextCast(site callSite) implementation {
	switch site.Operands[0].Type {
	case value.Boolean:
		return func(arguments []Datum) (Datum, error) { return newText(strconv.FormatBool(arguments[0].isTrue())), nil }
	case value.Inet:
		return func(arguments []Datum) (Datum, error) { return newText(value.Cidr.Format(arguments[0].getKey())), nil }
	}
	return newOutputFunction(site)
}

func newInputFunction(site callSite) implementation {
	if site.Type == value.Inet || site.Type == value.Cidr {
		var keys keyArena
		return func(arguments []Datum) (Datum, error) { return parseInet(&keys, site.Type, arguments[0].Text) }
	}
	parser := textParser{zone: site.zone, acceptedFixedOffset: site.AcceptedFixedOffset}
	return func(arguments []Datum) (Datum, error) { return parser.parseText(site.Type, arguments[0].Text) }
}

func newArrayCast(site callSite, element definition) implementation {
	source, target := site.Operands[0].Type.GetElementType(), site.Type.GetElementType()
	elementCast := site.WithOperands(NewNull(source))
	elementCast.Type = target
	convert := element.instantiate(callSite{Node: elementCast, zone: site.zone})
	return func(arguments []Datum) (Datum, error) {
		elements := arguments[0].getKey().ListElements()
		for index, cell := range elements {
			if cell.Valid {
				converted, err := convert([]Datum{NewDatum(source, cell)})
				if err != nil {
					return Datum{}, err
				}
				elements[index] = converted.ToValue(target)
			}
		}
		return newText(value.NewArrayKey(elements)), nil
	}
}

func newTimeCast(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		return newNumber(convertTime(arguments[0].Number, site.Operands[0].Type, site.Type, site.zone)), nil
	}
}

func convertTime(microseconds int64, source, target value.Type, zone calendar.Zone) int64 {
	switch {
	case source == target:
		return microseconds
	case target == value.Timestamp:
		return zone.ToInstant(microseconds)
	case source == value.Timestamp:
		microseconds = zone.ToLocal(microseconds)
	}
	if target == value.Date {
		return calendar.NewDate(time.UnixMicro(microseconds).UTC().Date())
	}
	return microseconds
}

func newNumberCast(site callSite) implementation {
	source, target := site.Operands[0].Type, site.Type
	switch {
	case source.IsInteger():
		return func(arguments []Datum) (Datum, error) { return convertInteger(arguments[0].Number, target) }
	case isFloatType(source):
		return func(arguments []Datum) (Datum, error) { return convertFloat(arguments[0].getDouble(), source, target) }
	case source == value.WideInteger:
		return func(arguments []Datum) (Datum, error) {
			sum := arguments[0].getKey().Int128()
			if sum == value.NewInt128(int64(sum.Low)) {
				return convertInteger(int64(sum.Low), target)
			}
			return convertNumeric(apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(sum.ToBigInt()), 0), target)
		}
	}
	return func(arguments []Datum) (Datum, error) { return convertNumeric(arguments[0].getNumeric(), target) }
}

func convertInteger(number int64, target value.Type) (Datum, error) {
	switch target {
	case value.Double:
		return newDouble(float64(number)), nil
	case value.Real:
		return newDouble(float64(float32(number))), nil
	case value.Numeric:
		return newNumeric(apd.New(number, 0))
	}
	return newCheckedInteger(target, number, false)
}

// convertFloat rounds halves to even for an integer, and keeps 15 or 6 digits for a numeric.
func convertFloat(number float64, source, target value.Type) (Datum, error) {
	switch {
	case target == value.Real:
		return newCheckedFloat(target, number, math.IsInf(number, 0), number == 0)
	case target == value.Numeric && source == value.Real:
		return parseNumeric(strconv.FormatFloat(number, 'g', 6, 64))
	case target == value.Numeric:
		return parseNumeric(strconv.FormatFloat(number, 'g', 15, 64))
	}
	rounded := math.RoundToEven(number)
	return newCheckedInteger(target, int64(rounded), !(rounded >= math.MinInt64 && rounded < -math.MinInt64))
}

// convertNumeric rounds halves away from zero for an integer.
func convertNumeric(number *apd.Decimal, target value.Type) (Datum, error) {
	switch {
	case target == value.Numeric:
		return newNumeric(number)
	case isFloatType(target):
		encoded, err := target.ParseNumber(number.Text('f'))
		return newNumber(encoded), err
	}
	integer, err := roundNumeric(number, 0, apd.RoundHalfUp).Int64()
	return newCheckedInteger(target, integer, err != nil)
}
