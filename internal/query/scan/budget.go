package scan

import (
	"sync/atomic"
)

// defaultCacheBytes limits what an operator keeps between rounds. Past it, each round scans again.
// It leaves as much again for the scratch space of a round on four threads.
const defaultCacheBytes = 16 << 20

// memoryBudget accounts for the tables that an operator keeps between calls. Selections are left
// out: they cannot be dropped, and at up to 0.2 bytes per row would displace every table of a large task.
type memoryBudget struct {
	limitBytes int
	usedBytes  atomic.Int64
}

func (b *memoryBudget) add(size int) { b.usedBytes.Add(int64(size)) }

// maybeReserve adds size bytes and returns true, if they fit.
func (b *memoryBudget) maybeReserve(size int) bool {
	if b.usedBytes.Add(int64(size)) > int64(b.limitBytes) {
		b.add(-size)
		return false
	}
	return true
}
