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
	evictCaches atomic.Pointer[func()]

	// mu also guards the fields of the pool's reservations.
	mu        sync.Mutex
	usedBytes int64 // 0 <= usedBytes <= limitBytes
	// waiters is ordered by the age of their reservations, oldest first.
	waiters []*waiter
	// lastSequence numbers the reservations in the order of their first request.
	lastSequence uint64
}

// waiter is one blocked call of Grow.
type waiter struct {
	reservation *Reservation
	byteCount   int64
	// outcome receives one value, when the waiter leaves the queue.
	outcome chan error
}

func (p *pool) getLargeLimit() int64 { return p.limitBytes - p.limitBytes/headroomDivisor }

func (p *pool) addLocked(r *Reservation, byteCount int64) {
	r.byteCount += byteCount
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
func (p *pool) request(r *Reservation, byteCount int64) error {
	p.mu.Lock()
	err := p.requestLocked(r, byteCount)
	p.mu.Unlock()
	evict := p.evictCaches.Load()
	if evict == nil || errcode.Get(err) != errcode.Overloaded {
		return err
	}
	(*evict)()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requestLocked(r, byteCount)
}

// requestLocked grows r if it can do so at once. Otherwise it returns errcode.TooLarge or errcode.Overloaded.
func (p *pool) requestLocked(r *Reservation, byteCount int64) error {
	if byteCount == 0 {
		return nil
	}
	if r.sequence == 0 {
		p.lastSequence++
		r.sequence = p.lastSequence
	}
	if byteCount > p.getLargeLimit()-r.byteCount {
		return errcode.New(errcode.TooLarge, "%s needs at least %s of memory, but --memory %s allows %s for %s",
			r.purpose, Size(r.byteCount+byteCount).Describe(), Size(p.budget.totalBytes).Describe(), Size(p.getLargeLimit()).Describe(), p.class)
	}
	// A reservation that already holds memory passes the queue, since finishing is how it returns that memory.
	if !p.maybeGrantLocked(r, byteCount, r.byteCount == 0 && len(p.waiters) > 0) {
		return p.newOverloadedErrorLocked(r, byteCount)
	}
	return nil
}

func (p *pool) newOverloadedErrorLocked(r *Reservation, byteCount int64) error {
	return errcode.New(errcode.Overloaded, "%s needs %s more memory, but %s of the %s that --memory %s allows for %s is in use",
		r.purpose, Size(byteCount).Describe(), Size(p.usedBytes).Describe(), Size(p.limitBytes).Describe(), Size(p.budget.totalBytes).Describe(), p.class)
}

func (p *pool) enqueueLocked(r *Reservation, byteCount int64) *waiter {
	added := &waiter{reservation: r, byteCount: byteCount, outcome: make(chan error, 1)}
	p.waiters = append(p.waiters, added)
	slices.SortStableFunc(p.waiters, func(a, b *waiter) int { return cmp.Compare(a.reservation.sequence, b.reservation.sequence) })
	p.serveWaitersLocked()
	return added
}

// removeLocked ends the wait of w with err, unless it has ended.
func (p *pool) removeLocked(w *waiter, err error) {
	if index := slices.Index(p.waiters, w); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		w.outcome <- err
	}
}

// serveWaitersLocked grants every request that fits, and then breaks a deadlock if there is one.
func (p *pool) serveWaitersLocked() {
	isQueued := false
	p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
		isGranted := p.maybeGrantLocked(w.reservation, w.byteCount, isQueued && w.reservation.byteCount == 0)
		if isGranted {
			w.outcome <- nil
		}
		isQueued = isQueued || !isGranted
		return isGranted
	})
	if victim := p.findDeadlockVictimLocked(); victim != nil {
		p.removeLocked(victim, p.newOverloadedErrorLocked(victim.reservation, victim.byteCount))
	}
}

// findDeadlockVictimLocked returns the youngest waiter that holds memory, if no such waiter could continue even
// after all running work has finished. Its failure releases memory, so the oldest work always completes.
func (p *pool) findDeadlockVictimLocked() *waiter {
	var youngest *waiter
	var blockedBytes int64
	smallestRequest := p.limitBytes
	for _, w := range p.waiters {
		if w.reservation.byteCount == 0 {
			continue
		}
		if youngest == nil || youngest.reservation != w.reservation {
			blockedBytes += w.reservation.byteCount
		}
		youngest, smallestRequest = w, min(smallestRequest, w.byteCount)
	}
	if blockedBytes+smallestRequest <= p.getLargeLimit() {
		return nil
	}
	return youngest
}
