package attachment

import (
	"container/list"
	"sync"
)

// Cache keeps the attachments that are in use, and the most recently used others. It is safe for concurrent use.
type Cache struct {
	maxUnusedBytes int64

	mu      sync.Mutex
	entries map[Digest]*entry
	// unused has the *entry of each attachment without a user, least recently used first. unusedBytes <= maxUnusedBytes is their size.
	unused      list.List
	unusedBytes int64
}

type entry struct {
	*Attachment
	userCount int
	// element is set while userCount is 0.
	element *list.Element
}

func (e *entry) countBytes() int64 {
	const overheadBytes = 256
	return int64(len(e.Content)) + overheadBytes
}

// NewCache returns an empty cache that keeps at most maxUnusedBytes of attachments without a user.
func NewCache(maxUnusedBytes int64) *Cache {
	return &Cache{maxUnusedBytes: maxUnusedBytes, entries: map[Digest]*entry{}}
}

// Acquire returns the attachment with the digest of reference, which stays cached until Release. If the cache lacks it, Acquire
// adds reference, or returns nil if reference has no content.
func (c *Cache) Acquire(reference *Attachment) *Attachment {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := c.entries[reference.Digest]
	switch {
	case found == nil && len(reference.Content) == 0:
		return nil
	case found == nil:
		found = &entry{Attachment: reference}
		c.entries[reference.Digest] = found
	case found.userCount == 0:
		c.removeUnusedLocked(found)
	}
	found.userCount++
	return found.Attachment
}

// Release ends one use of each of attachments, which are results of Acquire.
func (c *Cache) Release(attachments ...*Attachment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, each := range attachments {
		found := c.entries[each.Digest]
		if found.userCount--; found.userCount == 0 {
			found.element, c.unusedBytes = c.unused.PushBack(found), c.unusedBytes+found.countBytes()
		}
	}
	for c.unusedBytes > c.maxUnusedBytes {
		oldest := c.unused.Front().Value.(*entry)
		c.removeUnusedLocked(oldest)
		delete(c.entries, oldest.Digest)
	}
}

// ListRecent returns up to maxCount attachments: those in use, and then the most recently used others. It does not count as a use.
func (c *Cache) ListRecent(maxCount int) (recent []*Attachment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, each := range c.entries {
		if each.userCount > 0 && len(recent) < maxCount {
			recent = append(recent, each.Attachment)
		}
	}
	for element := c.unused.Back(); element != nil && len(recent) < maxCount; element = element.Prev() {
		recent = append(recent, element.Value.(*entry).Attachment)
	}
	return recent
}

func (c *Cache) removeUnusedLocked(unused *entry) {
	c.unused.Remove(unused.element)
	unused.element, c.unusedBytes = nil, c.unusedBytes-unused.countBytes()
}
