package scan

import (
	"slices"
	"sync"
	"sync/atomic"
)

// WindowHolder is a top-k scan that may hold a window, which is a large table of the keys in a range of hashes.
type WindowHolder interface {
	// MaybeReleaseWindow releases the window if no call is in progress and the last one began before idleTick.
	// It must not wait for the holder's mutex. It reports whether the holder may still have a window.
	MaybeReleaseWindow(idleTick uint64) (mayHoldWindow bool)
}

// WindowRegistry lists the scans of one worker that hold a window. The zero WindowRegistry is ready for use.
//
// A worker learns only after seconds that a query has ended or that a hedge has lost. Without the
// registry, each of those would keep its window while the next queries build theirs.
type WindowRegistry struct {
	// clock orders the starts of scans and of their calls.
	clock atomic.Uint64

	// mu is acquired while the mutex of a scan is held, so the holder of mu may only try to lock a scan's mutex.
	mu      sync.Mutex
	holders []WindowHolder
}

// AdvanceClock returns a tick that is greater than all earlier ones.
func (r *WindowRegistry) AdvanceClock() uint64 { return r.clock.Add(1) }

// AddHolder registers added, whose mutex the caller holds and which started at startTick. It releases the windows that no call
// has used since then, and returns the number of other holders that remain. A scan thus costs each other scan at most one pass.
func (r *WindowRegistry) AddHolder(added WindowHolder, startTick uint64) (otherCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holders = slices.DeleteFunc(r.holders, func(holder WindowHolder) bool { return holder == added || !holder.MaybeReleaseWindow(startTick) })
	r.holders = append(r.holders, added)
	return len(r.holders) - 1
}

// RemoveHolder must precede any access to the window of removed without its mutex.
func (r *WindowRegistry) RemoveHolder(removed WindowHolder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holders = slices.DeleteFunc(r.holders, func(holder WindowHolder) bool { return holder == removed })
}
