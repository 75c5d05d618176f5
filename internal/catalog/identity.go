package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// IdentityKind selects how the catalog recognizes a batch that was sent before.
type IdentityKind uint8

// The kinds. The numbers are part of the wire format.
const (
	// Anonymous batches are never duplicates.
	Anonymous IdentityKind = iota
	ByKey
	ByContent
	ByProducer
	// byVersion1Load is a ByLoad without attributes, as the log of release 0.1.0 has it.
	byVersion1Load
	// ByShardContent is ByContent within one shard.
	ByShardContent
	// byVersion2Load is a ByLoad without conditions, as the log of release 0.2.0 has it.
	byVersion2Load
	ByLoad
)

// requestDigestFlag is set in the encoded kind of an identity that has a RequestDigest.
const requestDigestFlag = 32

// rejectsTag is no kind. With the batch ID that follows it, it precedes the encoded kind of an identity that has Rejects.
const rejectsTag = 64

// failedChecksTag is like rejectsTag for FailedChecks, and precedes it.
const failedChecksTag = 65

// knownRevisionTag is like failedChecksTag for KnownRevision, and precedes it.
const knownRevisionTag = 66

// Hash stands for a key or a producer ID of any length.
type Hash [16]byte

// Identity makes a batch idempotent within its table.
type Identity struct {
	Kind IdentityKind
	// Hash is set for ByKey, ByContent, ByShardContent and ByProducer.
	Hash Hash
	// Shard is set for ByShardContent.
	Shard string
	// Digest is set for ByKey and ByProducer. It tells a retry from other records.
	Digest uint64
	// Sequence is set for ByProducer.
	Sequence uint64
	// Load is set for ByLoad.
	Load *LoadRange
	// RequestDigest covers the body as it was sent and the options of its parse. Unlike the digest of the records, it
	// depends on neither the table's columns nor the parser. It alone identifies a batch by content, whereas a batch
	// with a known key or sequence is a duplicate if either digest is equal.
	// Releases before 0.3.0 had none, so their batches are matched by the digest of the records.
	RequestDigest Hash
	// Rejects, if not zero, is the hidden batch of quarantined records that the commit reveals. ByLoad has it in Load.
	Rejects BatchID
	// FailedChecks has the checks of Group.Definition whose expression fails for a record of the batch.
	FailedChecks schema.ColumnCheckSet
	// KnownRevision is 0, or a revision that the catalog had reached before the request arrived. A later Refusal blocks the commit.
	KnownRevision Revision
}

// WithRejects returns i with a hidden batch of quarantined records, or i itself if rejects is zero.
func (i Identity) WithRejects(rejects BatchID) Identity {
	if i.Load == nil {
		i.Rejects = rejects
	} else if rejects != (BatchID{}) {
		i.Load = new(*i.Load)
		i.Load.Rejects = rejects
	}
	return i
}

// WithRequestDigest returns i with as much of digest as its kind stores.
func (i Identity) WithRequestDigest(digest [16]byte) Identity {
	copy(i.RequestDigest[:], digest[:i.countRequestDigestBytes()])
	return i
}

// HasRequestDigest reports whether RequestDigest is set.
func (i *Identity) HasRequestDigest() bool { return i.RequestDigest != Hash{} }

// countRequestDigestBytes is higher for a digest that must be unique in its table than for one that is compared with one other.
func (i *Identity) countRequestDigestBytes() int {
	switch i.Kind {
	case ByContent, ByShardContent:
		return len(i.RequestDigest)
	case ByKey, ByProducer:
		return len(i.RequestDigest) / 2
	}
	return 0
}

// NewKeyIdentity returns the identity of a batch with a free-form key and the given content digest.
func NewKeyIdentity(key string, digest [16]byte) Identity {
	return Identity{Kind: ByKey, Hash: hashName(key), Digest: binary.LittleEndian.Uint64(digest[:])}
}

// NewContentIdentity returns the identity shared by all batches with the given content digest that name
// shard. It is empty for a request that names none, since its retry may reach another worker's default shard.
func NewContentIdentity(digest [16]byte, shard string) Identity {
	if shard == "" {
		return Identity{Kind: ByContent, Hash: digest}
	}
	return Identity{Kind: ByShardContent, Hash: digest, Shard: shard}
}

// NewProducerIdentity returns the identity of one batch of a producer, whose
// sequence numbers start at 0 or 1 and increase by 1.
func NewProducerIdentity(producer string, sequence uint64, digest [16]byte) Identity {
	identity := NewKeyIdentity(producer, digest)
	identity.Kind, identity.Sequence = ByProducer, sequence
	return identity
}

func hashName(name string) Hash {
	digest := sha256.Sum256([]byte(name))
	return Hash(digest[:len(Hash{})])
}

// Outcome classifies a batch by its Identity.
type Outcome uint8

// The outcomes. The numbers are part of the wire format.
const (
	// New batches can be committed, in their order.
	New Outcome = iota
	// Duplicate batches are already committed.
	Duplicate
	// Deferred batches collide with a New batch of the same group. They belong in a later group.
	Deferred
	// Conflict batches reuse an identity for other records, repeat a retracted batch, or do not continue their load.
	Conflict
	// Gap batches skip a sequence number of their producer.
	Gap
)

// IdentityCheckResult is the catalog's decision on one batch.
type IdentityCheckResult struct {
	Outcome Outcome `cbor:"1,keyasint,omitempty"`
	// Original and RecordCount describe the first copy of a Duplicate.
	Original    BatchID `cbor:"2,keyasint,omitzero"`
	RecordCount uint64  `cbor:"3,keyasint,omitempty"`
	// Reason explains a Conflict or a Gap.
	Reason string `cbor:"4,keyasint,omitempty"`
	// HasRejects is set if the first copy of a Duplicate has a RequestDigest, and some of its records were quarantined.
	HasRejects bool `cbor:"5,keyasint,omitempty"`
	// IsRetracted is set for a Conflict whose cause is that the batch repeats a retracted one.
	IsRetracted bool `cbor:"6,keyasint,omitempty"`
	// MatchesOnlyRecords is set for a Duplicate by content whose first copy has no RequestDigest, so the two bodies may differ.
	MatchesOnlyRecords bool `cbor:"7,keyasint,omitempty"`
	// CommitTime is when the first copy of a Duplicate by content was committed, rounded up to a minute, in microseconds since the Unix epoch.
	CommitTime int64 `cbor:"90,keyasint,omitempty"`
	// Cutoff, if not nil, is the time before which the table refuses a New batch's records, in microseconds since the Unix epoch.
	Cutoff *int64 `cbor:"20,keyasint,omitempty"`
	// RefusedAt is set for a Conflict whose cause is the Refusal at that revision.
	RefusedAt Revision `cbor:"140,keyasint,omitempty"`
}

// GetError returns the client's error for a Conflict or a Gap, and otherwise nil.
func (v IdentityCheckResult) GetError() error {
	switch v.Outcome {
	case Conflict:
		if v.RefusedAt != 0 {
			return errcode.New(errcode.Overloaded, "%w", RefusedRequestError{Revision: v.RefusedAt})
		}
		return errcode.New(errcode.Conflict, "%s", v.Reason)
	case Gap:
		return errcode.New(errcode.SequenceGap, "%s", v.Reason)
	}
	return nil
}

// CheckCutoff returns errcode.Expired if the table refuses a New batch whose oldest record is at minTime.
func (v IdentityCheckResult) CheckCutoff(minTime int64) error {
	if v.Cutoff == nil || minTime >= *v.Cutoff {
		return nil
	}
	return errcode.New(errcode.Expired, "the batch has a record of %s, but the table's retention keeps only records from %s on",
		time.UnixMicro(minTime).UTC().Format(time.RFC3339Nano), time.UnixMicro(*v.Cutoff).UTC().Format(time.RFC3339Nano))
}

func (i *Identity) encode(writer *wire.Writer) {
	if i.KnownRevision != 0 {
		writer.PutUint(knownRevisionTag)
		writer.PutUint(uint64(i.KnownRevision))
	}
	if i.FailedChecks != 0 {
		writer.PutUint(failedChecksTag)
		writer.PutUint(uint64(i.FailedChecks))
	}
	if i.Rejects != (BatchID{}) {
		writer.PutUint(rejectsTag)
		writer.PutUint(uint64(i.Rejects.Extent))
		writer.PutUint(uint64(i.Rejects.Sequence))
	}
	if i.HasRequestDigest() {
		writer.PutUint(uint64(i.Kind | requestDigestFlag))
		writer.Buffer = append(writer.Buffer, i.RequestDigest[:i.countRequestDigestBytes()]...)
	} else {
		writer.PutUint(uint64(i.Kind))
	}
	switch i.Kind {
	case ByContent:
		writer.Buffer = append(writer.Buffer, i.Hash[:]...)
	case ByShardContent:
		writer.Buffer = append(writer.Buffer, i.Hash[:]...)
		writer.PutString(i.Shard)
	case ByKey, ByProducer:
		writer.Buffer = binary.LittleEndian.AppendUint64(append(writer.Buffer, i.Hash[:]...), i.Digest)
		if i.Kind == ByProducer {
			writer.PutUint(i.Sequence)
		}
	case ByLoad:
		i.Load.encode(writer)
	}
}

func (i *Identity) decode(reader *wire.Reader) {
	i.Kind = IdentityKind(reader.ReadUint())
	if i.Kind == knownRevisionTag {
		i.KnownRevision = Revision(reader.ReadUint())
		i.Kind = IdentityKind(reader.ReadUint())
	}
	if i.Kind == failedChecksTag {
		i.FailedChecks = schema.ColumnCheckSet(reader.ReadUint())
		i.Kind = IdentityKind(reader.ReadUint())
	}
	if i.Kind == rejectsTag {
		i.Rejects = BatchID{Extent: snapshot.ExtentID(reader.ReadUint()), Sequence: snapshot.Sequence(reader.ReadUint())}
		i.Kind = IdentityKind(reader.ReadUint())
	}
	if i.Kind&requestDigestFlag != 0 {
		i.Kind &^= requestDigestFlag
		copy(i.RequestDigest[:], reader.ReadFixed(i.countRequestDigestBytes()))
	}
	switch i.Kind {
	case Anonymous:
	case ByContent:
		copy(i.Hash[:], reader.ReadFixed(len(i.Hash)))
	case ByShardContent:
		copy(i.Hash[:], reader.ReadFixed(len(i.Hash)))
		i.Shard = reader.ReadString()
	case ByKey, ByProducer:
		var digest [8]byte
		copy(i.Hash[:], reader.ReadFixed(len(i.Hash)))
		copy(digest[:], reader.ReadFixed(len(digest)))
		i.Digest = binary.LittleEndian.Uint64(digest[:])
		if i.Kind == ByProducer {
			i.Sequence = reader.ReadUint()
		}
	case byVersion1Load, byVersion2Load, ByLoad:
		i.Kind, i.Load = ByLoad, decodeLoadRange(reader, i.Kind)
	default:
		reader.Fail()
	}
}
