package state

import "github.com/shardstat/shardstat/internal/catalog"

// A catalog.Refusal is stored as an identityRecord of refusedBatch with its revision as the digest, and expires like a key.

func (c *identityCheck) newRefusalKey(request catalog.Hash) []byte {
	return c.newIdentityKey(&catalog.Identity{Kind: catalog.ByKey, Hash: request})
}

func (tx *transaction) storeRefusal(refusal *catalog.Refusal) {
	check := tx.newIdentityCheck(tx.store, refusal.Table, new(catalog.Group), tx.now)
	record := identityRecord{time: tx.getIdentityTime(), batch: refusedBatch, digest: uint64(tx.Revision)}
	for _, request := range refusal.Requests {
		tx.store.Put(check.newRefusalKey(request), record.encode())
	}
	tx.HasRefusals = true
}

// findLaterRefusal returns the revision of a refusal that may follow the start of the attempt with identity, or 0.
func (c *identityCheck) findLaterRefusal(identity *catalog.Identity) catalog.Revision {
	if !c.hasRefusals || !identity.HasRequestDigest() {
		return 0
	}
	record := decodeIdentityRecord(c.pending.Get(c.newRefusalKey(identity.HashRequest())))
	if record == nil || catalog.Revision(record.digest) <= identity.KnownRevision {
		return 0
	}
	return catalog.Revision(record.digest)
}
