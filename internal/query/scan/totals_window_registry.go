package scan

import (
	"slices"
	"sync"
	"sync/atomic"
)

// windowRegistry lists the scans of one worker that hold a hashWindow. The zero windowRegistry is ready for use.
//
// A worker learns only after seconds that a query has ended or that a hedge has lost. Without the
// registry, each of those would keep its window while the next queries build theirs.
type windowRegistry struct {
	// clock orders the starts of scans and of their calls.
	clock atomic.Uint64

	// mu is acquired under the mutex of a scan, so under mu that may only be tried.
	mu      sync.Mutex
	holders []*totalsState
}

// addHolder registers added, whose mutex the caller holds. It releases the windows that no call has used since
// added started, and returns the number of others that remain. A scan thus costs each other scan at most one pass.
func (r *windowRegistry) addHolder(added *totalsState) (otherCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holders = slices.DeleteFunc(r.holders, func(holder *totalsState) bool {
		if holder == added || !holder.mu.TryLock() {
			return holder == added
		}
		defer holder.mu.Unlock()
		if holder.lastCallTick < added.startTick {
			holder.releaseWindow()
		}
		return holder.window == nil
	})
	r.holders = append(r.holders, added)
	return len(r.holders) - 1
}

// removeHolder must precede any access to the window of removed without its mutex.
func (r *windowRegistry) removeHolder(removed *totalsState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holders = slices.DeleteFunc(r.holders, func(holder *totalsState) bool { return holder == removed })
}
