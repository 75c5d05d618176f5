package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/rpc"
)

// loseCommands runs change while one coordinator is stopped, wipes the others, and recovers from the first.
func (c *testCluster) loseCommands(change func()) {
	time.Sleep(2 * time.Second)
	c.stopCoordinator(c.coordinators[2])
	change()
	for _, coordinator := range c.coordinators[:2] {
		c.stopCoordinator(coordinator)
		coordinator.fs, coordinator.state = vfstest.NewMemory(), new(kvtest.Memory)
	}
	for _, coordinator := range c.coordinators {
		c.startCoordinator(coordinator)
	}
	time.Sleep(3 * time.Second)
	_, err := consensus.Recover(c.t.Context(), c.network.Listen("admin", new(rpc.Mux)), c.peers)
	require.NoError(c.t, err)
	time.Sleep(10 * time.Second)
}

func TestRecoveredCatalogFindsTheCopiesThatLostCommandsMoved(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		c.loseCommands(func() {
			for _, name := range []string{"w0", "w1"} {
				require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), name, true))
			}
			c.waitForHolders(extent, "w2", "w3")
		})
		c.waitUntil("the extent has two copies", func() bool { return c.getStatus().UnderReplicatedCount == 0 })
		for _, id := range c.acquireView(c.coordinators[0], 0).Manifest.Extents[0].Replicas {
			require.Contains(c.t, c.listHolders(extent, 1), c.workers[id].name)
		}
	})
}

func TestAfterARecoveryWorkersDeletePurgedExtentsAndKeepLostOnes(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		worker := c.workers[0]
		purged, lost := worker.writeExtent().Extent, []*catalog.OpenReply{worker.openExtent(catalog.ExtentOptions{})}
		c.loseCommands(func() {
			worker.appendBatch(lost[0], 0, catalog.BatchSummary{RecordCount: 1})
			lost = append(lost, worker.writeExtent())
		})
		require.NoError(c.t, worker.stop())
		c.update(func() { delete(c.retained, purged) })
		require.NoError(c.t, c.coordinators[0].DropTable(c.t.Context(), testTable, false))
		_, err := c.coordinators[0].PurgeTable(c.t.Context(), testTable, true)
		require.NoError(c.t, err)
		c.waitForHolders(purged, "w0")

		worker.start()
		c.waitForHolders(purged)
		for _, opened := range lost {
			require.Equal(c.t, []string{"w0", "w1"}, c.listHolders(opened.Extent, 1))
		}
	})
}

func TestRolledBackCoordinatorsFindTheCopiesThatMovedSince(t *testing.T) {
	for _, startOrder := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}} {
		runCluster(t, 1, 4, func(c *testCluster) {
			extent := c.workers[0].writeExtent().Extent
			time.Sleep(2 * time.Second)
			var disks []*vfstest.Memory
			var states []*kvtest.Memory
			for _, coordinator := range c.coordinators {
				c.stopCoordinator(coordinator)
				disks, states = append(disks, coordinator.fs.Clone()), append(states, coordinator.state.Clone())
				c.startCoordinator(coordinator)
			}
			for _, name := range []string{"w0", "w1"} {
				require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), name, true))
			}
			c.waitForHolders(extent, "w2", "w3")
			for _, worker := range c.workers {
				require.NoError(c.t, worker.stop())
			}
			for index, coordinator := range c.coordinators {
				c.stopCoordinator(coordinator)
				coordinator.fs, coordinator.state = disks[index], states[index]
			}
			for _, coordinator := range c.coordinators {
				c.startCoordinator(coordinator)
			}
			for _, index := range startOrder {
				c.workers[index].start()
				time.Sleep(200 * time.Millisecond)
			}
			c.waitForHolders(extent, "w0", "w1")
		})
	}
}
