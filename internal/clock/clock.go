// Package clock adds to package time the waits that honor a context.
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
