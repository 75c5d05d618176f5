package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/worker"
)

func TestScenarioLostCommitReplyCommitsOnce(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		stop := c.interceptMessages(simnet.Verdict{Drop: true}, func(message simnet.Message) bool {
			return message.Method == catalog.CommitProcedure.Method && message.IsReply
		})
		wait := c.sendInBackground(c.history.addBatch(c.random), c.workers[0])
		time.Sleep(time.Second)
		stop()
		require.NoError(c.t, wait())
	})
}

// The first attempt is on two disks, and its commit arrives after that of the retry.
func TestScenarioRetryThroughAnotherWorkerCountsOnce(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		batch, writer := c.history.addBatch(c.random), c.workers[0]
		stop := c.interceptMessages(simnet.Verdict{Delay: time.Second}, isCommitFrom(writer))
		wait := c.sendInBackground(batch, writer)
		time.Sleep(100 * time.Millisecond)
		require.NoError(c.t, c.sendBatch(c.ctx, batch, c.workers[1]))
		require.NoError(c.t, wait())
		stop()
		c.writeBatches(2, writer)
	})
}

// The rejected group stays in the logs of its replicas, which then restart and index them.
func TestScenarioRejectedGroupIsNeverCounted(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		first, repeated, last := c.history.addBatch(c.random), c.history.addBatch(c.random), c.history.addBatch(c.random)
		require.Empty(c.t, c.sendConcurrently([]*sentBatch{first, repeated, repeated, repeated, last, c.history.batches[0]}, c.workers[0]))
		c.runEveryQuery()
		c.crash(c.workers...)
	})
}

// A replica loses its disk after it has stored a group. The commit is still on its way when
// the catalog seals the extent and both copies are made to match the sealed length.
func TestScenarioDelayedCommitIsFenced(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		writer := c.workers[0]
		partner := c.findPartner(writer)
		stop := c.interceptMessages(simnet.Verdict{Drop: true}, isCommitFrom(writer))
		wait := c.sendInBackground(c.history.addBatch(c.random), writer)
		time.Sleep(100 * time.Millisecond)
		partner.wipeDisk()
		partner.start()
		time.Sleep(2 * time.Second)
		stop()
		require.NoError(c.t, wait())
		writer.wipeDisk()
	})
}

// The writer is cut off from the catalog, declared down, and then continues with its old extent.
func TestScenarioIsolatedWriterCannotExtendSealedExtent(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		writer := c.workers[:1]
		c.block(writer, c.coordinators)
		batch := c.history.addBatch(c.random)
		require.Error(c.t, c.sendBatch(c.ctx, batch, writer[0]))
		time.Sleep(5 * time.Second)
		c.runEveryQuery()
		c.network.Heal()
		c.writeBatches(2, writer[0])
		require.NoError(c.t, c.sendBatch(c.ctx, batch, writer[0]))
	})
}

func TestScenarioProducerGapIsRetryable(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		var batches []*sentBatch
		for sequence := range uint64(4) {
			batch := c.history.addBatch(c.random)
			batch.request.Identity = worker.Identity{ProducerID: "producer", ProducerSequence: sequence + 1}
			batches = append(batches, batch)
		}
		require.NoError(c.t, c.sendBatch(c.ctx, batches[0], c.workers[0]))
		require.Equal(c.t, errcode.SequenceGap, errcode.Get(c.sendBatch(c.ctx, batches[2], c.workers[1])))
		for index, batch := range slices.Concat(batches, batches) {
			require.NoError(c.t, c.sendBatch(c.ctx, batch, c.workers[index%len(c.workers)]))
		}
	})
}

// With one usable disk there is no second copy, so nothing may be acknowledged.
func TestScenarioFailedDisksAcknowledgeNothing(t *testing.T) {
	for _, operation := range []vfstest.Operation{vfstest.OperationSync, vfstest.OperationWrite} {
		runScenario(t, 3, func(c *cluster) {
			for _, m := range c.workers[1:] {
				m.setDiskFaults(diskFaults{failingOperation: operation, failureRate: 1})
			}
			for _, m := range c.workers {
				if c.sendBatch(c.ctx, c.history.addBatch(c.random), m) == nil {
					c.reportViolation(checkRefusal, "%s acknowledged a batch although only one disk works", m.name)
				}
			}
			c.crash(c.workers...)
		})
	}
}

// A worker returns after its copies were replaced, and at once another loses its disk. The
// returning worker is told to delete copies, and may be assigned the same extents again.
func TestScenarioDeleteSparesALaterCopy(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		absent := c.workers[0]
		partner := c.findPartner(absent)
		c.network.Pause(absent.name)
		time.Sleep(15 * time.Second)
		c.waitUntil(checkReplication, "the copies are replaced", c.auditCopies)
		partner.wipeDisk()
		c.network.Resume(absent.name)
		time.Sleep(15 * time.Second)
		c.runEveryQuery()
	})
}

// No query reads the damaged copy, and the worker's other copies are intact.
func TestScenarioCorruptCopyIsRepairedWithoutQuery(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		time.Sleep(2 * storePolicy.IdleDelay)
		for _, m := range c.workers {
			var disk *vfstest.Memory
			m.update(func() { disk = m.disk.fs })
			// Until their removal is durable, the audit would find the damaged batches in the logs.
			_ = disk.SyncDirectory(dataDirectory + "/extents")
			disk.Corrupt(c.random)
			c.waitUntil(checkReplication, "the scrubber finds the damage", c.auditCopies)
		}
	})
}
