package replication

import (
	"errors"
	"path"
	"slices"
	"strings"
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
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestImportCheckWaitsForEarlierDeletions(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		coordinator := c.coordinators[0]
		c.appendLabels(0, 0, 1)
		require.NoError(t, coordinator.DropTable(t.Context(), c.table.Name, false))
		_, err := coordinator.PurgeTable(t.Context(), c.table.Name, true)
		require.NoError(t, err)
		started, err := coordinator.BeginImport(t.Context())
		for ; errcode.Get(err) == errcode.Conflict; started, err = coordinator.BeginImport(t.Context()) {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, err)
		for _, worker := range c.workers {
			require.NoError(t, worker.CheckImportAttempt(t.Context(), started.GetAttempt()))
			require.Empty(t, worker.GetStore().ListExtents())
		}

		_, err = coordinator.BeginImport(t.Context())
		require.NoError(t, err)
		require.Equal(t, errcode.Conflict, errcode.Get(c.workers[0].CheckImportAttempt(t.Context(), started.GetAttempt())))
	})
}

func TestLeftoverOfAFailedImportNeverBecomesACopy(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		ctx, coordinator := t.Context(), c.coordinators[0]
		extent, pairs := c.exportAndPurgeTable()
		started, err := coordinator.BeginImport(ctx)
		require.NoError(t, err)
		// Worker 2 has another cluster's batch under the same extent ID.
		for index, label := range []int{0, 0, 1} {
			require.NoError(t, c.workers[index].CheckImportAttempt(ctx, started.GetAttempt()))
			group := &store.Group{Extent: extent, Batches: [][]byte{batch.Encode(storetest.NewBatch(label, time.Unix(0, 0)))}}
			require.NoError(t, c.workers[index].GetStore().Append(ctx, group))
		}
		c.crashWorker(2)
		for _, pair := range pairs {
			require.NoError(t, started.AddPair(ctx, pair))
		}
		require.NoError(t, started.AddCopies(ctx, extent, []snapshot.WorkerID{0, 1}))
		require.NoError(t, started.Finish(ctx))
		c.crashWorker(0)
		time.Sleep(10 * time.Second)
		c.startWorker(2)
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
	})
}

// exportAndPurgeTable stores the batch with label 0, and returns its extent and the catalog's pairs from before the purge of its table.
func (c *cluster) exportAndPurgeTable() (snapshot.ExtentID, []kv.Pair) {
	t, ctx, coordinator := c.t, c.t.Context(), c.coordinators[0]
	c.appendLabels(0, 0, 1)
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
	require.NoError(c.t, c.coordinators[0].DropTable(c.t.Context(), c.table.Name, false))
	_, err := c.coordinators[0].PurgeTable(c.t.Context(), c.table.Name, true)
	require.NoError(c.t, err)
	time.Sleep(time.Minute)
}

// replaceCopy gives the worker a copy of extent whose only batch has the given label.
func (c *cluster) replaceCopy(worker int, extent snapshot.ExtentID, label int) {
	ctx, local := c.t.Context(), c.workers[worker].GetStore()
	require.NoError(c.t, local.Delete(ctx, extent))
	require.NoError(c.t, local.Append(ctx, &store.Group{Extent: extent, Batches: [][]byte{batch.Encode(storetest.NewBatch(label, time.Unix(0, 0)))}}))
}

// importOverForeignCopy finishes an import of label 0 onto workers 0 and 1. It returns the extent, and an earlier
// state of the disk of worker 0 with label 1 under the same extent ID. If isRestored is set, a restore has put it there.
func (c *cluster) importOverForeignCopy(isRestored bool) (snapshot.ExtentID, *vfstest.Memory) {
	t, ctx := c.t, c.t.Context()
	extent, pairs := c.exportAndPurgeTable()
	started, err := c.coordinators[0].BeginImport(ctx)
	require.NoError(t, err)
	require.NoError(t, c.workers[0].CheckImportAttempt(ctx, started.GetAttempt()))
	if isRestored {
		require.NoError(t, c.workers[0].GetStore().MarkPendingImport())
	}
	c.replaceCopy(0, extent, 1)
	earlierDisk := c.disks[0].Clone()
	c.finishImport(started, extent, pairs)
	return extent, earlierDisk
}

// finishImport imports pairs, and label 0 as extent onto workers 0 and 1.
func (c *cluster) finishImport(started *service.Import, extent snapshot.ExtentID, pairs []kv.Pair) {
	t, ctx := c.t, c.t.Context()
	for worker := range 2 {
		require.NoError(t, c.workers[worker].CheckImportAttempt(ctx, started.GetAttempt()))
		require.NoError(t, c.workers[worker].GetStore().MarkPendingImport())
		c.replaceCopy(worker, extent, 0)
		require.NoError(t, c.workers[worker].GetStore().MarkImportedCopy(extent, uint64(started.GetAttempt())))
	}
	for _, pair := range pairs {
		require.NoError(t, started.AddPair(ctx, pair))
	}
	require.NoError(t, started.AddCopies(ctx, extent, []snapshot.WorkerID{0, 1}))
	require.NoError(t, started.Finish(ctx))
}

// checkRollback restarts worker 0 on disk, and fails if the worker can then read label 1 from extent.
func (c *cluster) checkRollback(disk *vfstest.Memory, extent snapshot.ExtentID) error {
	c.crashWorker(0)
	c.disks[0] = disk
	c.startWorker(0)
	labels, _ := storetest.ReadLabels(c.workers[0].GetStore(), snapshot.BatchRange{Extent: extent, Span: snapshot.Span{End: 1}})
	if slices.Equal(labels, storetest.ListLabels(1)) {
		return errors.New("the worker reads the batch of another cluster")
	}
	return nil
}

func TestDirectoryOfAFailedImportIsNotTrustedAfterARollback(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, earlierDisk := c.importOverForeignCopy(true)
		time.Sleep(time.Minute)
		require.NoError(t, c.checkRollback(earlierDisk, extent))
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

func TestRollbackToTheEndOfAnImportKeepsTheLastCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.importOverForeignCopy(true)
		earlierDisks := []*vfstest.Memory{c.disks[0].Clone(), c.disks[1].Clone()}
		require.True(t, c.workers[0].GetStore().HasPendingImport())
		time.Sleep(time.Minute)
		require.False(t, c.workers[0].GetStore().HasPendingImport())
		c.crashWorker(0)
		c.crashWorker(1)
		for worker, disk := range earlierDisks {
			c.disks[worker] = disk
			c.startWorker(worker)
			require.Len(t, c.workers[worker].GetStore().ListExtents(), 1)
		}
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

func TestRestartOfAllWorkersKeepsTheImportedCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(_ *testing.T, c *cluster) {
		c.importOverForeignCopy(true)
		for range 2 { // The first restart precedes the deletion of the leftovers, and the second follows it.
			c.crashWorker(0)
			c.crashWorker(1)
			c.startWorker(0)
			c.startWorker(1)
			c.waitUntilRepaired()
			c.requireTwoCopies(1)
		}
	})
}

func TestDirectoryFromBeforeAnImportIsNeverTrustedAfterARollback(t *testing.T) {
	for _, example := range []struct {
		isRestored bool
		uptime     time.Duration
	}{{isRestored: false, uptime: time.Minute}, {isRestored: false, uptime: 0}, {isRestored: true, uptime: 0}} {
		runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
			extent, earlierDisk := c.importOverForeignCopy(example.isRestored)
			time.Sleep(example.uptime)
			require.NoError(t, c.checkRollback(earlierDisk, extent))
			c.waitUntilRepaired()
			c.requireTwoCopies(1)
		})
	}
}

func TestDirectoryFromBeforeAnImportIsNoSourceOfARepairOrABackup(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, earlierDisk := c.importOverForeignCopy(false)
		time.Sleep(time.Minute)
		c.crashWorker(1)
		require.NoError(t, c.checkRollback(earlierDisk, extent))
		time.Sleep(time.Hour)
		batches := snapshot.BatchRange{Extent: extent, Span: snapshot.Span{End: 1}}
		for _, worker := range []int{0, 2} {
			_, err := c.workers[worker].GetStore().ExportFiles(t.Context(), batches, nil, func(store.FileSummary, vfs.Reader) error { return nil })
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "worker %d", worker)
		}
		require.True(t, c.hasQuarantinedFiles(), "the files may be the last copy")
		c.startWorker(1)
		c.waitUntilRepaired()
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
	})
}

func TestCopyOnADiskFromAfterTheImportSurvivesARestart(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, _ := c.importOverForeignCopy(true)
		time.Sleep(time.Minute)
		require.NoError(t, c.checkRollback(vfstest.NewMemory(), extent))
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
		c.crashWorker(1)
		c.crashWorker(0)
		c.startWorker(0)
		require.Equal(t, []snapshot.ExtentID{extent}, c.workers[0].GetStore().ListExtents())
	})
}

func TestQuarantinedFilesOfAPurgedExtentAreDeleted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		_, earlierDisk := c.importOverForeignCopy(true)
		time.Sleep(time.Minute)
		c.crashWorker(0)
		c.purgeTable()
		c.disks[0] = earlierDisk
		c.startWorker(0)
		time.Sleep(time.Minute)
		require.False(t, c.hasQuarantinedFiles())
	})
}

// hasQuarantinedFiles checks the disk of worker 0.
func (c *cluster) hasQuarantinedFiles() bool {
	names, err := c.disks[0].List(path.Join(c.workers[0].config.Directory, "extents"))
	require.NoError(c.t, err)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "unverified.") })
}

// rollBackOntoFullDisk restarts worker 0 on a disk with a quarantined copy, and no space for its repair.
func (c *cluster) rollBackOntoFullDisk(crashedWorkers ...int) {
	extent, earlierDisk := c.importOverForeignCopy(true)
	time.Sleep(time.Minute)
	for _, worker := range crashedWorkers {
		c.crashWorker(worker)
	}
	const markerBytes = 64
	earlierDisk.SetCapacity(earlierDisk.GetUsedBytes() + markerBytes)
	require.NoError(c.t, c.checkRollback(earlierDisk, extent))
	time.Sleep(2 * time.Minute) // This exceeds the delay before a stalled repair gets another target.
}

func TestQuarantinedFilesAreDeletedAfterARepairOnAnotherWorker(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.rollBackOntoFullDisk(1)
		require.True(t, c.hasQuarantinedFiles(), "the files may be the last copy")
		c.startWorker(1)
		c.waitUntilRepaired()
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
		require.False(t, c.hasQuarantinedFiles())
	})
}

func TestQuarantinedFilesDoNotBlockTheOnlyPossibleRepair(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, earlierDisk := c.importOverForeignCopy(true)
		time.Sleep(time.Minute)
		// The disk fits the intact copy and the repair's margin of 4%, but not the quarantined copy too.
		earlierDisk.SetCapacity(c.disks[1].GetUsedBytes()*100/96 + 1)
		require.NoError(t, c.checkRollback(earlierDisk, extent))
		time.Sleep(2 * time.Minute)
		require.False(t, c.hasQuarantinedFiles())
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

func TestQuarantinedFilesAreKeptIfTheirDeletionAllowsNoRepair(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.rollBackOntoFullDisk()
		require.True(t, c.hasQuarantinedFiles())
		c.disks[0].SetCapacity(10 * c.disks[1].GetUsedBytes())
		c.waitUntilRepaired()
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
		require.False(t, c.hasQuarantinedFiles())
	})
}

// firstLegacyExtent is the ID of the first extent in every cluster of release 0.1.0.
const firstLegacyExtent snapshot.ExtentID = 1

// createLegacyDisk stops worker 0, and returns its disk in the format of release 0.2.0, with label 1 in firstLegacyExtent.
func (c *cluster) createLegacyDisk() *vfstest.Memory {
	return c.createLegacyDiskWithCopy(firstLegacyExtent, 1)
}

func (c *cluster) createLegacyDiskWithCopy(extent snapshot.ExtentID, label int) *vfstest.Memory {
	time.Sleep(time.Minute)
	c.replaceCopy(0, extent, label)
	c.crashWorker(0)
	c.renameMembership("member-v2-", "member-v1-")
	return c.disks[0]
}

func TestDirectoryFromBeforeAnImportOfRelease020IsNotTrustedAfterARollback(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.importOverForeignCopy(true) // This sets the ID offset, as release 0.2.0 did. The disk's import marker stays valid.
		disk := c.createLegacyDisk()
		require.Error(t, c.checkRollback(disk.Clone(), firstLegacyExtent), "the upgrade must keep the copy")
		require.NoError(t, c.checkRollback(disk.Clone(), firstLegacyExtent))
		require.True(t, c.hasQuarantinedFiles())
		c.requireTwoCopies(1)
	})
}

func TestLegacyDirectoryOfAClusterWithoutAnImportIsTrustedAfterARollback(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		disk := c.createLegacyDisk()
		for range 2 {
			require.Error(t, c.checkRollback(disk.Clone(), firstLegacyExtent), "the worker must keep the copy")
		}
	})
}

func TestQuarantinedFilesOfAnExtentThatWasPurgedBeforeTheImportAreDeleted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		c.createTableAgain()
		c.appendLabels(0, 1, 2)
		earlierDisk := c.disks[0].Clone()
		c.purgeTable()
		started, err := c.coordinators[0].BeginImport(t.Context())
		require.NoError(t, err)
		c.finishImport(started, extent, pairs)
		time.Sleep(time.Minute)
		require.NoError(t, c.checkRollback(earlierDisk, extent))
		time.Sleep(time.Minute)
		require.False(t, c.hasQuarantinedFiles())
	})
}

func TestQuarantinedFilesOfAnExtentThatWasPurgedBeforeAnImportOfRelease020AreDeleted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		// As after an import of release 0.2.0, the catalog has skipped the extent's ID, and has no record of an import.
		time.Sleep(time.Minute)
		c.replaceCopy(0, firstLegacyExtent, 1)
		require.NoError(t, c.workers[0].GetStore().QuarantineCopies(t.Context(), firstLegacyExtent+1, 0))
		c.crashWorker(0)
		c.startWorker(0)
		time.Sleep(time.Minute)
		var err error
		if c.hasQuarantinedFiles() {
			err = errors.New("the quarantined files remain")
		}
		knownbug.ExpectFailure(t, "files remain", err)
	})
}

func TestQuarantinedFilesOfAnExtentOfLostCommandsAreKept(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		rollBack := c.saveCoordinators()
		c.appendLabels(0, 0, 1)
		extent := c.listExtents()[0].ID
		require.NoError(t, c.workers[0].GetStore().QuarantineCopies(t.Context(), extent+1, 0))
		require.NoError(t, c.disks[0].SyncDirectory("data/extents"))
		c.crashWorker(0)
		c.crashWorker(1)
		rollBack()
		c.startWorker(0)
		time.Sleep(time.Minute)
		require.True(t, c.hasQuarantinedFiles(), "the files may be the last copy of an acknowledged batch")
	})
}
