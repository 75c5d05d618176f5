package daemon_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestLaterColumnsChangeNoAnswerOfASnapshot(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	_, err := api.PinSnapshot(t.Context(), "invoice", "")
	require.NoError(t, err)
	queryInvoice := func(sql string) *client.QueryResponse {
		answer, err := api.Query(t.Context(), client.QueryRequest{SQL: sql, Snapshot: "invoice"})
		require.NoError(t, err, sql)
		return answer
	}
	answers := map[string]*client.QueryResponse{}
	for _, sql := range []string{
		"SELECT upper(object_id) AS path, sum(response_bytes) FROM requests GROUP BY path",
		"SELECT path, count(*) FROM (SELECT *, upper(object_id) AS path FROM requests) AS r GROUP BY path",
		"SELECT *, response_bytes * 2 AS cost FROM requests",
		"SELECT * FROM requests UNION ALL SELECT NULL, 'total', count(*) FROM requests",
	} {
		answers[sql] = queryInvoice(sql)
	}
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN path text GENERATED ALWAYS AS (upper(object_id)) STORED")
	const laterColumnSQL = "SELECT * FROM requests WHERE path = '/A'"
	answers[laterColumnSQL] = queryInvoice(laterColumnSQL)
	require.Equal(t, "2024-03-01T10:00:00Z|/a|10|/A", formatRows(answers[laterColumnSQL]))
	const aliasSQL = "SELECT * FROM requests AS u(a, b, c, d) WHERE d = '/A'"
	answers[aliasSQL] = queryInvoice(aliasSQL)
	require.Equal(t, answers[laterColumnSQL].Rows, answers[aliasSQL].Rows)
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN cost bigint")

	node := cluster.ListCoordinators()[0]
	session, err := pgconn.Connect(t.Context(), "postgres://analyst@"+node.Postgres+"?sslmode=disable")
	require.NoError(t, err)
	defer session.Close(t.Context())
	require.NoError(t, session.Exec(t.Context(), "SET shardstat.snapshot = 'invoice'").Close())
	for sql, expected := range answers {
		require.Equal(t, expected.Rows, queryInvoice(sql).Rows, sql)
		_, err := clustertest.RunCommand(t, "receipt", "verify", "--server", node.HTTP, expected.Receipt)
		require.NoError(t, err, sql)
		description, err := session.Prepare(t.Context(), "", sql, nil)
		require.NoError(t, err, sql)
		require.Len(t, description.Fields, len(expected.Columns), sql)
	}
}

func TestReceiptKeepsTheSystemStateThatItsQueryRead(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	node, receipt := cluster.ListCoordinators()[0], ""
	config, err := pgconn.ParseConfig("postgres://analyst@" + node.Postgres + "?sslmode=disable&application_name=billing")
	require.NoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { _, receipt, _ = strings.Cut(notice.Message, "receipt=") }
	session, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer session.Close(t.Context())
	const sql = "SELECT count(*), (SELECT current_setting('application_name')), (SELECT count(*) FROM pg_tables) FROM requests"
	require.NoError(t, session.Exec(t.Context(), sql).Close())
	clustertest.RunQuery(t, api, "CREATE TABLE other (status bigint)")
	_, err = clustertest.RunCommand(t, "receipt", "verify", "--server", node.HTTP, receipt)
	require.NoError(t, err)
}

func TestGeneratedColumnThatFailsForAStoredRecordIsRefused(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	batch := newSampleBatch("w0")
	batch.Body = append(batch.Body, time.Now().UTC().Format(time.RFC3339)+",/c,11\n"...)
	_, err := api.WriteBatch(t.Context(), batch)
	require.NoError(t, err)
	const sql = "ALTER TABLE requests ADD COLUMN rate bigint GENERATED ALWAYS AS (100 / (response_bytes - 10)) STORED"
	_, err = api.Query(t.Context(), client.QueryRequest{SQL: sql})
	require.ErrorContains(t, err, `generated column "rate"`)
	require.ErrorContains(t, err, "division by zero")
	require.Len(t, clustertest.RunQuery(t, api, "SELECT * FROM requests").Rows, 4)

	require.NoError(t, api.SetRetention(t.Context(), "requests", 24*time.Hour))
	_, err = api.Query(t.Context(), client.QueryRequest{SQL: sql})
	require.ErrorContains(t, err, "division by zero", "a longer retention would restore the record")
	_, err = api.PurgeExpired(t.Context(), "requests")
	require.NoError(t, err)
	clustertest.RunQuery(t, api, sql)
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN is_old boolean GENERATED ALWAYS AS (ts < '2024-03-02T00:00:00Z') STORED")
	require.Equal(t, "100", formatRows(clustertest.RunQuery(t, api, "SELECT rate FROM requests")))
}

func TestGeneratedColumnThatFailsForAnExpiredExtentIsRefused(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	require.NoError(t, api.SetRetention(t.Context(), "requests", 24*time.Hour))
	_, err := api.Query(t.Context(), client.QueryRequest{SQL: "ALTER TABLE requests ADD COLUMN rate bigint GENERATED ALWAYS AS (1 / (response_bytes - 10)) STORED"})
	require.ErrorContains(t, err, "division by zero")
	require.Equal(t, "0", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}
