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
	// callerCount counts the users in loadSharedValue whose context has not ended. cancelBuild ends their build.
	callerCount int
	cancelBuild context.CancelFunc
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

// loadSharedValue is loadValue for work that several parents ask for. The build goes on until all of them have left,
// since the others would have to start it again if it ended with the first. A local caller's build does end with it,
// because that caller cannot return before the build has.
func loadSharedValue[T any](
	ctx context.Context, cache *valueCache, key string, isLocal bool, build func(context.Context) (T, func(), error),
) (content T, unpin func(), err error) {
	entry := cache.pinEntry(key)
	defer cache.unpinEntry(entry)
	cache.updateCallers(entry, func() { entry.callerCount++ })
	leave := func() { cache.updateCallers(entry, func() { entry.callerCount-- }) }
	stop := context.AfterFunc(ctx, leave)
	defer func() {
		if stop() {
			leave()
		}
	}()
	return loadValue(ctx, cache, key, func() (T, func(), error) {
		if isLocal || ctx.Err() != nil {
			return build(ctx)
		}
		buildContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		cache.updateCallers(entry, func() { entry.cancelBuild = cancel })
		return build(buildContext)
	})
}

// updateCallers runs update under the mutex, and cancels the entry's build if it then has no caller.
func (c *valueCache) updateCallers(entry *cacheEntry, update func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if update(); entry.callerCount == 0 && entry.cancelBuild != nil {
		entry.cancelBuild()
	}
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
