package replication

import (
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

// delayLogReads makes each build of a worker take delay for each of its batches.
func (c *cluster) delayLogReads(worker int, delay time.Duration) {
	c.Disks[worker].SetFaultHook(func(operation vfstest.Operation, name string) error {
		if operation == vfstest.OperationRead && path.Ext(name) == ".log" {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestWritersOfManyShardsWaitForTheIndexing(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		const shardCount, batchesPerShard, batchBytes = 40, 6, 2000
		time.Sleep(time.Minute + maxRotationDelay) // The daily rotation would seal the extents.
		c.limitMemory(1)
		c.delayLogReads(1, 400*time.Millisecond)
		var writers sync.WaitGroup
		defer writers.Wait()
		var refusalCount atomic.Int64
		for shard := range shardCount {
			var requests []AppendRequest
			for index := range batchesPerShard {
				requests = append(requests, c.newLargeRequest(shard*batchesPerShard+index, batchBytes))
			}
			writers.Go(func() {
				for _, request := range requests {
					request.Shard = "shard" + strconv.Itoa(shard)
					_, err := c.Workers[0].Append(t.Context(), request)
					for ; errcode.Get(err) == errcode.Overloaded; refusalCount.Add(1) {
						_, err = c.Workers[0].Append(t.Context(), request)
					}
					assert.NoError(t, err)
					assert.LessOrEqual(t, c.Workers[1].GetStore().GetStats().BacklogBytes, int64(2*shardCount*request.Batch.GetMemoryBytes()))
				}
			})
		}
		time.Sleep(20 * time.Second)
		c.appendLabels(0, shardCount*batchesPerShard, shardCount*batchesPerShard+5) // Small batches are not refused.
		writers.Wait()

		require.Positive(t, refusalCount.Load())
		extents := c.listExtents()
		require.Len(t, extents, shardCount+1, "a refusal costs no extent")
		var batchCount int
		for _, extent := range extents {
			batchCount += int(extent.ListRanges()[0].End)
		}
		require.Equal(t, shardCount*batchesPerShard+5, batchCount)
	})
}
