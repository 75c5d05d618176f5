package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func TestConcurrentBatchesShareCommitsAndSurviveAPowerLoss(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		var commitCount atomic.Int64
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == catalog.CommitProcedure.Method && !message.IsReply {
				commitCount.Add(1)
			}
			return simnet.Verdict{}
		})
		var clients sync.WaitGroup
		for label := range 200 {
			clients.Go(func() {
				_, err := c.appendLabel(0, label)
				assert.NoError(t, err)
			})
		}
		clients.Wait()
		require.LessOrEqual(t, commitCount.Load(), int64(2))
		for index := range c.Workers {
			c.CrashWorker(index)
		}
		for index := range c.Workers {
			c.StartWorker(index)
		}
		c.requireTwoCopies(200)
		require.Equal(t, "w0", c.listExtents()[0].Shard)
	})
}

func TestRetriesAreStoredOnceAndCostOneExtent(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		original := c.appendLabels(0, 0, 5)
		for label := 5; label < 25; label++ {
			var clients sync.WaitGroup
			var newCount atomic.Int64
			for range 3 {
				clients.Go(func() {
					result, err := c.appendLabel(1, label)
					if assert.NoError(t, err) && !result.Duplicate {
						newCount.Add(1)
					}
				})
			}
			result, err := c.appendLabel(1, 4)
			clients.Wait()
			require.NoError(t, err)
			require.Equal(t, AppendResult{Batch: original.Batch, RecordCount: original.RecordCount, Duplicate: true}, result)
			require.Equal(t, int64(1), newCount.Load())
		}
		require.LessOrEqual(t, len(c.listExtents()), 3)
		c.requireTwoCopies(25)
	})
}

func TestRefusedBatchesStoreNothing(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		appendAs := func(label int, identity catalog.Identity) errcode.Code {
			request := c.newRequest(label)
			request.Identity = identity
			_, err := c.Workers[0].Append(t.Context(), request)
			return errcode.Get(err)
		}
		require.Empty(t, appendAs(0, catalog.NewKeyIdentity("key", batch.Digest{0})))
		require.Equal(t, errcode.Conflict, appendAs(9, catalog.NewKeyIdentity("key", batch.Digest{9})))
		require.Empty(t, appendAs(1, catalog.NewProducerIdentity("producer", 1, batch.Digest{1})))
		require.Equal(t, errcode.SequenceGap, appendAs(3, catalog.NewProducerIdentity("producer", 3, batch.Digest{3})))
		require.Empty(t, appendAs(2, catalog.NewProducerIdentity("producer", 2, batch.Digest{2})))

		request := c.newRequest(9)
		request.Batch.Vectors[1].Column = 99
		_, err := c.Workers[0].Append(t.Context(), request)
		require.Equal(t, errcode.InvalidInput, errcode.Get(err))
		c.requireTwoCopies(3)
	})
}

func TestExtentsRotateBySizeRecordDayAndMidnight(t *testing.T) {
	limits := DefaultLimits
	limits.ExtentBatches = 4
	runCluster(t, 1, 2, limits, func(t *testing.T, c *cluster) {
		for label, recordDay := range []time.Duration{0, 0, 0, 0, 0, 1, 0, 1, 2} {
			_, err := c.Workers[0].Append(t.Context(), AppendRequest{
				Table: c.table,
				Batch: storetest.NewBatch(label, time.Unix(0, 0).Add(recordDay*day)),
			})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute + maxRotationDelay)
		c.appendLabels(0, 9, 10)
		var batchCounts []snapshot.Sequence
		for _, extent := range c.listExtents() {
			batchCounts = append(batchCounts, extent.BatchCount)
		}
		require.Equal(t, []snapshot.Sequence{4, 1, 3, 1, 1}, batchCounts)
		c.requireTwoCopies(10)
	})
}

func TestFullQueueWaitsThenRefuses(t *testing.T) {
	limits := DefaultLimits
	limits.QueueBytes, limits.QueueTimeout = 2500, time.Second
	runCluster(t, 1, 2, limits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		for _, disk := range c.Disks {
			disk.SetFaultHook(func(operation vfstest.Operation, _ string) error {
				if operation == vfstest.OperationWrite {
					time.Sleep(3 * time.Second)
				}
				return nil
			})
		}
		var clients sync.WaitGroup
		codes := make([]errcode.Code, 4)
		for index := range codes {
			clients.Go(func() {
				_, err := c.appendLabel(0, 1+index)
				codes[index] = errcode.Get(err)
			})
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		require.Equal(t, []errcode.Code{"", "", errcode.Overloaded, errcode.Overloaded}, codes)
		c.appendLabels(0, 3, 5)
		require.Len(t, c.listExtents(), 1, "equally slow disks cause no failover")
		c.requireTwoCopies(5)
	})
}

func TestCanceledAppendIsStoredAtMostOnce(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		for label := range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(label)*time.Millisecond)
			_, _ = c.Workers[0].Append(ctx, c.newRequest(label))
			cancel()
			_, err := c.appendLabel(1, label)
			require.NoError(t, err)
		}
		c.requireTwoCopies(20)
	})
}

func TestHotWriterStripesOverOtherWorkers(t *testing.T) {
	runCluster(t, 1, 8, DefaultLimits, func(t *testing.T, c *cluster) {
		for worker := 1; worker < len(c.Workers); worker++ {
			c.appendLabels(worker, worker-1, worker)
		}
		// Rows that are NULL in every column make a writer hot without the cost of indexing values.
		_, err := c.Workers[0].Append(t.Context(), AppendRequest{Table: c.table, Batch: &batch.Batch{RowCount: 200_000}})
		require.NoError(t, err)
		c.appendLabels(0, 7, 67)

		var readers []snapshot.WorkerID
		for _, stripe := range c.listExtents()[8:] {
			require.Equal(t, "w0", stripe.Shard)
			require.Equal(t, snapshot.Sequence(10), stripe.BatchCount)
			require.NotContains(t, stripe.Replicas, snapshot.WorkerID(0))
			readers = append(readers, stripe.Replicas[0])
		}
		slices.Sort(readers)
		require.Len(t, slices.Compact(readers), 6)
	})
}

func TestDirectoryOfAnotherWorkerOrClusterIsRefused(t *testing.T) {
	var foreignDisk *vfstest.Memory
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		foreignDisk = c.Disks[0].Clone()
		_, err := c.OpenWorker("w9", foreignDisk)
		require.ErrorContains(t, err, "belongs to another worker")
	})
	runCluster(t, 2, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.CrashWorker(0)
		_, err := c.OpenWorker("w0", foreignDisk)
		require.Equal(t, errcode.Conflict, errcode.Get(err))
	})
}

func TestWriterFetchesTheMergesOfABackfill(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.enablePrebuilding()
		c.appendLabels(0, 0, 80)
		time.Sleep(5 * time.Second)
		writer, secondary := c.Workers[0].GetStore().GetStats(), c.Workers[c.findSecondary()].GetStore().GetStats()
		require.Positive(t, writer.FetchedBytes)
		require.Equal(t, writer.WrittenSegmentBytes, writer.FetchedBytes)
		require.Zero(t, secondary.FetchedBytes)
		c.requireTwoCopies(80)
	})
}
