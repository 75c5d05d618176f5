package postgres

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

const sampleRecords = `[
	{"ts": "2021-09-05T03:30:00Z", "object_id": "/a", "response_bytes": 9223372036854775807, "customer": "acme", "latency": 0.25},
	{"ts": "2021-09-05T04:30:00Z", "object_id": "/é", "response_bytes": 10, "customer": "acme", "latency": 1.5},
	{"ts": "2021-09-05T04:31:00Z", "object_id": "/é", "response_bytes": 20, "customer": "globex"}]`

func runPsql(t *testing.T, connectionString string, commands ...string) string {
	arguments := []string{"--no-psqlrc", "--no-align", "--dbname", connectionString}
	for _, command := range commands {
		arguments = append(arguments, "--command", command)
	}
	output, _ := exec.CommandContext(t.Context(), findProgram(t, "psql"), arguments...).CombinedOutput()
	return string(output)
}

// runPsycopg runs one function of testdata/psycopg_client.py.
func runPsycopg(t *testing.T, connectionString, function string) {
	const python = "/usr/bin/python3"
	requireInstalled(t, "psycopg", exec.Command(python, "-c", "import psycopg").Run())
	output, err := exec.CommandContext(t.Context(), python, "testdata/psycopg_client.py", function, connectionString).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestClients(t *testing.T) {
	cluster := startCluster(t)
	admin := connect(t, cluster.connectionString)
	execute(t, admin, createTable)
	cluster.writeBatch(t, []byte(sampleRecords))

	t.Run("psql", func(t *testing.T) {
		runAsReader := func(commands ...string) string { return runPsql(t, cluster.readerConnectionString, commands...) }
		require.Regexp(t, `^SET\nNOTICE:  snapshot=\d+ network_bytes=[1-9]\d* raw_bytes=\d+ receipt=\S+\nmode\|min\n/é\|2021-09-05 01:30:00-03\n\(1 row\)\n$`,
			runAsReader("SET TIME ZONE 'America/Santiago'", "SELECT mode(object_id), min(ts) FROM requests WHERE ts >= '2021-09-05'"))
		require.Contains(t, runAsReader(`\dt`), "public|requests|table|")
		require.Contains(t, runAsReader(`\dt other*`), "Did not find")
		require.Contains(t, runAsReader(`\d requests`), "ts|timestamp with time zone|||\nobject_id|text|||\n")
		require.Contains(t, runAsReader("SHOW COLUMNS FROM requests"), "latency|double precision\n")
		require.Contains(t, runAsReader("EXPLAIN ANALYZE SELECT median(response_bytes) FROM requests"), "Round 1:")
		require.Contains(t, runAsReader(`\set VERBOSITY verbose`, "DROP TABLE requests"), "ERROR:  42501:")
		require.Contains(t, runPsql(t, cluster.connectionString+"x", "SELECT 1"), "FATAL:")
	})
	t.Run("psycopg", func(t *testing.T) { runPsycopg(t, cluster.readerConnectionString, "check_queries") })
	t.Run("a statement in a transaction block reads a fresh snapshot", func(t *testing.T) {
		transaction, err := admin.Begin(t.Context())
		require.NoError(t, err)
		var before, after int64
		require.NoError(t, transaction.QueryRow(t.Context(), "SELECT count(*) FROM requests").Scan(&before))
		cluster.writeBatch(t, []byte(sampleRecords))
		require.NoError(t, transaction.QueryRow(t.Context(), "SELECT count(*) FROM requests").Scan(&after))
		require.Equal(t, before+3, after)
		require.NoError(t, transaction.Commit(t.Context()))
	})
	t.Run("psycopg cancels a query that waits for workers", func(t *testing.T) {
		for _, worker := range cluster.ListWorkers() {
			cluster.PauseNode(worker.ID)
		}
		runPsycopg(t, cluster.readerConnectionString, "check_cancellation")
	})
}

func BenchmarkQuery(b *testing.B) {
	const rowCount = 100_000
	cluster := startCluster(b)
	connection := connect(b, cluster.connectionString)
	execute(b, connection, createTable)
	records := make([]string, rowCount)
	for index := range records {
		records[index] = fmt.Sprintf(`{"ts": "2021-09-05T04:30:00Z", "object_id": "/objects/%d.png", "response_bytes": %d}`, index, 7*index)
	}
	cluster.writeBatch(b, []byte("["+strings.Join(records, ",")+"]"))
	execute(b, connection, "SET shardstat.no_cache = on")
	const largeQuery = "SELECT object_id, count(*), sum(response_bytes), max(ts) FROM requests GROUP BY 1"
	for _, test := range []struct {
		name, text string
		mode       pgx.QueryExecMode
	}{
		{"constant", "SELECT 1", pgx.QueryExecModeCacheStatement},
		{"one_row", "SELECT count(*) FROM requests", pgx.QueryExecModeCacheStatement},
		{"100000_rows_binary", largeQuery, pgx.QueryExecModeCacheStatement},
		{"100000_rows_text", largeQuery, pgx.QueryExecModeSimpleProtocol},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				rows, _ := connection.Query(b.Context(), test.text, test.mode)
				rows.Close()
				require.NoError(b, rows.Err())
			}
		})
	}
}
