package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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
	plan, err := planRecovery(members, reports[0], reports[1:4], restartProof{}) // c4 is down.
	if err == nil {
		require.True(t, plan.needsBarrier)
	}
	knownbug.ExpectFailure(t, "it needs a leader", err)
}
