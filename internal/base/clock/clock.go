// Package clock adds to package time the waits that honor a context, and the timeouts of nested calls.
package clock

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the error of ctx as soon as it ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// maxReplyMargin is the most of its remaining time that a caller reserves for the callee's reply.
const maxReplyMargin = 100 * time.Millisecond

// GetCalleeTimeout returns the positive timeout of a call that is made on behalf of deadline.
// It expires first, so that the callee's account of the timeout still reaches the caller.
func GetCalleeTimeout(deadline time.Time) time.Duration {
	remaining := time.Until(deadline)
	return max(remaining-min(remaining/10, maxReplyMargin), 1)
}
