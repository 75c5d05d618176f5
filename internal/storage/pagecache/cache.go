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

import "sync"

const (
	// The probation queue gets 1/probationDivisor of a full cache. Its pages are rarely used again, so a large cache gives it only
	// maxProbationBytes, which hold what a query keeps between its rounds, or 1/maxProbationDivisor if that is more.
	probationDivisor, maxProbationDivisor, maxProbationBytes = 10, 40, 64 << 20
	// maxReuseCount is the number of passes through the protected queue that an unused entry can survive.
	// A page of a column is used by one query in 25, at random, so a lower limit evicts it by chance. See journal/working-set.md.
	maxReuseCount = 15
	// entryOverheadBytes approximates the slot's content, its entry and its key in the owner's map.
	entryOverheadBytes = 160
)

// Cache is the eviction state of all slots of a worker. It is safe for concurrent use.
type Cache struct {
	mu            sync.Mutex
	capacityBytes int64
	// entries starts with the head of each queue. The unused ones are listed in freeIndexes.
	entries     []entry
	freeIndexes []entryIndex
	queues      [queueCount]struct{ entryCount, costBytes int64 }
	// loads holds the loads in progress, by slot.
	loads map[any]*pendingLoad
	// evictedBytes only grows. It is the clock that tells how long ago a slot was emptied.
	evictedBytes, loadedBytes int64
	loadCount                 int64
	// sharedSlots has the slots of LoadShared, by type.
	sharedSlots sync.Map
}

// entryIndex is a position in Cache.entries. Entries are linked by index, because the garbage collector
// follows every pointer of a full cache in each of its cycles, and most of them miss the processor's cache.
type entryIndex int32

// A queue is a circular list in the order of arrival, and is named by the index of its head.
const (
	probation entryIndex = iota
	protected
	queueCount
)

// entry is what the cache knows of a filled slot.
type entry struct {
	slot                  evictableSlot
	owner                 *Owner
	costBytes             int64
	queue, previous, next entryIndex
}

// evictableSlot is a filled Slot of any type.
type evictableSlot interface {
	// maybeConsumeReuse decrements the slot's reuse count, unless that is 0.
	maybeConsumeReuse() bool
	clear(evictionTime int64)
}

// New returns an empty cache.
func New(capacityBytes int64) *Cache {
	heads := []entry{probation: {previous: probation, next: probation}, protected: {previous: protected, next: protected}}
	return &Cache{capacityBytes: capacityBytes, entries: heads, loads: map[any]*pendingLoad{}}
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
		CapacityBytes: c.capacityBytes, UsedBytes: c.countBytesLocked(),
		EntryCount: c.queues[probation].entryCount + c.queues[protected].entryCount,
		LoadCount:  c.loadCount, LoadedBytes: c.loadedBytes, EvictedBytes: c.evictedBytes,
	}
}

func (c *Cache) countBytesLocked() int64 {
	return c.queues[probation].costBytes + c.queues[protected].costBytes
}

// admitLocked adds an entry whose slot is already filled. A slot that was emptied
// recently skips probation, because its second load is the reuse that probation waits for.
func (c *Cache) admitLocked(added entry, lastEviction int64) {
	c.loadCount++
	if c.loadedBytes += added.costBytes; added.costBytes > c.capacityBytes {
		added.slot.clear(0)
		return
	}
	index := entryIndex(len(c.entries))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
		c.entries[index] = added
	} else {
		c.entries = append(c.entries, added)
	}
	added.owner.entries[index] = struct{}{}
	if lastEviction > 0 && c.evictedBytes-lastEviction < c.capacityBytes {
		c.enqueueLocked(index, protected)
	} else {
		c.enqueueLocked(index, probation)
	}
	c.evictLocked()
}

func (c *Cache) getProbationBytesLocked() int64 {
	return max(min(c.capacityBytes/probationDivisor, maxProbationBytes), c.capacityBytes/maxProbationDivisor)
}

func (c *Cache) evictLocked() {
	probationBytes := c.getProbationBytesLocked()
	for c.countBytesLocked() > c.capacityBytes {
		source := protected
		// The newest entry is exempt, or one that is larger than the probation queue could never be cached.
		isProbationFull := c.queues[probation].costBytes > probationBytes && c.queues[probation].entryCount > 1
		if isProbationFull || c.queues[protected].entryCount == 0 {
			source = probation
		}
		oldest := c.entries[source].next
		if c.entries[oldest].slot.maybeConsumeReuse() {
			c.dequeueLocked(oldest)
			c.enqueueLocked(oldest, protected)
			continue
		}
		c.evictedBytes += c.entries[oldest].costBytes
		c.removeLocked(oldest, c.evictedBytes)
	}
}

func (c *Cache) enqueueLocked(index, queue entryIndex) {
	added, head := &c.entries[index], &c.entries[queue]
	added.queue, added.previous, added.next = queue, head.previous, queue
	c.entries[added.previous].next, head.previous = index, index
	c.queues[queue].entryCount++
	c.queues[queue].costBytes += added.costBytes
}

func (c *Cache) dequeueLocked(index entryIndex) {
	removed := &c.entries[index]
	c.entries[removed.previous].next, c.entries[removed.next].previous = removed.next, removed.previous
	c.queues[removed.queue].entryCount--
	c.queues[removed.queue].costBytes -= removed.costBytes
}

func (c *Cache) removeLocked(index entryIndex, evictionTime int64) {
	c.dequeueLocked(index)
	removed := &c.entries[index]
	delete(removed.owner.entries, index)
	removed.slot.clear(evictionTime)
	*removed, c.freeIndexes = entry{}, append(c.freeIndexes, index)
}

// Owner is the entries of one file, which leave the cache together when the file
// is closed. A nil Owner belongs to no cache: its slots keep their values for ever.
type Owner struct {
	cache *Cache
	// entries is nil after Close. The cache's mutex guards it.
	entries map[entryIndex]struct{}
}

// NewOwner returns an Owner without entries, or nil if c is nil.
func (c *Cache) NewOwner() *Owner {
	if c == nil {
		return nil
	}
	return &Owner{cache: c, entries: map[entryIndex]struct{}{}}
}

// GetProbationBytes returns the size of the new entries that a full cache keeps without their reuse, or 0 for a nil Owner.
func (o *Owner) GetProbationBytes() int64 {
	if o == nil {
		return 0
	}
	o.cache.mu.Lock()
	defer o.cache.mu.Unlock()
	return o.cache.getProbationBytesLocked()
}

// Close empties the owner's slots. Later loads succeed, but are not cached.
func (o *Owner) Close() {
	if o == nil {
		return
	}
	o.cache.mu.Lock()
	defer o.cache.mu.Unlock()
	for index := range o.entries {
		o.cache.removeLocked(index, 0)
	}
	o.entries = nil
}
