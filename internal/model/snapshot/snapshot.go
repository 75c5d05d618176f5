// Package snapshot names stored data: extents, batch ranges, and the manifest
// that fixes what one query reads.
package snapshot

import (
	"cmp"
	"slices"
)

// ID identifies a snapshot. IDs increase and are never reused.
type ID uint64

// ExtentID identifies an extent, and is also the epoch under which it is written.
//
// The catalog issues each epoch once, to one writer process, and that process
// never reuses a sequence number. Within one history, (ExtentID, Sequence) therefore
// identifies a batch's content forever, and every copy of an extent is a prefix of the same log. See Token.
type ExtentID uint64

// Sequence is the index of a batch within its extent, counted from 0.
type Sequence uint32

// BatchRange is a span of one extent's committed batches.
type BatchRange struct {
	Extent ExtentID
	Token  Token
	Span
}

// GetIdentity returns the extent to which the batches belong.
func (r BatchRange) GetIdentity() ExtentIdentity {
	return ExtentIdentity{Extent: r.Extent, Token: r.Token}
}

// The bounds of the number of copies that a table asks for.
const (
	// MinReplicaCount is the default. No batch is acknowledged with fewer copies.
	MinReplicaCount = 2
	MaxReplicaCount = 3
)

// Extent is the state of one extent in a snapshot. It is immutable once
// published, so manifests share the extents that did not change.
type Extent struct {
	ID    ExtentID
	Token Token
	Shard string
	// Unconfirmed is nil unless the catalog is still comparing the extent's copies. No query may read it until then, and Replicas is empty.
	Unconfirmed *Unconfirmed `cbor:",omitempty" json:",omitempty"`
	// Replicas lists the workers that should hold a copy now, preferred copy first.
	Replicas []WorkerID
	// HasIncompleteCopy states that the last of Replicas is damaged or still being fetched. No other copy than the first is then complete.
	HasIncompleteCopy bool `cbor:",omitempty" json:",omitempty"`
	// BatchCount is the number of committed batches, retracted ones included.
	BatchCount Sequence
	// Retracted lists the excluded batches as ascending, disjoint spans.
	Retracted []Span
	// RecordCount and RawBytes exclude retracted batches.
	RecordCount, RawBytes uint64
	// Every non-NULL value t of the time column has MinTime <= t <= MaxTime.
	// An extent without such a value has MinTime > MaxTime.
	MinTime, MaxTime int64
	// IncludingHidden is the extent with the batches that a later commit may reveal, or nil if there are none.
	IncludingHidden *Extent `cbor:"-" json:"-"`
}

// ListRanges returns the committed batches that are not retracted.
func (e *Extent) ListRanges() []BatchRange {
	var ranges []BatchRange
	for _, span := range AppendLiveSpans(nil, e.BatchCount, e.Retracted) {
		ranges = append(ranges, BatchRange{Extent: e.ID, Token: e.Token, Span: span})
	}
	return ranges
}

// Manifest is one table in one snapshot. It is immutable.
type Manifest struct {
	Snapshot ID
	// Extents is sorted by ID.
	Extents []*Extent
}

// CopyWithReplicas returns the same batches as m, on the replicas that current lists.
// An extent that current lacks keeps its replicas. One that was unconfirmed also gets its current token.
func (m *Manifest) CopyWithReplicas(current *Manifest) *Manifest {
	result := &Manifest{Snapshot: m.Snapshot, Extents: slices.Clone(m.Extents)}
	for index, extent := range m.Extents {
		currentIndex, isListed := slices.BinarySearchFunc(current.Extents, extent.ID, func(e *Extent, id ExtentID) int {
			return cmp.Compare(e.ID, id)
		})
		if !isListed {
			continue
		}
		if latest := current.Extents[currentIndex]; extent.Unconfirmed != nil || !slices.Equal(extent.Replicas, latest.Replicas) {
			moved := *extent
			if moved.Replicas, moved.HasIncompleteCopy = latest.Replicas, latest.HasIncompleteCopy; extent.Unconfirmed != nil {
				moved.Token, moved.Unconfirmed = latest.Token, latest.Unconfirmed
			}
			result.Extents[index] = &moved
		}
	}
	return result
}
