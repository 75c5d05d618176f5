package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

func TestFollowerWithStalledDiskIsNotReady(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, followers := c.waitForLeader()
		stalled, resumed := followers[0], make(chan struct{})
		stalled.disk.fs.SetFaultHook(func(vfstest.Operation, string) error {
			<-resumed
			return nil
		})
		c.commitCommands(1)
		barrierErr := stalled.node.WaitForBarrier(c.t.Context())
		status := stalled.node.GetStatus()
		close(resumed)
		require.Error(c.t, barrierErr)
		require.Equal(c.t, Recovering, status.Role)
		require.NotZero(c.t, status.DiskFaultTime)
		require.Zero(c.t, status.Leader)

		c.checkConvergence()
		require.Equal(c.t, Follower, stalled.node.GetStatus().Role)
	})
}
