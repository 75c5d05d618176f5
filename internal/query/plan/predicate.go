package plan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Operator is the kind of a Predicate.
type Operator uint8

// The predicate operators. And without children is true; Or without children is false.
const (
	And Operator = iota + 1
	Or
	IsNull
	InIntervals
	Like
	NotLike
)

// Predicate is a filter in negation normal form. NOT has been pushed into the
// leaves, so SQL's three-valued logic reduces to two values: a NULL cell
// satisfies IsNull and no other leaf.
type Predicate struct {
	Operator Operator    `cbor:"1,keyasint"`
	Children []Predicate `cbor:"2,keyasint,omitempty"`
	Column   Column      `cbor:"3,keyasint,omitzero"`
	// Intervals are ascending and disjoint. They express comparisons, IN,
	// BETWEEN, IS NOT NULL and prefix patterns.
	Intervals []Interval `cbor:"4,keyasint,omitempty"`
	// Pattern is a valid LIKE pattern with backslash as its escape character.
	Pattern string `cbor:"5,keyasint,omitempty"`
	// IsRegexp makes Pattern a regular expression for which pgregexp.MaybeCompileTable succeeds.
	IsRegexp bool `cbor:"320,keyasint,omitempty"`
}

// ReadsColumn reports whether a leaf of p tests the column with the given ID.
func (p *Predicate) ReadsColumn(id schema.ColumnID) bool {
	return p.Column.ID == id || slices.ContainsFunc(p.Children, func(child Predicate) bool { return child.ReadsColumn(id) })
}

// Interval is the keys with Start <= key < End. An empty Start is below every
// key, and an empty End is above every key. For a physical int64 column, every
// other bound has 8 bytes.
type Interval struct {
	_          struct{} `cbor:",toarray"`
	Start, End value.Key
}

// NewPointInterval returns the interval that holds only key, a value of a physical column of keyType.
func NewPointInterval(keyType value.Type, key value.Key) Interval {
	switch {
	case keyType == value.Text:
		return Interval{Start: key, End: key + "\x00"}
	case key.Int() == math.MaxInt64:
		return Interval{Start: key}
	}
	return Interval{Start: key, End: value.NewIntKey(key.Int() + 1)}
}

// ListConjuncts returns a new list of the conditions that filter requires, which is empty for nil.
func ListConjuncts(filter *Predicate) (conjuncts []Predicate) {
	if filter == nil {
		return nil
	}
	if filter.Operator != And {
		return []Predicate{*filter}
	}
	for index := range filter.Children {
		conjuncts = append(conjuncts, ListConjuncts(&filter.Children[index])...)
	}
	return conjuncts
}
