package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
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

func TestCatalogFromBeforeAnImportDoesNotUseTheImportedCopies(t *testing.T) {
	for _, keepsRunning := range []bool{false, true} {
		runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
			c.appendLabels(0, 1, 2)
			rollBack := c.saveCoordinators()
			c.purgeTable()
			c.createTableAgain()
			c.importOverForeignCopy(true)
			time.Sleep(time.Minute)
			rollForward := c.saveCoordinators()
			if !keepsRunning {
				c.crashWorker(0)
				c.crashWorker(1)
			}
			rollBack()
			if keepsRunning {
				require.Eventually(t, func() bool { return c.fatalErrorCount.Load() == 2 }, time.Minute, time.Second)
			}
			for worker := range 2 {
				c.requireRefusedStart(worker)
			}
			rollForward()
			c.startWorker(0)
			c.startWorker(1)
			c.requireTwoCopies(1)
		})
	}
}

func (c *cluster) requireRefusedStart(worker int) {
	c.crashWorker(worker)
	var err error
	c.workers[worker], err = c.openNode(formatWorkerName(worker), c.disks[worker])
	require.Equal(c.t, errcode.Conflict, errcode.Get(err))
	require.ErrorContains(c.t, err, "has the files of a restore")
	c.network.Crash(formatWorkerName(worker))
}

func (c *cluster) createTableAgain() {
	table, err := c.coordinators[0].CreateTable(c.t.Context(), c.table.Name, storetest.Columns, schema.Layout{}, false)
	require.NoError(c.t, err)
	c.table = table.Schema
}

func TestCatalogFromBeforeAnUnfinishedImportDoesNotUseItsCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		rollBack := c.saveCoordinators()
		c.purgeTable()
		_, err := c.coordinators[0].BeginImport(t.Context())
		require.NoError(t, err)
		require.NoError(t, c.workers[0].GetStore().MarkPendingImport())
		c.crashWorker(0)
		rollBack()
		c.requireRefusedStart(0)
	})
}

func TestWorkerWithoutHeartbeatsIsNoRepairSourceForACatalogFromBeforeAnImport(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		rollBack := c.saveCoordinators()
		extent, _ := c.importOverForeignCopy(true)
		time.Sleep(time.Minute)
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == catalog.HeartbeatProcedure.Method}
		})
		rollBack()
		c.crashWorker(2)
		c.disks[2] = vfstest.NewMemory()
		c.startWorker(2)
		err := replicaStorage{c.workers[2]}.FetchExtent(t.Context(), extent, 1, []rpc.Peer{newPeer("w0")})
		require.ErrorContains(t, err, "from before that restore")
	})
}

func TestCatalogWithoutExtentsAdmitsTheWorkersOfALostImportAndKeepsTheirCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		extent, pairs := c.exportAndPurgeTable()
		rollBack := c.saveCoordinators()
		started, err := c.coordinators[0].BeginImport(ctx)
		require.NoError(t, err)
		c.finishImport(started, extent, pairs)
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
			require.NoError(t, worker.CheckImportID(view.Manifest.ImportID))
			require.ElementsMatch(t, []snapshot.ExtentID{extent, view.Manifest.Extents[0].ID}, worker.GetStore().ListExtents())
		}
	})
}

func TestRunningWorkerThatTheCatalogHasLostDeletesItsLeftoversOfAnImport(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		rollBack := c.saveCoordinators()
		c.workers, c.disks = append(c.workers, nil), append(c.disks, vfstest.NewMemory())
		c.startWorker(2)
		time.Sleep(time.Minute)
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict { return simnet.Verdict{Drop: message.From == "w2"} })
		c.replaceCopy(2, extent, 1)
		rollBack()
		started, err := c.coordinators[0].BeginImport(t.Context())
		require.NoError(t, err)
		c.finishImport(started, extent, pairs)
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
		started, err := c.coordinators[0].BeginImport(t.Context())
		require.NoError(t, err)
		c.finishImport(started, extent, pairs)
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

func TestEmptyCatalogWithAnEarlierImportDoesNotQuarantineTheCopiesOfALostImport(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, pairs := c.exportAndPurgeTable()
		runImport := func() {
			started, err := c.coordinators[0].BeginImport(t.Context())
			require.NoError(t, err)
			c.finishImport(started, extent, pairs)
			time.Sleep(time.Minute)
		}
		runImport()
		c.purgeTable()
		rollBack := c.saveCoordinators()
		runImport()
		for _, replaceCatalog := range []func(){rollBack, c.saveCoordinators()} {
			c.crashWorker(0)
			c.crashWorker(1)
			replaceCatalog()
			c.startWorker(0)
			c.startWorker(1)
			time.Sleep(time.Minute)
			require.False(t, c.hasQuarantinedFiles())
		}
		c.requireTwoCopies(1)
	})
}

func TestCatalogFromBeforeAnImportOfRelease020DoesNotUseTheImportedCopies(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		extent := c.workers[0].GetStore().ListExtents()[0]
		rollBack := c.saveCoordinators()
		c.purgeTable()
		c.replaceCopy(0, extent, 1) // An import of release 0.2.0 wrote the copy, and no marker.
		c.crashWorker(0)
		rollBack()
		require.NoError(t, c.checkRollback(c.disks[0], extent))
	})
}
