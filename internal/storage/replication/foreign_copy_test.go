package replication

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// checkLabelIsUnreadable fails if worker reads the batch with label as the first one of extent.
func (c *cluster) checkLabelIsUnreadable(worker int, extent snapshot.ExtentID, label int) error {
	labels, _ := storetest.ReadLabels(c.workers[worker].GetStore(), snapshot.BatchRange{Extent: extent, Span: snapshot.Span{End: 1}})
	if slices.Equal(labels, storetest.ListLabels(label)) {
		return errors.New("the worker reads the batch of another cluster")
	}
	return nil
}

// startOnLegacyDirectory restarts worker 0 on a directory of release 0.2.0 whose copy of extent is the batch with label.
func (c *cluster) startOnLegacyDirectory(extent snapshot.ExtentID, label int) {
	c.createLegacyDiskWithCopy(extent, label)
	c.startWorker(0)
}

func TestDirectoryThatWasRolledBackUnderRelease020IsNotTrusted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, _ := c.importOverForeignCopy(true)
		c.startOnLegacyDirectory(extent, 1)
		require.NoError(t, c.checkLabelIsUnreadable(0, extent, 1))
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
		require.True(t, c.hasQuarantinedFiles(), "the catalog and the source may be the outdated ones")
		c.purgeTable()
		require.False(t, c.hasQuarantinedFiles())
	})
}

func TestShortForeignCopyIsNotCompletedByARepair(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 3)
		extent := c.listExtents()[0].ID
		c.startOnLegacyDirectory(extent, 1)
		require.NoError(t, c.checkLabelIsUnreadable(0, extent, 1))
		c.waitUntilRepaired()
		c.requireTwoCopies(3)
	})
}

func TestShortCopyOfTheCatalogsExtentStaysUsable(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 3)
		extent := c.listExtents()[0].ID
		c.crashWorker(1)
		c.startOnLegacyDirectory(extent, 0)
		require.Error(t, c.checkLabelIsUnreadable(0, extent, 0))
	})
}

func TestRunningWorkersRefuseAndKeepTheirForeignCopiesAfterACatalogRollback(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		extent := c.listExtents()[0].ID
		rollBack := c.saveCoordinators()
		for worker := range 2 {
			c.crashWorker(worker)
			c.startWorker(worker)
		}
		time.Sleep(time.Minute)
		c.replaceCopy(0, extent, 1)
		c.replaceCopy(1, extent, 1)
		// Worker 1 stays an unchecked source for the first repairs of worker 0.
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.From == "w1" && message.Method == catalog.HeartbeatProcedure.Method}
		})
		rollBack()
		time.Sleep(time.Minute)
		require.NoError(t, c.checkLabelIsUnreadable(0, extent, 1))
		c.network.SetFilter(nil)
		time.Sleep(2 * time.Minute)
		for worker := range 2 {
			require.NoError(t, c.checkLabelIsUnreadable(worker, extent, 1))
			require.Equal(t, []snapshot.ExtentID{extent}, c.workers[worker].GetStore().ListExtents())
		}
		require.True(t, c.hasQuarantinedFiles(), "the files may be the last copy")
	})
}

// rollBackBeforeHeartbeat gives worker 1 the batch with label 1 as its copy of the returned extent, and
// rolls the catalog back to before the worker's registration. No heartbeat of worker 1 arrives afterwards.
func (c *cluster) rollBackBeforeHeartbeat() snapshot.ExtentID {
	c.appendLabels(0, 0, 1)
	extent := c.listExtents()[0].ID
	rollBack := c.saveCoordinators()
	for worker := range 2 {
		c.crashWorker(worker)
		c.startWorker(worker)
	}
	time.Sleep(time.Minute)
	require.NoError(c.t, c.workers[0].GetStore().Delete(c.t.Context(), extent))
	c.replaceCopy(1, extent, 1)
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: message.From == "w1" && message.Method == catalog.HeartbeatProcedure.Method}
	})
	rollBack()
	return extent
}

func TestNewCopyFromAnUncheckedSourceIsComparedWithTheCatalog(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent := c.rollBackBeforeHeartbeat()
		time.Sleep(time.Minute)
		require.NoError(t, c.checkLabelIsUnreadable(0, extent, 1))
	})
}

func TestRunningWorkerRefusesAForeignCopyBeforeItsNextHeartbeat(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent := c.rollBackBeforeHeartbeat()
		knownbug.ExpectFailure(t, "another cluster", c.checkLabelIsUnreadable(1, extent, 1))
	})
}

func TestReplacedCopyIsUsedAgainAfterTheCatalogReturns(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		extent := c.listExtents()[0].ID
		time.Sleep(time.Minute)
		// Totals with another record count stand for the outdated catalog.
		local := c.workers[0].GetStore()
		require.NoError(t, local.CheckCopies(t.Context(), func(context.Context, []snapshot.BatchRange) ([]recordstats.RangeTotals, error) {
			return []recordstats.RangeTotals{{Span: snapshot.Span{End: 1}, RecordCount: uint64(len(storetest.ListLabels(1)))}}, nil
		}))
		c.replaceCopy(1, extent, 1)
		require.NoError(t, local.Repair(t.Context(), extent, 1, []store.Source{c.workers[1].GetStore()}))
		require.NoError(t, c.checkLabelIsUnreadable(0, extent, 0))
		for worker := range 2 {
			c.crashWorker(worker)
		}
		for worker := range 2 {
			c.startWorker(worker)
		}
		c.waitUntilRepaired()
		c.requireTwoCopies(1)
	})
}

// sameSizeLabel has a batch with the record count and the times of that of label 0.
const sameSizeLabel = 3

func TestRolledBackDirectoryWithEqualTotalsIsNotTrusted(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		extent, _ := c.importOverForeignCopy(true)
		c.startOnLegacyDirectory(extent, sameSizeLabel)
		knownbug.ExpectFailure(t, "another cluster", c.checkLabelIsUnreadable(0, extent, sameSizeLabel))
	})
}

func TestCatalogFromBeforeAnImportOfRelease020DoesNotUseCopiesWithEqualTotals(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		extent := c.listExtents()[0].ID
		rollBack := c.saveCoordinators()
		c.purgeTable()
		c.replaceCopy(0, extent, sameSizeLabel)
		c.crashWorker(0)
		rollBack()
		c.startWorker(0)
		knownbug.ExpectFailure(t, "another cluster", c.checkLabelIsUnreadable(0, extent, sameSizeLabel))
	})
}
