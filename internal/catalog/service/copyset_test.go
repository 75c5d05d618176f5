package service

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func listReplicaNames(opened *catalog.OpenReply) (names []string) {
	for _, replica := range opened.Replicas {
		names = append(names, replica.Peer.Name)
	}
	slices.Sort(names)
	return names
}

func TestCopiesReturnToTheCopysetAfterEachReboot(t *testing.T) {
	for _, replicaCount := range []int{2, 3} {
		runCluster(t, 1, 0, func(c *testCluster) {
			c.startInZones("abcabcabc")
			require.NoError(c.t, c.coordinators[0].SetReplicaCount(c.t.Context(), testTable, replicaCount))
			first := c.workers[0].writeExtent()
			expected := listReplicaNames(first)
			for _, replica := range first.Replicas[1:] {
				partner := c.findWorker(replica.Peer)
				require.NoError(c.t, partner.stop())
				time.Sleep(time.Minute)
				substituted := c.workers[0].writeExtent()
				require.Len(c.t, substituted.Replicas, replicaCount)
				require.NotContains(c.t, listReplicaNames(substituted), partner.name)

				leader := c.findCoordinator(consensus.Leader)
				c.stopCoordinator(leader)
				c.startCoordinator(leader)
				partner.start()
				c.waitForHolders(substituted.Extent, expected...)
				c.waitForHolders(first.Extent, expected...)
				require.Equal(c.t, expected, listReplicaNames(c.workers[0].writeExtent()))
			}
		})
	}
}

// The catalog hears the partner all the time, so a seal would only make the writer fail on it again.
func TestExtentOfAWriterThatCannotReachItsPartnerMovesOnlyAfterItsSeal(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("abcabc")
		time.Sleep(time.Minute)
		first := c.workers[0].writeExtent()
		substituted := c.workers[0].openExtent(c.newCutOffOptions(false, first.Replicas[1].Worker))
		for sequence := range snapshot.Sequence(10) {
			require.Equal(c.t, catalog.Committed, c.workers[0].appendBatch(substituted, sequence, catalog.BatchSummary{RecordCount: 1}).Status)
			time.Sleep(sealInterval)
		}
		_, err := c.workers[0].session.SealExtent(c.t.Context(), substituted.Extent)
		require.NoError(c.t, err)
		c.waitForHolders(substituted.Extent, listReplicaNames(first)...)
	})
}

// startRebalance writes 12 extents to each of three workers, adds three more workers, and requests a rebalance.
func (c *testCluster) startRebalance() {
	c.startInZones("abc")
	for index := range 36 {
		worker := c.workers[index%3]
		worker.appendBatch(worker.openExtent(catalog.ExtentOptions{}), 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 1_000})
	}
	c.startInZones("abc")
	time.Sleep(time.Minute)
	require.Empty(c.t, c.workers[3].ListExtents(), "a new worker moves nothing by itself")
	require.NoError(c.t, c.findCoordinator(consensus.Follower).Rebalance(c.t.Context()))
	require.True(c.t, c.getStatus().IsRebalancing)
}

func (c *testCluster) waitForRebalance(workers []*testWorker, expectedCount int) {
	c.waitUntil("the rebalance ends", func() bool { return !c.getStatus().IsRebalancing })
	time.Sleep(5 * time.Second)
	for _, worker := range workers {
		require.InDelta(c.t, expectedCount, len(worker.ListExtents()), 1, worker.name)
	}
}

func TestRebalanceEndsUnderAnotherLeader(t *testing.T) {
	for step := range 8 {
		runCluster(t, uint64(step), 0, func(c *testCluster) {
			c.startRebalance()
			time.Sleep(time.Duration(step) * 700 * time.Millisecond)
			c.stopCoordinator(c.findCoordinator(consensus.Leader))
			c.waitUntil("the rebalance ends", func() bool { return !c.getStatus().IsRebalancing })
			time.Sleep(10 * time.Second) // The epoch of the new leader repeats the verifications that precede the deletions.
			c.waitForRebalance(c.workers, 12)
		})
	}
}

func TestRebalanceEvensTheStoredSizesOfShardsThatCompressDifferently(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("abcd")
		sizes := catalog.CopySizes{}
		for index := range 80 {
			worker := c.workers[index%4]
			opened := worker.openExtent(catalog.ExtentOptions{})
			worker.appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 1_000})
			sizes[opened.Extent] = []int64{500, 100, 100, 100}[index%4]
		}
		c.update(func() { c.copySizes = sizes })
		require.NoError(c.t, c.coordinators[0].Rebalance(c.t.Context()))
		c.waitUntil("the rebalance ends", func() bool { return !c.getStatus().IsRebalancing })
		time.Sleep(5 * time.Second)
		for _, worker := range c.workers {
			var storedBytes int64
			for _, extent := range worker.ListExtents() {
				storedBytes += sizes[extent]
			}
			require.InEpsilon(c.t, 8_000, storedBytes, 0.1, worker.name)
		}
	})
}

func TestRebalanceNamesATargetThatIsDownAndASecondOneLeavesItOut(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startRebalance()
		c.waitUntil("the moves are planned", func() bool { return c.getStatus().MovingCount > 0 })
		require.NoError(c.t, c.workers[5].stop())
		time.Sleep(time.Minute)
		status := c.getStatus()
		require.True(c.t, status.IsRebalancing)
		require.Equal(c.t, []string{"w5"}, status.AwaitedWorkers)
		require.Zero(c.t, status.UnderReplicatedCount)

		require.NoError(c.t, c.coordinators[0].Rebalance(c.t.Context()))
		c.waitUntil("the rebalance ends", func() bool { return !c.getStatus().IsRebalancing })
		c.workers[5].start()
		require.NoError(c.t, c.coordinators[0].Rebalance(c.t.Context()))
		c.waitForRebalance(c.workers, 12)
	})
}

func TestStatusOnAFollowerCountsTheExtentsThatWaitForSpace(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("ab")
		opened := c.workers[0].openExtent(catalog.ExtentOptions{})
		c.workers[0].appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 900})
		target := c.addWorker()
		target.zone, target.health.Disk = "c", catalog.DiskSpace{FreeBytes: 1_000, TotalBytes: 1_000}
		target.start()
		require.NoError(c.t, c.workers[1].stop())
		c.waitUntil("the status shows the lack of space", func() bool { return c.getStatus().NoSpaceCount == 1 })
		c.update(func() {
			target.health.Disk, target.health.StoredBytes = catalog.DiskSpace{FreeBytes: 1_000, TotalBytes: 2_000}, 1_000
		})
		time.Sleep(time.Minute)
		require.Equal(c.t, 1, c.getStatus().NoSpaceCount)
		c.update(func() { target.health.DerivedBytes = 1_000 })
		c.waitForHolders(opened.Extent, "w0", "w1", "w2")
		require.Zero(c.t, c.getStatus().NoSpaceCount)
	})
}

func TestReplicatedExtentDoesNotWaitForSpaceOnASmallerDisk(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		replaced := c.workers[0]
		opened := replaced.openExtent(catalog.ExtentOptions{})
		replaced.appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 900})
		require.NoError(c.t, replaced.stop())
		c.waitForHolders(opened.Extent, "w0", "w1", "w2")
		c.update(func() {
			clear(replaced.batchCounts)
			replaced.health.Disk, replaced.health.RefusedExtents = catalog.DiskSpace{FreeBytes: 1_000, TotalBytes: 1_000}, []snapshot.ExtentID{opened.Extent}
		})
		replaced.start()
		time.Sleep(time.Minute)
		c.update(func() { replaced.health.RefusedExtents = nil })
		time.Sleep(time.Minute)
		status := c.getStatus()
		require.Zero(c.t, status.UnderReplicatedCount)
		require.Zero(c.t, status.NoSpaceCount)
	})
}

// runBlockedRebalance calls blockTarget for one of the new workers once the moves are planned. The rebalance must end nevertheless,
// and report the moves that it has given up until the next request.
func runBlockedRebalance(t *testing.T, expectsAbandonedMoves bool, blockTarget func(c *testCluster, target *testWorker)) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("ab")
		sizes := catalog.CopySizes{}
		for index := range 24 {
			worker := c.workers[index%2]
			opened := worker.openExtent(catalog.ExtentOptions{})
			worker.appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 1_000})
			sizes[opened.Extent] = 1_000
		}
		c.update(func() { c.copySizes = sizes })
		c.startInZones("ab")
		time.Sleep(15 * time.Second)
		require.NoError(c.t, c.findCoordinator(consensus.Leader).Rebalance(c.t.Context()))
		c.waitUntil("the moves are planned", func() bool { return c.getStatus().MovingCount > 0 })
		blockTarget(c, c.workers[3])
		time.Sleep(time.Minute)
		status := c.getStatus()
		require.False(c.t, status.IsRebalancing)
		require.Zero(c.t, status.UnderReplicatedCount+status.SameZoneCount+status.NoSpaceCount)
		require.Equal(c.t, expectsAbandonedMoves, status.AbandonedMoveCount > 0)
		if !expectsAbandonedMoves {
			c.waitForRebalance(c.workers, 12)
		}

		leader := c.findCoordinator(consensus.Leader)
		c.stopCoordinator(leader)
		c.startCoordinator(leader)
		require.Equal(c.t, status.AbandonedMoveCount, c.getStatus().AbandonedMoveCount)
		require.NoError(c.t, c.findCoordinator(consensus.Leader).Rebalance(c.t.Context()))
		require.Zero(c.t, c.getStatus().AbandonedMoveCount)
	})
}

func TestRebalanceEndsAfterATargetChangesItsZone(t *testing.T) {
	runBlockedRebalance(t, true, func(c *testCluster, target *testWorker) {
		require.NoError(c.t, target.stop())
		target.zone = "a"
		target.start()
	})
}

func TestRebalanceContinuesAfterATargetRegainsItsSpace(t *testing.T) {
	runBlockedRebalance(t, false, func(c *testCluster, target *testWorker) {
		c.update(func() { target.health.Disk = catalog.DiskSpace{FreeBytes: 1_000, TotalBytes: 1_000} })
		time.Sleep(15 * time.Second)
		require.NotZero(c.t, c.getStatus().MovingCount)
		c.update(func() { target.health.Disk = catalog.DiskSpace{} })
	})
}

// refuseAllExtents makes target report a refusal of every extent of w0 for duration.
func (c *testCluster) refuseAllExtents(target *testWorker, duration time.Duration) {
	extents := c.workers[0].ListExtents()
	c.update(func() { target.health.RefusedExtents = extents })
	time.Sleep(duration)
	c.update(func() { target.health.RefusedExtents = nil })
}

func TestRebalanceOutlastsOneRefusalButNotRepeatedOnes(t *testing.T) {
	runBlockedRebalance(t, false, func(c *testCluster, target *testWorker) { c.refuseAllExtents(target, time.Minute) })
	runBlockedRebalance(t, true, func(c *testCluster, target *testWorker) { c.refuseAllExtents(target, 2*time.Minute) })
}

func TestRebalanceEndsAfterATargetLosesItsSpace(t *testing.T) {
	runBlockedRebalance(t, true, func(c *testCluster, target *testWorker) {
		c.update(func() { target.health.Disk = catalog.DiskSpace{FreeBytes: 1_000, TotalBytes: 1_000} })
	})
}
