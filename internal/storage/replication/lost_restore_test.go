package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
	"github.com/shardstat/shardstat/test/simcluster"
)

// saveCoordinators returns a function that restarts all coordinators on their directories as of this call.
func (c *cluster) saveCoordinators() (rollBack func()) {
	var disks []simcluster.CoordinatorDisk
	restartCoordinators := func(whileStopped func(index int)) {
		for index := range c.Coordinators {
			c.KillCoordinator(index)
			whileStopped(index)
		}
		for index := range c.Coordinators {
			c.StartCoordinator(index)
		}
	}
	restartCoordinators(func(index int) { disks = append(disks, c.CoordinatorDisks[index].Clone()) })
	return func() {
		restartCoordinators(func(index int) { c.CoordinatorDisks[index] = disks[index] })
	}
}

// The coordinators are swapped between two histories in which one extent ID has different records with equal counts and times.
func TestCatalogFromBeforeARestoreNeitherUsesNorDestroysTheRestoredCopies(t *testing.T) {
	shorttest.Skip(t)
	for _, test := range []struct{ isFinished, keepsRunning, dropsHeartbeats bool }{
		{isFinished: true}, {isFinished: true, keepsRunning: true}, {isFinished: true, keepsRunning: true, dropsHeartbeats: true}, {},
	} {
		runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
			c.CrashWorker(2)
			time.Sleep(time.Minute)
			c.appendLabels(0, 0, 1)
			rollBack := c.saveCoordinators()
			extent, pairs := c.exportAndPurgeTable()
			started := c.beginRestore()
			if test.isFinished {
				c.finishRestore(started, extent, pairs)
			}
			// The restored extent has other records than the one of the earlier catalog.
			restored := snapshot.ExtentIdentity{Extent: extent}
			for worker := range 2 {
				if test.isFinished {
					c.replaceCopy(worker, c.getIdentity(), foreignLabel)
				} else {
					c.fetchCopy(started, worker, extent, foreignLabel)
				}
				restored, _ = c.Workers[worker].GetStore().FindIdentity(extent)
			}
			time.Sleep(time.Minute)
			rollForward := c.saveCoordinators()
			c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
				return simnet.Verdict{Drop: test.dropsHeartbeats && message.From == "w1" && message.Method == catalog.HeartbeatProcedure.Method}
			})
			rollBack()
			c.StartWorker(2)
			for worker := 0; worker < 2 && !test.keepsRunning; worker++ {
				c.CrashWorker(worker)
				c.StartWorker(worker)
			}
			for _, delay := range []time.Duration{0, time.Second, 2 * time.Minute} {
				time.Sleep(delay)
				for worker := range 3 {
					c.requireNoForeignBatch(worker)
				}
			}
			c.purgeTable()
			c.Network.SetFilter(nil)
			rollForward()
			time.Sleep(time.Minute)
			for worker := range 2 {
				require.Contains(t, c.Workers[worker].GetStore().ListCopies(), restored)
			}
			if test.isFinished {
				c.waitUntilRepaired()
				labels, err := c.readAllCopies()
				require.NoError(t, err)
				require.Equal(t, storetest.ListLabels(foreignLabel), labels)
			}
			require.Zero(t, c.fatalErrorCount.Load())
		})
	}
}

func (c *cluster) createTableAgain() {
	table, err := c.Coordinators[0].CreateTable(c.t.Context(), c.table.Name, storetest.Columns, schema.Layout{}, false)
	require.NoError(c.t, err)
	c.table = table.Schema
}

func TestCatalogWithoutExtentsAdmitsTheWorkersOfALostRestoreAndKeepsTheirCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		extent, pairs := c.exportAndPurgeTable()
		rollBack := c.saveCoordinators()
		c.finishRestore(c.beginRestore(), extent, pairs)
		time.Sleep(time.Minute)
		rollBack()
		time.Sleep(time.Minute)
		c.createTableAgain()
		c.appendLabels(0, 0, 1)
		for worker := range 2 {
			c.CrashWorker(worker)
			c.StartWorker(worker)
		}
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
		require.Zero(t, c.fatalErrorCount.Load())
		view, err := c.Coordinators[0].AcquireView(ctx, c.table.Name, 0)
		require.NoError(t, err)
		defer view.Release()
		for _, worker := range c.Workers {
			require.ElementsMatch(t, []snapshot.ExtentID{extent, view.Manifest.Extents[0].ID}, worker.GetStore().ListExtents())
		}
	})
}

func TestRunningWorkerThatTheCatalogHasLostDeletesItsLeftoversOfARestore(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(_ *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		rollBack := c.saveCoordinators()
		c.AddWorkers(1)
		time.Sleep(time.Minute)
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict { return simnet.Verdict{Drop: message.From == "w2"} })
		c.replaceCopy(2, snapshot.ExtentIdentity{Extent: extent}, foreignLabel)
		rollBack()
		c.finishRestore(c.beginRestore(), extent, pairs)
		c.CrashWorker(0)
		time.Sleep(time.Minute)
		c.Network.SetFilter(nil)
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
		c.CrashWorker(2)
		c.StartWorker(2)
		c.requireTwoCopies(1)
	})
}

func TestRunningWorkersRejoinACatalogWithALowerRevision(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		rollBack := c.saveCoordinators()
		c.finishRestore(c.beginRestore(), extent, pairs)
		time.Sleep(time.Minute)
		rollForward := c.saveCoordinators()
		rollBack()
		time.Sleep(time.Minute)
		rollForward()
		time.Sleep(time.Minute)
		c.appendLabels(0, 1, 2)
		c.waitUntilRepaired()
		c.requireTwoCopies(2)
		require.Zero(t, c.fatalErrorCount.Load())
	})
}

func TestEmptyCatalogWithAnEarlierRestoreDoesNotQuarantineTheCopiesOfALostRestore(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		runRestore := func() {
			c.finishRestore(c.beginRestore(), extent, pairs)
			time.Sleep(time.Minute)
		}
		runRestore()
		c.purgeTable()
		rollBack := c.saveCoordinators()
		runRestore()
		for _, replaceCatalog := range []func(){rollBack, c.saveCoordinators()} {
			c.CrashWorker(0)
			c.CrashWorker(1)
			replaceCatalog()
			c.StartWorker(0)
			c.StartWorker(1)
			time.Sleep(time.Minute)
			require.Equal(t, []snapshot.ExtentID{extent}, c.Workers[0].GetStore().ListExtents())
		}
		c.requireTwoCopies(1)
	})
}

func TestQuarantinedFilesOfAnExtentOfLostCommandsAreKept(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		rollBack := c.saveCoordinators()
		c.appendLabels(0, 0, 1)
		lost := c.getIdentity()
		other := snapshot.ExtentIdentity{Extent: lost.Extent, Token: lost.Token + 2}
		require.Error(t, c.Workers[0].GetStore().Repair(t.Context(), other.GetPrefix(1), nil))
		c.CrashWorker(0)
		c.CrashWorker(1)
		rollBack()
		c.StartWorker(0)
		time.Sleep(time.Minute)
		require.Equal(t, []snapshot.ExtentIdentity{lost}, c.Workers[0].GetStore().ListCopies(), "the files may be the last copy of an acknowledged batch")
	})
}
