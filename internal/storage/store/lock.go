package store

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// lock is a mutex that may be held across I/O, and whose waiters can honor a context.
type lock struct{ permit *semaphore.Weighted }

func newLock() lock { return lock{semaphore.NewWeighted(1)} }

// Lock cannot fail, because its context never ends.
func (l lock) Lock() { _ = l.permit.Acquire(context.Background(), 1) }

func (l lock) tryLock() bool { return l.permit.TryAcquire(1) }

// Unlock implements sync.Locker.
func (l lock) Unlock() { l.permit.Release(1) }

func (l lock) runLocked(ctx context.Context, run func() error) error {
	if err := l.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.Unlock()
	return run()
}

// broadcast wakes any number of waiters. A waiter takes the channel before it checks its condition.
type broadcast struct {
	mu   sync.Mutex
	next chan struct{}
}

// getChannel returns a channel that the next notifyAll closes.
func (b *broadcast) getChannel() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *broadcast) notifyAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
