// Package recordstats has the statistics by which a worker compares its copy of an extent with the catalog.
package recordstats

import (
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// TimeBounds has Min <= t <= Max for every non-NULL value t of Column. If Column is 0, no bound is known.
type TimeBounds struct {
	_        struct{} `cbor:",toarray"`
	Column   schema.ColumnID
	Min, Max int64
}

// IsWithin is false only if b and outer describe the same column, and b exceeds outer.
func (b TimeBounds) IsWithin(outer TimeBounds) bool {
	return b.Column == 0 || b.Column != outer.Column || outer.Min <= b.Min && b.Max <= outer.Max
}

// RangeTotals is what the catalog has recorded about the records of a snapshot.BatchRange.
type RangeTotals struct {
	_ struct{} `cbor:",toarray"`
	// Span is the committed part of the range. It is empty if the catalog has no such batch.
	Span snapshot.Span
	// RecordCount is that of Span, and Times those of the whole extent. Both include retracted batches.
	RecordCount uint64
	Times       TimeBounds
}
