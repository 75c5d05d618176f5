package daemon_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestInsertOnThePostgresPortNamesItsBatch(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	coordinator := cluster.ListCoordinators()[0]
	config, err := pgconn.ParseConfig("postgres://analyst@" + coordinator.Postgres + "?sslmode=disable")
	require.NoError(t, err)
	var notices []string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices = append(notices, notice.Message) }
	session, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer session.Close(t.Context())
	for _, statement := range []string{"CREATE TABLE prices (plan text)", "INSERT INTO prices VALUES ('pro')", "INSERT INTO prices VALUES ('basic')"} {
		require.NoError(t, session.Exec(t.Context(), statement).Close())
	}
	require.Len(t, notices, 2)
	_, err = clustertest.RunCommand(t, "retract", "--server", coordinator.HTTP, "--table", "prices", "--batch", strings.TrimPrefix(notices[0], "batch="))
	require.NoError(t, err)
	require.Equal(t, "basic", formatRows(clustertest.RunQuery(t, api, "SELECT plan FROM prices")))
}
