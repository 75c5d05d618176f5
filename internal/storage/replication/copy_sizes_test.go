package replication

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// The rows of a shard have 16 raw bytes. A random label takes 8 of the disk, and a constant one none.
const (
	randomRowCount, randomStoredBytes = 20_000, 8 * randomRowCount
	constantRowCount                  = 20 * randomRowCount
)

// appendShard stores one batch through w0 in an extent of its own, and returns that.
func (c *cluster) appendShard(shard string, rowCount int, drawLabel func() int64) snapshot.ExtentID {
	rows := batch.New(c.table)
	for ; rows.RowCount < rowCount; rows.RowCount++ {
		rows.Vectors[0].AppendNumber(0)
		rows.Vectors[1].AppendNumber(drawLabel())
	}
	request := AppendRequest{Table: c.table, Shard: shard, Batch: rows, Identity: catalog.NewKeyIdentity(shard, rows.ComputeDigest())}
	_, err := c.Workers[0].Append(c.t.Context(), request)
	require.NoError(c.t, err)
	extents := c.listExtents()
	return extents[len(extents)-1].ID
}

// appendUnequalShards stores an extent that compresses far better than the mean, and one that compresses far worse.
func (c *cluster) appendUnequalShards() (constant, random snapshot.ExtentID) {
	constant = c.appendShard("constant", constantRowCount, func() int64 { return 1 })
	random = c.appendShard("random", randomRowCount, c.Random.Int64)
	time.Sleep(time.Minute)
	return constant, random
}

func (c *cluster) addWorkerWithCapacity(capacityBytes int) {
	c.AddWorkers(1)
	c.Disks[len(c.Disks)-1].SetCapacity(capacityBytes)
	time.Sleep(5 * time.Second)
}

func (c *cluster) hasCopy(worker int, extent snapshot.ExtentID) bool {
	return slices.Contains(c.Workers[worker].GetStore().ListExtents(), extent) && c.Disks[worker].GetUsedBytes() > 0
}

func TestCompressibleExtentIsRepairedOnAHalfEmptyDisk(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		constant, _ := c.appendUnequalShards()
		c.addWorkerWithCapacity(randomStoredBytes / 2)
		c.CrashWorker(0)
		time.Sleep(time.Minute)
		require.True(t, c.hasCopy(2, constant))
		status, err := c.Coordinators[0].GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, 1, status.UnderReplicatedCount)
		require.Equal(t, 1, status.NoSpaceCount)
		require.Zero(t, status.RepairCount)
	})
}

func TestDrainDoesNotFillADiskBeyondTheLimit(t *testing.T) {
	for name, isShrinking := range map[string]bool{"the catalog knows the disk": false, "only the target knows it": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
				_, random := c.appendUnequalShards()
				capacityBytes := int(c.Workers[0].GetStore().ListCopySizes()[random]) * 100 / 90
				c.addWorkerWithCapacity(capacityBytes)
				if isShrinking { // The catalog decides on the size of the disk before it has shrunk.
					c.Disks[2].SetCapacity(100 * capacityBytes)
					time.Sleep(5 * time.Second)
					c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
						if message.From == "w2" && message.Method == listFilesProcedure.Method {
							c.Disks[2].SetCapacity(capacityBytes)
						}
						return simnet.Verdict{}
					})
				}
				require.NoError(t, c.Coordinators[0].SetDraining(t.Context(), "w0", true))
				time.Sleep(time.Minute)
				require.Less(t, c.Disks[2].GetUsedBytes(), capacityBytes*80/100)
				_, wasRefused := c.Workers[2].repairs.refusalTimes.Load(random)
				require.Equal(t, isShrinking, wasRefused, "only a catalog that does not know the disk may assign the copy")

				c.AddWorkers(1)
				time.Sleep(time.Minute)
				require.Empty(t, c.Workers[0].GetStore().ListExtents())
				require.True(t, c.hasCopy(3, random))
				require.Less(t, c.Disks[2].GetUsedBytes(), capacityBytes*80/100)
			})
		})
	}
}

func TestRefusedCopyDoesNotBlockOtherRepairs(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.replaceDiskWithSmallerOne(200)
		time.Sleep(2 * time.Minute)
		c.AddWorkers(1)
		c.Disks[2].SetCapacity(c.Disks[1].GetUsedBytes() / 2)
		require.NoError(t, c.Coordinators[0].SetDraining(t.Context(), "w0", true))
		time.Sleep(5 * time.Second)
		small := c.appendShard("small", 1, c.Random.Int64)
		require.NoError(t, c.Coordinators[0].SetDraining(t.Context(), "w0", false))
		c.CrashWorker(2)
		time.Sleep(time.Minute)
		require.True(t, c.hasCopy(0, small))
	})
}

func TestHealthyClusterSendsNoCopySizes(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		var heartbeatBytes, measurementCount atomic.Int64
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == catalog.HeartbeatProcedure.Method && message.From == "w0" {
				heartbeatBytes.Store(int64(len(message.Payload)))
			} else if message.Method == catalog.MeasureCopiesProcedure.Method {
				measurementCount.Add(1)
			}
			return simnet.Verdict{}
		})
		for shard := range 180 {
			c.appendShard(strconv.Itoa(shard), 1, c.Random.Int64)
		}
		time.Sleep(time.Minute)
		t.Logf("a heartbeat has %d bytes", heartbeatBytes.Load())
		require.Less(t, heartbeatBytes.Load(), int64(128))
		require.Zero(t, measurementCount.Load())
	})
}
