package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/server/auth"
)

func TestCheapStatementPassesSlowOnesOnTheCoordinator(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const slowCount, morselTime = 40, time.Millisecond
		share := &coreShare{cores: cpu.NewScheduler(1), jobCounts: map[string]int{}}
		var busyCount atomic.Int64
		runStatement := func(user auth.User, morselCount int) {
			assert.NoError(t, share.compute(t.Context(), user, func(ctx context.Context) error {
				subqueryContext, resume := cpu.Suspend(ctx)
				cpu.Block(subqueryContext, func() { time.Sleep(morselTime) })
				resume()
				return cpu.ForEach(ctx, morselCount, 1, func(int) error {
					assert.EqualValues(t, 1, busyCount.Add(1))
					time.Sleep(morselTime)
					busyCount.Add(-1)
					return nil
				})
			}))
		}
		var slowUser, otherUser auth.User
		slowUser.ID[0] = 1
		var statements sync.WaitGroup
		for range slowCount {
			statements.Go(func() { runStatement(slowUser, 100) })
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		runStatement(otherUser, 1)
		assert.Less(t, time.Since(startTime), 10*morselTime)
		statements.Wait()
		require.Empty(t, share.jobCounts)
	})
}
