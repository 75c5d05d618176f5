package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// A build or a merge allocates several times its reservation in large, short-lived buffers. If the heap could grow by only
// gcPercent, it would be collected a dozen times per task, and the runtime would return the freed pages to the kernel and
// fault them in again, which took a fifth of a backfill's time. So while such work runs, the heap may also hold as much
// garbage as the work has reserved. The memory limit still applies. See journal/backfill.md.

// allowanceLifetime keeps the heap's size steady across the gaps between tasks.
const allowanceLifetime = 2 * time.Second

// Queries get the same for what they reserve beyond smallQueryBytes, such as derived columns. Their loops otherwise
// spend a sixth of their time in write barriers.
const smallQueryBytes = 32 << 20

// garbageAllowance is the recent maximum of the bytes that such work has reserved.
type garbageAllowance struct {
	byteCount int64
	endTime   time.Time
}

// chooseGCPercent returns the collector's setting after a cycle that has left liveBytes.
func (a *garbageAllowance) chooseGCPercent(now time.Time, reservedBytes, liveBytes int64) int {
	if reservedBytes >= a.byteCount || now.After(a.endTime) {
		a.byteCount, a.endTime = reservedBytes, now.Add(allowanceLifetime)
	}
	return int(max(gcPercent, 100*a.byteCount/max(liveBytes, 1)))
}

// pacer adjusts the collector after each of its cycles.
type pacer struct {
	budget *Budget

	mu        sync.Mutex
	allowance garbageAllowance
	percent   int
	// hugeHeap is the range that PreferHugeHeap has marked, while that advice holds.
	hugeHeap addressRange
}

// waitForCycle returns at once, and has adjustPercent called after the next cycle, which frees the sentinel.
func (p *pacer) waitForCycle() {
	// A pointer keeps the sentinel from sharing its allocation with objects that stay alive.
	runtime.AddCleanup(new(*byte), (*pacer).adjustPercent, p)
}

func (p *pacer) adjustPercent() {
	defer p.waitForCycle()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limitHugeHeapLocked()
	reservedBytes := p.budget.GetReservedBytes(Ingest) + p.budget.GetReservedBytes(Index) + p.budget.GetReservedBytes(Merge)
	reservedBytes += max(0, p.budget.GetReservedBytes(Query)-smallQueryBytes)
	if p.percent == gcPercent && reservedBytes < minBallastBytes*gcPercent/100 {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	if percent := p.allowance.chooseGCPercent(time.Now(), reservedBytes, int64(live[0].Value.Uint64())); percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
}

// ReleaseIdleMemory returns the garbage of finished work to the operating system.
func (b *Budget) ReleaseIdleMemory() {
	if b != nil && b.pacer != nil {
		b.pacer.mu.Lock()
		b.pacer.allowance = garbageAllowance{}
		b.pacer.mu.Unlock()
	}
	// The first cycle restores gcPercent, and only the second frees the contents of each sync.Pool.
	runtime.GC()
	debug.FreeOSMemory()
}
