// Package rank finds the values at given ranks of a column that is spread over many tasks. Each round samples some values as pivots
// and counts exactly how many values lie below them. Package narrowing states the invariant that makes the answer exact. This package
// performs no I/O.
package rank

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/value"
)

// Source is the multiset of non-NULL values of one column in one task's
// matching records. It is safe for concurrent use.
type Source interface {
	// SampleAll returns the section of the unbounded bracket, with at least about
	// sampleSize samples. It is exact if there are at most sampleSize values.
	// Otherwise a sample of numbers may lie between the values, since the search uses it only as a pivot.
	SampleAll(sampleSize int, seed uint64) Section
	// ReadBrackets returns the section of each request. Successive brackets of one
	// search are usually nested, and the first hold about one percent of the values.
	ReadBrackets(requests []BracketRequest, seed uint64) []Section
	// CountAround returns the exact position of each of the ascending pivots.
	CountAround(pivots []value.Key) []Position
}

// CountWithBrackets implements Source.CountAround with Source.ReadBrackets.
func CountWithBrackets(source Source, pivots []value.Key) []Position {
	requests, positions := make([]BracketRequest, len(pivots)), make([]Position, len(pivots))
	for index, pivot := range pivots {
		requests[index].Bracket = Bracket{Low: value.New(pivot), High: value.New(pivot)}
	}
	for index, section := range source.ReadBrackets(requests, 0) {
		positions[index] = section.Low
	}
	return positions
}

// Bracket is the values with Low < value < High. A NULL bound is unbounded: its
// Position is {0, 0} for Low, and {the number of values, 0} for High.
type Bracket struct {
	_         struct{} `cbor:",toarray"`
	Low, High value.Value
}

// GetNumberBounds returns the first and the last physical int64 within a bracket that has any.
func (b Bracket) GetNumberBounds() (first, last int64) {
	first, last = math.MinInt64, math.MaxInt64
	if b.Low.Valid {
		first = b.Low.Key.Int() + 1
	}
	if b.High.Valid {
		last = b.High.Key.Int() - 1
	}
	return first, last
}

// BracketRequest asks for the positions of a bracket's bounds, and for a description of the values between them.
type BracketRequest struct {
	_       struct{} `cbor:",toarray"`
	Bracket Bracket
	// Stride, if not 0, asks for every Stride-th value, from an offset derived from the seed. 1 asks for exactly all.
	Stride uint64
	// BucketWidth, if not 0, asks for the count of each BucketWidth consecutive physical int64, from the bracket's first on.
	BucketWidth uint64
}

// CountBuckets returns the length of Section.Buckets.
func (p *BracketRequest) CountBuckets() int {
	if p.BucketWidth == 0 {
		return 0
	}
	first, last := p.Bracket.GetNumberBounds()
	return int(uint64(last-first)/p.BucketWidth) + 1
}

// Section describes the values of one bracket in a set of tasks. Every count in it is exact.
type Section struct {
	Low, High Position
	// Samples are in any order. They are all the values of the bracket if Variance is 0, HasHistogram is false, and any were requested.
	Samples []Sample
	// Variance estimates the squared error of a rank read from Samples.
	Variance float64
	Buckets  []uint64
	// HasHistogram states that some samples stand for all values in their bucket of the logbucket.Grid with BucketShift.
	HasHistogram bool
	BucketShift  uint8
}

// Add includes the section of the same bracket request among other values.
func (s *Section) Add(other *Section) {
	s.Low.Add(other.Low)
	s.High.Add(other.High)
	s.Samples, s.Variance = append(s.Samples, other.Samples...), s.Variance+other.Variance
	s.HasHistogram, s.BucketShift = s.HasHistogram || other.HasHistogram, max(s.BucketShift, other.BucketShift)
	if len(s.Buckets) == 0 {
		s.Buckets = make([]uint64, len(other.Buckets))
	}
	for index, count := range other.Buckets {
		s.Buckets[index] += count
	}
}

// GetStrideVariance bounds the variance of a rank read from every stride-th of count sorted values.
func GetStrideVariance(stride, count uint64) float64 {
	if stride <= 1 {
		return 0
	}
	return float64(stride) * min(float64(stride)/4, float64(count))
}

// Position counts the values below a pivot and equal to it.
type Position struct {
	Below, Equal uint64
}

// Add includes the position of the same pivot among other values.
func (p *Position) Add(other Position) {
	p.Below += other.Below
	p.Equal += other.Equal
}

// Sample is a value that stands for Weight values. Equal keys may be combined or repeated.
type Sample struct {
	Key    value.Key
	Weight uint64
}
