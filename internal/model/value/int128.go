package value

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// Int128 is a signed 128-bit integer. It holds the sum of any 2^64 int64 values.
type Int128 struct {
	_    struct{} `cbor:",toarray"`
	High int64
	Low  uint64
}

// NewInt128 sign-extends number.
func NewInt128(number int64) Int128 { return Int128{High: number >> 63, Low: uint64(number)} }

// Add returns a + b.
func (a Int128) Add(b Int128) Int128 {
	low, carry := bits.Add64(a.Low, b.Low, 0)
	return Int128{High: a.High + b.High + int64(carry), Low: low}
}

// Subtract returns a - b.
func (a Int128) Subtract(b Int128) Int128 {
	low, borrow := bits.Sub64(a.Low, b.Low, 0)
	return Int128{High: a.High - b.High - int64(borrow), Low: low}
}

// Compare returns -1, 0 or 1 as a is less than, equal to or greater than b.
func (a Int128) Compare(b Int128) int {
	return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low))
}

// Clamp returns a limited to the range [0, math.MaxUint64].
func (a Int128) Clamp() uint64 {
	switch {
	case a.High < 0:
		return 0
	case a.High > 0:
		return math.MaxUint64
	}
	return a.Low
}

// Key returns the key of a as a WideInteger.
func (a Int128) Key() Key {
	var buffer [16]byte
	return Key(binary.BigEndian.AppendUint64(AppendIntKey(buffer[:0], a.High), a.Low))
}

// Int128 is the inverse of Int128.Key.
func (k Key) Int128() Int128 {
	return Int128{High: k[:8].Int(), Low: binary.BigEndian.Uint64([]byte(k[8:]))}
}

// String returns a in decimal.
func (a Int128) String() string {
	if a == NewInt128(int64(a.Low)) {
		return strconv.FormatInt(int64(a.Low), 10)
	}
	return a.ToBigInt().String()
}

// ToBigInt returns a as a new big.Int.
func (a Int128) ToBigInt() *big.Int {
	number := big.NewInt(a.High)
	return number.Lsh(number, 64).Add(number, new(big.Int).SetUint64(a.Low))
}

// JoinHalves returns high*2^32 + low. The high and the low halves of up to 2^31 numbers can be summed apart without a carry.
func JoinHalves(high, low int64) Int128 {
	return Int128{High: high >> 32, Low: uint64(high) << 32}.Add(NewInt128(low))
}
