package driver

import (
	"slices"
	"sync"
)

// ViewOwner identifies one coordinator process and one table.
type ViewOwner uint64

const (
	// maxViewsPerOwner covers a base and the results of the queries that a coordinator runs on one driver at once.
	maxViewsPerOwner = 16
	maxCachedViews   = 96
	// The views may take 1/viewMemoryDivisor of the budget, from the part that is for metadata.
	viewMemoryDivisor = 8
	// A view has a pointer per extent. The views of one owner share nearly all of their extents.
	extentPointerBytes, extentViewBytes = 8, 128
	// A query lists each selected extent again as a part, and in a task.
	selectedExtentBytes = 256
)

// viewCache keeps the most recently used views. During ingest every query adds one, so without
// a limit per owner, a busy coordinator or table would evict the bases of all the others.
type viewCache struct {
	// maxBytes bounds the views, apart from the latest one. 0 is unlimited.
	maxBytes int64

	mu sync.Mutex
	// entries has the most recently used entry first.
	entries []ownedView
}

type ownedView struct {
	owner ViewOwner
	*view
}

// findView returns the view with the given digest, whatever its owner, or nil.
func (c *viewCache) findView(digest uint64) *view {
	if digest == 0 {
		return new(view)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range c.entries {
		if entry.digest == digest {
			return entry.view
		}
	}
	return nil
}

func (c *viewCache) putView(owner ViewOwner, used *view) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ownedCount := 1
	c.entries = slices.DeleteFunc(c.entries, func(entry ownedView) bool {
		if entry.owner != owner || entry.digest == used.digest {
			return entry.owner == owner
		}
		ownedCount++
		return ownedCount > maxViewsPerOwner
	})
	c.entries = slices.Insert(c.entries[:min(len(c.entries), maxCachedViews-1)], 0, ownedView{owner, used})
	c.evictExcessLocked()
}

// evictExcessLocked drops the least recently used views beyond maxBytes.
func (c *viewCache) evictExcessLocked() {
	byteCount := int64(0)
	for index, entry := range c.entries {
		byteCount += int64(len(entry.extents)) * extentPointerBytes
		if !slices.ContainsFunc(c.entries[:index], func(newer ownedView) bool { return newer.owner == entry.owner }) {
			byteCount += int64(len(entry.extents)) * extentViewBytes
		}
		if index > 0 && c.maxBytes > 0 && byteCount > c.maxBytes {
			c.entries = slices.Delete(c.entries, index, len(c.entries))
			return
		}
	}
}

// resolveView returns and caches the view that delta describes, or returns nil if its base is not cached.
func (c *viewCache) resolveView(owner ViewOwner, delta ViewDelta) (result *view, err error) {
	base := c.findView(delta.Base)
	if base != nil && base.digest != 0 {
		c.putView(owner, base)
	}
	if result = c.findView(delta.Result); result == nil && base != nil {
		result, err = base.apply(delta)
	}
	if result != nil {
		c.putView(owner, result)
	}
	return result, err
}
