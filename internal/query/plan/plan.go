// Package plan defines the typed query plan. A plan contains no SQL text and no
// clock: the coordinator has resolved every name and time.
package plan

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// MaxResultRows is the largest result, and the largest number of groups that a
// query other than top-k may produce.
const MaxResultRows = 100_000

// Query is one aggregate query over one table.
//
// The cluster computes group rows: the values of GroupBy followed by those of
// Aggregates, and exactly one row if GroupBy is empty. The remaining fields
// turn group rows into the result.
type Query struct {
	Table schema.TableID `cbor:"1,keyasint"`
	// Filter is the whole WHERE clause; nil matches every record.
	Filter *Predicate `cbor:"2,keyasint,omitempty"`
	// Window is implied by Filter, and serves only to skip extents.
	Window     *Window     `cbor:"3,keyasint,omitempty"`
	GroupBy    []GroupKey  `cbor:"4,keyasint,omitempty"`
	Aggregates []Aggregate `cbor:"5,keyasint,omitempty"`
	// TopK, if set, states that the result depends only on the first K groups.
	TopK *TopK `cbor:"6,keyasint,omitempty"`
	// Finish orders, limits and projects the group rows.
	Finish Finish `cbor:"7,keyasint,omitzero"`
}

// UnmarshalCBOR refuses a plan with an unknown field, whatever message holds it. A node
// that skipped the field would answer a different question than the coordinator asked.
func (q *Query) UnmarshalCBOR(encoded []byte) error {
	type queryFields Query // It lacks this method, which would otherwise recurse.
	return wire.UnmarshalStrictly(encoded, (*queryFields)(q))
}

// Window is the values t of the time column with Min <= t <= Max.
type Window struct {
	_        struct{} `cbor:",toarray"`
	Min, Max int64
}

// Overlaps reports whether w may have a time in [minTime, maxTime]. A nil Window has every time.
func (w *Window) Overlaps(minTime, maxTime int64) bool {
	return w == nil || minTime <= w.Max && maxTime >= w.Min
}

// Column references a table column. The zero Column references none.
type Column struct {
	_    struct{} `cbor:",toarray"`
	ID   schema.ColumnID
	Type value.Type
}

// Function is an aggregate function.
type Function uint8

// The aggregate functions. Count without a column is count(*).
const (
	Count Function = iota + 1
	Sum
	Min
	Max
	Mode
	Percentile
)

// IsMergeable reports whether partial results of f combine in a single round.
func (f Function) IsMergeable() bool { return f <= Max }

// Aggregate is one aggregate call.
type Aggregate struct {
	Function Function `cbor:"1,keyasint"`
	Column   Column   `cbor:"2,keyasint,omitzero"`
	// Fraction is the p of a Percentile.
	Fraction Fraction `cbor:"3,keyasint,omitzero"`
	// Descending makes a Percentile count from the largest value, and a Mode
	// break ties toward the largest key.
	Descending bool `cbor:"4,keyasint,omitempty"`
}

// GetResultType returns the SQL type of the aggregate's value.
func (a Aggregate) GetResultType() value.Type {
	switch {
	case a.Function == Count:
		return value.Bigint
	case a.Function == Sum && a.Column.Type == value.Bigint:
		return value.WideInteger
	}
	return a.Column.Type
}

// Fraction is the exact ratio Numerator/Denominator, in [0, 1].
type Fraction struct {
	_                      struct{} `cbor:",toarray"`
	Numerator, Denominator uint64
}

// TopK asks for the first K groups of a query whose GroupBy is one plain column,
// ordered by one aggregate descending and then by key ascending, NULL key last.
type TopK struct {
	K int `cbor:"1,keyasint"`
	// Aggregate is the index in Query.Aggregates of count(*) or of a sum of bigint.
	Aggregate int `cbor:"2,keyasint"`
	// NullSumsFirst ranks groups whose sum is NULL first instead of last.
	NullSumsFirst bool `cbor:"3,keyasint,omitempty"`
}

// GroupKey is one GROUP BY expression.
type GroupKey struct {
	Column Column `cbor:"1,keyasint"`
	// Bucket, if set, replaces each timestamp of Column by the start of its bucket.
	Bucket *calendar.Bucket `cbor:"2,keyasint,omitempty"`
}
