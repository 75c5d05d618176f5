// Package saturating is unsigned arithmetic in which math.MaxUint64 stands for any larger
// result. An upper bound that overflows therefore remains an upper bound.
package saturating

import (
	"math"
	"math/bits"
)

// Add returns min(a + b, math.MaxUint64). It has no branch.
func Add(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	return sum | -carry
}

// Multiply returns min(a * b, math.MaxUint64).
func Multiply(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
