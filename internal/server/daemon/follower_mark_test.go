package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

func TestFirstFollowerMarkStaysUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	cluster, coordinator := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	worker, err := client.New(client.Config{Servers: []string{cluster.ListWorkers()[0].HTTP}})
	require.NoError(t, err)
	defer worker.Close()
	requireMark := func(api *client.Client, mark, expected string) {
		stored, err := api.CreateFollowerMark(t.Context(), "id", mark)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
	requireMark(coordinator, "first", "first")
	require.NoError(t, coordinator.DeleteFollowerMark(t.Context(), "id", "second"))
	requireMark(worker, "second", "first")
	require.NoError(t, worker.DeleteFollowerMark(t.Context(), "id", "first"))
	requireMark(coordinator, "second", "second")
	for _, step := range []struct{ previous, expected string }{{"first", "second"}, {"second", "third"}} {
		stored, err := worker.ReplaceFollowerMark(t.Context(), "id", step.previous, "third")
		require.NoError(t, err)
		require.Equal(t, step.expected, stored)
	}
	for id, expected := range map[string]string{"id": "third", "other": ""} {
		stored, err := worker.GetFollowerMark(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
	_, err = worker.CreateFollowerMark(t.Context(), "id", "")
	require.Equal(t, "invalid_input", client.GetErrorCode(err))
}
