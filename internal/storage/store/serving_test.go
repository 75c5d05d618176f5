package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// A verification or a repair would otherwise take the disk from a scan of a month after its first second.
func TestStoreIsServingQueriesThroughoutALongOne(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cores := cpu.NewScheduler(1)
		f := newDayFixture(t, withoutDayFile, func(config *store.Config) { config.Resources.Cores = cores })
		for index, job := range []*cpu.Job{cores.NewBackgroundJob(), cores.NewJob()} {
			require.NoError(t, job.Run(t.Context(), func(ctx context.Context) error {
				time.Sleep(5 * time.Second)
				require.Equal(t, index == 1, f.IsServingQueries())
				cpu.Block(ctx, func() { require.Equal(t, index == 1, f.IsServingQueries()) })
				return nil
			}))
		}
		time.Sleep(time.Second)
		require.False(t, f.IsServingQueries())
	})
}
