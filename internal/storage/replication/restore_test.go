package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

func TestRestoreCheckWaitsForEarlierDeletions(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		coordinator := c.Coordinators[0]
		c.appendLabels(0, 0, 1)
		require.NoError(t, coordinator.DropTable(t.Context(), c.table.Name, false))
		_, err := coordinator.PurgeTable(t.Context(), c.table.Name, true)
		require.NoError(t, err)
		started, err := coordinator.BeginRestore(t.Context())
		for ; errcode.Get(err) == errcode.Conflict; started, err = coordinator.BeginRestore(t.Context()) {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, err)
		for _, worker := range c.Workers {
			_, err := worker.CheckRestoreAttempt(t.Context(), started.GetAttempt())
			require.NoError(t, err)
			require.Empty(t, worker.GetStore().ListExtents())
		}

		_, err = coordinator.BeginRestore(t.Context())
		require.NoError(t, err)
		_, err = c.Workers[0].CheckRestoreAttempt(t.Context(), started.GetAttempt())
		require.Equal(t, errcode.Conflict, errcode.Get(err))
	})
}

func TestLeftoverOfAFailedRestoreNeverBecomesACopy(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(_ *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		c.fetchCopy(c.beginRestore(), 2, extent, foreignLabel)
		c.CrashWorker(2)
		c.finishRestore(c.beginRestore(), extent, pairs)
		c.CrashWorker(0)
		time.Sleep(10 * time.Second)
		c.StartWorker(2)
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
	})
}

// exportAndPurgeTable stores the batch with label 0, and returns its extent and the catalog's pairs from before the purge of its table.
func (c *cluster) exportAndPurgeTable() (snapshot.ExtentID, []kv.Pair) {
	t, ctx, coordinator := c.t, c.t.Context(), c.Coordinators[0]
	_, err := c.appendLabel(0, 0)
	require.NoError(t, err)
	export, err := coordinator.OpenExport(ctx)
	require.NoError(t, err)
	extent := export.Extents[0].Extent
	var pairs []kv.Pair
	require.NoError(t, export.VisitPairs(func(pair kv.Pair) error {
		pairs = append(pairs, pair)
		return nil
	}))
	export.Close()
	c.purgeTable()
	return extent, pairs
}

// purgeTable drops and purges the table, and gives the workers time to delete its copies.
func (c *cluster) purgeTable() {
	require.NoError(c.t, c.Coordinators[0].DropTable(c.t.Context(), c.table.Name, false))
	_, err := c.Coordinators[0].PurgeTable(c.t.Context(), c.table.Name, true)
	require.NoError(c.t, err)
	time.Sleep(time.Minute)
}

// foreignLabel has a batch with the record count and the times of that of label 0.
const foreignLabel = 3

// replaceCopy gives the worker a copy with identity whose only batch has the given label.
func (c *cluster) replaceCopy(worker int, identity snapshot.ExtentIdentity, label int) {
	ctx, local := c.t.Context(), c.Workers[worker].GetStore()
	existing, _ := local.FindIdentity(identity.Extent)
	require.NoError(c.t, local.Delete(ctx, existing))
	encoded := batch.Encode(storetest.NewBatch(label, time.Unix(0, 0)))
	require.NoError(c.t, local.Append(ctx, &store.Group{Extent: identity.Extent, Token: identity.Token, Batches: [][]byte{encoded}}))
}

func (c *cluster) beginRestore() *service.Restore {
	started, err := c.Coordinators[0].BeginRestore(c.t.Context())
	require.NoError(c.t, err)
	return started
}

// fetchCopy stands for a request of the restore whose backup has the batch with label in extent.
func (c *cluster) fetchCopy(started *service.Restore, worker int, extent snapshot.ExtentID, label int) {
	tokens, err := c.Workers[worker].CheckRestoreAttempt(c.t.Context(), started.GetAttempt())
	require.NoError(c.t, err)
	c.replaceCopy(worker, snapshot.ExtentIdentity{Extent: extent, Token: tokens.Current}, label)
}

// restoreOverForeignCopy finishes a restore of label 0 onto workers 0 and 1. It returns the extent, and an earlier state of the
// disk of worker 0 with foreignLabel under the same extent ID. A failed attempt has put it there if isRestored is set, and otherwise an earlier release.
func (c *cluster) restoreOverForeignCopy(isRestored bool) (snapshot.ExtentID, *vfstest.Memory) {
	extent, pairs := c.exportAndPurgeTable()
	if isRestored {
		c.fetchCopy(c.beginRestore(), 0, extent, foreignLabel)
	} else {
		c.replaceCopy(0, snapshot.ExtentIdentity{Extent: extent}, foreignLabel)
	}
	earlierDisk := c.Disks[0].Clone()
	c.finishRestore(c.beginRestore(), extent, pairs)
	return extent, earlierDisk
}

// finishRestore restores pairs, and label 0 as extent onto workers 0 and 1.
func (c *cluster) finishRestore(started *service.Restore, extent snapshot.ExtentID, pairs []kv.Pair) {
	t, ctx := c.t, c.t.Context()
	for worker := range 2 {
		c.fetchCopy(started, worker, extent, 0)
	}
	for _, pair := range pairs {
		require.NoError(t, started.AddPair(ctx, pair))
	}
	require.NoError(t, started.AddCopies(ctx, extent, []snapshot.WorkerID{0, 1}))
	require.NoError(t, started.Finish(ctx))
}

// requireNoForeignBatch fails if worker returns the batch with foreignLabel for the catalog's first extent.
func (c *cluster) requireNoForeignBatch(worker int) {
	c.t.Helper()
	labels, _ := storetest.ReadLabels(c.Workers[worker].GetStore(), c.getIdentity().GetPrefix(1))
	require.NotEqual(c.t, storetest.ListLabels(foreignLabel), labels)
}

// rollBackWorker restarts worker 0 on disk.
func (c *cluster) rollBackWorker(disk *vfstest.Memory) {
	c.t.Helper()
	c.CrashWorker(0)
	c.Disks[0] = disk
	c.StartWorker(0)
	c.requireNoForeignBatch(0)
}

func TestRollbackToTheEndOfARestoreKeepsTheLastCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.restoreOverForeignCopy(true)
		earlierDisks := []*vfstest.Memory{c.Disks[0].Clone(), c.Disks[1].Clone()}
		time.Sleep(time.Minute)
		c.CrashWorker(0)
		c.CrashWorker(1)
		for worker, disk := range earlierDisks {
			c.Disks[worker] = disk
			c.StartWorker(worker)
			require.Len(t, c.Workers[worker].GetStore().ListExtents(), 1)
		}
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

func TestRestartOfAllWorkersKeepsTheRestoredCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(_ *testing.T, c *cluster) {
		c.restoreOverForeignCopy(true)
		for range 2 { // The first restart precedes the first list of assignments, and the second follows it.
			c.CrashWorker(0)
			c.CrashWorker(1)
			c.StartWorker(0)
			c.StartWorker(1)
			c.waitUntilRepaired()
			c.requireTwoCopies(1)
		}
	})
}

func TestDirectoryFromBeforeARestoreIsNeverTrustedAfterARollback(t *testing.T) {
	for _, example := range []struct {
		isRestored bool
		uptime     time.Duration
	}{{uptime: time.Minute}, {uptime: 0}, {isRestored: true, uptime: time.Minute}, {isRestored: true, uptime: 0}} {
		runCluster(t, 1, 2, DefaultLimits, func(_ *testing.T, c *cluster) {
			_, earlierDisk := c.restoreOverForeignCopy(example.isRestored)
			time.Sleep(example.uptime)
			c.rollBackWorker(earlierDisk)
			c.waitUntilRepaired()
			c.requireTwoCopies(1)
		})
	}
}

func TestDirectoryFromBeforeARestoreIsNoSourceOfARepairOrABackup(t *testing.T) {
	shorttest.Skip(t)
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		_, earlierDisk := c.restoreOverForeignCopy(false)
		time.Sleep(time.Minute)
		c.CrashWorker(1)
		c.rollBackWorker(earlierDisk)
		time.Sleep(time.Hour)
		batches := c.getIdentity().GetPrefix(1)
		for _, worker := range []int{0, 2} {
			_, err := c.Workers[worker].GetStore().ExportFiles(t.Context(), batches, nil, func(store.FileSummary, vfs.Reader) error { return nil })
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "worker %d", worker)
		}
		require.True(t, c.hasForeignCopy(c.getIdentity()), "the files may be the last copy")
		c.StartWorker(1)
		c.waitUntilRepaired()
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
	})
}

func TestCopyOnADiskFromAfterTheRestoreSurvivesARestart(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, _ := c.restoreOverForeignCopy(true)
		time.Sleep(time.Minute)
		c.rollBackWorker(vfstest.NewMemory())
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
		c.CrashWorker(1)
		c.CrashWorker(0)
		c.StartWorker(0)
		require.Equal(t, []snapshot.ExtentID{extent}, c.Workers[0].GetStore().ListExtents())
	})
}

func TestQuarantinedFilesOfAPurgedExtentAreDeleted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		_, earlierDisk := c.restoreOverForeignCopy(true)
		time.Sleep(time.Minute)
		c.CrashWorker(0)
		c.purgeTable()
		c.Disks[0] = earlierDisk
		c.StartWorker(0)
		time.Sleep(time.Minute)
		require.False(t, c.hasForeignCopy())
	})
}

// hasForeignCopy reports whether worker 0 has files, in the quarantine or not, of a copy that is not one of expected.
func (c *cluster) hasForeignCopy(expected ...snapshot.ExtentIdentity) bool {
	return slices.ContainsFunc(c.Workers[0].GetStore().ListCopies(), func(identity snapshot.ExtentIdentity) bool { return !slices.Contains(expected, identity) })
}

// rollBackOntoFullDisk restarts worker 0 on a disk with a quarantined copy, and no space for its repair.
func (c *cluster) rollBackOntoFullDisk(crashedWorkers ...int) {
	_, earlierDisk := c.restoreOverForeignCopy(true)
	time.Sleep(time.Minute)
	for _, worker := range crashedWorkers {
		c.CrashWorker(worker)
	}
	earlierDisk.SetCapacity(earlierDisk.GetUsedBytes())
	c.rollBackWorker(earlierDisk)
	time.Sleep(2 * time.Minute) // This exceeds the delay before a stalled repair gets another target.
}

func TestQuarantinedFilesAreDeletedAfterARepairOnAnotherWorker(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.rollBackOntoFullDisk(1)
		require.True(t, c.hasForeignCopy(c.getIdentity()), "the files may be the last copy")
		c.StartWorker(1)
		c.waitUntilRepaired()
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
		require.False(t, c.hasForeignCopy(c.getIdentity()))
	})
}

func TestQuarantinedFilesDoNotBlockTheOnlyPossibleRepair(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		_, earlierDisk := c.restoreOverForeignCopy(true)
		time.Sleep(time.Minute)
		// The disk fits the intact copy and the repair's margin of 4%, but not the quarantined copy too.
		earlierDisk.SetCapacity(c.Disks[1].GetUsedBytes()*100/96 + 1)
		c.rollBackWorker(earlierDisk)
		time.Sleep(2 * time.Minute)
		require.False(t, c.hasForeignCopy(c.getIdentity()))
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

func TestQuarantinedFilesAreKeptIfTheirDeletionAllowsNoRepair(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.rollBackOntoFullDisk()
		require.True(t, c.hasForeignCopy(c.getIdentity()))
		c.Disks[0].SetCapacity(10 * c.Disks[1].GetUsedBytes())
		c.waitUntilRepaired()
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
		require.False(t, c.hasForeignCopy(c.getIdentity()))
	})
}

func TestQuarantinedFilesOfAnExtentThatWasPurgedBeforeTheRestoreAreDeleted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		c.createTableAgain()
		c.appendLabels(0, 1, 2)
		earlierDisk := c.Disks[0].Clone()
		c.purgeTable()
		c.finishRestore(c.beginRestore(), extent, pairs)
		time.Sleep(time.Minute)
		c.rollBackWorker(earlierDisk)
		time.Sleep(time.Minute)
		require.False(t, c.hasForeignCopy(c.getIdentity()))
	})
}

func TestRepairWaitsForARequestOfAnEarlierRestore(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.restoreOverForeignCopy(true)
		c.CrashWorker(0)
		require.NoError(t, c.Workers[2].RunRestoreRequest(func() error {
			time.Sleep(2 * time.Minute)
			require.Empty(t, c.Workers[2].GetStore().ListCopies())
			return nil
		}))
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

func TestShortCopyOfAnotherHistoryIsNotCompletedByARepair(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(_ *testing.T, c *cluster) {
		c.appendLabels(0, 0, 3)
		c.replaceCopy(0, snapshot.ExtentIdentity{Extent: c.getIdentity().Extent}, foreignLabel)
		c.rollBackWorker(c.Disks[0].Clone())
		c.waitUntilRepaired()
		c.requireTwoCopies(3)
	})
}

func TestShortCopyOfTheCatalogsExtentStaysUsable(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		earlierDisk := c.Disks[0].Clone()
		c.appendLabels(0, 1, 3)
		c.CrashWorker(1)
		c.rollBackWorker(earlierDisk)
		time.Sleep(time.Minute)
		labels, err := storetest.ReadLabels(c.Workers[0].GetStore(), c.getIdentity().GetPrefix(1))
		require.NoError(t, err)
		require.Equal(t, storetest.ListLabels(0), labels)
	})
}

// Release 0.2.0 recorded no restore. The catalog has only skipped the ID, as it does for an extent that lost commands have opened.
func TestCopyWithASkippedIDIsKept(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		c.replaceCopy(0, snapshot.ExtentIdentity{Extent: 1}, foreignLabel)
		c.rollBackWorker(c.Disks[0].Clone())
		time.Sleep(time.Minute)
		require.True(t, c.hasForeignCopy(c.getIdentity()))
	})
}
