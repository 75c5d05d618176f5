package daemon_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestQueryIsListedAndCanceledThroughAnotherCoordinator(t *testing.T) {
	t.Parallel()
	const sql = "SELECT count(*) FROM requests"
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 3, CoordinatorArguments: []string{"--slow-query-threshold", "1ms"}})
	writeSample(t, api, "w0")
	for _, worker := range cluster.ListWorkers() {
		cluster.PauseNode(worker.ID)
		defer cluster.ResumeNode(worker.ID)
	}
	coordinators, outcome := cluster.ListCoordinators(), make(chan error, 1)
	first := clustertest.NewClient(t, client.Config{}, coordinators[0])
	go func() {
		_, err := first.Query(t.Context(), client.QueryRequest{SQL: sql, TimeoutMS: 600_000})
		outcome <- err
	}()
	var listing string
	require.Eventually(t, func() bool {
		listing, _ = clustertest.RunCommand(t, "queries", "--server", coordinators[1].HTTP)
		return strings.Contains(listing, sql)
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	list, err := api.ListQueries(t.Context())
	require.NoError(t, err)
	id := list.Queries[0].ID
	require.Contains(t, listing, id)

	_, err = clustertest.RunCommand(t, "queries", "cancel", id, "--server", coordinators[2].HTTP)
	require.NoError(t, err)
	require.Equal(t, "aborted", client.GetErrorCode(<-outcome))
	_, err = clustertest.RunCommand(t, "queries", "cancel", id, "--server", coordinators[2].HTTP)
	require.ErrorContains(t, err, "no query in progress")
	log, err := os.ReadFile(filepath.Join(filepath.Dir(coordinators[0].DataDir), "logs", coordinators[0].ID+".log"))
	require.NoError(t, err)
	require.Contains(t, string(log), `msg="slow query" node=c0 id=`+id)
}

func TestOnlyItsOwnerOrAnAdminListsAndCancelsAQuery(t *testing.T) {
	t.Parallel()
	const sql = "SELECT count(*) FROM requests"
	cluster := startSecuredCluster(t, "--slow-query-threshold", "1ms")
	writeSample(t, cluster.NewClient(t, "write"), "w0")
	for _, worker := range cluster.ListWorkers() {
		cluster.PauseNode(worker.ID)
		defer cluster.ResumeNode(worker.ID)
	}
	reader, outcome := cluster.NewClient(t, "read"), make(chan error, 1)
	go func() {
		_, err := reader.Query(t.Context(), client.QueryRequest{SQL: sql, TimeoutMS: 600_000})
		outcome <- err
	}()
	var list *client.QueryList
	require.Eventually(t, func() bool {
		var err error
		list, err = reader.ListQueries(t.Context())
		return err == nil && len(list.Queries) == 1
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	query := list.Queries[0]

	listing, err := cluster.RunCommand(t, "write", "queries")
	require.NoError(t, err)
	require.NotContains(t, listing, query.ID)
	_, err = cluster.RunCommand(t, "write", "queries", "cancel", query.ID)
	require.ErrorContains(t, err, "no query in progress")

	listing, err = cluster.RunCommand(t, "admin", "queries")
	require.NoError(t, err)
	require.Regexp(t, query.ID+` .* read-user +`+regexp.QuoteMeta(sql), listing)
	_, err = cluster.RunCommand(t, "admin", "queries", "cancel", query.ID)
	require.NoError(t, err)
	require.Equal(t, "aborted", client.GetErrorCode(<-outcome))

	log := clustertest.ReadLog(t, cluster.Cluster, query.Coordinator)
	require.Contains(t, log, "id="+query.ID+" token=admin-user owner=read-user")
	require.Contains(t, log, `msg="slow query" node=`+query.Coordinator+" id="+query.ID+" token=read-user")
}
