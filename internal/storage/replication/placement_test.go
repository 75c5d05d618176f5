package replication

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/test/simcluster"
)

// assignZones restarts each worker in the zone that the letter at its index names.
func (c *cluster) assignZones(zones string) {
	for index, zone := range zones {
		c.Zones[simcluster.FormatWorkerName(index)] = string(zone)
		c.CrashWorker(index)
		c.StartWorker(index)
	}
}

func TestRollingRestartKeepsEveryBatchInTwoZones(t *testing.T) {
	runCluster(t, 1, 4, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aabb")
		c.appendLabels(0, 0, 1)
		for label := 1; label < 4; label++ {
			restarted := c.findSecondary()
			c.CrashWorker(restarted)
			c.appendLabels(0, label, label+1)
			require.Equal(t, "b", c.Zones[simcluster.FormatWorkerName(c.findSecondary())])
			c.StartWorker(restarted)
			time.Sleep(3 * time.Second)
		}
	})
}

func TestRepairWithoutProgressMovesToAnotherTarget(t *testing.T) {
	const target = 2
	for name, injectFault := range map[string]func(c *cluster) (end func()){
		"frozen file system": func(c *cluster) func() {
			return c.blockDisk(target, func(operation vfstest.Operation, _ string) bool { return operation != vfstest.OperationRead })
		},
		"hung download": func(c *cluster) func() {
			return c.blockDisk(target, func(_ vfstest.Operation, name string) bool { return strings.HasSuffix(name, ".partial") })
		},
		"no free inodes": func(c *cluster) func() {
			c.Disks[target].SetFaultHook(func(operation vfstest.Operation, _ string) error {
				if operation == vfstest.OperationCreate {
					return syscall.ENOSPC
				}
				return nil
			})
			return func() {}
		},
		"cut link to the source": func(c *cluster) func() {
			c.Network.Partition([]string{"w1"}, []string{simcluster.FormatWorkerName(target)})
			return c.Network.Heal
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 4, DefaultLimits, func(t *testing.T, c *cluster) {
				c.appendLabels(0, 0, 10)
				defer injectFault(c)()
				c.CrashWorker(0)
				c.waitUntilRepaired()
				require.NotZero(t, c.countCopyBytes(3))
				c.requireTwoCopies(10)
			})
		})
	}
}

func TestRepairUsesTheSourcesZoneWhileTheOtherIsCutOff(t *testing.T) {
	runCluster(t, 1, 8, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("abbbbbba")
		c.appendLabels(0, 0, 10)
		c.Network.Partition([]string{"w0", "w7"}, []string{"w1", "w2", "w3", "w4", "w5", "w6"})
		c.CrashWorker(c.findSecondary())
		time.Sleep(2 * time.Minute)
		c.requireTwoCopies(10)
		require.Equal(t, 1, c.getStatus().SameZoneCount)
		c.Network.Heal()
		c.waitUntilRepaired()
		c.requireTwoCopies(10)
		require.Zero(t, c.getStatus().SameZoneCount)
	})
}

func TestWriterReturnsToTheOtherZoneAfterAnAppendHasTimedOutOnACutLink(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aab")
		c.appendLabels(0, 0, 1)
		c.Network.Partition([]string{"w0"}, []string{"w2"})
		c.appendLabels(0, 1, 2)
		require.Equal(t, 1, c.findSecondary())
		time.Sleep(time.Second)
		c.Network.Heal()
		// The leader seals the extent whose copies share a zone, and stops sharing the suspicion.
		time.Sleep(12 * time.Second)
		c.appendLabels(0, 2, 3)
		require.Equal(t, 2, c.findSecondary())
	})
}

func TestWriterThatIsCutOffFromALargeZoneStaysInItsOwn(t *testing.T) {
	runCluster(t, 1, 22, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aa" + strings.Repeat("b", 20))
		var remote []string
		for index := 2; index < 22; index++ {
			remote = append(remote, fmt.Sprint("w", index))
		}
		c.Network.Partition([]string{"w0"}, remote)
		c.appendLabels(0, 0, 1)
		require.Equal(t, 1, c.findSecondary())
	})
}

// runWithHungZone runs test on two healthy workers in one zone, and 20 with hung disks in another.
func runWithHungZone(t *testing.T, test func(*testing.T, *cluster)) {
	runCluster(t, 1, 22, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aa" + strings.Repeat("b", 20))
		for worker := 2; worker < 22; worker++ {
			defer c.blockDisk(worker, func(operation vfstest.Operation, _ string) bool { return operation != vfstest.OperationRead })()
		}
		test(t, c)
	})
}

func TestWriterStallsOnlyOnceForAZoneWithHungDisks(t *testing.T) {
	runWithHungZone(t, func(_ *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		c.requireNoStall(1, 15)
	})
}

func TestWriterLeavesALargeZoneWithHungDisks(t *testing.T) {
	runWithHungZone(t, func(t *testing.T, c *cluster) {
		startTime := time.Now()
		c.appendLabels(0, 0, 1)
		require.Equal(t, 1, c.findSecondary())
		require.Less(t, time.Since(startTime), 12*time.Second)
	})
}

func TestWriterKeepsAvoidingAWorkerWithAHungDisk(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aab")
		c.appendLabels(0, 0, 1)
		defer c.blockDisk(2, func(operation vfstest.Operation, _ string) bool { return operation != vfstest.OperationRead })()
		c.appendLabels(0, 1, 2)
		time.Sleep(13 * time.Second)
		require.Equal(t, []snapshot.WorkerID{2}, c.getExtentOptions().Avoid)
	})
}
