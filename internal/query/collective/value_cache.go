package collective

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/cpu"
)

// maxCacheEntries bounds a cache's values that are not in use. A query runs a few searches at a time, but may have hundreds in all.
const maxCacheEntries = 8

// valueCache builds each value once for all concurrent users. The zero valueCache is ready for use.
type valueCache struct {
	mu sync.Mutex
	// entries has the most recently used entry last.
	entries []*cacheEntry
}

type cacheEntry struct {
	key      string
	building *semaphore.Weighted
	isBuilt  bool
	content  any
	release  func()

	// The cache's mutex guards these.
	userCount int
	// isDiscarded evicts the entry as soon as it has no user.
	isDiscarded bool
}

// loadValue is Load for any cache.
func loadValue[T any](ctx context.Context, cache *valueCache, key string, build func() (T, func(), error)) (content T, unpin func(), err error) {
	entry := cache.pinEntry(key)
	unpin = func() { cache.unpinEntry(entry) }
	if !entry.building.TryAcquire(1) {
		cpu.Block(ctx, func() { err = entry.building.Acquire(ctx, 1) })
		if err != nil {
			return content, unpin, err
		}
	}
	defer entry.building.Release(1)
	if entry.isBuilt {
		return entry.content.(T), unpin, nil
	}
	content, release, err := build()
	entry.content, entry.release, entry.isBuilt = content, release, err == nil
	return content, unpin, err
}

func (c *valueCache) findIndexLocked(key string) int {
	return slices.IndexFunc(c.entries, func(entry *cacheEntry) bool { return entry.key == key })
}

func (c *valueCache) pinEntry(key string) (entry *cacheEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if index := c.findIndexLocked(key); index >= 0 {
		entry = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	} else {
		entry = &cacheEntry{key: key, building: semaphore.NewWeighted(1)}
	}
	entry.userCount++
	c.entries = append(c.entries, entry)
	return entry
}

// unpinEntry also evicts the discarded values, and the least recently used ones beyond maxCacheEntries.
func (c *valueCache) unpinEntry(entry *cacheEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if entry.userCount--; entry.userCount == 0 && entry.isDiscarded {
		c.evictLocked(slices.Index(c.entries, entry))
	}
	for len(c.entries) > maxCacheEntries {
		index := slices.IndexFunc(c.entries, func(other *cacheEntry) bool { return other.userCount == 0 })
		if index < 0 {
			return
		}
		c.evictLocked(index)
	}
}

func (c *valueCache) evictLocked(index int) {
	if release := c.entries[index].release; release != nil {
		release()
	}
	c.entries = slices.Delete(c.entries, index, index+1)
}

// discard evicts the value for key, which the caller has pinned, once its users have finished.
func (c *valueCache) discard(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries[c.findIndexLocked(key)].isDiscarded = true
}

func (c *valueCache) evictUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, entry := range slices.Backward(c.entries) {
		if entry.userCount == 0 {
			c.evictLocked(index)
		}
	}
}
