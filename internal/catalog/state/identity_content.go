package state

import "github.com/shardstat/shardstat/internal/catalog"

// classifyByContent identifies a batch by the digest of its request. Equal records do not make a duplicate, because
// the bodies may differ in discarded fields, unless the first batch is so old that it has no other digest.
func (c *identityCheck) classifyByContent(batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	var identities []catalog.Identity
	hasRequestDigest := batch.Identity.HasRequestDigest()
	if hasRequestDigest {
		identities = append(identities, c.resolveContent(batch.Identity.RequestDigest, batch.Identity.Shard))
	}
	identities = append(identities, c.resolveContent(batch.Identity.Hash, batch.Identity.Shard))
	// Release 0.3.0 remembered and matched each batch under both digests.
	identifyingCount := 1
	if c.version == version3 {
		identifyingCount = len(identities)
	}
	for index, identity := range identities {
		original := c.findOriginal(&identity)
		if original == nil {
			continue
		}
		isLegacy := original.shardHash == 0
		switch {
		case !isLegacy && (!hasRequestDigest || index >= identifyingCount):
		case c.isInGroup(original.batch):
			return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
		default:
			result := c.classifyRemembered(original)
			result.MatchesOnlyRecords, result.CommitTime = index >= identifyingCount, original.time
			return result
		}
	}
	record := c.newIdentityRecord(batch, id)
	if e := c.extents[id.Extent]; e != nil && hasRequestDigest {
		record.shardHash = hashShard(e.Shard)
	}
	for _, identity := range identities[:identifyingCount] {
		c.pending.Put(c.newIdentityKey(&identity), record.encode())
	}
	return catalog.IdentityCheckResult{Outcome: catalog.New}
}

// resolveContent returns the identity under which digest is remembered for a request that names shard, or none.
// The first batch with some content is remembered without its shard, as release 0.1.0 did, so a request
// that names no shard is a duplicate of it. Only the same content in further shards needs keys with a shard.
func (c *identityCheck) resolveContent(digest catalog.Hash, shard string) catalog.Identity {
	unscoped, scoped := catalog.NewContentIdentity(digest, ""), catalog.NewContentIdentity(digest, shard)
	if shard != "" && (c.isInOtherShard(c.findOriginal(&unscoped), shard) || c.findOriginal(&scoped) != nil) {
		return scoped
	}
	return unscoped
}

// isInOtherShard reports whether original, which may be nil, is known to be committed to another shard.
func (c *identityCheck) isInOtherShard(original *identityRecord, shard string) bool {
	if original == nil || c.isInGroup(original.batch) {
		return false
	}
	if e := c.extents[original.batch.Extent]; e != nil {
		return e.Shard != shard
	}
	return original.shardHash != 0 && original.shardHash != hashShard(shard)
}
