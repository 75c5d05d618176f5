// Package memory divides one budget per node among the page cache and the work in progress.
//
// Work reserves bytes before it allocates them. Each Class of work has a limit of its own, so a
// merge never waits for a query, nor a query for a merge. The page cache borrows every byte that
// work has not reserved, and is told to shrink when work needs it.
//
// A nil *Budget and a nil *Reservation are valid, and grant everything.
package memory

import (
	"sync"
	"sync/atomic"
)

// Class is a kind of work.
type Class int

// The classes of work.
const (
	// Query covers scans, messages, partial results, the caches between rounds, and results.
	Query Class = iota
	// SQL covers the text, the tokens and the syntax tree of statements.
	SQL
	// Ingest covers request bodies and parsed batches.
	Ingest
	// Index covers turning new batches into segments, which queries wait for. Only
	// workers do that, and only coordinators parse SQL, so the two can have the same bytes.
	Index
	// Merge covers merging, converting and copying segments.
	Merge
	// Replication covers the batches that other workers send for their second copy. In Ingest, two
	// writers could each hold the memory that the other's batch is waiting for.
	Replication
	// Catalog covers a coordinator's tables, extents and workers. It has the bytes that a worker gives to Merge and Replication.
	Catalog
	// ResultCache covers the partial results that a driver keeps for later queries.
	ResultCache
	// ClassCount is the number of classes.
	ClassCount
)

var classes = [ClassCount]struct {
	name    string
	percent int64
}{
	Query: {"queries", 25}, SQL: {"SQL parsing", 10}, Ingest: {"ingest", 20}, Index: {"indexing", 10}, Merge: {"merges", 15},
	Replication: {"replication", 10}, Catalog: {"catalog", 25}, ResultCache: {"cached results", 6},
}

func (c Class) String() string { return classes[c].name }

const (
	// accountedPercent of the budget goes to the page cache and the reservations together.
	// The remainder is for garbage that awaits collection, stacks, connections and metadata.
	accountedPercent = 72
	// Of the remainder, the runtime and the process take about 50 MiB whatever the budget, which in a small one leaves almost nothing for
	// garbage: the collector then runs several times a second. So the page cache gives up that much, or 1/overheadDivisor of the budget.
	maxOverheadBytes, overheadDivisor = 48 << 20, 10
	// cacheStepCount is the resolution of the page cache's capacity, which keeps small reservations from resizing it.
	cacheStepCount = 64
	// unlimitedBytes stands for the size of a nil Budget.
	unlimitedBytes = 16 << 30
)

// Budget is the memory of one node. It is safe for concurrent use.
type Budget struct {
	totalBytes    int64
	pools         [ClassCount]pool
	reservedBytes atomic.Int64
	// cacheBytes is the capacity that resizeCache has received last.
	cacheBytes atomic.Int64
	// surplusBytes is what LimitRuntime has added to the Go memory limit and to the page cache. It is negative for a small budget.
	surplusBytes int64
	// pacer is nil unless LimitRuntime has set the collector's pace.
	pacer *pacer

	// resizeMu orders the calls of resizeCache. It is never acquired under the mutex of a pool.
	resizeMu    sync.Mutex
	resizeCache func(capacityBytes int64)
}

// NewBudget returns a Budget of the given size, without reservations.
func NewBudget(size Size) *Budget {
	b := &Budget{totalBytes: int64(size), resizeCache: func(int64) {}}
	for class := range ClassCount {
		b.pools[class].budget, b.pools[class].class = b, class
		b.pools[class].limitBytes = b.totalBytes * classes[class].percent / 100
	}
	b.cacheBytes.Store(b.GetCacheBytes())
	return b
}

// GetTotalBytes returns the size of the budget.
func (b *Budget) GetTotalBytes() int64 {
	if b == nil {
		return unlimitedBytes
	}
	return b.totalBytes
}

// GetMaxReservationBytes returns the size above which a reservation of class fails with errcode.TooLarge.
func (b *Budget) GetMaxReservationBytes(class Class) int64 {
	if b == nil {
		return unlimitedBytes
	}
	return b.pools[class].getLargeLimit()
}

// GetReservedBytes returns the sum of the reservations of class.
func (b *Budget) GetReservedBytes(class Class) int64 {
	if b == nil {
		return 0
	}
	b.pools[class].mu.Lock()
	defer b.pools[class].mu.Unlock()
	return b.pools[class].usedBytes
}

// GetCacheBytes returns the capacity that the page cache may have now.
func (b *Budget) GetCacheBytes() int64 {
	if b == nil {
		return unlimitedBytes
	}
	stepBytes := max(1, b.totalBytes/cacheStepCount)
	sharedBytes := b.totalBytes*accountedPercent/100 + b.surplusBytes - min(maxOverheadBytes, b.totalBytes/overheadDivisor)
	return max(0, sharedBytes-b.reservedBytes.Load()) / stepBytes * stepBytes
}

// SetCacheResizer registers the page cache. It calls resize at once, and again whenever the capacity changes.
// The reservation that shrinks the cache waits for resize, which must evict down to capacityBytes and reserve nothing.
func (b *Budget) SetCacheResizer(resize func(capacityBytes int64)) {
	if b == nil {
		resize(unlimitedBytes)
		return
	}
	b.resizeMu.Lock()
	defer b.resizeMu.Unlock()
	b.resizeCache = resize
	resize(b.cacheBytes.Load())
}

// SetCacheEvictor registers evict, which may release the caches of class that are not in use.
// It is called before a reservation of class waits or is refused, with the size that its job would reach.
func (b *Budget) SetCacheEvictor(class Class, evict func(jobBytes int64)) {
	if b != nil {
		b.pools[class].evictCaches.Store(&evict)
	}
}

func (b *Budget) maybeResizeCache() {
	if b.GetCacheBytes() == b.cacheBytes.Load() {
		return
	}
	b.resizeMu.Lock()
	defer b.resizeMu.Unlock()
	for capacity := b.GetCacheBytes(); capacity != b.cacheBytes.Load(); capacity = b.GetCacheBytes() {
		b.resizeCache(capacity)
		b.cacheBytes.Store(capacity)
	}
}
