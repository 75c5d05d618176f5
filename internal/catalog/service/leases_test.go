package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
)

func TestExportLeaseOutlastsARestartOfTheCoordinatorsButNotItsWorker(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		extent, leader := c.workers[0].writeExtent().Extent, c.findCoordinator(consensus.Leader)
		view := c.acquireView(leader, 0)
		leader.RenewExportLease(1, view.Snapshot.ID)
		view.Release()
		require.NoError(c.t, leader.DropTable(c.t.Context(), testTable, false))
		_, err := leader.PurgeTable(c.t.Context(), testTable, true)
		require.NoError(c.t, err)
		for _, coordinator := range c.coordinators {
			c.stopCoordinator(coordinator)
		}
		for _, coordinator := range c.coordinators {
			c.startCoordinator(coordinator)
		}
		leader = c.findCoordinator(consensus.Leader)
		time.Sleep(3 * time.Second) // A report of the worker is lost.
		leader.RenewExportLease(1, view.Snapshot.ID)
		time.Sleep(exportLeaseLifetime - time.Second)
		require.Len(c.t, c.listHolders(extent, 1), 2)
		c.update(func() { clear(c.retained) })
		c.waitForHolders(extent)
	})
}
