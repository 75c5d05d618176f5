package service

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// writeAgedExtent commits one record of the given age to a new extent.
func (w *testWorker) writeAgedExtent(age time.Duration) (extent snapshot.ExtentID, recordTime int64) {
	c, opened, recordTime := w.cluster, w.openExtent(catalog.ExtentOptions{}), time.Now().Add(-age).UnixMicro()
	c.update(func() {
		for _, replica := range opened.Replicas {
			c.findWorker(replica.Peer).batchCounts[opened.Extent] = 1
		}
	})
	group := &catalog.Group{Extent: opened.Extent, Batches: []catalog.BatchSummary{{RecordCount: 1}}, MinTime: recordTime, MaxTime: recordTime}
	if age == math.MaxInt64 {
		group.MinTime, group.MaxTime = math.MaxInt64, math.MinInt64
	}
	_, err := w.session.Commit(c.t.Context(), group)
	require.NoError(c.t, err)
	return opened.Extent, recordTime
}

func TestStatusOnFollowerShowsDiskSpaceAndVersion(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		healths := []catalog.Health{
			{Version: "1.2.3", Disk: catalog.DiskSpace{FreeBytes: 500, TotalBytes: 1_000}},
			{IsDiskFull: true, Disk: catalog.DiskSpace{FreeBytes: 10, TotalBytes: 1_000}},
			{IsDiskFull: true, Disk: catalog.DiskSpace{FreeBytes: 900, TotalBytes: 1_000}}, // Failing, not short of space.
		}
		c.update(func() {
			for index, health := range healths {
				c.workers[index].health = health
			}
		})
		time.Sleep(3 * time.Second)
		for index, worker := range c.getStatus().Workers {
			require.Equal(c.t, healths[index], catalog.Health{IsDiskFull: worker.IsDiskFull, Disk: worker.Disk, Version: worker.Version})
		}
		leader := c.findCoordinator(consensus.Leader)
		require.Equal(c.t, []snapshot.WorkerID{1}, leader.liveness.listWorkersNeedingSpace())
		require.NoError(c.t, c.workers[1].stop())
		c.waitUntil("the worker is down", func() bool { return c.getStatus().Workers[1].IsDown })
		require.Empty(c.t, leader.liveness.listWorkersNeedingSpace())
	})
}

func TestStatusListsUnavailableTimeRanges(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		_, oldestTime := c.workers[0].writeAgedExtent(72 * time.Hour)
		_, newestTime := c.workers[0].writeAgedExtent(0)
		_, adjacentTime := c.workers[0].writeAgedExtent(30 * time.Minute)
		c.workers[0].writeAgedExtent(math.MaxInt64)
		require.Empty(c.t, c.getStatus().Unavailable)
		for _, worker := range c.workers {
			require.NoError(c.t, worker.stop())
		}
		c.waitUntil("both copies are down", func() bool { return c.getStatus().UnavailableCount == 4 })
		workers := []string{"w0", "w1"}
		require.Equal(c.t, []catalog.UnavailableRange{
			{Table: testTable, MinTime: oldestTime, MaxTime: oldestTime, ExtentCount: 1, RecordCount: 1, Workers: workers},
			{Table: testTable, MinTime: adjacentTime, MaxTime: newestTime, ExtentCount: 2, RecordCount: 2, Workers: workers},
			{Table: testTable, MinTime: math.MaxInt64, MaxTime: math.MinInt64, ExtentCount: 1, RecordCount: 1, Workers: workers},
		}, c.getStatus().Unavailable)
	})
}

func TestRebootReplacesOnlyRecentCopiesByDefault(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.repairDelay = 0
		for _, coordinator := range c.coordinators {
			c.stopCoordinator(coordinator)
			c.startCoordinator(coordinator)
		}
		oldExtent, _ := c.workers[0].writeAgedExtent(72 * time.Hour)
		recentExtent, _ := c.workers[0].writeAgedExtent(30 * time.Hour)
		require.NoError(c.t, c.workers[0].stop())
		c.waitForHolders(recentExtent, "w0", "w1", "w2")
		time.Sleep(defaultRepairDelays.allExtents - time.Minute)
		require.Equal(c.t, []string{"w0", "w1"}, c.listHolders(oldExtent, 1))
		c.waitForHolders(oldExtent, "w0", "w1", "w2")
	})
}
