package dispatch_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestWarmupOfACachedQueryPausesByItsOwnDuration(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newCachingCluster(t, 1, 2)
		c.addDay(0, 0)
		request := c.newRequest("SELECT count(*), sum(size) FROM t")
		var standbyScanCount atomic.Int64
		c.startWorkerWithStore(1, slowStore{c.store, 5 * time.Second, &standbyScanCount})
		go c.dispatcher.RunWarmups(t.Context())
		refreshDashboard := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(2 * time.Second) {
				require.True(t, c.requireExactAnswer(request))
			}
		}
		c.requireExactAnswer(request)
		c.requireExactAnswer(request) // A result is kept from its second computation on.
		refreshDashboard(30 * time.Second)
		require.Positive(t, standbyScanCount.Swap(0))
		refreshDashboard(2 * time.Minute)
		require.Zero(t, standbyScanCount.Load())
	})
}
