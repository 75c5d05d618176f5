package state

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
)

// A batch can be retracted long after its identityRecord has expired, and its request must be refused from then on.
// The catalog therefore keeps a fingerprint of the request as long as the extent. Fingerprints are stored by
// sequence, which takes a sixth of the space of an index. Only a retraction enters one into an index.

const (
	fingerprintBytes = 8
	// fingerprintsPerKey weighs the size of the keys against that of the value that each commit rewrites.
	fingerprintsPerKey = 64
)

// computeFingerprint returns 0 for an identity that needs none: a producer's numbers and a load's ID are never forgotten.
func computeFingerprint(identity *catalog.Identity) uint64 {
	switch {
	case !identity.HasRequestDigest() || identity.Kind == catalog.ByProducer:
		return 0
	case identity.Kind == catalog.ByKey:
		return max(1, xxh3.Hash(slices.Concat(identity.RequestDigest[:], identity.Hash[:])))
	}
	return max(1, xxh3.Hash(slices.Concat(identity.RequestDigest[:], []byte(identity.Shard))))
}

func locateFingerprint(id catalog.BatchID) (key []byte, offset int) {
	return newKey(fingerprintPrefix, uint64(id.Extent), uint64(id.Sequence/fingerprintsPerKey)), int(id.Sequence%fingerprintsPerKey) * fingerprintBytes
}

// storeFingerprint does nothing if fingerprint is 0.
func (tx *transaction) storeFingerprint(fingerprint uint64, id catalog.BatchID) {
	if fingerprint != 0 {
		key, offset := locateFingerprint(id)
		stored := tx.store.Get(key)
		fingerprints := make([]byte, max(len(stored), offset+fingerprintBytes))
		copy(fingerprints, stored)
		binary.LittleEndian.PutUint64(fingerprints[offset:], fingerprint)
		tx.store.Put(key, fingerprints)
	}
}

// computeLegacyFingerprint is computeFingerprint for a batch of a release before 0.3.0, whose request has no digest.
func computeLegacyFingerprint(identityKey []byte) uint64 {
	if catalog.IdentityKind(identityKey[1+keyNumberBytes]) == catalog.ByProducer {
		return 0
	}
	return max(1, xxh3.Hash(identityKey))
}

// keepLegacyFingerprint must be called for each identityRecord that is deleted.
func (tx *transaction) keepLegacyFingerprint(identityKey []byte, record *identityRecord) {
	if tx.version >= version3 && record.requestDigest == 0 && record.shardHash == 0 && tx.extents[record.batch.Extent] != nil {
		tx.storeFingerprint(computeLegacyFingerprint(identityKey), record.batch)
	}
}

// indexFingerprint makes findRetractedRequest find a batch of t.
func (tx *transaction) indexFingerprint(t *table, id catalog.BatchID) {
	key, offset := locateFingerprint(id)
	fingerprints := tx.store.Get(key)
	if offset >= len(fingerprints) {
		return
	}
	if fingerprint := binary.LittleEndian.Uint64(fingerprints[offset:]); fingerprint != 0 {
		tx.store.Put(newKey(retractedRequestPrefix, uint64(t.getID()), fingerprint), wire.Marshal(id))
		t.HasRetractedRequests = true
		tx.saveTable(t)
	}
}

// findRetractedRequest returns the retracted batch that the same request has stored, if its extent still exists, or nil.
func (c *identityCheck) findRetractedRequest(identity *catalog.Identity) *catalog.BatchID {
	if t := c.tables[c.table]; t == nil || !t.HasRetractedRequests {
		return nil
	}
	if id := c.findRetractedFingerprint(computeFingerprint(identity)); id != nil {
		return id
	}
	if id := c.findRetractedFingerprint(computeLegacyFingerprint(c.newIdentityKey(identity))); id != nil || identity.Kind != catalog.ByShardContent {
		return id
	}
	// See resolveContent.
	id := c.findRetractedFingerprint(computeLegacyFingerprint(c.newIdentityKey(new(catalog.NewContentIdentity(identity.Hash, "")))))
	if id == nil || c.extents[id.Extent].Shard != identity.Shard {
		return nil
	}
	return id
}

func (c *identityCheck) findRetractedFingerprint(fingerprint uint64) *catalog.BatchID {
	id := getRecord[catalog.BatchID](&c.pending, newKey(retractedRequestPrefix, uint64(c.table), fingerprint))
	if id == nil || c.extents[id.Extent] == nil || c.findRetraction(*id) == nil {
		return nil
	}
	return id
}
