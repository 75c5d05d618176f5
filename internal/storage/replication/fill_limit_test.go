package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

// replaceDiskWithSmallerOne restarts worker 0 on an empty disk that its copy of labelCount batches would fill to 90%.
func (c *cluster) replaceDiskWithSmallerOne(labelCount int) (usedBytes int) {
	c.appendLabels(0, 0, labelCount)
	c.CrashWorker(0)
	c.StartWorker(0)
	c.waitUntilRepaired()
	time.Sleep(time.Minute)
	usedBytes = c.Disks[0].GetUsedBytes()
	c.CrashWorker(0)
	c.Disks[0] = vfstest.NewMemory()
	c.Disks[0].SetCapacity(usedBytes * 100 / 90)
	c.StartWorker(0)
	return usedBytes
}

func TestCopyThatOverfillsAReplacedDiskGoesToAnotherWorker(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		usedBytes := c.replaceDiskWithSmallerOne(200)
		c.waitUntilRepaired()
		c.requireTwoCopies(200)
		require.Less(t, c.Disks[0].GetUsedBytes(), usedBytes/2)
	})
}

func TestCopyThatOverfillsItsOnlyTargetWaitsForSpace(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		usedBytes := c.replaceDiskWithSmallerOne(200)
		time.Sleep(2 * time.Minute)
		status, err := c.Coordinators[0].GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, status.NoSpaceCount)

		c.Disks[0].SetCapacity(2 * usedBytes)
		c.waitUntilRepaired()
		c.requireTwoCopies(200)
	})
}
