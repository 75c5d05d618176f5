package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// The follower knows its leader and the commit index, but the entries up to that index have not arrived.
func TestFollowerFarBehindIsLagging(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.checkConvergence()
		leader, followers := c.waitForLeader()
		follower := followers[0]
		c.waitUntil("the follower is ready", follower.isReady)
		require.NoError(c.t, follower.node.withReplica(func(r *replica) {
			r.stepLocked(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(leader.node.id), To: new(follower.node.id),
				Term: new(r.storage.log.term), Commit: new(r.storage.applied.Index + 5),
			})
		}))
		time.Sleep(proposalTimeout / 2)
		require.True(c.t, follower.isReady(), "a short lag must not change the readiness")
		c.waitUntil("the follower is lagging", func() bool { return follower.node.GetStatus().IsLagging })
		require.Equal(c.t, leader.name, follower.node.GetStatus().Leader.Name)
		require.True(c.t, leader.isReady())
		c.commitCommands(5)
		c.waitUntil("the follower is ready", follower.isReady)
	})
}

func TestNewReplicaLagsUntilItAppliesTheFirstCommitIndex(t *testing.T) {
	r := &replica{node: &Node{id: 1}, leaderID: 2, storage: new(storage), lagTracker: newLagTracker()}
	require.True(t, r.isLaggingLocked())
	r.lagTracker.observeCommitIndex(100)
	r.lagTracker.observeCommitIndex(110)
	r.storage.applied.Index = 99
	require.True(t, r.isLaggingLocked())
	r.storage.applied.Index = 100
	require.False(t, r.isLaggingLocked())
}

func TestRestartedFollowerOfIdleLeaderBecomesReady(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, followers := c.waitForLeader()
		c.checkConvergence()
		// Most of these restarts fall between two heartbeats, so that no call of the leader fails.
		for range 10 {
			time.Sleep(time.Second + tickInterval/5)
			c.restartOn(followers[0], followers[0].disk.clone())
			c.waitUntil("the follower is ready", followers[0].isReady)
		}
	})
}

// The leader sends no MsgApp to a follower whose acknowledgements it lacks, but still sends heartbeats.
func TestFollowerThatCannotCallTheLeaderIsLagging(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.checkConvergence()
		_, followers := c.waitForLeader()
		follower := followers[0]
		c.waitUntil("the follower is ready", follower.isReady)
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: !message.IsReply && message.From == follower.name}
		})
		c.waitUntil("the follower is lagging", func() bool { return follower.node.GetStatus().IsLagging })
		c.network.SetFilter(nil)
		c.waitUntil("the follower is ready", follower.isReady)
	})
}

func TestFollowerLagsAfterAPauseUntilItAppliesTheNextCommitIndex(t *testing.T) {
	r := &replica{node: &Node{id: 1}, leaderID: 2, storage: new(storage), lagTracker: newLagTracker()}
	r.lagTracker.observeCommitIndex(100)
	r.storage.applied.Index = 100
	r.lagTracker.lastContactTime = time.Now().Add(-2 * proposalTimeout)
	r.lagTracker.observeCommitIndex(200)
	require.True(t, r.isLaggingLocked())
	r.storage.applied.Index = 200
	require.False(t, r.isLaggingLocked())
}

func TestIdleFollowersStayReady(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.checkConvergence()
		_, followers := c.waitForLeader()
		areReady := func() bool { return followers[0].isReady() && followers[1].isReady() }
		c.waitUntil("the followers are ready", areReady)
		for range 10 * maxFollowerLagTicks {
			time.Sleep(tickInterval / 2)
			require.True(c.t, areReady())
		}
	})
}
