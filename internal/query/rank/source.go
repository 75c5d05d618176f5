// Package rank finds the values at given ranks of a column spread over many
// tasks, by exact counts around sampled pivots. It performs no I/O.
package rank

import "github.com/shardstat/shardstat/internal/model/value"

// Oversampling is the accuracy that Source.SampleAll promises.
const Oversampling = 8

// Source is the multiset of non-NULL values of one column in one task's
// matching records. It is safe for concurrent use.
type Source interface {
	// CountValues returns the size of the multiset.
	CountValues() uint64
	// ListRunSizes returns the sizes of the sorted runs that make up the multiset.
	// Each run is sampled from an offset of its own, and so adds to a sample's error.
	ListRunSizes() []uint64
	// SampleAll returns about sampleSize values that represent the multiset, in
	// ascending order, or all values if there are at most sampleSize. They are evenly
	// spaced in a sorted random draw that is at least Oversampling times as large.
	SampleAll(sampleSize int, seed uint64) []Sample
	// CountAround returns the exact position of each of the ascending pivots.
	CountAround(pivots []value.Key) []Position
	// SampleBetween returns every stride-th value of the bracket in ascending
	// order, from an offset derived from seed; with stride 1, exactly all of them.
	// It also returns the exact positions of the bracket's bounds. Successive
	// brackets of one search are usually nested, and the first holds a few percent of the values.
	SampleBetween(bracket Bracket, stride, seed uint64) (low, high Position, samples []Sample)
}

// Bracket is the values with Low < value < High. A NULL bound is unbounded: its
// Position is {0, 0} for Low, and {CountValues(), 0} for High.
type Bracket struct {
	Low, High value.Value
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
