package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
)

func TestRestartedMemberWithACurrentLogRequestsABarrier(t *testing.T) {
	names := []string{"c0", "c1", "c2", "c3", "c4"}
	var members membership
	var reports []report
	for _, name := range names {
		members = append(members, rpc.Peer{Name: name, Address: name})
		reports = append(reports, report{
			Name: name, Identity: identity{ClusterID: 1, Names: names}, Term: 2, Last: position{Term: 2, Index: 10},
			Role: Follower, HasCommitted: true, ActiveLeader: "c1",
		})
	}
	reports[0].Role, reports[0].HasCommitted = Recovering, false
	reports[1].Role = Leader
	for _, lastIndex := range []uint64{10, 11} {
		reports[2].Role, reports[2].HasCommitted, reports[2].Last.Index = Recovering, false, lastIndex
		plan, err := planRecovery(members, reports[0], reports[1:4], restartProof{}) // c4 is down.
		require.NoError(t, err)
		require.True(t, plan.needsBarrier)
		require.Equal(t, "c1", plan.source.Name)
		require.Equal(t, reports[2].Last, plan.minimumLast)
	}
}

func TestRestartedMemberOfAnIdleClusterRejoinsWhileAnotherIsDown(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		c.crash(c.members[0])
		c.commitCommands(3)
		for _, member := range c.members[1:] {
			time.Sleep(5 * time.Second) // All logs become equal.
			c.crash(member)
			c.start(member)
			c.waitUntil(member.name+" has rejoined", func() bool { return member.node.GetStatus().Role != Recovering })
		}
		c.checkConvergence()
	})
}
