package postgres

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// The statements are those that Superset 4.1.2 sends.
func TestSupersetStopsAQueryOfSQLLab(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	running, stopping, stranger := connect(t, cluster.readerConnectionString), connect(t, cluster.readerConnectionString), connect(t, cluster.connectionString)
	execute(t, stranger, "CREATE TABLE requests (customer text)")
	execute(t, stranger, "INSERT INTO requests VALUES ('acme')")
	id := queryTexts(t, running.PgConn(), "SELECT pg_backend_pid()")
	require.Equal(t, fmt.Sprint(running.PgConn().PID()), id)
	stop := "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='" + id + "'"

	require.Empty(t, queryTexts(t, stranger.PgConn(), stop))
	require.Equal(t, "f", queryTexts(t, stranger.PgConn(), "SELECT pg_terminate_backend("+id+")"))
	execute(t, stopping, "EXPLAIN "+stop)
	require.Equal(t, "1", queryTexts(t, running.PgConn(), "SELECT count(*) FROM requests"))

	for _, worker := range cluster.ListWorkers() {
		cluster.PauseNode(worker.ID)
	}
	queryErr := make(chan error)
	go func() {
		_, err := running.Exec(t.Context(), "SELECT mode(customer) FROM requests")
		queryErr <- err
	}()
	waitForQueryCount := func(expected int) {
		require.Eventually(t, func() bool {
			list, err := cluster.client.ListQueries(t.Context())
			return err == nil && len(list.Queries) == expected
		}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	}
	waitForQueryCount(1)
	require.Equal(t, "t", queryTexts(t, stopping.PgConn(), stop))
	require.Error(t, <-queryErr)
	require.True(t, running.IsClosed())
	waitForQueryCount(0)
	require.Equal(t, "1", queryTexts(t, stopping.PgConn(), "SELECT count(*) FROM pg_stat_activity"))
}
