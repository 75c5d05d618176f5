package catalog

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// BatchSummary is what the catalog records about one batch.
type BatchSummary struct {
	Identity              Identity
	RecordCount, RawBytes uint64
}

// Group is consecutive batches of one extent, which are committed together or not at all.
// A Group does not identify the process that wrote it. When a new process of the worker registers, the catalog seals
// that worker's open extents, so a late commit of the old process is refused without such a check.
type Group struct {
	Extent snapshot.ExtentID
	// Start is the sequence of Batches[0].
	Start   snapshot.Sequence
	Batches []BatchSummary
	// MinTime and MaxTime bound the time column. Without a value, MinTime > MaxTime.
	MinTime, MaxTime int64
	// Definition is the table definition that every batch was parsed with.
	// It is zero, and not checked, in the log of releases before 0.3.0.
	Definition schema.DefinitionDigest
	// Advance, if not nil, makes the commit conditional. It requires Definition.
	Advance *Advance
	// IDs, if not nil, describes the record IDs of Batches. It requires an Advance of the shard's GetIDStream.
	IDs *IDCommit
}

// GetBatchID returns the ID that a commit gives to Batches[index].
func (g *Group) GetBatchID(index int) BatchID {
	return BatchID{Extent: g.Extent, Sequence: g.Start + snapshot.Sequence(index)}
}

// groupSuffix is the fields of a Group that only conditional commits have.
type groupSuffix struct {
	Advance *Advance  `cbor:"1,keyasint"`
	IDs     *IDCommit `cbor:"2,keyasint,omitempty"`
}

// CommitStatus is the result of a commit.
type CommitStatus uint8

// The statuses. The numbers are part of the wire format.
const (
	// Committed means that the group is committed, by this request or an earlier copy of it.
	Committed CommitStatus = iota
	// Sealed means that the extent ends before the group. The batches need a new extent.
	Sealed
	// Rejected is Sealed, caused by a batch that is not New, or has a record before the table's cutoff.
	Rejected
	// StaleDefinition is Sealed, caused by a Group.Definition that the table no longer has. The batches must be parsed again.
	StaleDefinition
	// Moved means that the stream is not at Advance.From. The extent stays open, so the group can be sent with another Advance.
	Moved
)

// CommitReply answers a Group.
type CommitReply struct {
	Status CommitStatus `cbor:"1,keyasint,omitempty"`
	// CheckResults has one element per batch if Status is Rejected.
	CheckResults []IdentityCheckResult `cbor:"2,keyasint,omitempty"`
	// StripeCount is nonzero while the writer is hot in this table. It should then send
	// its batches round-robin to this many extents, opened with IsStripe.
	StripeCount int `cbor:"3,keyasint,omitempty"`
}

// MarshalBinary encodes the group as varints: about 65 bytes for one batch with a key.
// Every commit crosses the leader's link once per coordinator.
func (g *Group) MarshalBinary() ([]byte, error) {
	var writer wire.Writer
	writer.PutUint(uint64(g.Extent))
	writer.PutUint(uint64(g.Start))
	writer.PutInt(g.MinTime)
	writer.PutInt(g.MaxTime - g.MinTime) // Overflow wraps, and UnmarshalBinary wraps back.
	writer.PutCount(len(g.Batches))
	for index := range g.Batches {
		batch := &g.Batches[index]
		writer.PutUint(batch.RecordCount)
		writer.PutUint(batch.RawBytes)
		batch.Identity.encode(&writer)
	}
	if g.Definition != 0 {
		writer.Buffer = binary.LittleEndian.AppendUint64(writer.Buffer, uint64(g.Definition))
	}
	if g.Advance != nil {
		writer.PutBytes(wire.Marshal(groupSuffix{Advance: g.Advance, IDs: g.IDs}))
	}
	return writer.Buffer, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (g *Group) UnmarshalBinary(encoded []byte) error {
	reader := wire.NewReader(encoded)
	g.Extent = snapshot.ExtentID(reader.ReadUint())
	g.Start = snapshot.Sequence(reader.ReadUint())
	g.MinTime = reader.ReadInt()
	g.MaxTime = g.MinTime + reader.ReadInt()
	g.Batches = make([]BatchSummary, reader.ReadCount())
	for index := range g.Batches {
		batch := &g.Batches[index]
		batch.RecordCount = reader.ReadUint()
		batch.RawBytes = reader.ReadUint()
		batch.Identity.decode(reader)
	}
	var definition [8]byte
	if reader.HasMore() {
		copy(definition[:], reader.ReadFixed(len(definition)))
	}
	g.Definition = schema.DefinitionDigest(binary.LittleEndian.Uint64(definition[:]))
	var suffix groupSuffix
	if reader.HasMore() && wire.Unmarshal(reader.ReadBytes(), &suffix) != nil {
		reader.Fail()
	}
	g.Advance, g.IDs = suffix.Advance, suffix.IDs
	return reader.Finish()
}
