package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// saveCoordinators returns a function that restarts all coordinators on their directories as of this call.
func (c *cluster) saveCoordinators() (rollBack func()) {
	var disks []*vfstest.Memory
	var states []*kvtest.Memory
	restartCoordinators := func(whileStopped func(index int)) {
		for index, coordinator := range c.coordinators {
			c.network.Crash(c.members[index].Name)
			require.NoError(c.t, coordinator.Close())
			whileStopped(index)
		}
		for index := range c.coordinators {
			c.coordinators[index] = c.openCoordinator(index)
		}
	}
	restartCoordinators(func(index int) {
		disks, states = append(disks, c.coordinatorDisks[index].Clone()), append(states, c.coordinatorStates[index].Clone())
	})
	return func() {
		restartCoordinators(func(index int) { c.coordinatorDisks[index], c.coordinatorStates[index] = disks[index], states[index] })
	}
}

// The coordinators are swapped between two histories in which one extent ID has different records with equal counts and times.
func TestCatalogFromBeforeARestoreNeitherUsesNorDestroysTheRestoredCopies(t *testing.T) {
	for _, test := range []struct{ isFinished, keepsRunning, dropsHeartbeats bool }{
		{isFinished: true}, {isFinished: true, keepsRunning: true}, {isFinished: true, keepsRunning: true, dropsHeartbeats: true}, {},
	} {
		runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
			c.crashWorker(2)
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
				restored, _ = c.workers[worker].GetStore().FindIdentity(extent)
			}
			time.Sleep(time.Minute)
			rollForward := c.saveCoordinators()
			c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
				return simnet.Verdict{Drop: test.dropsHeartbeats && message.From == "w1" && message.Method == catalog.HeartbeatProcedure.Method}
			})
			rollBack()
			c.startWorker(2)
			for worker := 0; worker < 2 && !test.keepsRunning; worker++ {
				c.crashWorker(worker)
				c.startWorker(worker)
			}
			for _, delay := range []time.Duration{0, time.Second, 2 * time.Minute} {
				time.Sleep(delay)
				for worker := range 3 {
					c.requireNoForeignBatch(worker)
				}
			}
			c.purgeTable()
			c.network.SetFilter(nil)
			rollForward()
			time.Sleep(time.Minute)
			for worker := range 2 {
				require.Contains(t, c.workers[worker].GetStore().ListCopies(), restored)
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
	table, err := c.coordinators[0].CreateTable(c.t.Context(), c.table.Name, storetest.Columns, schema.Layout{}, false)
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
			c.crashWorker(worker)
			c.startWorker(worker)
		}
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
		require.Zero(t, c.fatalErrorCount.Load())
		view, err := c.coordinators[0].AcquireView(ctx, c.table.Name, 0)
		require.NoError(t, err)
		defer view.Release()
		for _, worker := range c.workers {
			require.ElementsMatch(t, []snapshot.ExtentID{extent, view.Manifest.Extents[0].ID}, worker.GetStore().ListExtents())
		}
	})
}

func TestRunningWorkerThatTheCatalogHasLostDeletesItsLeftoversOfARestore(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(_ *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		rollBack := c.saveCoordinators()
		c.workers, c.disks = append(c.workers, nil), append(c.disks, vfstest.NewMemory())
		c.startWorker(2)
		time.Sleep(time.Minute)
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict { return simnet.Verdict{Drop: message.From == "w2"} })
		c.replaceCopy(2, snapshot.ExtentIdentity{Extent: extent}, foreignLabel)
		rollBack()
		c.finishRestore(c.beginRestore(), extent, pairs)
		c.crashWorker(0)
		time.Sleep(time.Minute)
		c.network.SetFilter(nil)
		time.Sleep(time.Minute)
		c.requireTwoCopies(1)
		c.crashWorker(2)
		c.startWorker(2)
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
			c.crashWorker(0)
			c.crashWorker(1)
			replaceCatalog()
			c.startWorker(0)
			c.startWorker(1)
			time.Sleep(time.Minute)
			require.Equal(t, []snapshot.ExtentID{extent}, c.workers[0].GetStore().ListExtents())
		}
		c.requireTwoCopies(1)
	})
}
