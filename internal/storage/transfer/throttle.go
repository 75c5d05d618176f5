package transfer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	// The window is the number of chunks in flight. Two keep a link busy while a request travels.
	minWindow, maxWindow = 2, 32
	// targetLatency bounds the time for which chunks queue on a link, and so the delay of the appends that share it.
	targetLatency = 100 * time.Millisecond
	// maxUrgentQueueDelay replaces it for an urgent Throttle while queries run. It excludes the round trip.
	maxUrgentQueueDelay = 10 * time.Millisecond
	// yieldFactor is the inverse of the share of the time that repair takes while queries run.
	yieldFactor = 4
	// maxPause keeps one stalled chunk from suspending repair.
	maxPause = time.Second
)

// Throttle is the flow control of the chunks that one worker reads from one source. While neither runs
// queries, it keeps as many in flight as arrive within targetLatency, which fills a link of any speed.
// Otherwise it sends one at a time, with pauses, unless it is urgent. The zero Throttle is ready for concurrent use.
type Throttle struct {
	// IsUrgent keeps the link full during queries too, but with a short queue. It must be set before the first use.
	IsUrgent bool

	mu sync.Mutex
	// minLatency is the lowest latency of a chunk so far, or 0.
	minLatency time.Duration
	// extraWindow is the window above minWindow.
	extraWindow, inFlightCount int
	isYielding                 bool
	// waiters is served in order, so that no download starves.
	waiters []chan struct{}
}

// Run calls read, which fetches byteCount bytes, when the window has room. read returns 0 if no query runs on either side, and
// otherwise the number of workers that repair from the source, which divide its share among them.
func (t *Throttle) Run(ctx context.Context, byteCount int, read func() (competitorCount int, err error)) error {
	if err := t.acquireSlot(ctx); err != nil {
		return err
	}
	defer t.releaseSlot()
	startTime := time.Now()
	competitorCount, err := read()
	if err != nil {
		return err
	}
	latency := time.Since(startTime)
	t.adjustWindow(latency, competitorCount > 0)
	if competitorCount == 0 || t.IsUrgent {
		return nil
	}
	// The latency of a small file is the round trip, which takes nothing from a query.
	busyTime := latency * time.Duration(byteCount) / ChunkBytes
	return clock.Sleep(ctx, min(busyTime*time.Duration(yieldFactor*competitorCount-1), maxPause))
}

func (t *Throttle) adjustWindow(latency time.Duration, hasQueries bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.minLatency = min(cmp.Or(t.minLatency, latency), latency)
	switch t.isYielding = hasQueries && !t.IsUrgent; {
	case t.isYielding:
		t.extraWindow = 0
	case latency > targetLatency, hasQueries && latency > t.minLatency+maxUrgentQueueDelay:
		t.extraWindow = max(t.extraWindow-1, 0)
	default:
		t.extraWindow = min(t.extraWindow+1, maxWindow-minWindow)
	}
}

func (t *Throttle) acquireSlot(ctx context.Context) error {
	granted := make(chan struct{})
	func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.waiters = append(t.waiters, granted)
		t.grantSlotsLocked()
	}()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if index := slices.Index(t.waiters, granted); index >= 0 {
		t.waiters = slices.Delete(t.waiters, index, index+1)
	} else {
		t.inFlightCount--
		t.grantSlotsLocked()
	}
	return ctx.Err()
}

func (t *Throttle) releaseSlot() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inFlightCount--
	t.grantSlotsLocked()
}

func (t *Throttle) grantSlotsLocked() {
	window := minWindow + t.extraWindow
	if t.isYielding {
		window = 1
	}
	for ; len(t.waiters) > 0 && t.inFlightCount < window; t.inFlightCount++ {
		close(t.waiters[0])
		t.waiters = t.waiters[1:]
	}
}
