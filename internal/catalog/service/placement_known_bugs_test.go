package service

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRolledBackCoordinatorsKeepMovedCopiesWhileFormerHoldersRun(t *testing.T) {
	runCluster(t, 1, 4, func(c *testCluster) {
		extent := c.workers[0].writeExtent().Extent
		_, err := c.workers[0].session.SealExtent(c.t.Context(), extent)
		require.NoError(c.t, err)
		time.Sleep(2 * time.Second)
		var disks []*vfstest.Memory
		var states []*kvtest.Memory
		for _, coordinator := range c.coordinators {
			c.stopCoordinator(coordinator)
			disks, states = append(disks, coordinator.fs.Clone()), append(states, coordinator.state.Clone())
			c.startCoordinator(coordinator)
		}
		for _, name := range []string{"w0", "w1"} {
			require.NoError(c.t, c.coordinators[0].SetDraining(c.t.Context(), name, true))
		}
		c.waitForHolders(extent, "w2", "w3")
		time.Sleep(10 * time.Second)
		for index, coordinator := range c.coordinators {
			c.stopCoordinator(coordinator)
			coordinator.fs, coordinator.state = disks[index], states[index]
		}
		for _, coordinator := range c.coordinators {
			c.startCoordinator(coordinator)
		}
		time.Sleep(20 * time.Second)
		// The check below replaces the assertion in DeleteExtent, which cannot expect a failure.
		c.update(func() { delete(c.retained, extent) })
		for _, worker := range c.workers[2:] {
			require.NoError(c.t, worker.stop())
			worker.start()
		}
		time.Sleep(20 * time.Second)
		if len(c.listHolders(extent, 1)) == 0 {
			err = errors.New("the workers have deleted every copy")
		}
		knownbug.ExpectFailure(c.t, "deleted every copy", err)
	})
}

func TestSmallExtentChangesItsZoneAfterOneThatDoesNotFit(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aa")
		large, small := c.workers[0].openExtent(catalog.ExtentOptions{}), c.workers[1].openExtent(catalog.ExtentOptions{})
		c.workers[0].appendBatch(large, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 900})
		c.workers[1].appendBatch(small, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 1})
		target := c.addWorker()
		target.zone, target.health.Disk = "b", catalog.DiskSpace{FreeBytes: 1_000, TotalBytes: 1_000}
		target.start()
		time.Sleep(time.Minute)
		var err error
		if !slices.Contains(c.listHolders(small.Extent, 1), target.name) {
			err = errors.New("the small extent stays in one zone")
		}
		knownbug.ExpectFailure(c.t, "stays in one zone", err)
	})
}
