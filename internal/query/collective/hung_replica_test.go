package collective

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestLaterRoundsAvoidAHungReplicaWhosePartnersAreSuspects(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const hungIndex, roundCount = 1, 10
		c := newTestCluster(t, 1, 3)
		root := c.startHookedQuery(func(ctx context.Context, workerIndex int) error {
			if workerIndex == hungIndex {
				return clock.Sleep(ctx, never)
			}
			return nil
		})
		root.recordFailures([]snapshot.WorkerID{0, 2}, nil, 0)
		hedgedRoundCount := 0
		for range roundCount {
			_, stats, err := root.Reduce(t.Context(), c.parts, []byte{0}, false)
			require.NoError(t, err)
			if stats.HedgeCount > 0 {
				hedgedRoundCount++
			}
		}
		require.LessOrEqual(t, hedgedRoundCount, 2, "rounds that waited for a hedge, of %d", roundCount)
	})
}
