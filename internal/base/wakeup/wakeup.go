// Package wakeup tells a background goroutine that it may have work.
package wakeup

import "context"

// Signal is a channel on which one goroutine waits. Notifications that arrive while it is
// busy merge into one, so after each receive it must check all of its state.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify completes the current or the next receive. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait waits for a notification, and reports whether ctx is still live.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
