package catalog

import (
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// UndoPeriod is how long expired records and dropped tables stay on disk, unless they are purged.
const UndoPeriod = 24 * time.Hour

// RetentionChange describes the effect of setting a table's retention.
type RetentionChange struct {
	PreviousRetention time.Duration `cbor:"1,keyasint,omitempty"`
	// Before and After are snapshots that differ only by the change.
	Before snapshot.ID `cbor:"2,keyasint"`
	After  snapshot.ID `cbor:"3,keyasint"`
	// RetainedSince is the cutoff of After, or nil if no record of the table has expired in it.
	RetainedSince *int64 `cbor:"4,keyasint,omitempty"`
	// IsExpiryStopped means that the cutoff does not advance, because the catalog time is not confirmed.
	IsExpiryStopped bool `cbor:"5,keyasint,omitempty"`
}

// DroppedTable is a dropped table that can still be restored.
type DroppedTable struct {
	Name string
	// DropTime and UndoEnd, from which the table is purged, are in microseconds since the Unix epoch.
	DropTime, UndoEnd int64
	RecordCount       uint64
}

// Purge counts the extents that a purge removed. Workers delete their files once no pin or running query needs them.
type Purge struct {
	ExtentCount uint64 `cbor:"1,keyasint,omitempty"`
	RecordCount uint64 `cbor:"2,keyasint,omitempty"`
	// PinnedExtentCount counts those of the extents that a pin keeps on disk.
	PinnedExtentCount uint64 `cbor:"3,keyasint,omitempty"`
	// RejectCount counts the records that the purge removed from the table of rejects.
	RejectCount uint64 `cbor:"4,keyasint,omitempty"`
	// PinnedRejectsExtentCount counts the extents with such records that a pin keeps on disk.
	PinnedRejectsExtentCount uint64 `cbor:"5,keyasint,omitempty"`
}
