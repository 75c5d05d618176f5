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

// storeFingerprint must be called for the batches of an extent in their order.
func (tx *transaction) storeFingerprint(identity *catalog.Identity, id catalog.BatchID) {
	if fingerprint := computeFingerprint(identity); fingerprint != 0 {
		key, offset := locateFingerprint(id)
		fingerprints := make([]byte, offset, offset+fingerprintBytes)
		copy(fingerprints, tx.store.Get(key))
		tx.store.Put(key, binary.LittleEndian.AppendUint64(fingerprints, fingerprint))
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
	id := getRecord[catalog.BatchID](&c.pending, newKey(retractedRequestPrefix, uint64(c.table), computeFingerprint(identity)))
	if id == nil || c.extents[id.Extent] == nil || c.findRetraction(*id) == nil {
		return nil
	}
	return id
}
