package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairFollowsASourceToItsNewAddress(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		extent, target, source := c.workers[0].writeExtent().Extent, c.workers[0], c.workers[1]
		require.NoError(c.t, target.stop())
		require.NoError(c.t, source.stop())
		c.update(func() { clear(target.batchCounts) })
		target.start()
		time.Sleep(10 * time.Second)
		c.update(func() { source.address = "w1:7001" })
		source.start()
		c.waitForHolders(extent, "w0", "w1")
	})
}

func TestRepairLeavesATargetInACrashLoop(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		extent, target := c.workers[0].writeExtent().Extent, c.workers[0]
		c.update(func() { clear(target.batchCounts) })
		c.waitUntil("another worker has the copy", func() bool {
			require.NoError(c.t, target.stop())
			target.start()
			return len(c.listHolders(extent, 1)) == 2
		})
		require.Equal(c.t, []string{"w1", "w2"}, c.listHolders(extent, 1))
	})
}

func TestSourceThatServesNobodyGetsFewTargets(t *testing.T) {
	runCluster(t, 1, 12, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		c.update(func() { c.workers[1].isRunning = false })
		require.NoError(c.t, c.workers[0].stop())
		time.Sleep(5 * time.Minute)
		require.Equal(c.t, 4, c.getStatus().RepairCount, "targets are added after 30, 60 and 120 s")
		c.update(func() { c.workers[1].isRunning = true })
		time.Sleep(time.Minute)
		require.Len(c.t, c.listHolders(extent, 1), 3, "the down worker keeps its copy")
		require.Zero(c.t, c.getStatus().RepairCount)
	})
}
