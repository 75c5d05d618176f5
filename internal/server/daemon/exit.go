package daemon

import (
	"context"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// exitTimeout includes shutdownTimeout, and is below the TimeoutStopSec of the systemd units.
const exitTimeout = shutdownTimeout + 10*time.Second

// runWithExitTimeout returns the result of runNode, or an error if it still runs exitTimeout after ctx has ended. A system call
// on a hung disk cannot be canceled, so the caller must then exit the process, which is as safe as a crash.
func runWithExitTimeout(ctx context.Context, runNode func() error) error {
	result := make(chan error, 1)
	panics.Go(panics.Exit, func() { result <- runNode() })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(exitTimeout):
		return fmt.Errorf("shutdown has not finished within %s, so the disk may be hung; its cause was: %s", exitTimeout, context.Cause(ctx).Error())
	}
}
