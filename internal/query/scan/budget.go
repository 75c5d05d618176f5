package scan

import (
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// defaultCacheBytes limits what an operator keeps between rounds. Past it, each round scans again.
// It leaves as much again for the scratch space of a round on four threads.
const defaultCacheBytes = 16 << 20

// memoryBudget accounts for the tables that an operator keeps between calls. Selections are left
// out: they cannot be dropped, and at up to 0.2 bytes per row would displace every table of a large task.
type memoryBudget struct {
	limitBytes int
	usedBytes  atomic.Int64
	// reservation is the node's account of the same tables, which may have less room than limitBytes.
	reservation *memory.Reservation
}

// maybeReserve adds size bytes and returns true, if they fit.
func (b *memoryBudget) maybeReserve(size int) bool {
	if b.usedBytes.Add(int64(size)) > int64(b.limitBytes) || !b.reservation.MaybeGrow(int64(size)) {
		b.usedBytes.Add(-int64(size))
		return false
	}
	return true
}
