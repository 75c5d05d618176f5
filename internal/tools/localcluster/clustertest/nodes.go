package clustertest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// RestartNodes starts the nodes with ids again, and then waits until all of them are ready.
func RestartNodes(t testing.TB, cluster *localcluster.Cluster, ids ...string) {
	t.Helper()
	for _, id := range ids {
		require.NoError(t, cluster.RestartNode(id))
	}
	for _, id := range ids {
		require.NoError(t, cluster.WaitUntilReady(t.Context(), id))
	}
}

// ReadLog returns what the node with id has logged.
func ReadLog(t testing.TB, cluster *localcluster.Cluster, id string) string {
	t.Helper()
	log, err := os.ReadFile(cluster.GetLogPath(id))
	require.NoError(t, err)
	return string(log)
}
