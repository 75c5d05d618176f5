package driver

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// exchangeLock admits one exchange at a time, which bounds the memory of relays and verifiers.
type exchangeLock struct {
	semaphore *semaphore.Weighted
	// acquired is closed while the lock is held.
	acquired atomic.Pointer[chan struct{}]
}

func newExchangeLock() *exchangeLock {
	lock := &exchangeLock{semaphore: semaphore.NewWeighted(1)}
	lock.acquired.Store(new(make(chan struct{})))
	return lock
}

func (l *exchangeLock) acquire(ctx context.Context) error {
	err := l.semaphore.Acquire(ctx, 1)
	if err == nil {
		close(*l.acquired.Load())
	}
	return err
}

func (l *exchangeLock) release() {
	l.acquired.Store(new(make(chan struct{})))
	l.semaphore.Release(1)
}

func (l *exchangeLock) waitUntilHeld(ctx context.Context) error {
	select {
	case <-*l.acquired.Load():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
