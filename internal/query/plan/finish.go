package plan

import (
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Finish turns group rows into result rows, in the order of its fields. The zero
// Finish returns the group rows. Rows that Order leaves tied are sorted by their
// group keys, ascending with NULL last.
//
// Wherever a Column refers to a row instead of a table, its ID is a 1-based position.
type Finish struct {
	// Projection computes the rows that the other fields refer to; nil keeps the group rows.
	Projection []Operand  `cbor:"1,keyasint,omitempty"`
	Having     *Predicate `cbor:"2,keyasint,omitempty"`
	Order      []SortKey  `cbor:"3,keyasint,omitempty"`
	Offset     int        `cbor:"4,keyasint,omitempty"`
	// Limit is nil for no limit.
	Limit *int `cbor:"5,keyasint,omitempty"`
	// HiddenCount is the number of trailing columns that serve only Having and Order.
	HiddenCount int `cbor:"6,keyasint,omitempty"`
	// Outer, if set, is the query that has this one as its subquery.
	Outer *Outer `cbor:"7,keyasint,omitempty"`
}

// Operand is the cell at a 1-based Position of a row, or Default where that is
// NULL. With Position 0 it is the constant Default.
type Operand struct {
	Position int         `cbor:"1,keyasint,omitempty"`
	Default  value.Value `cbor:"2,keyasint,omitzero"`
}

// SortKey is one ORDER BY expression.
type SortKey struct {
	_          struct{} `cbor:",toarray"`
	Position   int
	Descending bool
	NullsFirst bool
}

// Outer is a query over the rows of a subquery, applied in the order of its fields.
type Outer struct {
	Series *Series `cbor:"1,keyasint,omitempty"`
	// Projection computes the rows that Filter, GroupBy and Aggregates refer to.
	Projection []Operand  `cbor:"2,keyasint,omitempty"`
	Filter     *Predicate `cbor:"3,keyasint,omitempty"`
	// Without GroupBy and Aggregates, the rows pass to Finish ungrouped.
	GroupBy    []GroupKey  `cbor:"4,keyasint,omitempty"`
	Aggregates []Aggregate `cbor:"5,keyasint,omitempty"`
	Finish     Finish      `cbor:"6,keyasint"`
}

// Series fills the gaps of a time series: it left-joins the timestamps Start,
// Start+Step, ... (Count of them) with the subquery's rows. A joined row is the
// timestamp followed by the subquery's ColumnCount columns.
type Series struct {
	_     struct{} `cbor:",toarray"`
	Start int64
	Step  calendar.Interval
	// Zone is the zone in which days and months of Step are added.
	Zone  calendar.ZoneReference
	Count int
	// JoinPosition is the subquery's column that must equal the timestamp.
	JoinPosition int
	ColumnCount  int
}
