package service

import (
	"testing"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
)

// Its first control steps as a leader again would otherwise purge a table for a disk that was full long ago.
func TestDeposedLeaderDropsTheHeartbeatsOfItsTerm(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		c.update(func() {
			c.workers[0].health = catalog.Health{IsDiskFull: true, Disk: catalog.DiskSpace{FreeBytes: 10, TotalBytes: 1_000}}
		})
		leader := c.findCoordinator(consensus.Leader)
		c.waitUntil("the leader knows of the full disk", func() bool { return len(leader.liveness.listWorkersNeedingSpace()) > 0 })
		c.isolateLeader()
		c.waitUntil("it has dropped the heartbeat", func() bool { return len(leader.liveness.listWorkersNeedingSpace()) == 0 })
	})
}
