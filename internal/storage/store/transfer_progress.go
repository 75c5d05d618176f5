package store

import "sync"

// repairProgress measures the work of the attempts to repair one copy. The zero repairProgress is ready for concurrent use.
type repairProgress struct {
	mu sync.Mutex
	// attemptBytes is the work of the current attempt, and maxBytes that of the attempt that has come furthest.
	attemptBytes, maxBytes int64
}

func (p *repairProgress) endAttempt(isComplete bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.attemptBytes = 0; isComplete {
		p.maxBytes = 0
	}
}

// recordRepairWork counts bytes that a repair has downloaded, verified or built. Only those beyond
// the earlier attempts are progress, so that a repair that fails at the same point each time shows none.
func (r *replica) recordRepairWork(byteCount int64) {
	p := &r.repairProgress
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.attemptBytes += byteCount; p.attemptBytes > p.maxBytes {
		r.store.counters.repairProgressBytes.Add(p.attemptBytes - p.maxBytes)
		p.maxBytes = p.attemptBytes
	}
}
