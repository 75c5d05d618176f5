package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// makeFirstMemberStale commits commands while c0 is down.
func (c *testCluster) makeFirstMemberStale() {
	c.checkConvergence()
	c.crash(c.members[0])
	c.commitCommands(5)
}

func (c *testCluster) runRecover(lostNames ...string) error {
	_, err := Recover(c.t.Context(), c.admin, c.peers, lostNames...)
	return err
}

func TestRecoverRefusesWhileMembersRunWithAnotherList(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.makeFirstMemberStale()
		c.addMember()
		c.addMember()
		c.start(c.members[0], c.members[3], c.members[4])
		require.ErrorContains(c.t, c.runRecover(), "member c1 is configured with the members")

		c.crash(c.members[1:3]...)
		c.start(c.members[1:3]...)
		require.NoError(c.t, c.runRecover())
		c.checkConvergence()
	})
}

func TestRecoverRefusesWhileALeaderIsHiddenFromIt(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, _ := c.waitForLeader()
		c.network.Partition([]string{"admin"}, []string{leader.name})
		require.ErrorContains(c.t, c.runRecover(), "member "+leader.name+" is the leader of a quorum")
	})
}

func TestRecoverWaitsForASlowMember(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.makeFirstMemberStale()
		c.crash(c.members...)
		c.addMember()
		c.addMember()
		c.start(c.members...)
		for _, slow := range c.members[1:3] {
			c.network.Pause(slow.name)
			time.AfterFunc(3*probeTimeout, func() { c.network.Resume(slow.name) })
		}
		require.NoError(c.t, c.runRecover())
		c.checkConvergence()
	})
}

func TestChangeOfMembersNeedsEveryCommit(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.makeFirstMemberStale()
		c.crash(c.members...)
		c.addMember()
		c.addMember()
		c.start(c.members[0], c.members[3], c.members[4])
		require.ErrorContains(c.t, c.runRecover(), `["c1" "c2"]`)

		peers := c.peers
		shrinkTo := func(memberCount int) error {
			c.crash(c.members...)
			c.peers = peers[:memberCount]
			c.start(c.members[:memberCount]...)
			return c.runRecover("c1", "c2")
		}
		require.ErrorContains(c.t, shrinkTo(1), `["c1" "c2"]`)
		require.NoError(c.t, shrinkTo(2))
		require.NoError(c.t, shrinkTo(1))
		c.checkConvergence()
	})
}

func TestOldQuorumStopsWhenARecoveredMemberRefusesIt(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leader, followers := c.waitForLeader()
		survivor := followers[0]
		// The survivor's own calls go to replacements at other addresses.
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.From == survivor.name && !message.IsReply}
		})
		reports, err := probeMembers(c.t.Context(), c.admin, c.peers, "")
		require.NoError(c.t, err)
		index := slices.Index(c.members, survivor)
		request := &adoptRequest{Recipient: survivor.name, Nonce: reports[index].Nonce, Identity: reports[index].Identity, Source: survivor.name}
		request.Identity.Generation = minGenerationStep
		_, err = adoptProcedure.Call(c.t.Context(), c.admin, c.peers[index], request)
		require.NoError(c.t, err)
		c.requireNoCommit(leader, followers[1])
	})
}

func TestIDsKeepSixteenDigitsAfterManyRecoveries(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		for range 12 {
			c.checkConvergence()
			c.crash(c.members...)
			c.start(c.members[0])
			c.restartOn(c.members[1], newTestDisk())
			c.restartOn(c.members[2], newTestDisk())
			require.NoError(c.t, c.runRecover())
			c.commitCommands(1)
		}
		for id := range c.acknowledged {
			require.Less(c.t, id, uint64(1<<53))
		}
	})
}
