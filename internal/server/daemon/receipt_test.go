package daemon_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestReceiptOfAnySizeIsDurableWithItsAnswer(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	for _, keyCount := range []int{0, 10_000} {
		var keys strings.Builder
		for index := range keyCount {
			fmt.Fprintf(&keys, ", '/%060d'", index)
		}
		sql := "SELECT count(*) FROM requests WHERE object_id IN ('/a'" + keys.String() + ")"
		answer := clustertest.RunQuery(t, api, sql)
		cluster.KillNode("c0")
		require.NoError(t, cluster.RestartNode("c0"))
		receipt, err := api.GetReceipt(t.Context(), answer.Receipt)
		require.NoError(t, err)
		require.Equal(t, sql, receipt.SQL)
		require.Equal(t, answer.Rows, receipt.Rows)
	}
}

func TestReceiptRepeatsTheLiteralZoneOfAPreparedStatement(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	node := cluster.ListCoordinators()[0]
	config, err := pgconn.ParseConfig("postgres://analyst@" + node.Postgres + "?sslmode=disable")
	require.NoError(t, err)
	var receiptID string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		_, receiptID, _ = strings.Cut(notice.Message, "receipt=")
	}
	session, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer session.Close(t.Context())
	_, err = session.Prepare(t.Context(), "s", "SELECT timestamptz '2021-09-05'::text FROM requests LIMIT 1", nil)
	require.NoError(t, err)
	for _, example := range []struct{ zone, expectedLiteralZone, expectedText string }{
		{"Asia/Tokyo", "UTC", "2021-09-05 09:00:00+09"}, {"UTC", "", "2021-09-05 00:00:00+00"},
	} {
		require.NoError(t, session.Exec(t.Context(), "SET TIME ZONE '"+example.zone+"'").Close())
		require.NoError(t, session.ExecPrepared(t.Context(), "s", nil, nil, nil).Read().Err)
		receipt, err := api.GetReceipt(t.Context(), receiptID)
		require.NoError(t, err)
		require.Equal(t, example.expectedText, *receipt.Rows[0][0])
		require.Equal(t, example.expectedLiteralZone, receipt.LiteralTimeZone)
		replayed, err := api.Query(t.Context(), client.QueryRequest{SQL: receipt.SQL, Snapshot: receipt.Snapshot, TimeZone: receipt.TimeZone, Receipt: receipt.ID})
		require.NoError(t, err)
		require.Equal(t, receipt.Rows, replayed.Rows)
		receipt, err = api.GetReceipt(t.Context(), replayed.Receipt)
		require.NoError(t, err)
		require.Equal(t, example.expectedLiteralZone, receipt.LiteralTimeZone)
	}
}

func TestFixedZoneIsAcceptedOverHTTPOnlyToRepeatAReceipt(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	request := client.QueryRequest{SQL: "SELECT count(*) FROM requests", TimeZone: "GMT+02:00"}
	_, err := api.Query(t.Context(), request)
	require.ErrorContains(t, err, "ambiguous")
	request.Receipt = clustertest.RunQuery(t, api, request.SQL).Receipt
	_, err = api.Query(t.Context(), request)
	require.NoError(t, err)
}

func TestFixedOffsetIsRefusedAsAnArgumentAlsoWithAReceipt(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	expected := clustertest.RunQuery(t, api, "SELECT (SELECT min(ts AT TIME ZONE 'Etc/GMT+2') FROM requests)")
	request := client.QueryRequest{SQL: "SELECT (SELECT min(ts AT TIME ZONE 'GMT+02:00') FROM requests)"}
	_, err := api.Query(t.Context(), request)
	require.ErrorContains(t, err, "ambiguous")
	request.Receipt = expected.Receipt
	_, err = api.Query(t.Context(), request)
	require.ErrorContains(t, err, "ambiguous")
}

func TestTokenWithoutReceiptsGetsAReplayableSnapshot(t *testing.T) {
	t.Parallel()
	tokensPath := filepath.Join(t.TempDir(), "tokens")
	adminToken, err := auth.CreateToken(tokensPath, auth.Grant{Role: auth.Admin}, "billing")
	require.NoError(t, err)
	dashboardToken, err := auth.CreateToken(tokensPath, auth.Grant{Role: auth.Read, SkipsReceipts: true}, "dashboard")
	require.NoError(t, err)
	arguments := []string{"--tokens-file", tokensPath}
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2, WorkerArguments: arguments, CoordinatorArguments: arguments})
	node := cluster.ListCoordinators()[0]
	admin, dashboard := clustertest.NewClient(t, client.Config{Token: adminToken}, node), clustertest.NewClient(t, client.Config{Token: dashboardToken}, node)
	clustertest.RunQuery(t, admin, "CREATE TABLE events (bytes bigint)")
	clustertest.RunQuery(t, admin, "INSERT INTO events VALUES (3), (4)")

	const sql = "SELECT sum(bytes) FROM events"
	answer := clustertest.RunQuery(t, dashboard, sql)
	require.Equal(t, "7", *answer.Rows[0][0])
	require.Empty(t, answer.Receipt)
	_, err = dashboard.Query(t.Context(), client.QueryRequest{SQL: "INSERT INTO events VALUES (5)"})
	require.Equal(t, "forbidden", client.GetErrorCode(err), err)
	clustertest.RunQuery(t, admin, "INSERT INTO events VALUES (5)")
	replayed, err := admin.Query(t.Context(), client.QueryRequest{SQL: sql, Snapshot: answer.Snapshot})
	require.NoError(t, err)
	require.Equal(t, answer.Rows, replayed.Rows)
	require.NotEmpty(t, replayed.Receipt)

	config, err := pgconn.ParseConfig("postgres://analyst:" + dashboardToken + "@" + node.Postgres + "?sslmode=disable")
	require.NoError(t, err)
	var message string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { message = notice.Message }
	session, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer session.Close(t.Context())
	require.NoError(t, session.Exec(t.Context(), sql).Close())
	require.Regexp(t, `^snapshot=\d+ network_bytes=\d+ raw_bytes=\d+$`, message)
}
