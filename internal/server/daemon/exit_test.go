package daemon

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestExitTimeoutEndsOnlyABlockedShutdown(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Hour, errors.New("evicted"))
		defer cancel()
		require.ErrorIs(t, runWithExitTimeout(ctx, func() error {
			<-ctx.Done()
			time.Sleep(shutdownTimeout)
			return io.EOF
		}), io.EOF)

		diskResult := make(chan error)
		defer close(diskResult)
		require.ErrorContains(t, runWithExitTimeout(ctx, func() error { return <-diskResult }), "evicted")
	})
}
