package memory

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// A reservation of at most 1/smallDivisor of the limit is small. It passes the queue, and only small
	// reservations may use the last 1/headroomDivisor, so that a cheap query finds memory beside heavy ones.
	smallDivisor    = 64
	headroomDivisor = 8
)

// pool is the share of one Class.
type pool struct {
	budget     *Budget
	class      Class
	limitBytes int64
	// evictCaches is nil unless Budget.SetCacheEvictor has been called.
	evictCaches atomic.Pointer[func(jobBytes int64)]

	// mu also guards the fields of the pool's reservations.
	mu        sync.Mutex
	usedBytes int64 // 0 <= usedBytes <= limitBytes, apart from Reservation.Charge
	// consumerBytes is the part of usedBytes that consumers hold.
	consumerBytes int64
	// waiters is ordered by the age of their owners, oldest first.
	waiters []*waiter
	// lastSequence is the sequence of the youngest owner.
	lastSequence uint64
}

// waiter is one blocked call of Grow.
type waiter struct {
	reservation *Reservation
	// caller is the reservation of the work that waits. It is reservation or a sibling.
	caller    *Reservation
	byteCount int64
	// outcome receives one value, when the waiter leaves the queue.
	outcome chan error
}

func (p *pool) getLargeLimit() int64 { return p.limitBytes - p.limitBytes/headroomDivisor }

// getJobLimitLocked returns the most memory that job can get by waiting.
func (p *pool) getJobLimitLocked(job *owner) int64 {
	if job.isProducer {
		return max(p.getLargeLimit()-p.consumerBytes, 0)
	}
	return p.getLargeLimit()
}

func (p *pool) addLocked(r *Reservation, byteCount int64) {
	r.addLocked(byteCount)
	p.usedBytes += byteCount
	p.budget.reservedBytes.Add(byteCount)
}

// maybeGrantLocked grows r if byteCount fits. isQueued says that an older request is waiting, which only a small one passes.
func (p *pool) maybeGrantLocked(r *Reservation, byteCount int64, isQueued bool) bool {
	isSmall := r.byteCount+byteCount <= p.limitBytes/smallDivisor
	fits := isSmall && p.usedBytes+byteCount <= p.limitBytes || !isQueued && p.usedBytes+byteCount <= p.getLargeLimit()
	if fits {
		p.addLocked(r, byteCount)
	}
	return fits
}

// request is requestLocked, but first evicts the optional memory of the class if that is in the way.
func (p *pool) request(r *Reservation, byteCount int64) (mayWait bool, err error) {
	var jobBytes int64
	func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		jobBytes = r.owner.byteCount + byteCount
		mayWait, err = p.requestLocked(r, byteCount)
	}()
	evict := p.evictCaches.Load()
	if evict == nil || !mayWait {
		return mayWait, err
	}
	(*evict)(jobBytes)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requestLocked(r, byteCount)
}

// requestLocked grows r if it can do so at once. Otherwise it returns errcode.TooLarge or errcode.Overloaded,
// and whether the request could succeed once other reservations have shrunk.
func (p *pool) requestLocked(r *Reservation, byteCount int64) (mayWait bool, _ error) {
	if byteCount == 0 {
		return false, nil
	}
	if r.owner.sequence == 0 {
		p.lastSequence++
		r.owner.sequence = p.lastSequence
	}
	if err := p.checkSize(r, r.byteCount, byteCount); err != nil {
		return false, err
	}
	// A job that already holds memory passes the queue, since finishing is how it returns that memory.
	if p.maybeGrantLocked(r, byteCount, r.owner.byteCount == 0 && len(p.waiters) > 0) {
		return false, nil
	}
	return true, cmp.Or(p.checkSize(r, r.owner.byteCount, byteCount), p.newOverloadedErrorLocked(r, byteCount))
}

// checkSize returns errcode.TooLarge if the job of r cannot add byteCount to heldBytes, even alone.
func (p *pool) checkSize(r *Reservation, heldBytes, byteCount int64) error {
	limitBytes := p.getJobLimitLocked(r.owner)
	if byteCount <= limitBytes-heldBytes {
		return nil
	}
	return &LimitError{errcode.New(errcode.TooLarge, "%s needs at least %s of memory, but --memory %s allows %s for %s",
		r.purpose, Size(heldBytes+byteCount).Describe(), Size(p.budget.totalBytes).Describe(), Size(limitBytes).Describe(), p.class)}
}

// LimitError is the errcode.TooLarge of a reservation. Unlike that of a limit on the request itself, it describes the node.
type LimitError struct{ error }

func (e *LimitError) Unwrap() error { return e.error }

func (p *pool) newOverloadedErrorLocked(r *Reservation, byteCount int64) error {
	return errcode.New(errcode.Overloaded, "%s needs %s more memory, but %s of the %s that --memory %s allows for %s is in use",
		r.purpose, Size(byteCount).Describe(), Size(p.usedBytes).Describe(), Size(p.limitBytes).Describe(), Size(p.budget.totalBytes).Describe(), p.class)
}

func (p *pool) enqueueLocked(added *waiter) {
	added.caller.waitCount++
	p.waiters = append(p.waiters, added)
	slices.SortStableFunc(p.waiters, func(a, b *waiter) int { return cmp.Compare(a.caller.owner.sequence, b.caller.owner.sequence) })
	p.serveWaitersLocked()
}

func (w *waiter) finishLocked(err error) {
	w.caller.waitCount--
	w.outcome <- err
}

// removeLocked ends the wait of w with err, unless it has ended.
func (p *pool) removeLocked(w *waiter, err error) {
	if index := slices.Index(p.waiters, w); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		w.finishLocked(err)
	}
}

// serveWaitersLocked grants every request that fits, and then breaks a deadlock if there is one.
func (p *pool) serveWaitersLocked() {
	isQueued := false
	p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
		isGranted := p.maybeGrantLocked(w.reservation, w.byteCount, isQueued && w.caller.owner.byteCount == 0)
		if isGranted {
			w.finishLocked(nil)
		}
		isQueued = isQueued || !isGranted
		return isGranted
	})
	victim := p.findDeadlockVictimLocked()
	if victim == nil {
		return
	}
	r := victim.reservation
	err := cmp.Or(p.checkSize(r, r.owner.countBlockedBytesLocked(), victim.byteCount), p.newOverloadedErrorLocked(r, victim.byteCount))
	// The victim's work releases its memory only after all of its goroutines have returned.
	for _, w := range slices.Clone(p.waiters) {
		if w.caller == victim.caller {
			p.removeLocked(w, err)
		}
	}
}

// findDeadlockVictimLocked returns the youngest waiter whose job holds memory, if no such waiter could continue even
// after all running work has finished. Its failure releases memory, so the oldest job always completes if it can fit.
func (p *pool) findDeadlockVictimLocked() *waiter {
	var youngest *waiter
	var blockedBytes int64
	canContinue := func(w *waiter) bool {
		return w.caller.owner.byteCount > 0 && blockedBytes+w.byteCount <= p.getJobLimitLocked(w.caller.owner)
	}
	for _, w := range p.waiters {
		if w.caller.owner.byteCount == 0 {
			continue
		}
		if youngest == nil || youngest.caller.owner != w.caller.owner {
			blockedBytes += w.caller.owner.countBlockedBytesLocked()
		}
		youngest = w
	}
	if slices.ContainsFunc(p.waiters, canContinue) {
		return nil
	}
	return youngest
}
