// Package dayfile reads the day file of a sealed extent: one dictionary for each coded column, and sorted
// projections of its records. docs/internals/day-files.md describes the format, and package daybuild writes it.
//
// A day file is a few parts, each a page file. Like a segment, it reports a failed read by a panic that segment.RecoverReadError stops.
package dayfile

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Version is the format version that this package reads. The parts of another version are built again.
const Version = 1

// These parts have fixed indexes. All others are below MaxPartCount.
const (
	// PlanPart holds the decisions that the other parts depend on, the zones and the small dictionaries.
	PlanPart = 0
	// ManifestPart is written last, so a day file is complete if it exists.
	ManifestPart = 1
	// KeyDictionaryPart depends only on the keys of all batches, including the retracted ones. It is absent if there is no key column.
	KeyDictionaryPart = 2
	MaxPartCount      = 64
)

// TierCount is the number of weight tiers. Tier 0 has the heaviest keys.
const TierCount = 8

// Manifest describes a complete day file.
type Manifest struct {
	// BatchCount is the length of the extent. The dictionaries have the values of all those batches.
	BatchCount snapshot.Sequence `cbor:"1,keyasint"`
	// Spans holds the batches that the projections cover, in ascending order. They have RecordCount records.
	Spans       []snapshot.Span `cbor:"2,keyasint"`
	RecordCount uint64          `cbor:"3,keyasint"`
	// RowSpans divides all batches, in ascending order.
	RowSpans []RowSpan `cbor:"4,keyasint"`
	// Sources has every column of the table that any batch stores, in ascending order of ID. Any other column is NULL in all records.
	Sources []Source `cbor:"5,keyasint"`
	// Projections is empty if nothing suits the table.
	Projections []Projection    `cbor:"6,keyasint"`
	Parts       []PartReference `cbor:"7,keyasint"`
}

// PartReference names one build of a part by its pagefile.Reader.GetID.
type PartReference struct {
	_     struct{} `cbor:",toarray"`
	Index int
	ID    uint64
}

// RowSpan is the batches of one segment at the time of the build. Each of their records has a NULL time, or a
// time in [PunctualStart, PunctualEnd], or else it is among the OutlyingRows, as late and future records are.
type RowSpan struct {
	_                          struct{} `cbor:",toarray"`
	Span                       snapshot.Span
	PunctualStart, PunctualEnd int64
}

// Role is the use that a day file makes of a column. The numbers are part of the format.
type Role uint8

// The roles from KeyRole on are coded: the column has a dictionary.
const (
	// UnusedRole marks a column that is in no projection.
	UnusedRole Role = iota
	TimeRole
	// MeasureRole marks a number column with many values, which projections store as they are.
	MeasureRole
	// KeyRole marks the column that is ranked most often, and IdentifierRole any other that has tiers.
	KeyRole
	IdentifierRole
	ClusterRole
	// DimensionRole marks a column with few values that is in nearly all projections.
	DimensionRole
	// MinorDimensionRole marks one that would multiply the cells of totals and histograms, and so has some of its own.
	MinorDimensionRole
	// AttributeRole marks a column with thousands of values, which is only in totals and histograms of its own.
	AttributeRole
)

// IsCoded reports whether a column with this role has a dictionary.
func (r Role) IsCoded() bool { return r >= KeyRole }

// Source describes one column of the table. HasNulls, DistinctCount, Min and Max also reflect the batches outside Manifest.Spans.
type Source struct {
	ID       schema.ColumnID `cbor:"1,keyasint"`
	Type     value.Type      `cbor:"2,keyasint"`
	Role     Role            `cbor:"3,keyasint,omitempty"`
	HasNulls bool            `cbor:"4,keyasint,omitempty"`
	// Min and Max bound the physical int64 of the time column or a measure. Max < math.MaxInt64 if HasNulls.
	Min int64 `cbor:"5,keyasint,omitempty"`
	Max int64 `cbor:"6,keyasint,omitempty"`
	// HasSums marks a bigint measure whose absolute values add up to less than 2^63, so that no partial sum overflows.
	HasSums bool `cbor:"7,keyasint,omitempty"`
	// DistinctCount is the size of the dictionary of a coded column, which is in DictionaryPart.
	DistinctCount  int `cbor:"8,keyasint,omitempty"`
	DictionaryPart int `cbor:"9,keyasint,omitempty"`
	// ZoneCount is the number of zones of the key column: ranges of codes whose texts share their leading directories.
	ZoneCount int `cbor:"10,keyasint,omitempty"`
	// Tiers is empty, or has TierCount elements if the column has projections for rankings. Keys with one hash are in one tier.
	Tiers []Tier `cbor:"11,keyasint,omitempty"`
	// NullTier is the tier of the NULL key, which has no hash.
	NullTier int `cbor:"12,keyasint,omitempty"`
	// HotPart has HotLevelCount small dictionaries with copies of the heaviest keys.
	HotPart       int `cbor:"13,keyasint,omitempty"`
	HotLevelCount int `cbor:"14,keyasint,omitempty"`
	// If ListsSharedHashes is set, SharedHashes has every stored hash of more than one key, in ascending order.
	ListsSharedHashes bool    `cbor:"230,keyasint,omitempty"`
	SharedHashes      []int64 `cbor:"231,keyasint,omitempty"`
}

// IsHashUnique reports whether at most one key of the projections is known to have a stored hash.
func (s *Source) IsHashUnique(hash int64) bool {
	_, isShared := slices.BinarySearch(s.SharedHashes, hash)
	return s.ListsSharedHashes && !isShared
}

// Tier counts the keys of one tier, including NULL, and their records.
type Tier struct {
	_                     struct{} `cbor:",toarray"`
	KeyCount, RecordCount uint64
}

// FindSource returns the description of a column, or nil.
func (m *Manifest) FindSource(id schema.ColumnID) *Source {
	for index := range m.Sources {
		if m.Sources[index].ID == id {
			return &m.Sources[index]
		}
	}
	return nil
}

// FindRole returns the first column with the given role, or nil. At most one has TimeRole, KeyRole or ClusterRole.
func (m *Manifest) FindRole(role Role) *Source {
	if index := slices.IndexFunc(m.Sources, func(source Source) bool { return source.Role == role }); index >= 0 {
		return &m.Sources[index]
	}
	return nil
}

// ListParts returns the indexes of all parts of the day file, in ascending order.
func (m *Manifest) ListParts() []int {
	indexes := []int{ManifestPart}
	for _, part := range m.Parts {
		indexes = append(indexes, part.Index)
	}
	slices.Sort(indexes)
	return indexes
}

// Rows names the records that a projection is computed from.
type Rows uint8

// The numbers are part of the format.
const (
	// AllRows is the records of Manifest.Spans.
	AllRows Rows = iota
	// OutlyingRows is those of them whose time is outside the punctual range of their RowSpan.
	OutlyingRows
	// LeadingRows is those whose key is among the leaders of their cluster. No other key of the file has the hash of a leader.
	// In a projection of these rows, MaxCountKind and MaxSumKind instead describe the other keys of a cluster.
	LeadingRows
)

// Projection is the result of GROUP BY Columns[:SortColumnCount], in that order. The other columns are aggregates.
type Projection struct {
	// Name is for people. A planner looks only at the other fields.
	Name            string   `cbor:"1,keyasint"`
	Columns         []Column `cbor:"2,keyasint"`
	SortColumnCount int      `cbor:"3,keyasint"`
	// If Ranked is not 0, the projection holds only the records whose key is in a tier below EndTier. If that is not all, it has the Tier column.
	Ranked    schema.ColumnID `cbor:"4,keyasint,omitempty"`
	EndTier   int             `cbor:"5,keyasint,omitempty"`
	Rows      Rows            `cbor:"6,keyasint,omitempty"`
	CellCount int             `cbor:"7,keyasint"`
	ByteCount int             `cbor:"8,keyasint"`
	// Part and ID locate the pages.
	Part int `cbor:"9,keyasint"`
	ID   int `cbor:"10,keyasint"`
}

// FindColumn returns the index of the column of the given kind and source, or -1. The source of Count and MaxCount is 0.
func (p *Projection) FindColumn(kind Kind, source schema.ColumnID) int {
	return slices.IndexFunc(p.Columns, func(column Column) bool { return column.Kind == kind && column.Source == source })
}

// IsKeyIndex reports whether the projection has a hash and no aggregate. It then has one cell per key, and none for NULL.
func (p *Projection) IsKeyIndex() bool {
	return p.SortColumnCount == len(p.Columns) && slices.ContainsFunc(p.Columns, func(column Column) bool { return column.Kind == HashKind })
}

// HasAllRecords reports whether the projection is computed from every record of Manifest.Spans.
func (p *Projection) HasAllRecords() bool {
	return p.Rows == AllRows && (p.Ranked == 0 || p.EndTier == TierCount)
}
