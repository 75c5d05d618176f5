package simulation

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// foreignToken belongs to a history that no catalog of the simulation has.
const foreignToken snapshot.Token = 0xf1

// swapDisk crashes a worker, and leaves it off with the directory of another history. That has the same extent IDs, record
// counts and times, and other amounts. Its copies have token.
func (c *cluster) swapDisk(m *machine, token snapshot.Token) {
	directory := path.Join(dataDirectory, "extents")
	placed, placementErr := c.fetchPlacement()
	m.crash()
	original, swapped := m.copyDisk().fs, vfstest.NewMemory()
	names, _ := original.List(dataDirectory) // A disk without a fault hook does not fail.
	for _, name := range names {
		if strings.HasPrefix(name, "member-") {
			require.NoError(c.t, vfs.WriteFile(swapped, path.Join(dataDirectory, name)))
		}
	}
	source, err := store.Open(store.Config{FS: original, Directory: directory})
	require.NoError(c.t, err)
	defer source.Close()
	target, err := store.Open(store.Config{FS: swapped, Directory: directory})
	require.NoError(c.t, err)
	if placementErr == nil { // Without a leader, the directory has no copy.
		for _, extent := range placed.extents {
			_ = storetest.ForgeCopy(c.ctx, source, target, getCommittedBatches(extent), token) // The worker has only some of the extents.
		}
	}
	c.trace.record("forged %d copies", len(target.ListExtents()))
	target.Close()
	m.replaceDisk("swap", func(current disk) disk { return disk{fs: swapped, state: current.state} })
}

func TestScenarioDirectoryOfAnotherHistoryNeverAnswers(t *testing.T) {
	for _, token := range []snapshot.Token{snapshot.NoToken, foreignToken} {
		runScenario(t, 1, func(c *cluster) {
			victim := c.workers[0]
			partner := c.findPartner(victim)
			c.swapDisk(victim, token)
			names, err := victim.copyDurableFiles().List(path.Join(dataDirectory, "extents"))
			require.NoError(c.t, err)
			require.NotEmpty(c.t, names)
			partner.crash()
			victim.start()
			c.requireNoAnswer(c.coordinators...)
			partner.start()
			c.runEveryQuery()
		})
	}
}

// saveDisks returns a function that restarts machines on their disks as of this call.
func (c *cluster) saveDisks(machines ...*machine) (rollBack func()) {
	var disks []disk
	for _, m := range machines {
		disks = append(disks, m.copyDisk())
	}
	return func() {
		for index, m := range machines {
			m.rollBackDisk(disks[index])
		}
		c.start(machines...)
	}
}

// restoreBackup replaces the cluster's tables with those of the backup at location.
func (c *cluster) restoreBackup(location string) {
	node := c.coordinators[0].getNode().(*coordinator.Coordinator)
	for _, table := range []string{tableName, expiringTable} {
		require.NoError(c.t, node.GetCatalog().DropTable(c.ctx, table, false))
		_, err := node.GetCatalog().PurgeTable(c.ctx, table, true)
		require.NoError(c.t, err)
	}
	c.waitUntil(checkAvailability, "the restore succeeds", func() error {
		_, err := node.GetBackups().Restore(c.ctx, location, 0)
		if errcode.Get(err) != errcode.Conflict { // The purged extents are deleted in the background.
			require.NoError(c.t, err)
		}
		return err
	})
}

// A restore forks the history: the same extent IDs have more batches before it than after it.
func TestScenarioDirectoriesAreSwappedAcrossARestore(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	shorttest.Skip(t)
	for _, restartsWorkers := range []bool{false, true} {
		location := t.TempDir()
		runScenario(t, 3, func(c *cluster) {
			_, err := c.coordinators[0].getNode().(*coordinator.Coordinator).GetBackups().BackUp(c.ctx, location, true)
			require.NoError(c.t, err)
			batchCount, answerCount := len(c.history.batches), len(c.history.answers)
			c.writeBatches(3, c.workers[0])
			rollBackCoordinators, rollBackWorker := c.saveDisks(c.coordinators...), c.saveDisks(c.workers[0])
			c.restoreBackup(location)
			c.history.answers = slices.Clip(c.history.answers[:answerCount])
			for _, lost := range c.history.batches[batchCount:] {
				lost.acknowledged = 0
			}
			c.writeBatches(3, c.workers[1])

			rollBackWorker()
			c.runEveryQuery()
			c.waitUntil(checkReplication, "every extent has two copies", c.auditCopies)

			// The earlier catalog must neither read the restored copies, nor damage them or the later extents.
			rollForward := c.saveDisks(c.coordinators...)
			if rollBackCoordinators(); restartsWorkers {
				c.crash(c.workers...)
				c.start(c.workers...)
			}
			c.requireNoAnswer(c.coordinators...)
			time.Sleep(time.Minute)
			rollForward()
			c.runEveryQuery()
		})
	}
}
