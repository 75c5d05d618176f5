// Package value defines the SQL types and their order-preserving encodings.
//
// The engine has two physical types: int64 and text. A timestamp is its Unix
// microseconds, and a double is the int64 returned by EncodeDouble, so filters,
// ranks and ties need no code per SQL type.
package value

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"time"
)

// Type is a SQL type. The numbers are part of the stored and wire formats.
type Type uint8

// The SQL types. Numeric is the type of sum(bigint) and is never a column type.
const (
	Bigint Type = iota + 1
	Text
	Timestamp
	Double
	Numeric
)

// String returns PostgreSQL's name for the type.
func (t Type) String() string {
	switch t {
	case Bigint:
		return "bigint"
	case Text:
		return "text"
	case Timestamp:
		return "timestamptz"
	case Double:
		return "double precision"
	case Numeric:
		return "numeric"
	}
	return "type " + strconv.Itoa(int(t))
}

// Key is a non-NULL value, encoded so that byte order is SQL order: text as is,
// an int64 as 8 big-endian bytes with the sign bit inverted, and an Int128
// likewise as 16 bytes.
type Key string

const signBit = 1 << 63

// NewIntKey returns the key of a physical int64.
func NewIntKey(number int64) Key {
	var buffer [8]byte
	return Key(AppendIntKey(buffer[:0], number))
}

// AppendIntKey appends the key of a physical int64 to buffer.
func AppendIntKey(buffer []byte, number int64) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(number)^signBit)
}

// Int is the inverse of NewIntKey.
func (k Key) Int() int64 {
	return int64(binary.BigEndian.Uint64([]byte(k)) ^ signBit)
}

// EncodeDouble maps a double to an int64 with PostgreSQL's order and equality:
// -0 equals 0, and all NaNs are equal and greater than infinity.
func EncodeDouble(number float64) int64 {
	switch {
	case math.IsNaN(number):
		return math.MaxInt64
	case number < 0:
		return -int64(math.Float64bits(-number))
	}
	return int64(math.Float64bits(math.Abs(number)))
}

// DecodeDouble is the inverse of EncodeDouble.
func DecodeDouble(encoded int64) float64 {
	if encoded < 0 {
		return -math.Float64frombits(uint64(-encoded))
	}
	return math.Float64frombits(uint64(encoded))
}

// Value is a nullable cell whose type is known from its column. The zero Value is NULL.
type Value struct {
	_     struct{} `cbor:",toarray"`
	Key   Key
	Valid bool
}

// New returns the non-NULL value with the given key.
func New(key Key) Value { return Value{Key: key, Valid: true} }

// NewText returns the non-NULL value of text.
func NewText(text string) Value { return New(Key(text)) }

// NewInt returns the non-NULL value of a physical int64.
func NewInt(number int64) Value { return New(NewIntKey(number)) }

// Compare orders two values of one type ascending, with NULL last.
func Compare(a, b Value) int {
	switch {
	case a.Valid == b.Valid:
		return strings.Compare(string(a.Key), string(b.Key))
	case a.Valid:
		return -1
	}
	return 1
}

// Format returns the text that clients receive for key. Timestamps are RFC 3339 in UTC.
func (t Type) Format(key Key) string {
	switch t {
	case Bigint:
		return strconv.FormatInt(key.Int(), 10)
	case Timestamp:
		return time.UnixMicro(key.Int()).UTC().Format(time.RFC3339Nano)
	case Double:
		return formatDouble(DecodeDouble(key.Int()))
	case Numeric:
		return key.Int128().String()
	default:
		return string(key)
	}
}

// formatDouble follows PostgreSQL's float8out: the shortest digits that round-trip,
// with an exponent outside [1e-4, 1e15).
func formatDouble(number float64) string {
	switch magnitude := math.Abs(number); {
	case math.IsInf(number, 1):
		return "Infinity"
	case math.IsInf(number, -1):
		return "-Infinity"
	case magnitude != 0 && (magnitude < 1e-4 || magnitude >= 1e15):
		return strconv.FormatFloat(number, 'e', -1, 64)
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}
