package plan

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/shardstat/shardstat/internal/model/value"
)

// Function is an aggregate function.
type Function uint8

// The aggregate functions. All but Collect skip NULL.
const (
	// Count without a column is count(*).
	Count Function = iota + 1
	// Sum of a column whose storage type is Text adds the numerics that its keys encode.
	Sum
	Min
	Max
	Mode
	Percentile
	CountDistinct
	// Collect returns the values as an array. In a query it occurs only in Steps.
	// A driver may also ask a scan for it; see package aggregate.
	Collect
)

// IsMergeable reports whether partial results of f combine in a single round.
func (f Function) IsMergeable() bool { return f <= Max }

// String returns the function's name in EXPLAIN.
func (f Function) String() string {
	return [...]string{"", "count", "sum", "min", "max", "mode", "percentile", "count_distinct", "collect"}[f]
}

// Aggregate is one aggregate call.
type Aggregate struct {
	Function Function `cbor:"1,keyasint"`
	Column   Column   `cbor:"2,keyasint,omitzero"`
	// Fraction is the p of a Percentile.
	Fraction Fraction `cbor:"3,keyasint,omitzero"`
	// Descending makes a Percentile count from the largest value, and a Mode
	// break ties toward the largest key.
	Descending bool     `cbor:"4,keyasint,omitempty"`
	RankRule   RankRule `cbor:"5,keyasint,omitempty"`
}

// Fraction is the exact ratio Numerator/Denominator, in [0, 1].
type Fraction struct {
	_                      struct{} `cbor:",toarray"`
	Numerator, Denominator uint64
}

// ToDouble returns the double that is nearest to f.
func (f Fraction) ToDouble() float64 {
	const maxExactDouble = 1 << 53
	if f.Denominator <= maxExactDouble {
		return float64(f.Numerator) / float64(f.Denominator)
	}
	nearest, _ := new(big.Rat).SetFrac(new(big.Int).SetUint64(f.Numerator), new(big.Int).SetUint64(f.Denominator)).Float64()
	return nearest
}

// RankRule states which of n values a Percentile selects, counting from 1.
type RankRule uint8

// percentile_cont interpolates between the two continuous ranks. As in PostgreSQL, their product is a double.
const (
	// DiscreteRank is max(1, ceil(p*n)), computed exactly.
	DiscreteRank RankRule = iota
	// LowerContinuousRank is 1 + floor(p*(n-1)).
	LowerContinuousRank
	// UpperContinuousRank is 1 + ceil(p*(n-1)).
	UpperContinuousRank
	// RoundedDiscreteRank is DiscreteRank for a p that may be rounded, and is at most the rank that PostgreSQL computes in doubles.
	// Otherwise 2/3, which rounds up to 0.66666666666666666667, would select the last of 3 values.
	RoundedDiscreteRank
)

// GetRank returns the ascending rank, from 1, that a Percentile selects among count > 0 values.
func (a Aggregate) GetRank(count uint64) uint64 {
	var rank uint64
	switch a.RankRule {
	case DiscreteRank, RoundedDiscreteRank:
		high, low := bits.Mul64(count, a.Fraction.Numerator)
		quotient, remainder := bits.Div64(high, low, a.Fraction.Denominator)
		rank = max(1, quotient+min(remainder, 1))
		if a.RankRule == RoundedDiscreteRank {
			rank = max(1, min(rank, uint64(math.Ceil(a.Fraction.ToDouble()*float64(count)))))
		}
	case LowerContinuousRank:
		rank = 1 + uint64(math.Floor(a.Fraction.ToDouble()*float64(count-1)))
	case UpperContinuousRank:
		rank = 1 + uint64(math.Ceil(a.Fraction.ToDouble()*float64(count-1)))
	}
	if a.Descending {
		return count + 1 - rank
	}
	return rank
}

// GetResultType returns the storage type of the aggregate's value.
func (a Aggregate) GetResultType() value.Type {
	switch {
	case a.Function == Count || a.Function == CountDistinct:
		return value.Bigint
	case a.Function == Sum && a.Column.Type == value.Bigint:
		return value.WideInteger
	}
	return a.Column.Type
}
