package driver

import (
	"container/list"
	"math"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	// No entry takes more than 1/maxEntryDivisor of the cache.
	maxEntryDivisor = 32
	// entryOverheadBytes is the memory of an entry apart from its key and its result.
	entryOverheadBytes = 200
	// fingerprintCount is about the number of recent keys that are recognized without an entry.
	fingerprintCount = 1 << 16
	// Each hit lets creditPerHit later queries of its shape keep their results the first time, up to maxCredit.
	creditPerHit, maxCredit = 4, 100
)

// checkpoint is the view on which cached results were computed. Many entries share one, because a view can take megabytes.
type checkpoint struct {
	*view
	table     schema.TableID
	createdAt time.Time
	// entryCount is guarded by the mutex of the resultCache.
	entryCount int
}

func (c *checkpoint) countBytes() int64 {
	return int64(len(c.extents)) * (extentPointerBytes + extentViewBytes)
}

// cachedResult is the merged result of the operation that its key ends with, on the extents of checkpoint that overlap the
// operation's window. It is immutable.
type cachedResult struct {
	key        string
	checkpoint *checkpoint
	partial    []byte
}

func (r *cachedResult) countBytes() int64 {
	return int64(len(r.key) + cap(r.partial) + entryOverheadBytes)
}

// resultCache keeps the most recently used partial results within the memory of memory.ResultCache. It is safe for concurrent use.
type resultCache struct {
	memory *memory.Reservation

	mu sync.Mutex
	// order has the *cachedResult of each of elements, the most recently used first.
	order     list.List
	elements  map[string]*list.Element
	byteCount int64
	// latestCheckpoints has only checkpoints with an entry.
	latestCheckpoints map[schema.TableID]*checkpoint
	fingerprints      []uint16
	// credits is indexed by CacheOptions.Shape.
	credits [math.MaxUint8 + 1]int
}

func newResultCache(budget *memory.Budget) *resultCache {
	return &resultCache{
		memory:   budget.NewReservation(memory.ResultCache, "the cached results"),
		elements: map[string]*list.Element{}, latestCheckpoints: map[schema.TableID]*checkpoint{},
	}
}

// findResult returns the entry of key or nil, and whether key is likely to be asked for again: it was before, or others of its shape were.
func (c *resultCache) findResult(key []byte, shape uint8) (_ *cachedResult, mayRepeat bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if element := c.elements[string(key)]; element != nil {
		c.order.MoveToFront(element)
		c.credits[shape] = min(c.credits[shape]+creditPerHit, maxCredit)
		return element.Value.(*cachedResult), true
	}
	if c.fingerprints == nil {
		c.fingerprints = make([]uint16, fingerprintCount)
	}
	hash := xxh3.Hash(key)
	stored, fingerprint := &c.fingerprints[hash%fingerprintCount], uint16(hash>>48)|1
	mayRepeat, *stored = *stored == fingerprint, fingerprint
	if !mayRepeat && c.credits[shape] > 0 {
		mayRepeat, c.credits[shape] = true, c.credits[shape]-1
	}
	return nil, mayRepeat
}

// findLatestCheckpoint returns nil if table has none.
func (c *resultCache) findLatestCheckpoint(table schema.TableID) *checkpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latestCheckpoints[table]
}

// canHold reports whether the entries of candidate could take at least half of the cache.
func (c *resultCache) canHold(candidate *checkpoint) bool {
	return candidate.countBytes() <= c.memory.GetMaxBytes()/2
}

// maybePutResult replaces the entry with the key of result, unless result is too large.
func (c *resultCache) maybePutResult(result *cachedResult) {
	maxBytes := c.memory.GetMaxBytes()
	if result.countBytes() > maxBytes/maxEntryDivisor {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	previousBytes, replaced := c.byteCount, c.elements[result.key]
	c.byteCount += result.countBytes()
	base := result.checkpoint
	if base.entryCount++; base.entryCount == 1 {
		c.byteCount, c.latestCheckpoints[base.table] = c.byteCount+base.countBytes(), base
	}
	if replaced != nil {
		c.removeLocked(replaced)
	}
	c.elements[result.key] = c.order.PushFront(result)
	for c.byteCount > maxBytes {
		c.removeLocked(c.order.Back())
	}
	if c.byteCount > previousBytes {
		c.memory.Charge(c.byteCount - previousBytes)
	} else {
		c.memory.Shrink(previousBytes - c.byteCount)
	}
}

func (c *resultCache) removeLocked(element *list.Element) {
	result := c.order.Remove(element).(*cachedResult)
	delete(c.elements, result.key)
	c.byteCount -= result.countBytes()
	base := result.checkpoint
	if base.entryCount--; base.entryCount == 0 {
		if c.byteCount -= base.countBytes(); c.latestCheckpoints[base.table] == base {
			delete(c.latestCheckpoints, base.table)
		}
	}
}
