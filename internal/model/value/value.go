// Package value defines the SQL types and their order-preserving encodings.
//
// The engine has two physical types: int64 and text. A timestamp is its Unix
// microseconds, a double is the int64 returned by EncodeDouble, and an inet is a
// text whose byte order is that of addresses, so filters, ranks and ties need no
// code per SQL type.
package value

import (
	"encoding/binary"
	"math"
	"strings"
)

// Key is a non-NULL value, encoded so that byte order is SQL order: text as is,
// an int64 as 8 big-endian bytes with the sign bit inverted, and an Int128
// likewise as 16 bytes.
type Key string

const signBit = 1 << 63

// NewIntKey returns the key of a physical int64.
func NewIntKey(number int64) Key {
	if uint64(number) < smallIntCount {
		return smallIntKeys[8*number:][:8]
	}
	var buffer [8]byte
	return Key(AppendIntKey(buffer[:0], number))
}

// smallIntKeys spares most counts and all booleans an allocation.
var smallIntKeys = func() Key {
	var keys []byte
	for number := range int64(smallIntCount) {
		keys = AppendIntKey(keys, number)
	}
	return Key(keys)
}()

const smallIntCount = 256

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

// EncodeBoolean returns the physical int64 of a Boolean.
func EncodeBoolean(truth bool) int64 {
	if truth {
		return 1
	}
	return 0
}
