package service

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/test/simcluster"
)

// loseCommands runs change while one coordinator is stopped, wipes the others, and recovers from the first.
func (c *testCluster) loseCommands(change func()) {
	time.Sleep(2 * time.Second)
	c.stopCoordinator(c.coordinators[2])
	change()
	for _, coordinator := range c.coordinators[:2] {
		c.stopCoordinator(coordinator)
		c.CoordinatorDisks[coordinator.index] = simcluster.NewCoordinatorDisk()
	}
	for _, coordinator := range c.coordinators {
		c.startCoordinator(coordinator)
	}
	time.Sleep(3 * time.Second)
	_, err := consensus.Recover(c.t.Context(), c.Network.Listen("admin", new(rpc.Mux)), c.Members)
	require.NoError(c.t, err)
	time.Sleep(10 * time.Second)
}

// rollBackCoordinators runs change, and then restarts all coordinators on copies of their directories from before it.
func (c *testCluster) rollBackCoordinators(change func()) {
	time.Sleep(2 * time.Second)
	var disks []simcluster.CoordinatorDisk
	for _, coordinator := range c.coordinators {
		c.stopCoordinator(coordinator)
		disks = append(disks, c.CoordinatorDisks[coordinator.index].Clone())
		c.startCoordinator(coordinator)
	}
	change()
	for index, coordinator := range c.coordinators {
		c.stopCoordinator(coordinator)
		c.CoordinatorDisks[index] = disks[index]
	}
	for _, coordinator := range c.coordinators {
		c.startCoordinator(coordinator)
	}
}

// drainFirstWorkers moves extent from the first two of four workers to the others.
func (c *testCluster) drainFirstWorkers(extent snapshot.ExtentID) {
	for _, name := range []string{"w0", "w1"} {
		require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), name, true))
	}
	c.waitForHolders(extent, "w2", "w3")
}

// requireListedCopies waits for the repair of extent, the only one, and requires that the workers in its manifest hold it.
func (c *testCluster) requireListedCopies(extent snapshot.ExtentID) {
	c.waitUntil("the extent has two copies", func() bool { return c.getStatus().UnderReplicatedCount == 0 })
	for _, id := range c.acquireView(c.coordinators[0], 0).Manifest.Extents[0].Replicas {
		require.Contains(c.t, c.listHolders(extent, 1), c.workers[id].name)
	}
}

func TestRecoveredCatalogFindsTheCopiesThatLostCommandsMoved(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		c.loseCommands(func() { c.drainFirstWorkers(extent) })
		c.requireListedCopies(extent)
	})
}

func TestAfterARecoveryWorkersDeletePurgedExtentsAndKeepLostOnes(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		worker := c.workers[0]
		purged, skipped := worker.writeExtent().Extent, worker.openExtent(catalog.ExtentOptions{})
		kept, err := c.coordinators[0].CreateTable(c.t.Context(), "kept", []schema.Column{{Name: "ts", Type: value.Timestamp}}, schema.Layout{}, false)
		require.NoError(c.t, err)
		c.table = kept.Schema.ID
		lost := []*catalog.OpenReply{worker.openExtent(catalog.ExtentOptions{})}
		c.loseCommands(func() {
			worker.appendBatch(skipped, 0, catalog.BatchSummary{RecordCount: 1})
			worker.appendBatch(lost[0], 0, catalog.BatchSummary{RecordCount: 1})
			lost = append(lost, worker.writeExtent())
		})
		require.NoError(c.t, worker.stop())
		c.update(func() { delete(c.retained, purged) })
		require.NoError(c.t, c.coordinators[0].DropTable(c.t.Context(), testTable, false))
		require.Equal(c.t, []string{"w0", "w1"}, c.listHolders(skipped.Extent, 1))
		c.update(func() { delete(c.retained, skipped.Extent) })
		_, err = c.coordinators[0].PurgeTable(c.t.Context(), testTable, true)
		require.NoError(c.t, err)
		c.waitForHolders(purged, "w0")

		worker.start()
		c.waitForHolders(purged)
		c.waitForHolders(skipped.Extent)
		for _, opened := range lost {
			require.Equal(c.t, []string{"w0", "w1"}, c.listHolders(opened.Extent, 1))
		}
	})
}

func TestRolledBackCoordinatorsFindTheCopiesThatMovedSince(t *testing.T) {
	for _, startOrder := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}} {
		runCluster(t, 1, 4, func(c *testCluster) {
			extent := c.workers[0].writeExtent().Extent
			c.rollBackCoordinators(func() {
				c.drainFirstWorkers(extent)
				for _, worker := range c.workers {
					require.NoError(c.t, worker.stop())
				}
			})
			for _, index := range startOrder {
				c.workers[index].start()
				time.Sleep(200 * time.Millisecond)
			}
			c.waitForHolders(extent, "w0", "w1")
		})
	}
}

func TestRolledBackCoordinatorsKeepMovedCopiesWhileFormerHoldersRun(t *testing.T) {
	// A negative delay means that the new holders keep running too.
	for _, restartDelay := range []time.Duration{-1, 0, 3 * time.Second, 20 * time.Second} {
		for _, isSealed := range []bool{true, false} {
			t.Run(fmt.Sprintf("delay=%v,sealed=%t", restartDelay, isSealed), func(t *testing.T) {
				runCluster(t, 1, 4, func(c *testCluster) {
					extent := c.workers[0].writeExtent().Extent
					if isSealed {
						_, err := c.workers[0].session.SealExtent(c.t.Context(), extent)
						require.NoError(c.t, err)
					}
					c.rollBackCoordinators(func() {
						c.drainFirstWorkers(extent)
						time.Sleep(10 * time.Second)
					})
					if restartDelay >= 0 {
						time.Sleep(restartDelay)
						for _, worker := range c.workers[2:] {
							require.NoError(c.t, worker.stop())
							worker.start()
						}
					}
					time.Sleep(20 * time.Second)
					require.Len(c.t, c.listHolders(extent, 1), 2)
					c.requireListedCopies(extent)
				})
			})
		}
	}
}

func TestRunningWorkersKeepLostExtentsAfterARollback(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		var lost snapshot.ExtentID
		c.rollBackCoordinators(func() {
			lost = c.workers[0].writeExtent().Extent
			_, err := c.workers[0].session.SealExtent(c.t.Context(), lost)
			require.NoError(c.t, err)
			time.Sleep(2 * time.Second)
		})
		time.Sleep(10 * time.Second)
		// With a later extent, the registration does not reveal the lost one.
		c.workers[0].writeExtent()
		require.NoError(c.t, c.workers[0].stop())
		c.workers[0].start()
		time.Sleep(10 * time.Second)
		require.Equal(c.t, []string{"w0", "w1"}, c.listHolders(lost, 1))
	})
}

func TestRolledBackCoordinatorsLearnAgainThatCopiesAreVerified(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		worker, extent := c.workers[0], c.workers[0].writeExtent().Extent
		require.NoError(c.t, worker.stop())
		worker.unverifiedEnd = extent + 1
		worker.start()
		c.rollBackCoordinators(func() {
			worker.session.ReportVerification(0)
			_, err := worker.session.SealExtent(c.t.Context(), worker.writeExtent().Extent)
			require.NoError(c.t, err)
			time.Sleep(2 * time.Second)
		})
		c.waitUntil("the extent has two verified copies", func() bool { return c.getStatus().UnderReplicatedCount == 0 })
	})
}

func TestLargeDrainNeverAssignsTheRemovedCopiesAgain(t *testing.T) {
	const extentCount = 300 // One command then removes more copies than a worker's list of changes holds.
	runCluster(t, 1, 3, func(c *testCluster) {
		drained, holders := c.workers[2], c.workers[:2]
		for range extentCount {
			_, err := drained.session.SealExtent(c.t.Context(), drained.writeExtent().Extent)
			require.NoError(c.t, err)
		}
		// No copy is removed until the holders have verified theirs. Their heartbeats precede that of the drained worker.
		for _, worker := range c.workers {
			require.NoError(c.t, worker.stop())
			worker.unverifiedEnd = math.MaxUint64
			worker.start()
			time.Sleep(50 * time.Millisecond)
		}
		require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), drained.name, true))
		for _, worker := range holders {
			c.waitUntil("the holder has fetched its copies", func() bool { return len(worker.ListExtents()) == extentCount })
		}
		for _, worker := range c.workers {
			worker.session.ReportVerification(0)
		}
		assignedCount := extentCount
		c.waitUntil("the drained worker has deleted its copies", func() bool {
			currentCount := c.getStatus().Workers[2].ExtentCount
			require.LessOrEqual(c.t, currentCount, assignedCount)
			assignedCount = currentCount
			return len(drained.ListExtents()) == 0
		})
	})
}
