package store

import (
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// Pinned descriptors may take maxPinnedPercent of the budget, which leaves the rest of the page cache's share to the queries that read them.
	maxPinnedPercent = 55
	// A lease whose descriptors take less than one part in minPinnedDivisor of the budget is not pinned.
	minPinnedDivisor = 256
)

// pinTable accounts for the opened segments that leases keep alive after the cache has evicted them.
// Those of a wide table take about half a megabyte each.
type pinTable struct {
	mu        sync.Mutex
	byteCount int64
}

// pin lets the leases of a part share one opened segment.
type pin struct {
	// The mutex of the pinTable guards leaseCount.
	leaseCount int
	opened     atomic.Pointer[segment.Segment]
}

// loadSegment returns the shared segment, and calls load if there is none yet. A nil pin always calls load.
func (p *pin) loadSegment(load func() (*segment.Segment, error)) (*segment.Segment, error) {
	if p == nil {
		return load()
	}
	if p.opened.Load() == nil {
		opened, err := load()
		if err != nil {
			return nil, err
		}
		p.opened.CompareAndSwap(nil, opened)
	}
	return p.opened.Load(), nil
}

// pinParts takes the memory of the descriptors of parts from the page cache, once for all leases. unpin is valid after an error too.
func (s *Store) pinParts(parts []*part) (unpin func(), _ error) {
	totalBytes := s.config.Resources.Memory.GetTotalBytes()
	// A part is listed once for each range that it overlaps, and retractions make many ranges.
	parts = listDistinctParts(parts)
	var leaseBytes int64
	for _, p := range parts {
		leaseBytes += p.descriptorBytes
	}
	if leaseBytes < totalBytes/minPinnedDivisor {
		return func() {}, nil
	}
	maxBytes, code := totalBytes*maxPinnedPercent/100, errcode.TooLarge
	if leaseBytes <= maxBytes {
		if s.tryPinParts(parts, maxBytes) {
			return func() { s.unpinParts(parts) }, nil
		}
		code = errcode.Overloaded
	}
	return func() {}, errcode.New(code, "the column descriptors of the query's %d segments need %s of memory, but --memory %s allows %s for those of all queries",
		len(parts), memory.Size(leaseBytes).Describe(), memory.Size(totalBytes).Describe(), memory.Size(maxBytes).Describe())
}

func listDistinctParts(parts []*part) (distinct []*part) {
	isListed := make(map[*part]bool, len(parts))
	for _, p := range parts {
		if !isListed[p] {
			isListed[p], distinct = true, append(distinct, p)
		}
	}
	return distinct
}

func (s *Store) tryPinParts(parts []*part, maxBytes int64) bool {
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	addedBytes := changeLeaseCountsLocked(parts, 1)
	if s.pins.byteCount+addedBytes > maxBytes {
		changeLeaseCountsLocked(parts, -1)
		return false
	}
	s.pins.byteCount += addedBytes
	s.cache.lend(addedBytes)
	return true
}

func (s *Store) unpinParts(parts []*part) {
	s.pins.mu.Lock()
	defer s.pins.mu.Unlock()
	addedBytes := changeLeaseCountsLocked(parts, -1)
	s.pins.byteCount += addedBytes
	s.cache.lend(addedBytes)
}

// changeLeaseCountsLocked adds change to the pin of each part, and returns the growth of the pinned bytes.
func changeLeaseCountsLocked(parts []*part, change int) (addedBytes int64) {
	for _, p := range parts {
		if p.pin.Load() == nil {
			p.pin.Store(new(pin))
			addedBytes += p.descriptorBytes
		}
		current := p.pin.Load()
		if current.leaseCount += change; current.leaseCount == 0 {
			p.pin.Store(nil)
			addedBytes -= p.descriptorBytes
		}
	}
	return addedBytes
}
