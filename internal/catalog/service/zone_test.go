package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// startInZones adds one worker for each letter of zones.
func (c *testCluster) startInZones(zones string) {
	for _, zone := range zones {
		worker := c.addWorker()
		worker.zone = string(zone)
		worker.start()
	}
}

// newCutOffOptions returns the options of a writer that cannot reach workers.
func (c *testCluster) newCutOffOptions(isStripe bool, workers ...snapshot.WorkerID) catalog.ExtentOptions {
	options := catalog.ExtentOptions{IsStripe: isStripe, Avoid: workers}
	for _, id := range workers {
		options.Unreachable = append(options.Unreachable, catalog.Replica{Worker: id, Peer: rpc.Peer{Name: c.workers[id].name, Address: c.workers[id].address}})
	}
	return options
}

func TestOpenExtentLeavesItsOnlyZoneOnceAnotherReturns(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aa")
		opened := c.workers[0].writeExtent()
		require.Zero(c.t, c.getStatus().SameZoneCount, "the cluster has one zone")
		c.startInZones("b")
		require.NoError(c.t, c.workers[2].stop())
		time.Sleep(time.Minute)
		require.Equal(c.t, 1, c.getStatus().SameZoneCount)
		require.Equal(c.t, catalog.Committed, c.workers[0].appendBatch(opened, 1, catalog.BatchSummary{}).Status)

		c.workers[2].start()
		c.waitForHolders(opened.Extent, "w0", "w2")
		require.Zero(c.t, c.getStatus().SameZoneCount)
		require.Equal(c.t, catalog.Sealed, c.workers[0].appendBatch(opened, 2, catalog.BatchSummary{}).Status)
	})
}

func TestCopiesMoveAfterAWorkerChangesItsZone(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("ab")
		var extents []snapshot.ExtentID
		for range 20 {
			extents = append(extents, c.workers[0].writeExtent().Extent)
		}
		c.startInZones("b")
		require.NoError(c.t, c.workers[1].stop())
		c.workers[1].zone = "a"
		c.workers[1].start()
		for _, extent := range extents {
			c.waitForHolders(extent, "w0", "w2")
		}
	})
}

func TestZoneMoveWaitsForAmpleDiskSpace(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aa")
		opened := c.workers[0].openExtent(catalog.ExtentOptions{})
		c.workers[0].appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 150})
		target := c.addWorker()
		target.zone, target.health.Disk = "b", catalog.DiskSpace{FreeBytes: 240, TotalBytes: 1_000}
		target.health.StoredBytes = 760
		target.start()
		time.Sleep(time.Minute)
		require.Equal(c.t, []string{"w0", "w1"}, c.listHolders(opened.Extent, 1))

		c.update(func() { target.health.Disk.FreeBytes, target.health.StoredBytes = 1_000, 0 })
		c.waitForHolders(opened.Extent, "w0", "w2")
	})
}

func TestZoneMoveNeedsNoLargeShareOfALargeDisk(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aa")
		opened := c.workers[0].openExtent(catalog.ExtentOptions{})
		c.workers[0].appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 150})
		target := c.addWorker()
		target.zone, target.health.Disk = "b", catalog.DiskSpace{FreeBytes: 40 << 30, TotalBytes: 1 << 40}
		target.start()
		c.waitForHolders(opened.Extent, "w0", "w2")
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
		require.Contains(c.t, c.listHolders(small.Extent, 1), target.name)
		require.NotContains(c.t, c.listHolders(large.Extent, 1), target.name)
	})
}

func TestReportOfAnIsolatedWriterLeavesOtherWritersTwoZones(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aaabbb")
		time.Sleep(2 * time.Second)
		c.workers[0].openExtent(catalog.ExtentOptions{Avoid: []snapshot.WorkerID{1, 2, 3, 4, 5}})
		for _, worker := range c.workers[1:] {
			replicas := worker.writeExtent().Replicas
			require.NotEqual(c.t, c.workers[replicas[0].Worker].zone, c.workers[replicas[1].Worker].zone, worker.name)
		}
		c.workers[0].openExtent(catalog.ExtentOptions{Avoid: []snapshot.WorkerID{0, 1, 2}})
		require.Equal(c.t, "a", c.workers[c.workers[3].writeExtent().Replicas[1].Worker].zone)
	})
}

func TestStripeOfAWriterThatIsAloneInItsZoneHasTwoZones(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("abbb")
		replicas := c.workers[0].openExtent(catalog.ExtentOptions{IsStripe: true}).Replicas
		require.Equal(c.t, snapshot.WorkerID(0), replicas[1].Worker)
	})
}

func TestReportsOfOtherWritersNeverCostTheSecondZone(t *testing.T) {
	for reporter := range 6 {
		runCluster(t, 1, 0, func(c *testCluster) {
			c.startInZones("aaabbb")
			time.Sleep(2 * time.Second) // The leader records reports only on the workers that it has observed.
			c.workers[reporter].openExtent(catalog.ExtentOptions{Avoid: []snapshot.WorkerID{0, 1, 2}})
			replicas := c.workers[3].openExtent(c.newCutOffOptions(false, 0, 1)).Replicas
			require.Equal(c.t, snapshot.WorkerID(2), replicas[1].Worker, "reporter %d", reporter)
		})
	}
}

func TestWriterStaysInItsZoneAfterThreeFailuresOutside(t *testing.T) {
	for _, zones := range []string{"aaabbbbb", "aaabcdef"} {
		for _, isStripe := range []bool{false, true} {
			runCluster(t, 1, 0, func(c *testCluster) {
				c.startInZones(zones)
				for _, replica := range c.workers[0].openExtent(c.newCutOffOptions(isStripe, 3, 4, 5)).Replicas {
					require.Equal(c.t, "a", c.workers[replica.Worker].zone, "zones %s, stripe %t", zones, isStripe)
				}
			})
		}
	}
}

func TestFailuresOfDownWorkersDoNotCostTheSecondZone(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aabbbb")
		for _, worker := range c.workers[2:5] {
			require.NoError(c.t, worker.stop())
		}
		time.Sleep(20 * time.Second)
		replicas := c.workers[0].openExtent(c.newCutOffOptions(false, 2, 3, 4)).Replicas
		require.Equal(c.t, snapshot.WorkerID(5), replicas[1].Worker)
	})
}

func TestWriterTriesAThirdZoneAfterAFailure(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("abbbc")
		replicas := c.workers[0].openExtent(c.newCutOffOptions(false, 1)).Replicas
		require.Equal(c.t, snapshot.WorkerID(4), replicas[1].Worker)
	})
}

func TestWorkerThatPassesAProbeIsChosenInAZoneThatIsGivenUp(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aabbbb")
		options := c.newCutOffOptions(false, 2, 3, 4)
		options.Probes = catalog.ProbeResults{Passed: []snapshot.WorkerID{1, 5}, Failed: options.Unreachable}
		require.Equal(c.t, snapshot.WorkerID(5), c.workers[0].openExtent(options).Replicas[1].Worker)
	})
}

func TestOnlyUnreachableWorkersCostTheirZone(t *testing.T) {
	for name, test := range map[string]struct {
		zones  string
		modify func(*catalog.ExtentOptions)
	}{
		"a third zone":       {"aabbbc", func(*catalog.ExtentOptions) {}},
		"workers that reply": {"aabbbb", func(options *catalog.ExtentOptions) { options.Unreachable = nil }},
		"a moved worker":     {"aabbbb", func(options *catalog.ExtentOptions) { options.Unreachable[0].Peer.Address = "earlier:7000" }},
	} {
		for _, isStripe := range []bool{false, true} {
			runCluster(t, 1, 0, func(c *testCluster) {
				c.startInZones(test.zones)
				options := c.newCutOffOptions(isStripe, 2, 3, 4)
				test.modify(&options)
				replicas := c.workers[0].openExtent(options).Replicas
				require.NotEqual(c.t, c.workers[replicas[0].Worker].zone, c.workers[replicas[1].Worker].zone, name)
				for _, replica := range replicas {
					require.False(c.t, replica.Worker == 3 || replica.Worker == 4 || replica.Worker == 2 && name != "a moved worker", name)
				}
			})
		}
	}
}

func TestWriterStopsAvoidingAWorkerThatHasMoved(t *testing.T) {
	runCluster(t, 1, 0, func(c *testCluster) {
		c.startInZones("aab")
		options := c.newCutOffOptions(false, 2)
		options.Unreachable[0].Peer.Address = "earlier:7000"
		require.Equal(c.t, snapshot.WorkerID(2), c.workers[0].openExtent(options).Replicas[1].Worker)
	})
}
