package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// A day file takes minutes to build, with the memory of merges. A merge must not wait that long, because appends wait for
// merges. So a merge that lacks memory cancels the builds, which later continue after their last finished part.

// dayMemory is the state that the builds of a store share.
type dayMemory struct {
	// hasWaiter keeps a dayTask from starting until the previous one has its memory, so the newest extents get it first.
	hasWaiter atomic.Bool

	mu      sync.Mutex
	holders map[*preemptibleWorkspace]struct{}
	// preemptionCount is the number of merges that are waiting for memory.
	preemptionCount int
}

// getDayShareBytes returns the limit of all builds together, which only a single one may exceed.
// The rest of the class lets the frequent small merges of live traffic run without canceling them.
func (s *Store) getDayShareBytes() int64 {
	return s.config.Resources.Memory.GetMaxReservationBytes(memory.Merge) / 4 * 3
}

// preemptBuilds cancels the builds, and lets none reserve memory until end is called.
func (m *dayMemory) preemptBuilds() (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.preemptionCount++
	for holder := range m.holders {
		holder.preempt()
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.preemptionCount--
	}
}

// preemptibleWorkspace is the memory of one dayTask.
type preemptibleWorkspace struct {
	store   *Store
	preempt func()
	// held is nil while no memory is reserved.
	held *workspace
	// leaveQueue lets the next dayTask start. It may be called repeatedly.
	leaveQueue func()
}

// newPreemptibleWorkspace takes over dayMemory.hasWaiter, which the caller has set.
func (s *Store) newPreemptibleWorkspace(preempt func()) *preemptibleWorkspace {
	return &preemptibleWorkspace{store: s, preempt: preempt, leaveQueue: sync.OnceFunc(func() {
		s.dayMemory.hasWaiter.Store(false)
		s.wakeups.Notify()
	})}
}

// resize releases the memory of w, and waits until byteCount bytes are free. It holds no position in the queue of the class, which would delay merges.
func (w *preemptibleWorkspace) resize(ctx context.Context, byteCount int64) error {
	const pollInterval = time.Second
	for w.releaseMemory(); ctx.Err() == nil; {
		progress := w.store.progress.getChannel()
		if w.tryReserve(byteCount) {
			break
		}
		select {
		case <-progress:
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (w *preemptibleWorkspace) tryReserve(byteCount int64) bool {
	m, space := &w.store.dayMemory, w.store.newWorkspace(memory.Merge, "the day file", byteCount)
	m.mu.Lock()
	defer m.mu.Unlock()
	heldBytes := int64(0)
	for holder := range m.holders {
		heldBytes += holder.held.byteCount
	}
	if m.preemptionCount > 0 || heldBytes > 0 && heldBytes+byteCount > w.store.getDayShareBytes() || space.reservation.TryGrow(space.byteCount) != nil {
		return false
	}
	space.growTo(byteCount)
	w.held, m.holders[w] = space, struct{}{}
	return true
}

func (w *preemptibleWorkspace) releaseMemory() {
	m := &w.store.dayMemory
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.holders, w); w.held != nil {
		w.held.release()
		w.held = nil
	}
}

func (w *preemptibleWorkspace) release() {
	w.releaseMemory()
	w.leaveQueue()
}
