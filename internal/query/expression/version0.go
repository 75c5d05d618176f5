package expression

import (
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
)

// This file has functions of evaluator version 0. Stored values depend on their differences from PostgreSQL, so do not correct them.

// revertToVersion0 returns the definition of call in version 0. The functions that it leaves unchanged test IsVersion0 themselves.
func revertToVersion0(call *Node, current definition) definition {
	reverted := current
	switch {
	case call.IsCall(SimilarPattern):
		reverted.instantiate = func(callSite) implementation { return translateVersion0SimilarPattern }
	case call.IsCall("string_to_array"):
		reverted.traits &^= acceptsNull
	case call.IsCall("to_char") && IsNumberType(call.Operands[0].Type):
		reverted.instantiate = newVersion0NumberFormatter
	case call.IsCall("right", "pg_size_pretty"):
		reverted.instantiate = func(site callSite) implementation { return addVersion0SpecialCases(call, current.instantiate(site)) }
	}
	return reverted
}

func addVersion0SpecialCases(call *Node, implement implementation) implementation {
	return func(arguments []Datum) (Datum, error) {
		switch {
		case call.IsCall("right") && arguments[1].Number == math.MinInt32:
			return newText(""), nil
		case call.IsCall("pg_size_pretty") && arguments[0].getNumeric().Form != apd.Finite:
			return newText(arguments[0].getNumeric().Text('f') + " bytes"), nil
		}
		return implement(arguments)
	}
}

// newVersion0NumberFormatter is to_char of a number that is first cast to numeric.
func newVersion0NumberFormatter(site callSite) implementation {
	compile := memoize(compileNumberFormat)
	castToNumeric := newNumberCast(callSite{Node: &Node{Type: value.Numeric, Operands: site.Operands[:1]}})
	return func(arguments []Datum) (Datum, error) {
		format, err := compile(arguments[1].Text)
		if err != nil {
			return Datum{}, err
		}
		number, err := castToNumeric(arguments[:1])
		if err != nil {
			return Datum{}, err
		}
		if number.getNumeric().Form != apd.Finite {
			return Datum{}, newUnsupportedError("to_char of %s is not supported", number.getNumeric())
		}
		return newText(format.formatNumber(formatDigits(value.Numeric, number, len(format.fraction)))), nil
	}
}

// formatVersion0Floats returns the text of a float, or of an array of floats, with the shortest digits of package strconv.
func formatVersion0Floats(keyType value.Type, key value.Key) string {
	if keyType.IsArray() {
		elements := key.ListElements()
		for index, element := range elements {
			if element.Valid {
				elements[index] = value.NewText(formatVersion0Floats(keyType.GetElementType(), element.Key))
			}
		}
		return value.Text.GetArrayType().Format(value.NewArrayKey(elements))
	}
	current, number, bitSize := keyType.Format(key), NewDatum(keyType, value.Value{Key: key, Valid: true}).getDouble(), 64
	if keyType == value.Real {
		bitSize = 32
	}
	switch {
	case number == 0 || math.IsNaN(number) || math.IsInf(number, 0):
		return current
	case strings.Contains(current, "e"):
		return strconv.FormatFloat(number, 'e', -1, bitSize)
	}
	return strconv.FormatFloat(number, 'f', -1, bitSize)
}

var version0ArrayElementPattern = newLazyPattern(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|((?:[^"\\{},\s]|\\.)(?:[^"\\{},]|\\.)*?))\s*(,|$)`)

func splitVersion0ArrayText(text string) (elements []value.Value, isValid bool) {
	return splitArrayElements(text, version0ArrayElementPattern(), strings.TrimSpace)
}
