package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/storage/store"
)

var damageCount = flag.Int("damage-count", 24, "the number of disk faults that TestEveryDamagedReadIsMaskedAndRepaired injects")

// faultsPerCluster bounds the history that one cluster must check.
const faultsPerCluster = 24

// damagePolicy makes files of many disk pages. It never scrubs, so only the damaged read itself can start a repair.
var damagePolicy = store.Policy{
	BuildRows: 1_000, BuildBytes: 1 << 20, IdleDelay: time.Second, PersistBytes: 32 << 10, LogBytes: 32 << 10,
	MergeRows: 2_500, MergeBytes: 1 << 20, ScrubInterval: 1_000 * time.Hour,
}

// Each fault is in bytes that a worker reads while a query runs. That query must succeed at its first
// attempt, the checker compares every answer with the naive one, and the file must then be replaced.
func TestEveryDamagedReadIsMaskedAndRepaired(t *testing.T) {
	counts := map[string]int{}
	for firstIndex := 0; firstIndex < *damageCount; firstIndex += faultsPerCluster {
		seed := *firstSeed + uint64(firstIndex/faultsPerCluster)
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, seed, 1, 3, func(c *cluster) {
				c.restartWorkersForDamage()
				for index := firstIndex; index < min(firstIndex+faultsPerCluster, *damageCount); index++ {
					kindCount := len(vfstest.AllDamage)
					kind, suffix := vfstest.AllDamage[index%kindCount], []string{segmentSuffix, segmentSuffix, logSuffix}[index/kindCount%3]
					victim, fault := c.damageQuery(kind, suffix)
					c.waitUntil(checkReplication, "the damaged file is replaced", func() error { return victim.checkReplaced(fault) })
					c.waitUntil(checkReplication, "the catalog has recorded the repair", c.checkFullyReplicated)
					counts[fmt.Sprint(kind, " in a ", suffix[1:])]++
				}
				counts["checked answers"] += len(c.history.answers)
				c.healAndVerify()
			})
		})
	}
	t.Logf("totals: %v", counts)
}

func (c *cluster) restartWorkersForDamage() {
	c.crash(c.workers...)
	for _, m := range c.workers {
		m.update(func() { m.policy, m.memory = damagePolicy, memory.NewBudget(256<<20) })
	}
	c.start(c.workers...)
	c.waitUntilStarted(c.workers...)
	for _, m := range c.workers {
		c.writeLargeBatches(4, m)
	}
	time.Sleep(2 * damagePolicy.IdleDelay)
}

// evictPageCache reserves all of a worker's memory for a moment, so that its next query reads from the disk.
func evictPageCache(budget *memory.Budget) {
	for class := range memory.ClassCount {
		// No single reservation may have the last part of a class, so small ones fill that.
		maxBytes := budget.GetMaxReservationBytes(class)
		for _, byteCount := range append([]int64{maxBytes - budget.GetReservedBytes(class)}, slices.Repeat([]int64{maxBytes / 100}, 14)...) {
			reservation := budget.NewReservation(class, "eviction")
			defer reservation.Release()
			_ = reservation.TryGrow(byteCount) // A refusal means that the class is full.
		}
	}
}

// damageQuery runs queries until one of them has met a fault on some worker.
func (c *cluster) damageQuery(kind vfstest.Damage, suffix string) (*machine, *readFault) {
	const maxAttemptCount = 50
	for attempt := range maxAttemptCount {
		// A query makes a few reads. The bound shrinks until the fault is among them.
		victim, fault := drawElement(c.random, c.workers), &readFault{kind: kind, suffix: suffix, skipCount: c.random.IntN(1 + 16>>attempt)}
		if suffix == logSuffix {
			// A copy that no query has read lately leaves its batches in the log, until the next query.
			time.Sleep(11 * time.Second)
			batchCount := 1 + c.random.IntN(3)
			c.writeLargeBatches(batchCount, victim)
			fault.skipCount = c.random.IntN(batchCount)
		}
		evictPageCache(victim.memory)
		victim.setReadFault(fault)
		_, err := c.sendQuery(c.ctx, drawElement(c.random, queries), 0, queryRequest{NoCache: true}, c.coordinators[0])
		victim.setReadFault(nil)
		require.NoError(c.t, err, "a query failed although one copy was intact; the fault was %s in %q on %s", kind, fault.name, victim.name)
		if victim.isApplied(fault) {
			return victim, fault
		}
	}
	require.FailNow(c.t, "no query read from the disk", "%d attempts on %s files", maxAttemptCount, suffix)
	return nil, nil
}

func (c *cluster) writeLargeBatches(count int, through *machine) {
	for range count {
		batch := c.history.addBatch(c.random)
		for range c.random.IntN(100) {
			batch.records = append(batch.records, drawRecords(c.random, batch.number)...)
		}
		batch.request.CSV = encodeCSV(batch.records)
		c.waitUntil(checkAvailability, "a write succeeds", func() error { return c.sendBatch(c.ctx, batch, through) })
	}
}

// checkFullyReplicated is the catalog's own opinion, which is much cheaper than auditCopies.
func (c *cluster) checkFullyReplicated() error {
	status, err := c.coordinators[0].getNode().(*coordinator.Coordinator).GetCatalog().GetStatus(c.ctx)
	if err == nil && status.UnderReplicatedCount+status.RepairCount > 0 {
		err = fmt.Errorf("%d extents are under-replicated, and %d copies are being repaired", status.UnderReplicatedCount, status.RepairCount)
	}
	return err
}
