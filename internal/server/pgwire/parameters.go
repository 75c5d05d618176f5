package pgwire

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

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
	if format == pgtype.BinaryFormatCode && !isUndeclared(oid) {
		if data, err = convertToText(types, oid, data); err != nil {
			return parameter, newStateError(invalidBinaryValue, "invalid binary value of type %s: %v", parameter.Type, err)
		}
	}
	if !parameter.IsArray {
		parameter.Text = string(data)
		return parameter, nil
	}
	var elements []pgtype.Text
	if err := types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, data, &elements); err != nil {
		return parameter, newStateError(invalidValue, "invalid array: %v", err)
	}
	for _, element := range elements {
		parameter.Elements = append(parameter.Elements, sql.Parameter{Type: parameter.Type, Text: element.String, IsNull: !element.Valid})
	}
	return parameter, nil
}

func convertToText(types *pgtype.Map, oid uint32, data []byte) ([]byte, error) {
	known, _ := types.TypeForOID(oid)
	decoded, err := known.Codec.DecodeValue(types, oid, pgtype.BinaryFormatCode, data)
	if err != nil {
		return nil, err
	}
	return types.Encode(oid, pgtype.TextFormatCode, decoded, []byte{})
}
