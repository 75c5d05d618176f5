package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestNoRowCoversPartlyExpiredPeriod(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	cli := &commandLine{t: t, servers: cluster.ListCoordinators()[0].HTTP}
	cli.requireSuccess("query", "CREATE TABLE usage (ts timestamptz, size bigint)")
	start := time.Now().Add(-40 * day).UTC().Format(time.RFC3339)
	// Both records share an extent, so only the cutoff hides the first.
	cli.requireSuccess("ingest", "--table=usage", "--format=csv",
		writeTestFile(t, fmt.Sprintf("ts,size\n%s,1000\n%s,1\n", start, time.Now().Add(-20*day).UTC().Format(time.RFC3339))))
	bucket := fmt.Sprintf("date_bin('30 days', ts, '%s')", start)
	periods := "SELECT " + bucket + " AS period, sum(size) AS total FROM usage GROUP BY 1"
	_, notice := cli.requireSuccess("query", periods)
	require.NotContains(t, notice, "retained since")
	earlierReceipt := findSubmatch(t, `receipt (\w+)`, notice)

	cli.requireSuccess("retention", "--table=usage", "30d")
	for _, text := range []string{
		periods,
		fmt.Sprintf("%s HAVING %s = '%s'", periods, bucket, start),
		fmt.Sprintf("SELECT total FROM (%s) q WHERE period = '%s'", periods, start),
		fmt.Sprintf("SELECT sum(size) FROM usage WHERE ts >= '%s' OR size < 0", start),
	} {
		cli.requireFailure("expired", "query", text)
	}
	const total = "SELECT sum(size) FROM usage"
	require.Equal(t, "1", cli.queryRows(total))
	_, notice = cli.requireSuccess("query", total)
	since, receipt := findSubmatch(t, `retained since ([^;\s]+)`, notice), findSubmatch(t, `receipt (\w+)`, notice)
	cli.requireOutput("retained since "+since, "receipt", "show", receipt)
	cli.requireOutput("matches", "receipt", "verify", receipt)
	cli.requireOutput("matches", "receipt", "verify", earlierReceipt)

	config, err := pgconn.ParseConfig("postgres://analyst@" + cluster.ListCoordinators()[0].Postgres)
	require.NoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, received *pgconn.Notice) { notice = received.Message }
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	require.NoError(t, connection.Exec(t.Context(), total).Close())
	require.Regexp(t, ` retained_since=\d{4}-\d\d-\d\dT`, notice)
}

func TestFilesFillNewTypesAndGeneratedColumns(t *testing.T) {
	t.Parallel()
	cli := startCommandLine(t)
	cli.requireSuccess("query", "CREATE TABLE hits (url varchar(20), client inet, port smallint, is_cached boolean, ratio real, "+
		"path text GENERATED ALWAYS AS (split_part(url, '?', 1)) STORED, share integer GENERATED ALWAYS AS (1000 / port) STORED) "+
		"WITH (row_order = key, key_column = path)")
	const header = "url,client,port,is_cached,ratio\n"
	cli.requireSuccess("ingest", "--table=hits", "--format=csv",
		writeTestFile(t, header+"/a?1,10.0.0.10,80,true,0.1\n/a?2,10.0.0.9,443,f,0.2\n/b,::1,,,\n"))
	require.Equal(t, "/a,2,10.0.0.9,14,t,0.2\n/b,1,::1,,,", cli.queryRows(
		"SELECT split_part(url, '?', 1), count(*), min(client), sum(share), bool_or(is_cached), max(ratio) FROM hits GROUP BY 1 ORDER BY 2 DESC LIMIT 5"))

	cli.requireFailure(`generated column "share": division by zero`, "ingest", "--table=hits", "--format=csv", writeTestFile(t, header+"/c,::2,0,,\n"))
	cli.requireFailure("path", "ingest", "--table=hits", "--format=csv", writeTestFile(t, "url,path\n/c,/d\n"))
	cli.requireFailure("not immutable", "query", "ALTER TABLE hits ADD COLUMN day text GENERATED ALWAYS AS (current_date) STORED")
	require.Equal(t, "3,2.00", cli.queryRows("SELECT count(*), round(count(port), 2) FROM hits"))
}
