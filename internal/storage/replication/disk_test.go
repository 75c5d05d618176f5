package replication

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func (c *cluster) getStatus() *catalog.Status {
	status, err := c.Coordinators[0].GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// blockDisk makes the selected operations of a worker's disk wait until resume is called.
func (c *cluster) blockDisk(worker int, isSelected func(operation vfstest.Operation, name string) bool) (resume func()) {
	resumed := make(chan struct{})
	c.Disks[worker].SetFaultHook(func(operation vfstest.Operation, name string) error {
		if isSelected(operation, name) {
			<-resumed
		}
		return nil
	})
	return sync.OnceFunc(func() { close(resumed) })
}

func isAnyOperation(vfstest.Operation, string) bool { return true }

func TestCopiesOfAFailedDiskAreReplacedWithoutARequest(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 30)
		time.Sleep(5 * time.Second)
		c.Disks[0].SetFaultHook(func(vfstest.Operation, string) error { return syscall.EIO })
		c.waitUntilRepaired()
		require.ElementsMatch(t, []snapshot.WorkerID{1, 2}, c.listExtents()[0].Replicas)
		c.requireTwoCopies(30)
		time.Sleep(time.Minute)
		require.True(t, c.getStatus().Workers[0].IsDiskFull)
		c.Disks[0].SetFaultHook(nil)
		time.Sleep(time.Minute)
		require.False(t, c.getStatus().Workers[0].IsDiskFull)
	})
}

func TestCopiesOfAHungDiskAreReplacedWhileADeleteBlocksItsReconciler(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		keptTable := c.table
		purged, err := c.Coordinators[0].CreateTable(t.Context(), "purged", keptTable.Columns, keptTable.Layout, false)
		require.NoError(t, err)
		c.table = purged.Schema
		c.appendLabels(0, 0, 1)
		c.table = keptTable
		c.appendLabels(0, 0, 30)
		time.Sleep(5 * time.Second)
		defer c.blockDisk(0, isAnyOperation)()
		require.NoError(t, c.Coordinators[0].DropTable(t.Context(), "purged", false))
		_, err = c.Coordinators[0].PurgeTable(t.Context(), "purged", true)
		require.NoError(t, err)
		time.Sleep(90 * time.Second)
		require.ElementsMatch(t, []snapshot.WorkerID{1, 2}, c.listExtents()[0].Replicas)
		c.requireTwoCopies(30)
	})
}

func TestDiskThatOnlyRefusesWritesKeepsItsCopies(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 30)
		time.Sleep(5 * time.Second)
		c.Disks[0].SetFaultHook(failSync)
		time.Sleep(time.Minute)
		require.True(t, c.getStatus().Workers[0].IsDiskFull)
		require.Equal(t, []snapshot.WorkerID{0, 1}, c.listExtents()[0].Replicas)
	})
}

func TestCopyOnADiskThatReturnsWrongBytesIsReplaced(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 30)
		time.Sleep(5 * time.Second)
		names, err := c.Disks[0].List("data/extents")
		require.NoError(t, err)
		require.True(t, c.Disks[0].DamageFileAt(c.Random, "data/extents/"+names[0], vfstest.DamageZeroedPage, 0))
		c.Disks[0].SetFaultHook(failSync)
		c.waitUntilRepaired()
		require.ElementsMatch(t, []snapshot.WorkerID{1, 2}, c.listExtents()[0].Replicas)
	})
}

func TestCopyCountsOnlyOnceARestartedWorkerHasReadIt(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 30)
		time.Sleep(5 * time.Second)
		c.CrashWorker(0)
		// The recovery takes no simulated time, and the registration that precedes the verification does.
		startTime := time.Now()
		resume := c.blockDisk(0, func(_ vfstest.Operation, name string) bool {
			return time.Now().After(startTime) && strings.HasSuffix(name, ".segment")
		})
		defer resume()
		c.StartWorker(0)
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, c.getStatus().UnderReplicatedCount)

		require.NotEmpty(t, c.Disks[0].Corrupt(c.Random))
		resume()
		for deadline := time.Now().Add(time.Minute); c.getStatus().UnderReplicatedCount > 0; {
			require.True(t, time.Now().Before(deadline), "the repair did not finish")
		}
		c.CrashWorker(1)
		c.Disks[1] = vfstest.NewMemory()
		c.StartWorker(1)
		c.waitUntilRepaired()
		c.requireTwoCopies(30)
	})
}
