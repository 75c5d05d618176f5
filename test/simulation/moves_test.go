package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// TestRandomSchedulesWithMoves adds rebalances, changes of the number of copies and double disk losses to the usual faults.
func TestRandomSchedulesWithMoves(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	var sum totals
	runSeeds(t, func(t *testing.T, seed uint64) {
		runSchedule(t, seed, &sum, func(c *cluster) {
			c.extraFaults = []fault{(*injector).rebalanceWorkers, (*injector).rebalanceWorkers, (*injector).drainWorker}
			if len(c.workers) > 3 { // One worker may stay drained.
				c.extraFaults = append(c.extraFaults, (*injector).changeReplicaCount, (*injector).loseTwoDisks)
				c.setReplicaCounts(2 + c.random.IntN(2))
			}
		})
	})
	t.Logf("totals before healing: %+v", sum)
}

// callLeader runs call on the catalog of the leader, with a timeout.
func (c *cluster) callLeader(call func(context.Context, *service.Service) error) error {
	var node *coordinator.Coordinator
	if leader := c.findLeader(); leader != nil {
		node, _ = leader.getNode().(*coordinator.Coordinator)
	}
	if node == nil {
		return errors.New("there is no leader")
	}
	ctx, cancel := context.WithTimeout(c.ctx, queryTimeout)
	defer cancel()
	return call(ctx, node.GetCatalog())
}

func (c *cluster) fetchStatus() (status *catalog.Status, err error) {
	err = c.callLeader(func(ctx context.Context, leader *service.Service) error {
		status, err = leader.GetStatus(ctx)
		return err
	})
	return status, err
}

// requestReplicaCounts may have changed any of the tables after an error.
func (c *cluster) requestReplicaCounts(replicaCount int) error {
	c.trace.record("set the number of copies to %d", replicaCount)
	return c.callLeader(func(ctx context.Context, leader *service.Service) error {
		tables, err := leader.ListTables(ctx)
		for _, table := range tables {
			err = errors.Join(err, leader.SetReplicaCount(ctx, table.Schema.Name, replicaCount))
		}
		return err
	})
}

func (c *cluster) setReplicaCounts(replicaCount int) {
	c.waitUntil(checkAvailability, "the number of copies is set", func() error { return c.requestReplicaCounts(replicaCount) })
}

func (c *cluster) requestRebalance() error {
	c.trace.record("rebalance")
	return c.callLeader(func(ctx context.Context, leader *service.Service) error { return leader.Rebalance(ctx) })
}

// The other faults of a schedule may make these requests fail, which leaves the checks as they are.
func (i *injector) changeReplicaCount(_ context.Context, random *rand.Rand) {
	_ = i.requestReplicaCounts(2 + min(random.IntN(3), 1))
}

func (i *injector) rebalanceWorkers(context.Context, *rand.Rand) { _ = i.requestRebalance() }

// loseTwoDisks stops two workers, and wipes both if the status says that every extent has a copy elsewhere.
// Some may have none: their table has two copies, or their batches were written while only two workers were usable.
func (i *injector) loseTwoDisks(ctx context.Context, random *rand.Rand) {
	order := random.Perm(len(i.workers))
	victims := []*machine{i.workers[order[0]], i.workers[order[1]]}
	if _, isAllowed := i.reserveDiskLoss(victims[0]); !isAllowed {
		return
	}
	i.crash(victims...)
	// A worker that is down in the catalog has no open extent, so no commit in flight can rely on it.
	isDown := func(status *catalog.Status, victim *machine) bool {
		return victim.getNode() == nil &&
			slices.ContainsFunc(status.Workers, func(worker catalog.WorkerStatus) bool { return worker.Peer.Name == victim.name && worker.IsDown })
	}
	for attempt := 0; attempt < 16 && sleep(ctx, 500*time.Millisecond); attempt++ {
		if status, err := i.fetchStatus(); err == nil && isDown(status, victims[0]) && isDown(status, victims[1]) && status.UnavailableCount == 0 {
			victims[0].wipeDisk()
			victims[1].wipeDisk()
			i.doubleLossCount.Add(1)
			break
		}
	}
	i.start(victims...)
	i.releaseDiskLoss(ctx, victims[0], func() bool { return victims[1].getNode() != nil })
}

// auditMoves returns an error until no rebalance is left, and every extent has exactly as many copies as its table asks for.
func (c *cluster) auditMoves() error {
	status, err := c.fetchStatus()
	if err != nil {
		return err
	}
	if status.IsRebalancing {
		return fmt.Errorf("%d extents have yet to move", status.MovingCount)
	}
	placed, err := c.fetchPlacement()
	if err != nil {
		return err
	}
	for _, extent := range placed.extents {
		if len(extent.Replicas) != placed.replicaCount {
			return fmt.Errorf("extent %d has the replicas %v, expected %d", extent.ID, extent.Replicas, placed.replicaCount)
		}
	}
	return nil
}

// waitForExactCopyCount returns the first status whose workers are assigned exactly as many copies as the extents need.
// That can be later than auditMoves succeeds: a restarted worker offers the copies whose deletion was not durable, and an extent
// that lacks a copy keeps those until its repair ends. The manifest omits them while they are incomplete, but the status counts them.
func (c *cluster) waitForExactCopyCount() (status *catalog.Status) {
	c.waitUntil(checkReplication, "the surplus copies are removed", func() (err error) {
		if status, err = c.fetchStatus(); err != nil {
			return err
		}
		copyCount, expectedCount := 0, status.ExtentCount*status.MaxReplicaCount
		for _, worker := range status.Workers {
			copyCount += worker.ExtentCount
		}
		if copyCount != expectedCount {
			return fmt.Errorf("the workers are assigned %d copies, expected %d", copyCount, expectedCount)
		}
		return nil
	})
	return status
}

// No time passes between the last acknowledgement and the loss, so repair cannot have made the third copy.
func TestScenarioThreeCopiesSurviveAnyTwoLostDisks(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	for _, indexes := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}} {
		runScenario(t, 3, func(c *cluster) {
			c.setReplicaCounts(3)
			c.waitUntil(checkReplication, "the stored extents have three copies", c.checkFullyReplicated)
			for _, m := range c.workers {
				c.writeBatches(2, m)
			}
			c.workers[indexes[0]].wipeDisk()
			c.workers[indexes[1]].wipeDisk()
			c.runEveryQuery()
		})
	}
}

func TestScenarioTwoWorkersAcknowledgeForThreeCopies(t *testing.T) {
	runScenarioOnWorkers(t, 3, 3, func(c *cluster) {
		c.setReplicaCounts(3)
		c.waitUntil(checkReplication, "the stored extents have three copies", c.checkFullyReplicated)
		// The catalog still hears the third worker, so only the writer knows that it is unusable.
		c.block(c.workers[:2], c.workers[2:])
		startTime := time.Now()
		c.writeBatches(3, c.workers[0])
		require.Less(c.t, time.Since(startTime), 3*time.Second)
		status, err := c.fetchStatus()
		require.NoError(c.t, err)
		require.Positive(c.t, status.UnderReplicatedCount)
	})
}

// Each run cuts all power at a later moment of the moves, and loses the disk of a target or of a source.
func TestScenarioRebalanceSurvivesAPowerLossAndALostDiskAtAnyStep(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	for step := range 12 {
		runScenarioOnWorkers(t, 3, 5, func(c *cluster) {
			c.writeBatches(8*writerLimits.ExtentBatches, c.workers[0])
			require.NoError(c.t, c.requestRebalance())
			time.Sleep(time.Duration(step) * 700 * time.Millisecond)
			c.crash(c.listMachines()...)
			c.workers[step%len(c.workers)].wipeDisk()
			c.heal()
			c.waitUntil(checkReplication, "the moves end", c.auditMoves)
			for _, worker := range c.waitForExactCopyCount().Workers {
				require.Less(c.t, worker.ExtentCount, 8, "step %d, worker %s", step, worker.Peer.Name)
			}
		})
	}
}

// No target can fetch, so a move that deleted its old copy early would leave a single one.
func TestScenarioStalledMoveKeepsItsOldCopies(t *testing.T) {
	if clocktest.DelegateToProcess(t) {
		return
	}
	for victim := range 5 {
		runScenarioOnWorkers(t, 3, 5, func(c *cluster) {
			c.writeBatches(8*writerLimits.ExtentBatches, c.workers[0])
			c.block(c.workers, c.workers)
			require.NoError(c.t, c.requestRebalance())
			time.Sleep(15 * time.Second)
			status, err := c.fetchStatus()
			require.NoError(c.t, err)
			require.Positive(c.t, status.MovingCount)
			c.workers[victim].wipeDisk()
		})
	}
}
