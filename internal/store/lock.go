package store

import (
	"context"
	"errors"
)

var errLockBusy = errors.New("lock is busy")

// lock is a mutex that may be held across I/O, and whose waiters can honor a context.
type lock chan struct{}

func newLock() lock { return make(lock, 1) }

func (l lock) acquire() { l <- struct{}{} }

func (l lock) release() { <-l }

func (l lock) runLocked(ctx context.Context, run func() error) error {
	select {
	case l <- struct{}{}:
		defer l.release()
		return run()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tryRunLocked returns errLockBusy instead of waiting.
func (l lock) tryRunLocked(run func() error) error {
	select {
	case l <- struct{}{}:
		defer l.release()
		return run()
	default:
		return errLockBusy
	}
}
