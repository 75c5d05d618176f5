// Package segment implements the immutable columnar format in which a worker
// keeps committed batches. A segment is one byte slice, on the heap or mapped
// from a file, and is read in place. docs/segment-format.md describes the layout.
//
// A segment keeps which batch each row belongs to, but not the order of rows.
package segment

import (
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// MaxRows is the largest number of rows, and of batches, in one segment.
const MaxRows = 1 << ordinalBits

// Segment is an opened segment. It is safe for concurrent use.
type Segment struct {
	// BatchIndexes holds the index of each row's batch.
	BatchIndexes bitpack.Array

	// batchStarts[i] is the number of rows in the batches before batch i.
	// len(batchStarts) == CountBatches() + 1.
	batchStarts []uint32
	columns     []*Column

	nullColumnOnce sync.Once
	nullColumn     *Column
}

// CountBatches returns the number of batches, including empty ones.
func (s *Segment) CountBatches() int { return len(s.batchStarts) - 1 }

// CountRows returns the number of rows.
func (s *Segment) CountRows() int { return int(s.batchStarts[s.CountBatches()]) }

// GetColumn returns the column with the given ID. A column that the segment does
// not store is NULL in every row.
func (s *Segment) GetColumn(id schema.ColumnID) *Column {
	for _, column := range s.columns {
		if column.id == id {
			return column
		}
	}
	s.nullColumnOnce.Do(func() {
		s.nullColumn = &Column{Codes: bitpack.NewZeros(s.CountRows()), NullCount: s.CountRows()}
	})
	return s.nullColumn
}

// Slice is the batches of Segment with StartBatch <= index < EndBatch.
type Slice struct {
	Segment              *Segment
	StartBatch, EndBatch int
}

// Lease keeps Slices readable until Release is called, once.
type Lease struct {
	Slices []Slice
	// Validate fails if the bytes of Slices may have changed since the lease began.
	// A result that was computed from them counts only if a later Validate succeeds.
	Validate func() error
	Release  func()
}

// CountRecords returns the number of rows in the lease.
func (l Lease) CountRecords() (recordCount uint64) {
	for _, slice := range l.Slices {
		recordCount += slice.CountRecords()
	}
	return recordCount
}

// CountRecords returns the number of rows in the slice.
func (s Slice) CountRecords() uint64 {
	return uint64(s.Segment.batchStarts[s.EndBatch] - s.Segment.batchStarts[s.StartBatch])
}
