package value

import "strconv"

// Type is a SQL type. The numbers are part of the stored and wire formats.
type Type uint8

// The storage types: the only ones that batches, segments and scans distinguish.
const (
	Bigint Type = iota + 1
	Text
	Timestamp
	Double
	// WideInteger is the numeric that sum(bigint) returns, encoded as an Int128.
	WideInteger
)

// The types that are encoded as one of the storage types.
const (
	Integer Type = iota + WideInteger + 1
	Smallint
	Varchar
	// Real is encoded as the Double of the same value.
	Real
	// Boolean is encoded as 0 or 1.
	Boolean
	Inet
	Cidr
	Numeric
	// Date and LocalTimestamp are encoded as the Timestamp at which UTC shows the same wall-clock reading.
	Date
	LocalTimestamp
	Interval
	// OID identifies an object in PostgreSQL's catalog.
	OID
	// TimeOfDay is encoded as the microseconds since midnight, of which there may be a whole day.
	TimeOfDay
)

// arrayFlag marks the type of a one-dimensional array. The other bits are the type of its elements.
const arrayFlag Type = 0x80

type typeDefinition struct {
	// name is what a user writes, and catalogName is the name in PostgreSQL's pg_type.
	name, catalogName string
	storageType       Type
	isColumnType      bool
}

var typeDefinitions = [arrayFlag]typeDefinition{
	0:              {"unknown", "unknown", Text, false},
	Bigint:         {"bigint", "int8", Bigint, true},
	Text:           {"text", "text", Text, true},
	Timestamp:      {"timestamptz", "timestamptz", Timestamp, true},
	Double:         {"double precision", "float8", Double, true},
	WideInteger:    {"numeric", "numeric", WideInteger, false},
	Integer:        {"integer", "int4", Bigint, true},
	Smallint:       {"smallint", "int2", Bigint, true},
	Varchar:        {"character varying", "varchar", Text, true},
	Real:           {"real", "float4", Double, true},
	Boolean:        {"boolean", "bool", Bigint, true},
	Inet:           {"inet", "inet", Text, true},
	Cidr:           {"cidr", "cidr", Text, true},
	Numeric:        {"numeric", "numeric", Text, true},
	Date:           {"date", "date", Timestamp, true},
	LocalTimestamp: {"timestamp", "timestamp", Timestamp, false},
	Interval:       {"interval", "interval", Text, false},
	OID:            {"oid", "oid", Bigint, false},
	TimeOfDay:      {"time", "time", Bigint, false},
}

// FindType returns the type whose String or GetCatalogName is name. It finds no array type.
func FindType(name string) (Type, bool) {
	for candidate := TimeOfDay; candidate >= Bigint; candidate-- { // Descending, so that Numeric precedes WideInteger.
		if definition := &typeDefinitions[candidate]; name == definition.name || name == definition.catalogName {
			return candidate, true
		}
	}
	return 0, false
}

// String returns PostgreSQL's name for the type.
func (t Type) String() string {
	switch {
	case t.IsArray():
		return t.GetElementType().String() + "[]"
	case typeDefinitions[t].name == "":
		return "type " + strconv.Itoa(int(t))
	}
	return typeDefinitions[t].name
}

// GetCatalogName returns the name of the type in PostgreSQL's pg_type, such as int8 or _float8.
func (t Type) GetCatalogName() string {
	if t.IsArray() {
		return "_" + t.GetElementType().GetCatalogName()
	}
	return typeDefinitions[t].catalogName
}

// GetStorageType returns the storage type that has the same keys in the same order.
func (t Type) GetStorageType() Type {
	if t.IsArray() {
		return Text
	}
	return typeDefinitions[t].storageType
}

// IsColumnType reports whether a table column can have the type.
func (t Type) IsColumnType() bool { return !t.IsArray() && typeDefinitions[t].isColumnType }

// IsInteger reports whether t is Smallint, Integer or Bigint.
func (t Type) IsInteger() bool { return t == Bigint || t == Integer || t == Smallint }

// IsArray reports whether t is an array type.
func (t Type) IsArray() bool { return t&arrayFlag != 0 }

// GetArrayType returns the type of the arrays of t.
func (t Type) GetArrayType() Type { return t | arrayFlag }

// GetElementType is the inverse of GetArrayType.
func (t Type) GetElementType() Type { return t &^ arrayFlag }

// CanHold reports whether number is in the range of t, which is Boolean or an integer type.
func (t Type) CanHold(number int64) bool {
	switch t {
	case Boolean:
		return number == 0 || number == 1
	case Smallint:
		return number == int64(int16(number))
	case Integer:
		return number == int64(int32(number))
	}
	return true
}
