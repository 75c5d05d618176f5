package store

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// heapDivisor is the ratio of the memory budget to the segments on the heap at which indexing waits for merges.
const heapDivisor = 8

// sharedCache is the page cache, which gets what the budget has not reserved, and
// lends some of that to the store: for segments on the heap, and for oversized batches.
type sharedCache struct {
	*pagecache.Cache

	mu                         sync.Mutex
	unreservedBytes, lentBytes int64
}

func newSharedCache(budget *memory.Budget) *sharedCache {
	c := &sharedCache{Cache: pagecache.New(0)}
	budget.SetCacheResizer(func(capacityBytes int64) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unreservedBytes = capacityBytes
		c.SetCapacity(c.unreservedBytes - c.lentBytes)
	})
	return c
}

// lend shrinks the cache by byteCount, or grows it again if that is negative.
func (c *sharedCache) lend(byteCount int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lentBytes += byteCount
	c.SetCapacity(c.unreservedBytes - c.lentBytes)
}

func (s *Store) addHeapBytes(byteCount int64) {
	s.heapBytes.Add(byteCount)
	s.cache.lend(byteCount)
}

func (s *Store) getMaxHeapBytes() int64 {
	return s.config.Resources.Memory.GetTotalBytes() / heapDivisor
}

// workspace is the memory of one task. An acknowledged batch must be indexed however
// large it is, so a workspace that exceeds its class takes the rest from the page cache.
type workspace struct {
	cache                    *sharedCache
	reservation              *memory.Reservation
	byteCount, borrowedBytes int64
}

// getMaxWorkspaceBytes returns the limit for work that may be refused: its class, and as much again from the page cache.
func (s *Store) getMaxWorkspaceBytes(class memory.Class) int64 {
	return 2 * s.config.Resources.Memory.GetMaxReservationBytes(class)
}

// newWorkspace returns a workspace for as much of byteCount as class allows, which the caller must reserve.
func (s *Store) newWorkspace(class memory.Class, purpose string, byteCount int64) *workspace {
	budget := s.config.Resources.Memory
	return &workspace{cache: s.cache, reservation: budget.NewReservation(class, purpose), byteCount: min(byteCount, budget.GetMaxReservationBytes(class))}
}

// reserveWorkspace waits for byteCount bytes of class, or for all of the class if that is less.
func (s *Store) reserveWorkspace(ctx context.Context, class memory.Class, byteCount int64) (*workspace, error) {
	w := s.newWorkspace(class, "compaction", byteCount)
	err := w.reservation.TryGrow(w.byteCount)
	if err != nil && class == memory.Merge {
		defer s.dayMemory.preemptBuilds()()
	}
	if err != nil {
		err = w.reservation.Grow(ctx, w.byteCount)
	}
	for errcode.Get(err) == errcode.Overloaded {
		err = w.reservation.Grow(ctx, w.byteCount)
	}
	if err != nil {
		return nil, err
	}
	w.growTo(byteCount)
	return w, nil
}

// ReserveAppend reserves the memory of a Group of byteCount bytes that another worker is sending. It fails as memory.Reservation.Grow
// does, but with errcode.Overloaded once ctx has ended. Its limit is that of a batch on a writer with the same budget.
func (s *Store) ReserveAppend(ctx context.Context, byteCount int64) (release func(), _ error) {
	budget := s.config.Resources.Memory
	if maxBytes := s.getMaxWorkspaceBytes(memory.Replication); byteCount > maxBytes {
		return nil, errcode.New(errcode.TooLarge, "the second copy of the batch needs %s of memory, but --memory %s allows %s for %s",
			memory.Size(byteCount).Describe(), memory.Size(budget.GetTotalBytes()).Describe(), memory.Size(maxBytes).Describe(), memory.Replication)
	}
	w := s.newWorkspace(memory.Replication, "the second copy of the batch", byteCount)
	if w.reservation.Grow(ctx, w.byteCount) != nil {
		if err := w.reservation.TryGrow(w.byteCount); err != nil {
			return nil, err
		}
	}
	w.growTo(byteCount)
	return w.release, nil
}

// growTo never waits, because two tasks that hold memory could wait for each other.
func (w *workspace) growTo(byteCount int64) {
	missingBytes := byteCount - w.byteCount
	if missingBytes <= 0 {
		return
	}
	if w.byteCount = byteCount; w.reservation.TryGrow(missingBytes) != nil {
		w.borrowedBytes += missingBytes
		w.cache.lend(missingBytes)
	}
}

func (w *workspace) release() {
	w.reservation.Release()
	w.cache.lend(-w.borrowedBytes)
}
