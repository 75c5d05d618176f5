package pgwire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func isUndeclared(oid uint32) bool { return oid == 0 || oid == pgtype.UnknownOID }

// findParameterType returns a Parameter with only its Type and IsArray set.
func findParameterType(types *pgtype.Map, oid uint32) (sql.Parameter, error) {
	if isUndeclared(oid) {
		return sql.Parameter{}, nil
	}
	name := "OID " + strconv.Itoa(int(oid))
	if known, found := types.TypeForOID(oid); found {
		name = known.Name
	}
	elementName, isArray := strings.CutPrefix(name, "_") // The name of an array type is that of its element, prefixed.
	parameter := sql.Parameter{Type: sql.FindType(elementName), IsArray: isArray}
	if parameter.Type == sql.Unknown {
		return parameter, newStateError(featureNotSupported, "a parameter of type %s is not supported", name)
	}
	return parameter, nil
}

// getParameterOID is the inverse of findParameterType. A type that could not be inferred is text.
func getParameterOID(types *pgtype.Map, parameter sql.Parameter) uint32 {
	name := cmp.Or(parameter.Type, sql.Text).String()
	if parameter.IsArray {
		name = "_" + name
	}
	known, _ := types.TypeForName(name)
	return known.OID
}

// decodeParameter converts the data of a Bind message, which is nil for NULL.
func decodeParameter(types *pgtype.Map, oid uint32, format int16, data []byte) (sql.Parameter, error) {
	parameter, err := findParameterType(types, oid)
	if parameter.IsNull = data == nil; err != nil || parameter.IsNull {
		return parameter, err
	}
	isBinary := format == pgtype.BinaryFormatCode && !isUndeclared(oid)
	var elements []value.Value
	switch {
	case isBinary && parameter.IsArray:
		elements, err = splitBinaryArray(types, getParameterOID(types, sql.Parameter{Type: parameter.Type}), data)
	case isBinary:
		parameter.Text, err = convertToText(types, oid, data)
	case parameter.IsArray:
		var isValid bool
		if elements, isValid = expression.SplitArrayText(string(data)); !isValid {
			return parameter, newStateError(invalidValue, "%.100q is not an array with one dimension", data)
		}
	default:
		parameter.Text = string(data)
	}
	if errors.Is(err, value.ErrNumericOverflow) {
		return parameter, err
	} else if err != nil {
		return parameter, newStateError(invalidBinaryValue, "invalid binary value of type %s: %v", parameter.Type, err)
	}
	for _, element := range elements {
		if err := checkEncoding(string(element.Key)); err != nil {
			return parameter, err
		}
		parameter.Elements = append(parameter.Elements, sql.Parameter{Type: parameter.Type, Text: string(element.Key), IsNull: !element.Valid})
	}
	return parameter, checkEncoding(parameter.Text)
}

// checkEncoding refuses a client's text that no stored text can equal, and that a receipt could not repeat.
func checkEncoding(text string) error {
	if !value.IsValidText([]byte(text)) {
		return newStateError(invalidByteSequence, `invalid byte sequence for encoding "UTF8" in %.100q`, text)
	}
	return nil
}

// estimateParameterMemory returns the memory that decoding and binding the result of decodeParameter may take.
func estimateParameterMemory(types *pgtype.Map, oid uint32, format int16, data []byte) int64 {
	const copyCount, elementBytes, minBinaryElementBytes = 4, 256, 4
	elementCount := 1
	if parameter, _ := findParameterType(types, oid); parameter.IsArray && format != pgtype.BinaryFormatCode {
		elementCount += countArraySeparators(data)
	} else if countOffset := 12; parameter.IsArray && len(data) >= countOffset+4 {
		elementCount += min(int(binary.BigEndian.Uint32(data[countOffset:])), len(data)/minBinaryElementBytes)
	}
	digitCount := 0
	if format == pgtype.BinaryFormatCode && oid == pgtype.NumericOID {
		digitCount = countNumericTextBytes(data)
	} else if format == pgtype.BinaryFormatCode && oid == pgtype.NumericArrayOID {
		_ = visitBinaryArray(data, func(element []byte) error { // decodeParameter reports a malformed array.
			digitCount += countNumericTextBytes(element)
			return nil
		})
	}
	return int64(copyCount*(len(data)+digitCount) + elementBytes*elementCount)
}

// countArraySeparators counts the commas of an array's text that are neither quoted nor escaped.
func countArraySeparators(text []byte) (separatorCount int) {
	isQuoted := false
	for offset := 0; offset < len(text); offset++ {
		switch character := text[offset]; {
		case character == '\\':
			offset++
		case character == '"':
			isQuoted = !isQuoted
		case character == ',' && !isQuoted:
			separatorCount++
		}
	}
	return separatorCount
}
