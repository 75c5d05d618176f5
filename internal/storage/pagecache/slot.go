package pagecache

import (
	"errors"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// Slot holds one cached value. The zero Slot is empty. It must not be copied,
// and is always used with the same Owner.
type Slot[T any] struct {
	content atomic.Pointer[content[T]]
	// lastEviction is Cache.evictedBytes after the slot's last eviction, or 0. The cache's mutex guards it.
	lastEviction int64
}

type content[T any] struct {
	value T
	// reuseCount counts uses by an Access other than the previous one. A query touches
	// a page many times, in its prefetch and in each round, which says nothing about the next query.
	reuseCount   atomic.Int32
	lastAccessID atomic.Uint32
}

// pendingLoad lets concurrent readers of an empty slot share one load.
type pendingLoad struct {
	done  chan struct{}
	value any
	err   error
}

var errLoadPanicked = errors.New("concurrent load of the cache entry panicked")

// Find returns the value if it is cached.
func (s *Slot[T]) Find(access *Access) (value T, isCached bool) {
	found := s.content.Load()
	if found == nil {
		return value, false
	}
	// A hot entry is only read, so that its cache line stays shared between the cores.
	if id := access.GetID(); id != bypassID && found.reuseCount.Load() < maxReuseCount && found.lastAccessID.Load() != id {
		found.lastAccessID.Store(id)
		found.reuseCount.Add(access.getReuseWeight())
	}
	return found.value, true
}

// WasLastUsedBy reports whether the value is cached, and no other query has counted as its user since access. It is no use itself.
func (s *Slot[T]) WasLastUsedBy(access *Access) bool {
	found := s.content.Load()
	return found != nil && access.GetID() >= firstQueryID && found.lastAccessID.Load() == access.GetID()
}

// Load returns the value, and calls load if it is not cached. load also returns the heap
// bytes that the value keeps alive. Concurrent callers share one call and its error,
// so load must not depend on one caller's context. An error is never cached.
func (s *Slot[T]) Load(owner *Owner, access *Access, load func() (value T, costBytes int, err error)) (T, error) {
	if value, isCached := s.Find(access); isCached {
		return value, nil
	}
	if owner != nil && !access.IsBypassing() {
		return s.loadOnce(owner, access, load)
	}
	value, costBytes, err := load()
	if err == nil {
		s.Put(owner, access, value, costBytes)
	}
	return value, err
}

func (s *Slot[T]) loadOnce(owner *Owner, access *Access, load func() (T, int, error)) (T, error) {
	cache := owner.cache
	var value T
	var pending *pendingLoad
	var isCached, isPending bool
	panics.RunLocked(&cache.mu, func() {
		value, isCached = s.Find(access)
		pending, isPending = cache.loads[s]
		if !isCached && !isPending {
			pending = &pendingLoad{done: make(chan struct{}), err: errLoadPanicked}
			cache.loads[s] = pending
		}
	})
	switch {
	case isCached:
		return value, nil
	case isPending:
		<-pending.done
		value, _ = pending.value.(T) // There is none after a panic.
		return value, pending.err
	}
	defer func() {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		delete(cache.loads, s)
		close(pending.done)
	}()
	value, costBytes, err := load()
	if pending.value, pending.err = value, err; err == nil {
		s.Put(owner, access, value, costBytes)
	}
	return value, err
}

// Put fills an empty slot, unless access bypasses the cache. It is for values that are loaded in bulk.
func (s *Slot[T]) Put(owner *Owner, access *Access, value T, costBytes int) {
	if access.IsBypassing() {
		return
	}
	filled := &content[T]{value: value}
	filled.lastAccessID.Store(access.GetID())
	if owner == nil {
		s.content.CompareAndSwap(nil, filled)
		return
	}
	owner.cache.mu.Lock()
	defer owner.cache.mu.Unlock()
	if owner.entries != nil && s.content.CompareAndSwap(nil, filled) {
		owner.cache.admitLocked(entry{slot: s, owner: owner, costBytes: int64(costBytes) + entryOverheadBytes}, s.lastEviction)
	}
}

func (s *Slot[T]) maybeConsumeReuse() bool {
	reuseCount := &s.content.Load().reuseCount
	if reuseCount.Load() == 0 {
		return false
	}
	reuseCount.Add(-1)
	return true
}

func (s *Slot[T]) clear(evictionTime int64) {
	s.content.Store(nil)
	s.lastEviction = evictionTime
}
