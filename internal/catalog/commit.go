package catalog

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/wire"
)

// BatchSummary is what the catalog records about one batch.
type BatchSummary struct {
	Identity              Identity
	RecordCount, RawBytes uint64
}

// Group is consecutive batches of one extent, which are committed together or not at all.
// It names no incarnation: a worker's registration seals its extents, which is the fence.
type Group struct {
	Extent snapshot.ExtentID
	// Start is the sequence of Batches[0].
	Start   snapshot.Sequence
	Batches []BatchSummary
	// MinTime and MaxTime bound the time column. Without a value, MinTime > MaxTime.
	MinTime, MaxTime int64
}

// CommitStatus is the result of a commit.
type CommitStatus uint8

// The statuses. The numbers are part of the wire format.
const (
	// Committed means that the group is committed, by this request or an earlier copy of it.
	Committed CommitStatus = iota
	// Sealed means that the extent ends before the group. The batches need a new extent.
	Sealed
	// Rejected is Sealed, caused by a batch that is not New.
	Rejected
)

// CommitReply answers a Group.
type CommitReply struct {
	Status CommitStatus `cbor:"1,keyasint,omitempty"`
	// Verdicts has one element per batch if Status is Rejected.
	Verdicts []Verdict `cbor:"2,keyasint,omitempty"`
	// StripeCount is nonzero while the writer is hot in this table. It should then send
	// its batches round-robin to this many extents, opened with IsStripe.
	StripeCount int `cbor:"3,keyasint,omitempty"`
}

// MarshalBinary encodes the group as varints: about 50 bytes for one batch with a key.
// Every commit crosses the leader's link once per coordinator.
func (g *Group) MarshalBinary() ([]byte, error) {
	var writer wire.Writer
	g.Encode(&writer)
	return writer.Buffer, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (g *Group) UnmarshalBinary(encoded []byte) error {
	reader := wire.NewReader(encoded)
	g.Decode(reader)
	return reader.Finish()
}

// Encode appends the group to writer.
func (g *Group) Encode(writer *wire.Writer) {
	writer.PutUint(uint64(g.Extent))
	writer.PutUint(uint64(g.Start))
	writer.PutInt(g.MinTime)
	writer.PutInt(g.MaxTime - g.MinTime) // Overflow wraps, and Decode wraps back.
	writer.PutCount(len(g.Batches))
	for index := range g.Batches {
		batch := &g.Batches[index]
		writer.PutUint(batch.RecordCount)
		writer.PutUint(batch.RawBytes)
		batch.Identity.encode(writer)
	}
}

// Decode reads what Encode wrote.
func (g *Group) Decode(reader *wire.Reader) {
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
}

func (i *Identity) encode(writer *wire.Writer) {
	writer.PutUint(uint64(i.Kind))
	switch i.Kind {
	case ByContent:
		writer.Buffer = append(writer.Buffer, i.Hash[:]...)
	case ByKey, ByProducer:
		writer.Buffer = binary.LittleEndian.AppendUint64(append(writer.Buffer, i.Hash[:]...), i.Digest)
		if i.Kind == ByProducer {
			writer.PutUint(i.Sequence)
		}
	case ByLoad:
		writer.PutString(i.Load.ID)
		writer.PutString(i.Load.Name)
		writer.PutUint(i.Load.StartOffset)
		writer.PutString(i.Load.StartDigest)
		writer.PutUint(i.Load.EndOffset)
		writer.PutString(i.Load.EndDigest)
	}
}

func (i *Identity) decode(reader *wire.Reader) {
	switch i.Kind = IdentityKind(reader.ReadUint()); i.Kind {
	case Anonymous:
	case ByContent:
		copy(i.Hash[:], reader.ReadFixed(len(i.Hash)))
	case ByKey, ByProducer:
		var digest [8]byte
		copy(i.Hash[:], reader.ReadFixed(len(i.Hash)))
		copy(digest[:], reader.ReadFixed(len(digest)))
		i.Digest = binary.LittleEndian.Uint64(digest[:])
		if i.Kind == ByProducer {
			i.Sequence = reader.ReadUint()
		}
	case ByLoad:
		i.Load = &LoadRange{
			ID:          string(reader.ReadBytes()),
			Name:        string(reader.ReadBytes()),
			StartOffset: reader.ReadUint(),
			StartDigest: string(reader.ReadBytes()),
			EndOffset:   reader.ReadUint(),
			EndDigest:   string(reader.ReadBytes()),
		}
	default:
		reader.Fail()
	}
}
