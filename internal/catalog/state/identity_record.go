package state

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// identityRecord remembers one batch for catalog.KeyLifetime. A production cluster
// has 6 x 10^8 of them, so it is encoded as varints instead of CBOR.
type identityRecord struct {
	time        int64
	digest      uint64
	batch       catalog.BatchID
	recordCount uint64
	// A key or a producer's sequence has digest and requestDigest, and content has shardHash.
	// The last two are zero if the identity had no RequestDigest.
	requestDigest uint64
	shardHash     uint32
	// hasRejects is catalog.IdentityCheckResult.HasRejects.
	hasRejects bool
}

const (
	digestBytes    = 8
	shardHashBytes = 4
	// identityTimeUnit is a minute, in microseconds. A time that is a multiple of it takes half the space.
	identityTimeUnit = int64(time.Minute / time.Microsecond)
)

// getIdentityTime returns the time that the command stores in an identityRecord. Rounding it up only extends the lifetime.
func (tx *transaction) getIdentityTime() int64 {
	if tx.version == version1 {
		return tx.now
	}
	return (tx.now + identityTimeUnit - 1) / identityTimeUnit * identityTimeUnit
}

func (c *identityCheck) newIdentityRecord(batch *catalog.BatchSummary, id catalog.BatchID) identityRecord {
	hasRejects := batch.Identity.HasRequestDigest() && batch.Identity.Rejects != catalog.BatchID{}
	return identityRecord{time: c.recordTime, batch: id, recordCount: batch.RecordCount, hasRejects: hasRejects}
}

func getRequestDigest(identity *catalog.Identity) uint64 {
	return binary.LittleEndian.Uint64(identity.RequestDigest[:])
}

func hashShard(shard string) uint32 { return max(uint32(xxh3.HashString(shard)), 1) }

// matchesKeyed reports whether a batch with the record's key or producer sequence has the same request or the same records.
func (r *identityRecord) matchesKeyed(identity *catalog.Identity) bool {
	if r.requestDigest == 0 {
		return r.digest == identity.Digest
	}
	return identity.HasRequestDigest() && (r.requestDigest == getRequestDigest(identity) || r.digest == identity.Digest)
}

func (r *identityRecord) encode() []byte {
	writer := wire.Writer{Buffer: make([]byte, 0, 32)}
	if r.time%identityTimeUnit == 0 { // The lowest bit selects the unit.
		writer.PutInt(r.time / identityTimeUnit << 1)
	} else {
		writer.PutInt(r.time<<1 | 1)
	}
	writer.PutUint(uint64(r.batch.Extent))
	writer.PutUint(uint64(r.batch.Sequence))
	writer.PutUint(r.recordCount)
	if r.hasRejects { // This makes the number of remaining bytes odd.
		writer.PutBool(true)
	}
	switch { // The number of remaining bytes tells the cases apart.
	case r.shardHash != 0:
		return binary.LittleEndian.AppendUint32(writer.Buffer, r.shardHash)
	case r.requestDigest != 0:
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(writer.Buffer, r.digest), r.requestDigest)
	case r.digest == 0: // The key of a content identity is its digest.
		return writer.Buffer
	}
	return binary.LittleEndian.AppendUint64(writer.Buffer, r.digest)
}

// decodeIdentityRecord returns nil if encoded is nil. It panics on failure, like decodeRecord.
func decodeIdentityRecord(encoded []byte) *identityRecord {
	if encoded == nil {
		return nil
	}
	reader := wire.NewReader(encoded)
	encodedTime := reader.ReadInt()
	record := &identityRecord{time: encodedTime >> 1}
	if encodedTime&1 == 0 {
		record.time *= identityTimeUnit
	}
	record.batch = catalog.BatchID{Extent: snapshot.ExtentID(reader.ReadUint()), Sequence: snapshot.Sequence(reader.ReadUint())}
	if record.recordCount = reader.ReadUint(); reader.CountRemainingBytes()%2 == 1 {
		record.hasRejects = reader.ReadBool()
	}
	switch reader.CountRemainingBytes() {
	case shardHashBytes:
		record.shardHash = binary.LittleEndian.Uint32(reader.ReadFixed(shardHashBytes))
	case digestBytes:
		record.digest = binary.LittleEndian.Uint64(reader.ReadFixed(digestBytes))
	case 2 * digestBytes:
		record.digest = binary.LittleEndian.Uint64(reader.ReadFixed(digestBytes))
		record.requestDigest = binary.LittleEndian.Uint64(reader.ReadFixed(digestBytes))
	}
	if err := reader.Finish(); err != nil {
		panic(fmt.Errorf("catalog identity record: %w", err))
	}
	return record
}
