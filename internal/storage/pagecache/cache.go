// Package pagecache keeps verified pages, and values that were decoded from them,
// within a byte capacity.
//
// The cache has no hash table. Whoever knows how to load a value also holds its
// Slot, so a hit is one atomic load, and the cache only decides which slots to
// empty. Values are garbage-collected: a reader may go on using one after its
// eviction, and never pins or releases anything.
//
// Eviction is S3-FIFO (Yang et al., SOSP 2023). A new entry waits in a short
// probation queue, and moves to the protected queue only if it is used again. One
// scan of any size therefore displaces nothing but other entries on probation.
package pagecache

import (
	"container/list"
	"sync"
)

const (
	// probationDivisor is the ratio of the capacity to the probation queue's share of it.
	probationDivisor = 10
	// maxReuseCount is the number of passes through the protected queue that an unused entry can survive.
	maxReuseCount = 3
	// entryOverheadBytes approximates the entry, its queue element and its key in the owner's map.
	entryOverheadBytes = 160
)

// Cache is the eviction state of all slots of a worker. It is safe for concurrent use.
type Cache struct {
	mu                   sync.Mutex
	capacityBytes        int64
	probation, protected queue
	// loads holds the loads in progress, by slot.
	loads map[any]*pendingLoad
	// evictedBytes only grows. It is the clock that tells how long ago a slot was emptied.
	evictedBytes, loadedBytes int64
	loadCount                 int64
}

// queue holds entries in the order of their arrival.
type queue struct {
	entries   list.List
	costBytes int64
}

// New returns an empty cache.
func New(capacityBytes int64) *Cache {
	return &Cache{capacityBytes: capacityBytes, loads: map[any]*pendingLoad{}}
}

// SetCapacity changes the capacity, and evicts at once what no longer fits.
func (c *Cache) SetCapacity(capacityBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.capacityBytes = max(0, capacityBytes)
	c.evictLocked()
}

// Stats describes a Cache. Hits are not counted, because a shared counter would cost more than the hit.
type Stats struct {
	CapacityBytes, UsedBytes, EntryCount int64
	// The remaining fields are totals since New.
	LoadCount, LoadedBytes, EvictedBytes int64
}

// GetStats returns the current figures.
func (c *Cache) GetStats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats{
		CapacityBytes: c.capacityBytes, UsedBytes: c.probation.costBytes + c.protected.costBytes,
		EntryCount: int64(c.probation.entries.Len() + c.protected.entries.Len()),
		LoadCount:  c.loadCount, LoadedBytes: c.loadedBytes, EvictedBytes: c.evictedBytes,
	}
}

// admitLocked adds an entry whose slot is already filled. A slot that was emptied
// recently skips probation, because its second load is the reuse that probation waits for.
func (c *Cache) admitLocked(e *entry, lastEviction int64) {
	c.loadCount++
	c.loadedBytes += e.costBytes
	e.owner.entries[e] = struct{}{}
	switch {
	case e.costBytes > c.capacityBytes:
		e.owner.removeLocked(e, 0)
	case lastEviction > 0 && c.evictedBytes-lastEviction < c.capacityBytes:
		c.protected.push(e)
	default:
		c.probation.push(e)
	}
	c.evictLocked()
}

func (c *Cache) evictLocked() {
	for c.probation.costBytes+c.protected.costBytes > c.capacityBytes {
		source := &c.protected
		// The newest entry is exempt, or one that is larger than the probation queue could never be cached.
		isProbationFull := c.probation.costBytes > c.capacityBytes/probationDivisor && c.probation.entries.Len() > 1
		if isProbationFull || c.protected.costBytes == 0 {
			source = &c.probation
		}
		oldest := source.entries.Front().Value.(*entry)
		if oldest.reuseCount.Load() > 0 {
			oldest.reuseCount.Add(-1)
			oldest.dequeue()
			c.protected.push(oldest)
			continue
		}
		c.evictedBytes += oldest.costBytes
		oldest.owner.removeLocked(oldest, c.evictedBytes)
	}
}

func (q *queue) push(e *entry) {
	e.queue, e.element = q, q.entries.PushBack(e)
	q.costBytes += e.costBytes
}

func (e *entry) dequeue() {
	if e.queue != nil {
		e.queue.entries.Remove(e.element)
		e.queue.costBytes -= e.costBytes
		e.queue, e.element = nil, nil
	}
}

// Owner is the entries of one file, which leave the cache together when the file
// is closed. A nil Owner belongs to no cache: its slots keep their values for ever.
type Owner struct {
	cache *Cache
	// entries is nil after Close. The cache's mutex guards it.
	entries map[*entry]struct{}
}

// NewOwner returns an Owner without entries, or nil if c is nil.
func (c *Cache) NewOwner() *Owner {
	if c == nil {
		return nil
	}
	return &Owner{cache: c, entries: map[*entry]struct{}{}}
}

// Close empties the owner's slots. Later loads succeed, but are not cached.
func (o *Owner) Close() {
	if o == nil {
		return
	}
	o.cache.mu.Lock()
	defer o.cache.mu.Unlock()
	for e := range o.entries {
		o.removeLocked(e, 0)
	}
	o.entries = nil
}

func (o *Owner) removeLocked(e *entry, evictionTime int64) {
	e.dequeue()
	delete(o.entries, e)
	e.slot.clear(evictionTime)
}
