package memory

import (
	"context"
	"fmt"
	"time"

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

	// The mutex of the pool guards these fields.
	byteCount int64
	sequence  uint64
}

// NewReservation returns an empty Reservation. purpose is the subject of its error messages, such as "the batch".
func (b *Budget) NewReservation(class Class, purpose string) *Reservation {
	if b == nil {
		return nil
	}
	return &Reservation{pool: &b.pools[class], purpose: purpose}
}

// NewSibling returns an empty Reservation of the same class, for memory that outlives r.
func (r *Reservation) NewSibling(purpose string) *Reservation {
	if r == nil {
		return nil
	}
	return &Reservation{pool: r.pool, purpose: purpose}
}

// Split moves byteCount bytes, or all if r has fewer, to a new Reservation. It cannot fail, unlike releasing and reserving them.
func (r *Reservation) Split(byteCount int64) *Reservation {
	if r == nil {
		return nil
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	part := &Reservation{pool: r.pool, purpose: r.purpose, byteCount: min(byteCount, r.byteCount), sequence: r.sequence}
	r.byteCount -= part.byteCount
	return part
}

// Grow adds byteCount bytes, and waits for them if other work holds them. It fails at once with errcode.TooLarge if the
// reservation can never be that large, and with errcode.Overloaded if the wait is too long or would deadlock.
// After an error the reservation is unchanged, and its owner must release it.
func (r *Reservation) Grow(ctx context.Context, byteCount int64) error {
	if r == nil {
		return nil
	}
	p := r.pool
	defer p.budget.maybeResizeCache()
	if err := p.request(r, byteCount); errcode.Get(err) != errcode.Overloaded {
		return err
	}
	p.mu.Lock()
	w := p.enqueueLocked(r, byteCount)
	p.mu.Unlock()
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

// TryGrow is Grow without waiting: it fails with errcode.Overloaded instead.
func (r *Reservation) TryGrow(byteCount int64) error {
	if r == nil {
		return nil
	}
	defer r.pool.budget.maybeResizeCache()
	return r.pool.request(r, byteCount)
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
	return len(p.waiters) == 0 && p.usedBytes+byteCount <= p.limitBytes/2 && p.requestLocked(r, byteCount) == nil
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
func (r *Reservation) Release() { r.Shrink(r.GetBytes()) }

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

type contextKey struct{}

// WithReservation returns a context that carries r to the code that allocates on its behalf.
func WithReservation(ctx context.Context, r *Reservation) context.Context {
	return context.WithValue(ctx, contextKey{}, r)
}

// GetReservation returns the reservation of ctx, or nil.
func GetReservation(ctx context.Context) *Reservation {
	r, _ := ctx.Value(contextKey{}).(*Reservation)
	return r
}
