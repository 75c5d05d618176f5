package collective

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// A round returns at its first error, while its other calls still hold memory and pin caches, or have yet to arrive. That
// memory belongs to the same job as that of the query's next strategy, which it could make fail with errcode.TooLarge.
// So the rounds after a failed one have a new epoch:
//
//  1. The root starts an epoch only when no round is running, so no result depends on a call of an earlier epoch.
//  2. A node that learns of an epoch cancels the calls of earlier ones, and refuses those that arrive later.
//  3. A call starts only when the canceled calls on its node have returned, after drainTimeout, or if its disk is blocked.

const (
	// drainTimeout ends the wait for a canceled call that does not return.
	drainTimeout = 10 * time.Second
	// maxDrainDiskWait is the Config.GetDiskWait that ends it earlier, because a disk read ignores the cancellation.
	maxDrainDiskWait = 250 * time.Millisecond
)

// errStaleEpoch satisfies IsPermanent, so that the parent of the call neither tries another replica nor reports an outage.
var errStaleEpoch = errcode.New(errcode.Overloaded, "the query has abandoned the round of this call")

// epochCounter assigns epochs to the rounds of a root.
type epochCounter struct {
	// running is a read-write lock of epoch. Each running round holds a weight of 1.
	running *semaphore.Weighted
	epoch   uint64
	// isExpired makes the next round start a new epoch.
	isExpired atomic.Bool
}

const exclusiveWeight = math.MaxInt64

func newEpochCounter() *epochCounter {
	return &epochCounter{running: semaphore.NewWeighted(exclusiveWeight)}
}

// startRound returns the epoch of a round. Unless it fails, finishRound must follow.
func (c *epochCounter) startRound(ctx context.Context) (epoch uint64, _ error) {
	weight := int64(1)
	if c.isExpired.Load() {
		weight = exclusiveWeight
	}
	if err := c.running.Acquire(ctx, weight); err != nil {
		return 0, err
	}
	if weight == exclusiveWeight && c.isExpired.Swap(false) {
		c.epoch++
	}
	c.running.Release(weight - 1)
	return c.epoch, nil
}

// finishRound ends the epoch if the round has failed. The loser of a hedge also outlives its round, but
// waiting for it can cost the time that the hedge has saved, so only a query that has had a failed round does.
func (c *epochCounter) finishRound(hasFailed, hasHedges bool) {
	if hasFailed || hasHedges && c.epoch > 0 {
		c.isExpired.Store(true)
	}
	c.running.Release(1)
}

// callTable holds the calls of one query that a node is serving. The zero callTable is ready for use.
type callTable struct {
	mu    sync.Mutex
	epoch uint64
	// current has the calls of epoch, and stale those of earlier epochs that have neither returned nor exceeded drainTimeout.
	current, stale map[*servedCall]bool
	// drained is nil while stale is empty, and is closed when stale becomes empty.
	drained chan struct{}
}

type servedCall struct{ cancel context.CancelCauseFunc }

// startCall waits for the calls of earlier epochs. It returns a context that a later epoch cancels with errStaleEpoch.
// finish must be called once the call has released its memory, and after an error too.
func (t *callTable) startCall(ctx context.Context, epoch uint64, getDiskWait func() time.Duration) (_ context.Context, finish func(), _ error) {
	call := new(servedCall)
	ctx, call.cancel = context.WithCancelCause(ctx)
	if drained := t.addCall(call, epoch); drained != nil {
		t.waitUntilDrained(ctx, drained, getDiskWait)
	}
	return ctx, func() { t.removeCall(call) }, cmp.Or(checkEpoch(ctx), ctx.Err())
}

// waitUntilDrained accepts a nil getDiskWait.
func (t *callTable) waitUntilDrained(ctx context.Context, drained <-chan struct{}, getDiskWait func() time.Duration) {
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline) && (getDiskWait == nil || getDiskWait() < maxDrainDiskWait); {
		select {
		case <-drained:
			return
		case <-ctx.Done():
			return
		case <-time.After(maxDrainDiskWait):
		}
	}
	t.removeStaleCalls(drained)
}

// checkEpoch returns errStaleEpoch if a later epoch has canceled ctx.
func checkEpoch(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), errStaleEpoch) {
		return errStaleEpoch
	}
	return nil
}

// addCall returns the channel that call must wait for, or nil.
func (t *callTable) addCall(call *servedCall, epoch uint64) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if epoch < t.epoch {
		call.cancel(errStaleEpoch)
		return nil
	}
	if t.current == nil {
		t.current, t.stale = map[*servedCall]bool{}, map[*servedCall]bool{}
	}
	if epoch > t.epoch {
		for earlier := range t.current {
			earlier.cancel(errStaleEpoch)
			t.stale[earlier] = true
		}
		clear(t.current)
	}
	t.epoch, t.current[call] = epoch, true
	if len(t.stale) > 0 && t.drained == nil {
		t.drained = make(chan struct{})
	}
	return t.drained
}

func (t *callTable) removeCall(call *servedCall) {
	call.cancel(nil)
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.current, call)
	delete(t.stale, call)
	t.maybeCloseDrainedLocked()
}

// removeStaleCalls ends every wait for drained, unless that has ended.
func (t *callTable) removeStaleCalls(drained <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.drained == drained {
		clear(t.stale)
		t.maybeCloseDrainedLocked()
	}
}

func (t *callTable) maybeCloseDrainedLocked() {
	if len(t.stale) == 0 && t.drained != nil {
		close(t.drained)
		t.drained = nil
	}
}
