package hungdisk

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// workerTimeLimit is the time within which the manual promises that a worker's hung disk is noticed.
const workerTimeLimit = 70 * time.Second

const extentDirectory = "data/extents"

// workerCallKinds lacks FS.ReadFile and FS.Lock, which only a starting worker calls, and FS.OpenForAppend
// and Reader.Prefetch, which need large files.
var workerCallKinds = []string{
	"FS.Create", "FS.Open", "FS.Rename", "FS.Remove", "FS.List", "FS.MakeDirectory", "FS.SyncDirectory", "FS.GetSpace",
	"File.Write", "File.Sync", "File.Close", "Reader.ReadAt", "Reader.DropCache", "Reader.Close",
}

// listExtents returns the IDs of the extents of which the worker at index has a file.
func (c *cluster) listExtents(index int) (extents []string) {
	names, err := c.Disks[index].List(extentDirectory)
	require.NoError(c.t, err)
	for _, name := range names {
		extent, _, _ := strings.Cut(name, "-")
		extents = append(extents, extent)
	}
	return extents
}

// listOtherHolders returns the indexes of the workers other than w0 that have a file of extent.
func (c *cluster) listOtherHolders(extent string) (indexes []int) {
	for index := 1; index < len(c.Workers); index++ {
		if slices.Contains(c.listExtents(index), extent) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// startWorkerLoad makes w0 append, merge, answer queries, delete copies and repair one. It returns the extent that has the first batch.
func (c *cluster) startWorkerLoad() (firstExtent string) {
	require.NoError(c.t, c.writeBatch("requests", "first", 700))
	firstExtent = c.listExtents(0)[0]
	time.Sleep(time.Minute) // The batch is then in a segment file.
	catalog := c.Coordinators[0].GetCatalog()
	c.startClient(2*time.Second, func(int) { _ = c.writeBatch("requests", "live", 1) })
	c.startClient(5*time.Second, func(int) { _, _ = c.sumSizes(c.Coordinators[0], "", statementTimeout) })
	c.startClient(20*time.Second, func(index int) {
		table := fmt.Sprint("obsolete", index)
		_, _ = c.executeStatement(c.Coordinators[0], "CREATE TABLE "+table+" (size bigint)", "", time.Minute)
		_ = c.writeBatch(table, "s", 1)
		time.Sleep(15 * time.Second)
		_ = catalog.DropTable(c.ctx, table, false)
		_, _ = catalog.PurgeTable(c.ctx, table, true)
	})
	return firstExtent
}

// deleteFilesOfExtent makes w0 repair its copy.
func (c *cluster) deleteFilesOfExtent(extent string) {
	names, err := c.Disks[0].List(extentDirectory)
	require.NoError(c.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, extent+"-") {
			require.NoError(c.t, c.Disks[0].Remove(path.Join(extentDirectory, name)))
		}
	}
}

// Only the calls on the copies hang, so the worker's probe file passes.
func TestWorkerNoticesEachKindOfHungCall(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	for _, kind := range workerCallKinds {
		t.Run(kind, func(t *testing.T) {
			runCluster(t, 1, 4, func(c *cluster) { c.checkHungWorker(kind) })
		})
	}
}

func (c *cluster) checkHungWorker(kind string) {
	extent, fault := c.startWorkerLoad(), c.faults["w0"]
	partnerIndex := c.listOtherHolders(extent)[0]
	isRead := kind == "FS.Open" || strings.HasPrefix(kind, "Reader.")
	if isRead {
		fault.hangCalls(kind, path.Join(extentDirectory, extent+"-"))
	} else {
		fault.hangCalls(kind, extentDirectory)
	}
	if kind == "FS.MakeDirectory" {
		c.deleteFilesOfExtent(extent)
	}
	deadline := c.waitForHang(fault).Add(workerTimeLimit)
	c.waitUntil(deadline, "w0 is full", func() bool {
		status := c.getStatus().Workers[0]
		require.False(c.t, status.IsDown, "the heartbeats wait for the disk")
		return status.IsDiskFull
	})
	if isRead {
		c.waitUntil(deadline, "the unreadable copy is replaced", func() bool { return len(c.listOtherHolders(extent)) == 2 })
	}
	time.Sleep(time.Until(deadline)) // Each part of the load meets the hung disk.

	require.NoError(c.t, c.Coordinators[0].GetCatalog().SetDraining(c.ctx, c.getStatus().Workers[partnerIndex].Peer.Name, true))
	c.waitUntil(time.Now().Add(workerTimeLimit), "the partner is drained", func() bool { return c.getStatus().Workers[partnerIndex].IsDrained })
	c.CrashWorker(partnerIndex)
	c.requireSum()

	fault.resumeCalls()
	c.waitUntil(time.Now().Add(workerTimeLimit), "w0 has recovered", func() bool {
		status := c.getStatus()
		return status.Workers[0].AcceptsWrites() && status.UnderReplicatedCount == 0
	})
	c.requireSum()
}

func (c *cluster) requireSum() {
	sum, err := c.sumSizes(c.Coordinators[0], "", 30*time.Second)
	require.NoError(c.t, err)
	require.Equal(c.t, "700", sum)
}

func TestWorkerWithASlowDiskIsNotReportedAsHung(t *testing.T) {
	runCluster(t, 1, 3, func(c *cluster) {
		c.startWorkerLoad()
		c.faults["w0"].setDelay(500 * time.Millisecond)
		for range 300 {
			time.Sleep(time.Second)
			require.True(c.t, c.getStatus().Workers[0].AcceptsWrites())
		}
		require.Zero(c.t, c.Workers[0].GetStoreStats().DamageCount)
	})
}
