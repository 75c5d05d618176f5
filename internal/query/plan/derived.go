package plan

import (
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// FirstDerivedID is the first ID that no table column has.
const FirstDerivedID schema.ColumnID = 1 << 15

// DerivedColumn is a column that a scan computes from stored ones.
//
// An error of Expression, such as a division by zero, fails the query only if it occurs in a
// selected record. For a key, an argument or a sort key, that is one that Query.Filter matches.
// A condition that can fail is always a direct child of the root of Query.Filter, or that root,
// and its errors count only in the records that all earlier children match.
type DerivedColumn struct {
	// Column.ID is below FirstDerivedID for a generated column that older records do not store.
	// A segment that has the column without any NULL may read it; any other must compute it.
	Column Column `cbor:"1,keyasint"`
	// Inputs are stored columns: Input n of Expression is Inputs[n-1]. There may be none.
	Inputs     []Column         `cbor:"2,keyasint,omitempty"`
	Expression *expression.Node `cbor:"3,keyasint"`
	// Filter, if set, makes the column NULL in the records that it does not match, without
	// evaluating Expression. It is an aggregate's FILTER clause, and tests only stored columns.
	Filter *Predicate `cbor:"4,keyasint,omitempty"`
	// TimeStride, if positive, states that Expression depends on each timestamp t of
	// Inputs only through floor(t / TimeStride), so that a scan may evaluate it less often.
	TimeStride int64 `cbor:"5,keyasint,omitempty"`
	// Boundaries, if set, states that Expression only compares its one input with constants, as a histogram
	// does. These ascending keys split the non-NULL inputs into intervals [start, end) in which it is constant.
	Boundaries []value.Key `cbor:"6,keyasint,omitempty"`
}
