// Package narrowing keeps the state of a search for the value at one rank of a multiset.
//
// Every percentile search, with or without groups, chooses pivots in its own way and then has their positions counted.
// This package decides what those counts prove. A sample or an estimate may choose a pivot, but only exact counts may be
// passed to a Target, so a bad sample costs further rounds and never the answer. The package performs no I/O.
package narrowing

import "cmp"

// Bracket is the values with Low < value < High. A bound that is not set excludes nothing, and has the zero value.
type Bracket[V cmp.Ordered] struct {
	Low, High       V
	HasLow, HasHigh bool
}

// Contains reports whether value lies strictly between the bounds.
func (b Bracket[V]) Contains(value V) bool {
	return (!b.HasLow || value > b.Low) && (!b.HasHigh || value < b.High)
}

// Target is the search for the value at one rank. Until it has an answer, the following holds:
//
//  1. Exactly countAtLow values are at most bracket.Low, and exactly countBelowHigh values are below bracket.High.
//     Without a lower bound countAtLow is 0, and without an upper bound countBelowHigh is the number of all values.
//  2. countAtLow < rank <= countBelowHigh. Together with the first statement, this puts the answer inside the bracket.
//  3. The bracket never widens, so counts may be applied in any order, and more than once.
//
// The zero Target has the rank 0 and an unbounded bracket. It stands for a search whose values have not been counted yet.
type Target[V cmp.Ordered] struct {
	rank                       uint64
	countAtLow, countBelowHigh uint64
	// Once hasAnswer is set, both bounds of bracket are the answer, so the bracket contains no value.
	bracket   Bracket[V]
	hasAnswer bool
}

// NewTarget returns the search for the value at rank among valueCount values. It requires 1 <= rank <= valueCount.
func NewTarget[V cmp.Ordered](rank, valueCount uint64) Target[V] {
	return Target[V]{rank: rank, countBelowHigh: valueCount}
}

// GetRank returns the rank among all values, counting from 1.
func (t *Target[V]) GetRank() uint64 { return t.rank }

// GetBracket returns the values that can still be the answer. It contains none once the answer is known.
func (t *Target[V]) GetBracket() Bracket[V] { return t.bracket }

// CountCandidates returns the number of values inside the bracket of a target that has no answer yet.
func (t *Target[V]) CountCandidates() uint64 { return t.countBelowHigh - t.countAtLow }

// CountExcludedBelow returns the number of values that precede the bracket of a target that has no answer yet.
func (t *Target[V]) CountExcludedBelow() uint64 { return t.countAtLow }

// HasAnswer reports whether the search has ended.
func (t *Target[V]) HasAnswer() bool { return t.hasAnswer }

// GetAnswer returns the value at the rank. It requires HasAnswer.
func (t *Target[V]) GetAnswer() V { return t.bracket.Low }

// SetAnswer ends the search. The caller must have selected answer from all the values of a bracket, and not from a sample.
func (t *Target[V]) SetAnswer(answer V) {
	t.bracket, t.hasAnswer = Bracket[V]{Low: answer, High: answer, HasLow: true, HasHigh: true}, true
}

// ApplyPivot applies the fact that exactly belowCount values are below pivot and exactly equalCount are equal to it.
// Afterwards the bracket does not contain pivot.
func (t *Target[V]) ApplyPivot(pivot V, belowCount, equalCount uint64) {
	switch {
	case t.rank <= belowCount:
		t.ApplyCountBelow(pivot, belowCount)
	case t.rank <= belowCount+equalCount:
		t.SetAnswer(pivot)
	default:
		t.ApplyCountAtMost(pivot, belowCount+equalCount)
	}
}

// ApplyCountBelow applies the fact that exactly count values are below bound. If the answer is among them, bound limits the bracket from above.
func (t *Target[V]) ApplyCountBelow(bound V, count uint64) {
	if t.rank <= count && (!t.bracket.HasHigh || bound < t.bracket.High) {
		t.bracket.High, t.bracket.HasHigh, t.countBelowHigh = bound, true, count
	}
}

// ApplyCountAtMost applies the fact that exactly count values are at most bound. Unless the answer is among them, bound limits the bracket from below.
func (t *Target[V]) ApplyCountAtMost(bound V, count uint64) {
	if t.rank > count && (!t.bracket.HasLow || bound > t.bracket.Low) {
		t.bracket.Low, t.bracket.HasLow, t.countAtLow = bound, true, count
	}
}
