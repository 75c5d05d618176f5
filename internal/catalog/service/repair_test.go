package service

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/test/simcluster"
)

func TestCopyOfDeadWorkerIsReplacedAndTakenBack(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		require.NoError(c.t, c.workers[0].stop())
		for _, coordinator := range c.coordinators {
			require.Less(c.t, c.waitUntil("the worker is down", func() bool { return coordinator.GetRoster().Workers[0].Down }), 5*time.Second)
		}
		c.waitForHolders(extent, "w0", "w1", "w2")
		c.workers[0].start()
		c.waitForHolders(extent, "w0", "w1")
	})
}

func TestWipedWorkerDoesNotCostTheReplacementCopy(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		require.NoError(c.t, c.workers[0].stop())
		c.waitForHolders(extent, "w0", "w1", "w2")
		time.Sleep(time.Second)
		require.NoError(c.t, c.workers[1].stop())
		c.update(func() { clear(c.workers[0].batchCounts); clear(c.workers[1].batchCounts) })
		// The workers are up for a while before they can find out what they have lost.
		isolationEnd := time.Now().Add(10 * time.Second)
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == catalog.ReportCopiesProcedure.Method && time.Now().Before(isolationEnd)}
		})
		c.workers[0].start()
		c.workers[1].start()
		c.waitForHolders(extent, "w0", "w1")
	})
}

func TestDamagedCopyIsRepairedInPlace(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		opened := c.workers[0].writeExtent()
		c.update(func() { c.workers[1].batchCounts[opened.Extent] = 0 })
		c.workers[1].session.ReportDamage(opened.Extent)
		c.waitForHolders(opened.Extent, "w0", "w1")
		require.Equal(c.t, catalog.Sealed, c.workers[0].appendBatch(opened, 1, catalog.BatchSummary{}).Status)
		c.waitUntil("the repair is recorded", func() bool { return c.getStatus().UnderReplicatedCount == 0 })
	})
}

func TestStrayCopyIsDeletedAtStart(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		require.NoError(c.t, c.workers[2].stop())
		c.update(func() { c.workers[2].batchCounts[extent] = 1 })
		c.workers[2].start()
		c.waitForHolders(extent, "w0", "w1")
	})
}

func TestDrainAndRemoveWorker(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent, admin := c.workers[0].writeExtent().Extent, c.findCoordinator(consensus.Follower)
		require.Equal(c.t, errcode.Conflict, errcode.Get(admin.RemoveWorker(c.t.Context(), "w0")))
		require.NoError(c.t, admin.SetDraining(c.t.Context(), "w0", true))
		c.waitForHolders(c.workers[0].writeExtent().Extent, "w1", "w2")
		c.waitForHolders(extent, "w1", "w2")
		require.NoError(c.t, admin.RemoveWorker(c.t.Context(), "w0"))
		time.Sleep(5 * time.Second)
		require.Len(c.t, admin.ListWorkers(), 2)
		require.True(c.t, admin.GetRoster().Workers[0].Down)
	})
}

func TestFailedAndFullWorkersGetNoNewExtents(t *testing.T) {
	runCluster(t, 1, 5, func(c *testCluster) {
		first := c.workers[0].writeExtent()
		failed := first.Replicas[1]
		c.update(func() { c.workers[2].health.IsDiskFull = true })
		c.waitUntil("the disk is full", func() bool { return c.getStatus().Workers[2].IsDiskFull })
		replacement := c.workers[0].openExtent(catalog.ExtentOptions{Replaces: first.Extent, Avoid: []snapshot.WorkerID{failed.Worker}})
		require.Equal(c.t, catalog.Sealed, c.workers[0].appendBatch(first, 1, catalog.BatchSummary{}).Status)
		for _, opened := range []*catalog.OpenReply{replacement, c.workers[2].writeExtent(), c.workers[3].writeExtent()} {
			for _, replica := range opened.Replicas {
				require.NotContains(c.t, []snapshot.WorkerID{failed.Worker, 2}, replica.Worker)
			}
		}
	})
}

func TestHotWriterIsToldToStripe(t *testing.T) {
	runCluster(t, 1, 8, func(c *testCluster) {
		c.workers[1].writeExtent()
		reply := c.workers[0].appendBatch(c.workers[0].writeExtent(), 1, catalog.BatchSummary{RecordCount: 1e6})
		require.Equal(c.t, 6, reply.StripeCount)
	})
}

func TestRosterIgnoresStallOfAllWorkersAndLeaderFailover(t *testing.T) {
	runCluster(t, 1, 12, func(c *testCluster) {
		observer := c.findCoordinator(consensus.Follower)
		time.Sleep(2 * time.Second)
		before := observer.GetRoster()
		for _, worker := range c.workers {
			c.Network.Pause(worker.name)
		}
		time.Sleep(8 * time.Second)
		for _, worker := range c.workers {
			c.Network.Resume(worker.name)
		}
		c.stopCoordinator(c.findCoordinator(consensus.Leader))
		time.Sleep(20 * time.Second)
		require.Same(c.t, before, observer.GetRoster())
	})
}

// injectFault disturbs one node. It wipes a worker only if every extent has a copy elsewhere.
func (c *testCluster) injectFault(random *rand.Rand) {
	worker, coordinator := c.workers[random.IntN(len(c.workers))], c.coordinators[random.IntN(len(c.coordinators))]
	outage := time.Duration(random.IntN(12_000)) * time.Millisecond
	switch random.IntN(5) {
	case 0, 1:
		isWiped := random.IntN(2) == 0
		if isWiped {
			c.waitForTwoCopies()
		}
		require.NoError(c.t, worker.stop())
		if isWiped {
			c.update(func() { clear(worker.batchCounts) })
		}
		time.Sleep(outage)
		worker.start()
	case 2:
		c.stopCoordinator(coordinator)
		if random.IntN(2) == 0 {
			c.CoordinatorDisks[coordinator.index] = simcluster.NewCoordinatorDisk()
		}
		time.Sleep(outage / 4)
		c.startCoordinator(coordinator)
		c.acquireView(coordinator, 0).Release()
	case 3:
		name := []string{worker.name, coordinator.name}[random.IntN(2)]
		c.Network.Pause(name)
		time.Sleep(outage)
		c.Network.Resume(name)
	case 4:
		require.NoError(c.t, coordinator.SetDraining(c.t.Context(), worker.name, true))
		time.Sleep(outage)
		require.NoError(c.t, coordinator.SetDraining(c.t.Context(), worker.name, false))
	}
}

func (c *testCluster) waitForTwoCopies() {
	for _, extent := range c.acquireView(c.findCoordinator(consensus.Leader), 0).Manifest.Extents {
		c.waitUntil("an extent has two copies", func() bool { return len(c.listHolders(extent.ID, extent.BatchCount)) >= 2 })
	}
}

func TestRandomFaultsLoseNoBatchAndEndWithTwoCopies(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, seed, 5, func(c *testCluster) {
				c.Network.SetFaults(simnet.Faults{
					MaxDelay:      5 * time.Millisecond,
					LossRate:      0.02,
					DuplicateRate: 0.05,
					StallRate:     0.01,
					StallDelay:    2 * time.Second,
				})
				random, keys := rand.New(rand.NewPCG(seed, 0)), map[int]bool{}
				for range 10 {
					for range 3 {
						worker, key := c.workers[random.IntN(len(c.workers))], random.IntN(30)
						batch := catalog.BatchSummary{Identity: catalog.NewKeyIdentity(fmt.Sprint(key), [16]byte{}), RecordCount: 1}
						if worker.appendBatch(worker.openExtent(catalog.ExtentOptions{}), 0, batch).Status == catalog.Committed {
							require.False(c.t, keys[key], "key %d was committed twice", key)
							keys[key] = true
						}
					}
					c.injectFault(random)
					require.Equal(c.t, uint64(len(keys)), countRecords(c.acquireView(c.coordinators[random.IntN(3)], 0)))
				}
				c.Network.SetFaults(healthyNetwork)
				for extent := range c.retained {
					c.waitUntil("an extent has exactly two copies", func() bool { return len(c.listHolders(extent, 1)) == 2 })
				}
				c.waitUntil("the catalog agrees", func() bool { return c.getStatus().UnderReplicatedCount == 0 })
			})
		})
	}
}
