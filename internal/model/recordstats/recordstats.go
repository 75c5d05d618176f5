// Package recordstats has the statistics by which a worker compares its copy of an extent with the catalog.
package recordstats

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
)

// TimeBounds has Min <= t <= Max for every non-NULL value t of Column. If Column is 0, no bound is known.
type TimeBounds struct {
	_        struct{} `cbor:",toarray"`
	Column   schema.ColumnID
	Min, Max int64
}

// IsWithin reports whether b and outer describe the same column, and b does not exceed outer.
func (b TimeBounds) IsWithin(outer TimeBounds) bool {
	return b.Column == outer.Column && outer.Min <= b.Min && b.Max <= outer.Max
}

// GetAllowedNumbers returns the range of the non-NULL values that the records of b can have in a column with valueType. It is
// empty if the table has no such column: the time column is the first timestamp, IDs ascend, and no column is dropped or changes its type.
func (b TimeBounds) GetAllowedNumbers(column schema.ColumnID, valueType value.Type) (minNumber, maxNumber int64, isLimited bool) {
	if isTimestamp := valueType == value.Timestamp; column == b.Column && isTimestamp {
		return b.Min, b.Max, true
	} else if column == b.Column || column < b.Column && isTimestamp {
		return math.MaxInt64, math.MinInt64, true
	}
	return 0, 0, false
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
