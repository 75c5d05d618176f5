package sql

import (
	"crypto/sha256"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// LookupCache keeps the lookups that were built from a table's records, so that a coordinator reads and indexes each version once.
// It is safe for concurrent use. A nil LookupCache keeps nothing.
type LookupCache struct {
	// lookups has only the digests of its attachments. contents evicts those by their size.
	lookups  *lru.Cache[lookupCacheKey, lookup]
	contents *attachment.Cache
}

// NewLookupCache returns an empty cache of about maxBytes.
func NewLookupCache(maxBytes int64) *LookupCache {
	const maxLookupCount = 128
	return &LookupCache{lookups: lru.New[lookupCacheKey, lookup](maxLookupCount), contents: attachment.NewCache(maxBytes)}
}

// lookupCacheKey is a digest of everything that a lookup depends on. The zero key is never cached.
type lookupCacheKey [sha256.Size]byte

// newLookupCacheKey relies on the plan having no clock, and on the token and the batches of an extent determining its records.
func newLookupCacheKey(query *plan.Query, table *Table, keys *lookupKeys) (key lookupCacheKey) {
	if table.Manifest == nil || table.IsPartial || table.Retention.CompleteSince != nil { // The run of the plan checks what has expired.
		return key
	}
	hash := sha256.New()
	hash.Write(wire.Marshal([]any{query, keys}))
	for _, extent := range table.Manifest.Extents {
		hash.Write(wire.Marshal(extent.ListRanges()))
	}
	hash.Sum(key[:0])
	return key
}

// mapAttachments returns a copy of l with each attachment replaced.
func (l *lookup) mapAttachments(replace func(*attachment.Attachment) *attachment.Attachment) *lookup {
	mapped := *l
	if mapped.keys, mapped.columns = replace(l.keys), mapSlice(l.columns, replace); l.rowLists != nil {
		mapped.rowLists = replace(l.rowLists)
	}
	return &mapped
}

// touchContent returns the cached attachment with the digest of reference, or nil, and marks it as recently used.
func (c *LookupCache) touchContent(reference *attachment.Attachment) *attachment.Attachment {
	found := c.contents.Acquire(reference)
	if found != nil {
		c.contents.Release(found)
	}
	return found
}

func (c *LookupCache) find(key lookupCacheKey) *lookup {
	if c == nil || key == (lookupCacheKey{}) {
		return nil
	}
	references := c.lookups.Find(key)
	if references == nil {
		return nil
	}
	isComplete := true
	found := references.mapAttachments(func(reference *attachment.Attachment) *attachment.Attachment {
		content := c.touchContent(reference)
		isComplete = isComplete && content != nil
		return content
	})
	if !isComplete {
		return nil
	}
	return found
}

func (c *LookupCache) put(key lookupCacheKey, built *lookup) {
	if c == nil || key == (lookupCacheKey{}) {
		return
	}
	c.lookups.Put(key, built.mapAttachments(func(content *attachment.Attachment) *attachment.Attachment {
		c.touchContent(content)
		return &attachment.Attachment{Digest: content.Digest}
	}))
}
