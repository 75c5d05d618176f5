package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// On the shards {1} and {2, 2}, each statement has another answer if the second shard is left out.
var answersWithBothShards = map[string]string{
	"SELECT mode(v) FROM $table":   "2",
	"SELECT median(v) FROM $table": "2",
	"SELECT sum(v) FROM $table":    "5",
}

// countUnavailable requires each statement to be correct or to fail for lack of a shard, and
// returns the number that failed.
func countUnavailable(t *testing.T, table *testTable) (failureCount int) {
	t.Helper()
	for sql, expected := range answersWithBothShards {
		response, err := table.runQuery(client.QueryRequest{SQL: sql, NoCache: true, TimeoutMS: 500})
		if err != nil {
			require.Contains(t, []string{"shard_unavailable", "timeout"}, client.GetErrorCode(err), "%v", err)
			failureCount++
		} else {
			require.Equal(t, []string{expected}, clustertest.FormatRows(response, " "), sql)
		}
	}
	return failureCount
}

func requireBothShards(table *testTable) {
	table.t.Helper()
	for sql, expected := range answersWithBothShards {
		table.requireRows(client.QueryRequest{SQL: sql, NoCache: true}, expected)
	}
}

func wipeWorker(t *testing.T, cluster *testCluster, workerIndex int) {
	t.Helper()
	worker := cluster.ListWorkers()[workerIndex]
	cluster.KillNode(worker.ID)
	require.NoError(t, os.RemoveAll(worker.DataDir))
}

func TestQueryFailsOrWaitsWithoutAShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	table := cluster.createTable(t, "bigint", splitShards("1 / 2 2")...)

	// The second shard is on w1 and on one of the other two.
	failureCount := 0
	for _, partner := range []string{"w2", "w0"} {
		cluster.PauseNode("w1")
		cluster.KillNode(partner)
		failureCount += countUnavailable(t, table)
		cluster.ResumeNode("w1")
		clustertest.RestartNodes(t, cluster.Cluster, partner)
		requireBothShards(table)
	}
	require.GreaterOrEqual(t, failureCount, len(answersWithBothShards))

	for _, worker := range cluster.ListWorkers() {
		cluster.KillNode(worker.ID)
	}
	var waitingResponse *client.QueryResponse
	waitingError := make(chan error)
	go func() {
		var err error
		waitingResponse, err = table.runQuery(client.QueryRequest{SQL: "SELECT mode(v) FROM $table", NoCache: true, TimeoutMS: 120_000})
		waitingError <- err
	}()
	require.Equal(t, len(answersWithBothShards), countUnavailable(t, table))
	clustertest.RestartNodes(t, cluster.Cluster, "w0", "w1", "w2")
	require.NoError(t, <-waitingError)
	require.Equal(t, []string{"2"}, clustertest.FormatRows(waitingResponse, " "))
}

func TestWipedWorkerNeverAnswersEmpty(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2)
	table := cluster.createTable(t, "bigint", splitShards("1 / 2 2")...)

	cluster.KillNode("w0")
	wipeWorker(t, cluster, 1)
	clustertest.RestartNodes(t, cluster.Cluster, "w1")
	require.Equal(t, len(answersWithBothShards), countUnavailable(t, table), "only the wiped copy is up")

	clustertest.RestartNodes(t, cluster.Cluster, "w0")
	requireBothShards(table)

	wipeWorker(t, cluster, 0)
	wipeWorker(t, cluster, 1)
	clustertest.RestartNodes(t, cluster.Cluster, "w0", "w1")
	require.Equal(t, len(answersWithBothShards), countUnavailable(t, table), "both copies are wiped")
}

func TestRolledBackWorkerNeverAnswersWithOldData(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2)
	table := cluster.createTable(t, "bigint", []string{"1"})
	dataDirectory, backup := cluster.ListWorkers()[0].DataDir, t.TempDir()+"/backup"
	cluster.PauseNode("w0")
	require.NoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	cluster.ResumeNode("w0")
	table.writeValues(0, "after the backup", "2", "2")

	cluster.KillNode("w1")
	wipeWorker(t, cluster, 0)
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backup)))
	clustertest.RestartNodes(t, cluster.Cluster, "w0")
	require.Equal(t, len(answersWithBothShards), countUnavailable(t, table))

	clustertest.RestartNodes(t, cluster.Cluster, "w1")
	requireBothShards(table)
}
