// Package logbucket divides numbers into fixed logarithmic buckets. The histograms of day files store these buckets,
// so they are part of that format, and a search for a percentile guesses whole buckets.
package logbucket

import (
	"math"
	"math/bits"
)

// Bounds is the numbers with Min <= number <= Max. It is assignable to any range type with these fields.
type Bounds = struct{ Min, Max int64 }

// Bits is the binary logarithm of the number of the finest buckets between two powers of 2.
const Bits = 6

// Grid divides the physical int64 of a measure into logarithmic buckets, which ascend with their values.
type Grid struct {
	IsDouble bool
	// Shift makes a bucket the union of 1<<Shift of the finest ones.
	Shift uint8
}

// A double's physical int64 is already logarithmic, so its bucket is its leading bits.
const doubleBucketShift = 52 - Bits

// GetBucket returns the bucket of a number.
func (g Grid) GetBucket(number int64) int64 {
	if g.IsDouble {
		return number >> (doubleBucketShift + g.Shift)
	}
	sign := number >> 63 // The buckets of negative numbers mirror those of their complements.
	exponent := max(bits.Len64(uint64(number^sign)), Bits+1) - (Bits + 1)
	return ((int64(exponent)<<Bits + (number^sign)>>exponent) ^ sign) >> g.Shift
}

// GetBounds returns the numbers of a result of GetBucket.
func (g Grid) GetBounds(bucket int64) Bounds {
	if g.IsDouble {
		return Bounds{Min: bucket << (doubleBucketShift + g.Shift), Max: (bucket+1)<<(doubleBucketShift+g.Shift) - 1}
	}
	if bucket < 0 {
		mirrored := g.GetBounds(^bucket)
		return Bounds{Min: ^mirrored.Max, Max: ^mirrored.Min}
	}
	getStart := func(finest int64) int64 {
		exponent := max(finest>>Bits, 1) - 1
		return (finest - exponent<<Bits) << exponent
	}
	last := min((bucket+1)<<g.Shift-1, Grid{}.GetBucket(math.MaxInt64))
	return Bounds{Min: getStart(bucket << g.Shift), Max: getStart(last+1) - 1}
}
