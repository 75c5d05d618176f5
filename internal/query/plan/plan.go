// Package plan defines the typed query plan. A plan contains no SQL text and no
// clock: the coordinator has resolved every name and time.
package plan

import (
	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// MaxResultRows is the most single records of a result, and the most groups that travel through the tree. Only memory limits a result of groups.
const MaxResultRows = 100_000

// MaxLookupRows is the most records that a join or an IN reads into memory.
const MaxLookupRows = 1_000_000

// Query is one query over one table.
//
// The cluster computes source rows, which Steps turn into the result. With Records,
// they are single records. Otherwise they are group rows: the values of GroupBy
// followed by those of Aggregates, and exactly one row if GroupBy is empty.
type Query struct {
	Table schema.TableID `cbor:"1,keyasint"`
	// Filter is the whole WHERE clause, the expiry cutoff and the token's row condition; nil matches every record.
	Filter *Predicate `cbor:"2,keyasint,omitempty"`
	// Window is implied by Filter, and serves only to skip extents.
	Window     *Window     `cbor:"3,keyasint,omitempty"`
	GroupBy    []GroupKey  `cbor:"4,keyasint,omitempty"`
	Aggregates []Aggregate `cbor:"5,keyasint,omitempty"`
	// TopK, if set, states which groups the result depends on.
	TopK  *TopK  `cbor:"6,keyasint,omitempty"`
	Steps []Step `cbor:"7,keyasint,omitempty"`
	// Derived defines the computed columns that the other fields refer to.
	Derived []DerivedColumn `cbor:"8,keyasint,omitempty"`
	Records *Records        `cbor:"9,keyasint,omitempty"`
	// RankLimit, unless it is 0, states that the first step after the leading filters of a grouped query
	// is row_number, rank or dense_rank, and that the filters after it drop every row whose number is larger.
	RankLimit int `cbor:"10,keyasint,omitempty"`
	// ExpectsFewGroups lets the query fail with errcode.TooLarge if its groups do not fit the tree, because its sender then has a better plan.
	ExpectsFewGroups bool `cbor:"160,keyasint,omitempty"`
	// Attachments has the lookups that the expressions name by digest. They travel apart from the plan, in the context of whoever runs it.
	Attachments []*attachment.Attachment `cbor:"-"`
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

// Column references a stored column or a DerivedColumn. The zero Column references none.
type Column struct {
	_  struct{} `cbor:",toarray"`
	ID schema.ColumnID
	// Type is a storage type.
	Type value.Type
}

// GroupKey is one GROUP BY expression.
type GroupKey struct {
	Column Column `cbor:"1,keyasint"`
	// Bucket, if set, replaces each timestamp of Column by the start of its bucket.
	Bucket *calendar.Bucket `cbor:"2,keyasint,omitempty"`
}

// TopK states that the result depends only on the leading groups of a ranking by one
// aggregate, descending. It is a permission: the cluster may omit the other groups or not,
// because the Steps rank and filter again. Each group that it returns must be exact.
type TopK struct {
	// K is the number of leading groups in each partition, or 0 if only MinTotal restricts them.
	K int `cbor:"1,keyasint"`
	// Aggregate is the index in Query.Aggregates of count(*) or of a sum of bigint.
	Aggregate int `cbor:"2,keyasint"`
	// NullSumsFirst ranks groups whose sum is NULL first instead of last.
	NullSumsFirst bool `cbor:"3,keyasint,omitempty"`
	// PartitionKeys are the ascending indexes in Query.GroupBy of the keys for each of
	// whose values there is a separate ranking. At least one key is not among them.
	PartitionKeys []int `cbor:"4,keyasint,omitempty"`
	// KeepsTies asks for every group whose total equals that of the K-th. Otherwise ties
	// go to the smallest keys, compared in the order of Query.GroupBy with NULL last.
	KeepsTies bool `cbor:"5,keyasint,omitempty"`
	// MinTotal, if set, excludes the groups whose total is smaller or NULL.
	MinTotal *value.Int128 `cbor:"6,keyasint,omitempty"`
}

// Records asks for the matching records themselves, identical ones included.
type Records struct {
	// Columns are the cells of each source row.
	Columns []Column `cbor:"1,keyasint"`
	// Limit, if positive, states that the result depends only on the first Limit records:
	// by Order, and then by Columns, ascending with NULL last. The cluster may return more.
	Limit int           `cbor:"2,keyasint,omitempty"`
	Order []ColumnOrder `cbor:"3,keyasint,omitempty"`
	// PartitionKeyCount, if positive, applies Limit to each set of records that are equal in that many leading keys of Order.
	PartitionKeyCount int `cbor:"4,keyasint,omitempty"`
	// IsLookup raises the limit on the number of records from MaxResultRows to MaxLookupRows.
	IsLookup bool `cbor:"160,keyasint,omitempty"`
}

// ColumnOrder is one sort key of Records. Its Column need not be among Records.Columns.
type ColumnOrder struct {
	_                      struct{} `cbor:",toarray"`
	Column                 Column
	Descending, NullsFirst bool
}
