package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// Only the leader and one follower hold some commits. The follower loses them, and the leader is down.
func TestScenarioCoordinatorWithLostDiskElectsNoStalePeer(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		runScenario(t, 3, func(c *cluster) {
			leader := c.findLeader()
			followers := listOthers(c.coordinators, leader)
			forgetful, stale := followers[0], followers[1]
			backup := forgetful.copyDisk()
			c.isolate(stale)
			c.writeBatches(3, c.workers[0])
			leader.crash()
			if forgetful.rollBackDisk(backup); isWiped {
				forgetful.wipeDisk()
			}
			forgetful.start()
			time.Sleep(simnet.ConnectionTimeout) // the leader's last messages are lost
			c.network.Heal()
			c.requireNoAnswer(forgetful, stale)
		})
	}
}

// Three of four members answer the restarted one, before any of them has the entry that it has
// forgotten. The silent fourth is the leader, which then commits with the lost acknowledgement.
func TestScenarioMajorityOfReportsDoesNotEndRecovery(t *testing.T) {
	runScenario(t, 5, func(c *cluster) {
		const methodDeliver = 1
		leader := c.findLeader()
		followers := listOthers(c.coordinators, leader)
		forgetful, witness := followers[0], followers[1]
		time.Sleep(2 * time.Second) // the leader stores its queued receipts
		backup := forgetful.copyDisk()
		stop := c.interceptMessages(simnet.Verdict{Drop: true}, func(message simnet.Message) bool {
			return message.Method == methodDeliver && !message.IsReply && message.From == leader.name && message.To != forgetful.name
		})
		wait := c.sendInBackground(c.history.addBatch(c.random), c.workers[0])
		time.Sleep(50 * time.Millisecond)
		c.block([]*machine{leader}, listOthers(followers, witness))
		forgetful.rollBackDisk(backup)
		forgetful.start()
		time.Sleep(50 * time.Millisecond)
		stop()
		require.NoError(c.t, wait())
		c.crash(leader, witness)
		c.requireNoAnswer(forgetful, followers[2])
	})
}

func TestScenarioDeposedLeaderServesNoOldSnapshot(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		leader := c.findLeader()
		followers := listOthers(c.coordinators, leader)
		c.block([]*machine{leader}, followers)
		c.block(followers, []*machine{leader})
		_, err := c.sendQuery(c.ctx, inventoryQuery, 0, queryRequest{}, leader)
		require.Error(c.t, err)
		c.writeBatches(3, c.workers[0])
		c.requireNoAnswer(leader)
	})
}

func TestScenarioFullPowerLossNeedsNoOperator(t *testing.T) {
	for _, coordinatorCount := range []int{1, 3, 5} {
		runScenario(t, coordinatorCount, func(c *cluster) {
			c.writeBatches(3, c.workers[0])
			c.crash(c.listMachines()...)
		})
	}
}

func TestScenarioOneDeadAndOneRestartedWaitForRecover(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		c.crash(c.coordinators[:2]...)
		c.coordinators[1].start()
		c.requireNoAnswer(c.coordinators[1:]...)
		_, err := consensus.Recover(c.ctx, c.client, c.listCoordinatorPeers())
		require.NoError(c.t, err)
		c.writeBatches(2, c.workers[0])
		c.runEveryQuery()
	})
}

// Two of three directories are lost, which exceeds the guarantees: the survivor lacks some commits.
func TestScenarioRecoverFromStaleSurvivorReusesNoID(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		survivor := listOthers(c.coordinators, c.findLeader())[0]
		c.isolate(survivor)
		batchCount, answerCount := len(c.history.batches), len(c.history.answers)
		c.writeBatches(2*writerLimits.ExtentBatches, c.workers[0])
		c.runEveryQuery()
		for _, m := range listOthers(c.coordinators, survivor) {
			m.wipeDisk()
			m.start()
		}
		time.Sleep(simnet.ConnectionTimeout)
		c.network.Heal()
		c.requireNoAnswer(c.coordinators...)

		// The lost batches keep their IDs, which the history compares with every new one.
		lostSnapshot := c.history.answers[len(c.history.answers)-1].snapshot
		c.history.answers = slices.Clip(c.history.answers[:answerCount])
		for _, lost := range c.history.batches[batchCount:] {
			lost.acknowledged = 0
		}
		_, err := consensus.Recover(c.ctx, c.client, c.listCoordinatorPeers())
		require.NoError(c.t, err)
		c.writeBatches(2*writerLimits.ExtentBatches, c.workers[0])
		require.Greater(c.t, c.waitForAnswer(inventoryQuery, 0).Snapshot, lostSnapshot)
	})
}
