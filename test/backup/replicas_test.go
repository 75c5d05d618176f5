package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestRestoreDrainAndRebalanceFollowTheNumberOfCopies(t *testing.T) {
	t.Parallel()
	source, location := startCluster(t, 3), t.TempDir()
	source.createBills()
	source.requireSuccess("query", "ALTER TABLE bills SET (replicas = 3)")
	expected := source.getTotals("")
	source.backUp(location)
	source.Kill()

	small := startCluster(t, 2)
	require.Contains(t, small.requireSuccess("restore", "--from", location), "3 extents lack their third copy")
	require.Equal(t, expected, small.getTotals(""))
	small.Kill()

	target := startCluster(t, 4)
	target.requireSuccess("restore", "--from", location)
	table, err := target.client.GetTable(t.Context(), "bills")
	require.NoError(t, err)
	require.Equal(t, 3, table.Replicas)
	require.Contains(t, target.requireSuccess("status"), "extents: 3, 0 under-replicated")
	require.Contains(t, target.requireSuccess("rebalance"), "the rebalance is complete; 4 workers hold")

	// After the drain, each of the other three workers must have every record.
	target.requireSuccess("drain", "w0")
	for _, worker := range target.ListWorkers()[:3] {
		target.KillNode(worker.ID)
		require.NoError(t, os.RemoveAll(worker.DataDir))
	}
	require.Equal(t, expected, target.getTotals(""))

	clustertest.RestartNodes(t, target.Cluster, "w1")
	target.requireSuccess("query", "ALTER TABLE bills RESET (replicas)")
	clustertest.WaitForStatus(t, target.client, func(status *client.Status) bool { return status.MaxReplicas == 2 && status.UnderReplicatedExtents == 0 })
}
