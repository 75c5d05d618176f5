package store

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
)

var errLockBusy = errors.New("lock is busy")

// lock is a mutex that may be held across I/O, and whose waiters can honor a context.
type lock struct{ permit *semaphore.Weighted }

func newLock() lock { return lock{semaphore.NewWeighted(1)} }

// acquire cannot fail, because its context never ends.
func (l lock) acquire() { _ = l.permit.Acquire(context.Background(), 1) }

func (l lock) release() { l.permit.Release(1) }

func (l lock) runLocked(ctx context.Context, run func() error) error {
	if err := l.permit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.release()
	return run()
}

// tryRunLocked returns errLockBusy instead of waiting.
func (l lock) tryRunLocked(run func() error) error {
	if !l.permit.TryAcquire(1) {
		return errLockBusy
	}
	defer l.release()
	return run()
}
