package leader

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
)

func TestLongRunningCallLeavesAPausedLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.callLeader(t, 0)
		c.network.Pause("c2")
		time.AfterFunc(time.Second, func() { c.leader.Store(&rpc.Peer{Name: "c1"}) })
		ctx, cancel := context.WithTimeout(t.Context(), 3*maxAttemptTimeout)
		defer cancel()
		name, err := nameProcedure.CallLongRunning(ctx, c.client, new(2*maxAttemptTimeout))
		require.NoError(t, err)
		require.Equal(t, "c1", *name)
	})
}
