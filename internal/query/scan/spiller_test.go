package scan_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/scan"
)

func TestSpeculativeJobGetsTheSpillerLockOnlyAfterItsPromotion(t *testing.T) {
	spiller, job, callCount := scan.NewSpiller(nil), cpu.NewScheduler(1).NewSpeculativeJob(), 0
	runExclusively := func(ctx context.Context) error {
		return spiller.RunExclusively(ctx, func() error {
			callCount++
			return nil
		})
	}
	require.Equal(t, errcode.Overloaded, errcode.Get(job.Run(t.Context(), runExclusively)))
	require.Zero(t, callCount)
	job.Promote()
	require.NoError(t, job.Run(t.Context(), runExclusively))
	require.Equal(t, 1, callCount)
}
