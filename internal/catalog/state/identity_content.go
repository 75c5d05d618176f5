package state

import "github.com/shardstat/shardstat/internal/catalog"

// classifyByContent looks a batch up, and remembers it, under the digests of both its request and its records.
func (c *identityCheck) classifyByContent(batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	var identities []catalog.Identity
	hasRequestDigest := batch.Identity.HasRequestDigest()
	if hasRequestDigest {
		identities = append(identities, c.resolveContent(batch.Identity.RequestDigest, batch.Identity.Shard))
	}
	identities = append(identities, c.resolveContent(batch.Identity.Hash, batch.Identity.Shard))
	for _, identity := range identities {
		switch original := c.findOriginal(&identity); {
		case original == nil || original.shardHash != 0 && !hasRequestDigest:
		case c.isInGroup(original.batch):
			return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
		default:
			return c.classifyRemembered(original)
		}
	}
	record := c.newIdentityRecord(batch, id)
	if e := c.extents[id.Extent]; e != nil && hasRequestDigest {
		record.shardHash = hashShard(e.Shard)
	}
	for _, identity := range identities {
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
