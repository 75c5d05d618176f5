package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// MaxRows is the largest number of rows, and of batches, in one segment.
const MaxRows = 1 << codeBits

// Segment is one reader's view of a segment file. It is safe for concurrent use.
type Segment struct {
	*metadata
	access *pagecache.Access
	// columns holds the columns that this view has opened, in the order of metadata.columnHeaders.
	columns []atomic.Pointer[Column]
	// computedColumns holds the columns that a query has added to this view, or has replaced in it.
	computedColumns map[schema.ColumnID]*Column
}

// metadata is what all views of a file share.
type metadata struct {
	file   *pagefile.Reader
	header header
	// loadDictionary may be nil unless the segment is slim.
	loadDictionary DictionaryLoader
	// columnHeaders is in ascending order of ID.
	columnHeaders []columnHeader
	// batchStarts[i] is the number of rows in the batches before batch i.
	// len(batchStarts) == CountBatches() + 1.
	batchStarts []uint32
	// columnCaches is in the order of columnHeaders.
	columnCaches []columnCaches
}

// Open reads the metadata of the segment in file. The result reads pages on behalf of access, which may be nil.
func Open(file *pagefile.Reader, access *pagecache.Access) (*Segment, error) {
	return OpenWithDictionary(file, access, nil)
}

// OpenWithDictionary is Open for a segment that may be slim. If it is, loadDictionary must not be nil.
func OpenWithDictionary(file *pagefile.Reader, access *pagecache.Access, loadDictionary DictionaryLoader) (*Segment, error) {
	data, err := file.FindSection(newTag(0, metadataSection)).ReadAll(access)
	if err != nil {
		return nil, err
	}
	opened := &metadata{file: file, loadDictionary: loadDictionary}
	if err := opened.decode(data); err != nil {
		return nil, fmt.Errorf("open segment: %w", err)
	}
	if loadDictionary == nil && opened.isSlim() {
		return nil, errors.New("open segment: it is slim, and has no dictionary")
	}
	opened.columnCaches = make([]columnCaches, len(opened.columnHeaders))
	return (&Segment{metadata: opened}).WithAccess(access), nil
}

// WithAccess returns a view whose page reads belong to access.
func (s *Segment) WithAccess(access *pagecache.Access) *Segment {
	return &Segment{metadata: s.metadata, access: access, columns: make([]atomic.Pointer[Column], len(s.columnHeaders))}
}

// CountBatches returns the number of batches, including empty ones.
func (s *Segment) CountBatches() int { return len(s.batchStarts) - 1 }

// CountRows returns the number of rows.
func (s *Segment) CountRows() int { return int(s.batchStarts[s.CountBatches()]) }

// GetColumn returns the column with the given ID, and reads no page. A column that
// the segment does not store is NULL in every row.
func (s *Segment) GetColumn(id schema.ColumnID) *Column {
	if id >= schema.FirstComputedID || s.computedColumns[id] != nil {
		return s.getComputedColumn(id)
	}
	return s.getStoredColumn(id)
}

// WithoutColumn returns a view of s in which the stored column id is absent.
func (s *Segment) WithoutColumn(id schema.ColumnID) *Segment {
	// A column finds its sections, and those that others have for it, by its ID. No stored column has this one.
	const unusedID = math.MaxUint16
	return s.WithColumn(id, s.getStoredColumn(unusedID))
}

// getVisibleID returns id, or 0 if WithoutColumn has removed that column.
func (s *Segment) getVisibleID(id schema.ColumnID) schema.ColumnID {
	if s.computedColumns[id] != nil {
		return 0
	}
	return id
}

func (s *Segment) getStoredColumn(id schema.ColumnID) *Column {
	index, found := slices.BinarySearchFunc(s.columnHeaders, id, func(stored columnHeader, id schema.ColumnID) int {
		return cmp.Compare(stored.id, id)
	})
	if !found {
		return s.openColumn(&columnHeader{id: id, nullCount: uint32(s.CountRows())}, nil)
	}
	if s.columns[index].Load() == nil {
		s.columns[index].CompareAndSwap(nil, s.openColumn(&s.columnHeaders[index], &s.columnCaches[index]))
	}
	return s.columns[index].Load()
}

// ListColumns returns the stored columns, in ascending order of ID.
func (s *Segment) ListColumns() []*Column {
	columns := make([]*Column, len(s.columnHeaders))
	for index := range columns {
		columns[index] = s.getStoredColumn(s.columnHeaders[index].id)
	}
	return columns
}

// Slice is the batches of Segment with StartBatch <= index < EndBatch, except for the gaps of a result of JoinSlices.
type Slice struct {
	Segment              *Segment
	StartBatch, EndBatch int
	// subset is nil if the slice has no gap.
	subset *batchSubset
}

// SliceAll returns the slice of all batches.
func (s *Segment) SliceAll() Slice { return Slice{Segment: s, EndBatch: s.CountBatches()} }

// CountRecords returns the number of rows in the slice.
func (s Slice) CountRecords() uint64 {
	if s.subset != nil {
		return uint64(s.subset.rowStarts[s.EndBatch] - s.subset.rowStarts[s.StartBatch])
	}
	return uint64(s.Segment.batchStarts[s.EndBatch] - s.Segment.batchStarts[s.StartBatch])
}

// IsComplete reports whether the slice has all rows of its segment.
func (s Slice) IsComplete() bool { return int(s.CountRecords()) == s.Segment.CountRows() }

// Lease keeps Slices readable until Release is called, once.
type Lease struct {
	Slices  []Slice
	Release func()
	// PrefetchKeys, if set, starts a request in the background. It does not block.
	PrefetchKeys func(KeyPrefetch)
}

// CountRecords returns the number of rows in the lease.
func (l Lease) CountRecords() (recordCount uint64) {
	for _, slice := range l.Slices {
		recordCount += slice.CountRecords()
	}
	return recordCount
}
