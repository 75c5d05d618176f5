package pgcatalog

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// scalarTypes are the types that a result can have, apart from arrays of them.
var scalarTypes = []value.Type{
	value.Boolean, value.Smallint, value.Integer, value.Bigint, value.Real, value.Double, value.Numeric, value.Text, value.Varchar,
	value.Date, value.LocalTimestamp, value.Timestamp, value.Interval, value.Inet, value.Cidr, value.OID, value.TimeOfDay,
}

// getBuiltInTypes returns a map that is used only to look types up, which is safe for concurrent use.
var getBuiltInTypes = sync.OnceValue(pgtype.NewMap)

// GetTypeOID returns the OID of a type in PostgreSQL.
func GetTypeOID(cellType value.Type) uint32 {
	known, _ := getBuiltInTypes().TypeForName(cellType.GetCatalogName())
	return known.OID
}

// GetTypeSize returns the length of the type's binary format, or -1 if it varies.
func GetTypeSize(cellType value.Type) int16 {
	switch cellType {
	case value.Boolean:
		return 1
	case value.Smallint:
		return 2
	case value.Integer, value.Real, value.Date, value.OID:
		return 4
	case value.Bigint, value.Double, value.Timestamp, value.LocalTimestamp, value.TimeOfDay:
		return 8
	case value.Interval:
		return 16
	}
	return -1
}

// getStandardName returns the name that format_type and information_schema use.
func getStandardName(cellType value.Type) string {
	switch {
	case cellType.IsArray():
		return getStandardName(cellType.GetElementType()) + "[]"
	case cellType == value.Timestamp:
		return "timestamp with time zone"
	case cellType == value.LocalTimestamp || cellType == value.TimeOfDay:
		return cellType.String() + " without time zone"
	}
	return cellType.String()
}

func listAllTypes() []value.Type {
	types := slices.Clone(scalarTypes)
	for _, scalar := range scalarTypes {
		types = append(types, scalar.GetArrayType())
	}
	return types
}

// formatType is format_type. A negative modifier is none.
func formatType(oid, modifier int64) string {
	for _, candidate := range listAllTypes() {
		switch {
		case int64(GetTypeOID(candidate)) != oid:
			continue
		case candidate.IsArray():
			return formatType(int64(GetTypeOID(candidate.GetElementType())), modifier) + "[]"
		case candidate == value.Numeric && modifier >= varlenaHeaderBytes:
			// The scale is a signed number in the low 11 bits.
			precision, scale := uint16((modifier-varlenaHeaderBytes)>>16), int16(modifier-varlenaHeaderBytes)<<5>>5
			return fmt.Sprintf("%s(%d,%d)", candidate, precision, scale)
		case candidate == value.Varchar && modifier >= 0:
			return fmt.Sprintf("%s(%d)", candidate, modifier-varlenaHeaderBytes)
		}
		return getStandardName(candidate)
	}
	return "-"
}

func getTypeModifier(column schema.Column) int {
	return int(EncodeTypeModifier(sql.Column{Type: column.Type, Modifiers: sql.GetColumnModifiers(column)}))
}

// EncodeTypeModifier returns PostgreSQL's typmod of column, which is -1 if it has no modifiers or they are out of PostgreSQL's range.
func EncodeTypeModifier(column sql.Column) int32 {
	const maxPrecision = 1000
	if column.Type.IsArray() {
		column.Type = column.Type.GetElementType()
	}
	switch size, scale := column.Modifiers.Size, column.Modifiers.Scale; {
	case size <= 0:
	case column.Type == value.Varchar && size <= math.MaxInt32-varlenaHeaderBytes:
		return size + varlenaHeaderBytes
	case column.Type == value.Numeric && max(size, scale) <= maxPrecision:
		return size<<16 + scale + varlenaHeaderBytes
	}
	return -1
}

func getCollationOID(cellType value.Type) int {
	if cellType == value.Text || cellType == value.Varchar {
		return defaultCollation
	}
	return 0
}

func listTypeRows(*Catalog, []*schema.Table) iter.Seq[row] {
	var rows []row
	for _, cellType := range listAllTypes() {
		described := row{
			"oid": int(GetTypeOID(cellType)), "typname": cellType.GetCatalogName(), "typnamespace": catalogSchemaOID, "typowner": ownerOID,
			"typlen": int(GetTypeSize(cellType)), "typtype": "b", "typisdefined": true, "typdelim": ",", "typtypmod": -1,
			"typcollation": getCollationOID(cellType), "typstorage": "p",
		}
		if cellType.IsArray() {
			described["typelem"], described["typinput"], described["typcategory"] = int(GetTypeOID(cellType.GetElementType())), "array_in", "A"
		} else {
			described["typarray"], described["typinput"] = int(GetTypeOID(cellType.GetArrayType())), cellType.GetCatalogName()+"in"
		}
		rows = append(rows, described)
	}
	return slices.Values(rows)
}
