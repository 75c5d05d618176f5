package memory

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// maxWait ends a wait that no single node can recognize as a deadlock: two queries that each hold memory on
	// one node and wait on another.
	maxWait = 10 * time.Second
	// A plan may count on 1/shareDivisor of the free memory of its class, which leaves room for those that start with it.
	shareDivisor = 4
)

// Reservation is the memory of one piece of work. It is safe for concurrent use.
type Reservation struct {
	pool    *pool
	purpose string
	owner   *owner

	// The mutex of the pool guards these fields.
	byteCount int64
	// retainedBytes is the argument of MarkRunning.
	retainedBytes int64
	// waitCount is the number of waiters that have r as their caller.
	waitCount int
}

// NewReservation returns an empty Reservation. purpose is the subject of its error messages, such as "the batch".
func (b *Budget) NewReservation(class Class, purpose string) *Reservation {
	if b == nil {
		return nil
	}
	return &Reservation{pool: &b.pools[class], purpose: purpose, owner: new(owner)}
}

// Grow adds byteCount bytes, and waits for them if other work holds them. It fails at once with errcode.TooLarge if
// r and its siblings can never be that large, and with errcode.Overloaded if the wait is too long or would deadlock.
// After an error the reservation is unchanged, and its owner must release it.
//
// The wait lends the core of ctx to others, so a mutex that the caller holds must be locked with cpu.Lock everywhere.
func (r *Reservation) Grow(ctx context.Context, byteCount int64) error {
	if r == nil {
		return nil
	}
	defer r.pool.budget.maybeResizeCache()
	// The second request evicts the job's caches that were still in use during the first.
	for isRetry := false; ; isRetry = true {
		mayWait, err := r.pool.request(r, byteCount)
		if !mayWait {
			return err
		}
		cpu.Block(ctx, func() { err = r.waitForBytes(ctx, byteCount) })
		if isRetry || errcode.Get(err) != errcode.TooLarge {
			return err
		}
		r.owner.maybeEvict()
	}
}

func (r *Reservation) waitForBytes(ctx context.Context, byteCount int64) error {
	p := r.pool
	w := &waiter{reservation: r, caller: r, byteCount: byteCount, outcome: make(chan error, 1)}
	if caller := getOutermostSibling(ctx); caller != nil && caller.owner == r.owner {
		w.caller = caller
	}
	func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.enqueueLocked(w)
	}()
	select {
	case err := <-w.outcome:
		return err
	case <-ctx.Done():
	case <-time.After(maxWait):
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.newOverloadedErrorLocked(r, byteCount)
	if ctx.Err() != nil {
		err = fmt.Errorf("%w while waiting for memory: %s", ctx.Err(), err.Error())
	}
	p.removeLocked(w, err)
	p.serveWaitersLocked()
	return <-w.outcome
}

// TryGrow is Grow without waiting. It fails with errcode.TooLarge if r and its siblings leave too little, and
// with errcode.Overloaded only if other jobs do.
func (r *Reservation) TryGrow(byteCount int64) error {
	if r == nil {
		return nil
	}
	defer r.pool.budget.maybeResizeCache()
	mayWait, err := r.pool.request(r, byteCount)
	if mayWait && errcode.Get(err) == errcode.TooLarge {
		r.owner.maybeEvict()
		_, err = r.pool.request(r, byteCount)
	}
	return err
}

// MaybeGrow adds byteCount bytes for something that the work can do without, such as a table that is kept for the
// next round. It succeeds only while half of the class stays free, so such memory never keeps other work from starting.
func (r *Reservation) MaybeGrow(byteCount int64) bool {
	if r == nil {
		return true
	}
	p := r.pool
	defer p.budget.maybeResizeCache()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiters) > 0 || p.usedBytes+byteCount > p.limitBytes/2 {
		return false
	}
	_, err := p.requestLocked(r, byteCount)
	return err == nil
}

// Charge adds byteCount bytes that are allocated already, even beyond the limit of the class. Other work then waits for them.
func (r *Reservation) Charge(byteCount int64) {
	if r == nil {
		return
	}
	defer r.pool.budget.maybeResizeCache()
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.pool.addLocked(r, byteCount)
}

// Shrink returns byteCount bytes, or all that are reserved if that is less.
func (r *Reservation) Shrink(byteCount int64) {
	if r == nil {
		return
	}
	p := r.pool
	defer p.budget.maybeResizeCache()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addLocked(r, -min(byteCount, r.byteCount))
	p.serveWaitersLocked()
}

// Release returns all bytes. It may be called repeatedly, and the reservation may grow again.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	r.Shrink(math.MaxInt64)
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	r.unmarkRunningLocked()
}

// GetBytes returns the size of the reservation.
func (r *Reservation) GetBytes() int64 {
	if r == nil {
		return 0
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	return r.byteCount
}

// GetMaxBytes returns the size above which the reservation fails with errcode.TooLarge.
func (r *Reservation) GetMaxBytes() int64 {
	if r == nil {
		return unlimitedBytes
	}
	return r.pool.getLargeLimit()
}

// GetShareBytes returns how many more bytes work should plan with, if it can choose the size of its tables or slices.
// The result is advice, and reserves nothing.
func (r *Reservation) GetShareBytes() int64 {
	if r == nil {
		return unlimitedBytes / shareDivisor
	}
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.limitBytes/smallDivisor, (p.getLargeLimit()-p.usedBytes)/shareDivisor)
}

// GetRetainableBytes returns how many more bytes a job should keep between its rounds, if it can choose. The pool does not see a wait for
// a lock or for another node, so jobs that filled the class would block the rounds that they wait for, until maxWait. The result is half
// of what other jobs leave of half the class, and at least the size of a small reservation. It is advice, and reserves nothing.
func (r *Reservation) GetRetainableBytes() int64 {
	if r == nil {
		return unlimitedBytes / shareDivisor
	}
	p := r.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	otherBytes := p.usedBytes - r.owner.byteCount
	return max(p.limitBytes/smallDivisor, (p.limitBytes/2-otherBytes)/2)
}

type contextKey struct{}

// contextValue has the reservation of a context, and the first one of the same job that it or a parent context received.
type contextValue struct{ current, outermost *Reservation }

// WithReservation returns a context that carries r to the code that allocates on its behalf.
func WithReservation(ctx context.Context, r *Reservation) context.Context {
	outermost := getOutermostSibling(ctx)
	if r == nil || outermost == nil || outermost.owner != r.owner {
		outermost = r
	}
	return context.WithValue(ctx, contextKey{}, contextValue{r, outermost})
}

// GetReservation returns the reservation of ctx, or nil.
func GetReservation(ctx context.Context) *Reservation {
	stored, _ := ctx.Value(contextKey{}).(contextValue)
	return stored.current
}

func getOutermostSibling(ctx context.Context) *Reservation {
	stored, _ := ctx.Value(contextKey{}).(contextValue)
	return stored.outermost
}
