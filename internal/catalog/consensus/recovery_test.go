package consensus

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// diskLosses derive a damaged disk from the current one and an earlier backup.
var diskLosses = map[string]func(current, backup testDisk) testDisk{
	"wiped":             func(_, _ testDisk) testDisk { return newTestDisk() },
	"rolled back":       func(_, backup testDisk) testDisk { return backup },
	"log rolled back":   func(current, backup testDisk) testDisk { return testDisk{backup.fs, current.state} },
	"state rolled back": func(current, backup testDisk) testDisk { return testDisk{current.fs, backup.state} },
	"log deleted":       func(current, _ testDisk) testDisk { return testDisk{newTestDisk().fs, current.state} },
	"state deleted":     func(current, _ testDisk) testDisk { return testDisk{current.fs, new(kvtest.Memory)} },
	"log corrupted": func(current, _ testDisk) testDisk {
		current.fs.Corrupt(rand.New(rand.NewPCG(1, 1)))
		return current
	},
	"state corrupted": func(current, _ testDisk) testDisk {
		current.state.Corrupt()
		return current
	},
}

func TestMemberWithLostDiskDoesNotElectStalePeer(t *testing.T) {
	for name, loseDisk := range diskLosses {
		t.Run(name, func(t *testing.T) {
			runInitializedCluster(t, 3, func(c *testCluster) {
				leader, followers := c.waitForLeader()
				forgetful, stale := followers[0], followers[1]
				backup := forgetful.disk.clone()
				c.isolate(stale)
				c.commitCommands(50)
				c.crash(leader, forgetful)
				c.restartOn(forgetful, loseDisk(forgetful.disk, backup))
				c.network.Heal()
				c.requireNoCommit(forgetful, stale)
				require.Error(c.t, forgetful.node.View(func(kv.Reader) {}))

				c.start(leader)
				c.checkConvergence()
			})
		})
	}
}

// The silent member is a leader that holds the lost acknowledgement, and needs only one more to commit.
func TestMajorityOfReportsDoesNotEndRecovery(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		forgetful, witness := followers[0], followers[1]
		backup := forgetful.disk.clone()
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.From == leader.name && message.To != forgetful.name && message.Method == methodDeliver}
		})
		acknowledged := make(chan any, 1)
		go func() {
			id, _ := leader.node.Propose(c.t.Context(), []byte("acknowledged by a lost disk"))
			acknowledged <- id
		}()
		time.Sleep(20 * time.Millisecond)
		c.network.Partition([]string{leader.name}, []string{forgetful.name, followers[2].name, followers[3].name})
		c.restartOn(forgetful, backup)
		time.Sleep(probeTimeout / 4)
		c.network.SetFilter(nil)
		id := <-acknowledged
		require.NotNil(c.t, id)
		c.recordAcknowledgement(id, "acknowledged by a lost disk")

		c.isolate(witness)
		c.crash(leader)
		c.requireNoCommit(forgetful, followers[2], followers[3])
		c.network.Heal()
		c.checkConvergence()
	})
}

func TestFiveMembersRejoinThroughBarrierWhileOneIsDown(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		c.crash(c.members[0])
		c.commitCommands(40)
		c.restartOn(c.members[1], newTestDisk())
		c.checkConvergence()
		c.crash(c.members[2])
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		for _, member := range c.members {
			c.restartOn(member, newTestDisk())
			c.commitCommands(20)
			c.checkConvergence()
		}
	})
}

func TestInitializeNeedsAllMembersRunningAndEmpty(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.requireNoCommit(c.members...)
		require.Equal(c.t, Empty, c.members[0].node.GetStatus().Role)
		c.crash(c.members[2])
		require.Equal(c.t, errcode.Unreachable, errcode.Get(Initialize(c.t.Context(), c.admin, c.peers)))
		c.start(c.members[2])
		require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.peers))
		c.commitCommands(3)

		c.restartOn(c.members[0], newTestDisk())
		require.Equal(c.t, errcode.Conflict, errcode.Get(Initialize(c.t.Context(), c.admin, c.peers)))
		c.checkConvergence()
	})
}

func TestInterruptedInitializeCanBeRepeated(t *testing.T) {
	runCluster(t, 3, 1, func(c *testCluster) {
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == adoptProcedure.Method && message.To == c.members[1].name}
		})
		require.Error(c.t, Initialize(c.t.Context(), c.admin, c.peers))
		c.network.SetFilter(nil)
		require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.peers))
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.commitCommands(50)
		c.crash(c.members...)
		foreign := c.members[0].disk
		for _, member := range c.members {
			c.restartOn(member, newTestDisk())
		}
		clear(c.acknowledged)
		require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.peers))
		c.restartOn(c.members[0], foreign)
		c.commitCommands(3)
		c.requireNoCommit(c.members[0])
		c.crash(c.members[0])
		c.checkConvergence()
	})
}

func TestMisaddressedMessagesAreRefused(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		clusterID := c.members[0].node.GetStatus().ClusterID
		for _, refused := range []envelope{{clusterID: clusterID, from: 3, to: 2}, {clusterID: clusterID + 2, from: 2, to: 1}} {
			_, err := c.admin.Call(c.t.Context(), c.peers[0], 0, methodDeliver, refused.encode())
			require.Equal(c.t, errcode.Conflict, errcode.Get(err))
		}
		_, err := reportProcedure.Call(c.t.Context(), c.admin, c.peers[0], &reportRequest{Recipient: "c1", Names: membership(c.peers).listNames()})
		require.Equal(c.t, errcode.Conflict, errcode.Get(err))
	})
}

func TestRecoverFromStaleSurvivorReusesNoID(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, err := Recover(c.t.Context(), c.admin, c.peers)
		require.Equal(c.t, errcode.Conflict, errcode.Get(err), "a healthy cluster must be refused")

		leader, followers := c.waitForLeader()
		survivor := followers[0]
		survivingCommands := c.readCommands(survivor)
		c.isolate(survivor)
		c.commitCommands(30)
		c.crash(c.members...)
		formerDisk := leader.disk
		c.network.Heal()
		c.start(survivor)
		c.restartOn(leader, newTestDisk())
		c.restartOn(followers[1], newTestDisk())
		c.requireNoCommit(c.members...)

		source, err := Recover(c.t.Context(), c.admin, c.peers)
		require.NoError(c.t, err)
		require.Equal(c.t, survivor.name, source.Name)
		require.Equal(c.t, survivingCommands, c.readCommands(leader))
		c.commitCommands(40) // checks the new IDs against the lost ones

		// The longer log of the old generation must not come back.
		c.restartOn(leader, formerDisk)
		require.Equal(c.t, c.readCommands(survivor), c.readCommands(leader))
		require.Len(c.t, c.readCommands(leader), len(survivingCommands)+40)
	})
}

func TestRecoverWithOneMemberDeadAndOneRestarted(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.crash(c.members[0], c.members[1])
		_, err := Recover(c.t.Context(), c.admin, c.peers)
		require.ErrorContains(c.t, err, "2 of 3 members must be running")
		c.start(c.members[1])
		c.requireNoCommit(c.members[1:]...)
		_, err = Recover(c.t.Context(), c.admin, c.peers)
		require.NoError(c.t, err)
		c.commitCommands(3)
		c.start(c.members[0])
		c.checkConvergence()
	})
}

func TestPartitionedMemberJoinsRecoveredGeneration(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.network.Pause(c.members[0].name)
		c.crash(c.members[1])
		c.start(c.members[1])
		c.requireNoCommit(c.members[1:]...)
		_, err := Recover(c.t.Context(), c.admin, c.peers)
		require.NoError(c.t, err)
		c.network.Resume(c.members[0].name)
		c.commitCommands(3)
		c.checkConvergence()
	})
}

func TestRecoverChangesMembership(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.crash(c.members...)
		c.addMember()
		c.addMember()
		c.start(c.members...)
		c.requireNoCommit(c.members...)
		_, err := Recover(c.t.Context(), c.admin, c.peers)
		require.NoError(c.t, err)
		c.crash(c.members[0], c.members[1])
		c.commitCommands(3)
		c.checkConvergence()
	})
}
