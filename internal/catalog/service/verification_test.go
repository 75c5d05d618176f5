package service

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
)

// restartUnverified restarts the worker as one that has read none of its copies yet.
func (w *testWorker) restartUnverified() {
	require.NoError(w.cluster.t, w.stop())
	w.unverifiedEnd = math.MaxUint64
	w.start()
}

func TestDrainGivesUpNoCopyForAnUnverifiedOne(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		older, newer := c.workers[0].writeExtent().Extent, c.workers[0].writeExtent().Extent
		c.workers[1].restartUnverified()
		require.Equal(c.t, 2, c.getStatus().UnderReplicatedCount)
		require.Equal(c.t, 2, c.getStatus().UnverifiedCount)

		require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), "w0", true))
		c.workers[1].session.ReportVerification(newer)
		c.waitForHolders(newer, "w1", "w2")
		time.Sleep(time.Minute)
		require.Equal(c.t, []string{"w0", "w1", "w2"}, c.listHolders(older, 1))
		c.workers[1].session.ReportVerification(0)
		c.waitForHolders(older, "w1", "w2")
	})
}

func TestDownWorkerIsNotRemovedForAnUnverifiedCopy(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent, admin := c.workers[0].writeExtent().Extent, c.findCoordinator(consensus.Follower)
		require.NoError(c.t, c.workers[0].stop())
		c.waitForHolders(extent, "w0", "w1", "w2")
		c.workers[1].restartUnverified()
		time.Sleep(5 * time.Second)
		require.Equal(c.t, errcode.Conflict, errcode.Get(admin.RemoveWorker(c.t.Context(), "w0")))
		c.workers[1].session.ReportVerification(0)
		c.waitUntil("the copy is verified", func() bool { return c.getStatus().UnderReplicatedCount == 0 })
		require.NoError(c.t, admin.RemoveWorker(c.t.Context(), "w0"))
	})
}

func TestSurplusCopyIsDeletedAlthoughAHolderLacksRepairSpace(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		c.update(func() { c.workers[1].health.LacksRepairSpace = true })
		require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), "w0", true))
		c.waitForHolders(extent, "w1", "w2")
	})
}

func TestStatusCountsTheExtentsOfARestorableTable(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		c.workers[0].writeExtent()
		require.NoError(c.t, c.coordinators[0].DropTable(c.t.Context(), testTable, false))
		require.NoError(c.t, c.workers[0].stop())
		c.waitUntil("one copy is down", func() bool { return c.getStatus().UnderReplicatedCount == 1 })
		require.NoError(c.t, c.workers[1].stop())
		c.waitUntil("both copies are down", func() bool { return c.getStatus().UnavailableCount == 1 })
		require.True(c.t, c.getStatus().Unavailable[0].IsDropped)
		require.Empty(c.t, c.getStatus().Shards)
	})
}
