package postgres

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

const jdbcDriverPath = "/usr/share/java/postgresql.jar"

// findCurrentClient returns a program of the environment with current client releases that .ci/run installs.
func findCurrentClient(t *testing.T, name string) string {
	path, err := exec.LookPath(filepath.Join(os.Getenv("SHARDSTAT_TEST_CLIENTS"), "bin", name))
	requireInstalled(t, "the clients of SHARDSTAT_TEST_CLIENTS", err)
	return path
}

func runProgram(t *testing.T, path string, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), path, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// formatURL converts a connection string of keywords and values.
func formatURL(connectionString string) string {
	parameters := url.Values{}
	for pair := range strings.FieldsSeq(connectionString) {
		name, text, _ := strings.Cut(pair, "=")
		parameters.Set(name, text)
	}
	address := parameters.Get("host") + ":" + parameters.Get("port")
	parameters.Del("host")
	parameters.Del("port")
	return "postgresql://" + address + "/shardstat?" + parameters.Encode()
}

// queryTexts returns the rows of the last statement, with "|" between cells and ";" between rows.
func queryTexts(t *testing.T, connection *pgconn.PgConn, statements string) string {
	results, err := connection.Exec(t.Context(), statements).ReadAll()
	require.NoError(t, err, statements)
	var rows []string
	for _, row := range results[len(results)-1].Rows {
		rows = append(rows, strings.TrimSuffix(fmt.Sprintf(strings.Repeat("%s|", len(row)), convertToAny(row)...), "|"))
	}
	return strings.Join(rows, ";")
}

func convertToAny(cells [][]byte) (converted []any) {
	for _, cell := range cells {
		converted = append(converted, cell)
	}
	return converted
}

func TestToolsFindTablesAndQueryThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	admin := connect(t, cluster.connectionString)
	execute(t, admin, "CREATE TABLE requests (ts timestamptz, object_id text, response_bytes bigint, customer text, latency double precision)")
	execute(t, admin, `CREATE TABLE public."Mixed Case" (pop varchar(8), address inet)`)
	cluster.writeBatch(t, []byte(sampleRecords))
	readerURL := formatURL(cluster.readerConnectionString)

	for _, function := range []string{"check_sqlalchemy", "check_asyncpg"} {
		t.Run(function, func(t *testing.T) {
			runProgram(t, findCurrentClient(t, "python"), "testdata/python_clients.py", function, readerURL)
		})
	}
	t.Run("psql", func(t *testing.T) {
		for command, expected := range map[string]string{
			`\d`: "public|Mixed Case|table|shardstat\npublic|requests|table|shardstat\n", `\dt+ req*`: "public|requests|table|",
			`\d "Mixed Case"`: "pop|character varying(8)|||\naddress|inet|||\n", `\d+ public.requests`: "ts|timestamp with time zone||||plain",
			`\dn`: "public|shardstat", `\l`: "shardstat|shardstat|UTF8", `\dv`: "",
		} {
			output := runProgram(t, findCurrentClient(t, "psql"), "-XA", "-d", readerURL+"&target_session_attrs=primary", "-c", command)
			require.Contains(t, output, expected, command)
			require.NotContains(t, output, "ERROR", command)
		}
	})
	t.Run("pgJDBC", func(t *testing.T) {
		_, err := os.Stat(jdbcDriverPath)
		requireInstalled(t, "pgJDBC", err)
		require.Equal(t,
			"information_schema|\npg_catalog|\npublic|\nMixed Case|TABLE|\nrequests|TABLE|\npop|varchar|1|\naddress|inet|2|\n2021-09-05 00:00:00.0|2|\n",
			runProgram(t, findProgram(t, "java"), "-Duser.timezone=GMT+02:00", "-cp", jdbcDriverPath, "testdata/JdbcClient.java", "jdbc:"+readerURL))
	})
	t.Run("the statements of Grafana's data source", func(t *testing.T) {
		const isInSearchPath = `quote_ident(table_schema) IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END FROM
			generate_series(array_lower(string_to_array(current_setting('search_path'),','),1), array_upper(string_to_array(current_setting('search_path'),','),1)) as i,
			string_to_array(current_setting('search_path'),',') s)`
		for statement, expected := range map[string]string{
			"SELECT current_setting('server_version_num')::int/100 as version":  "1500",
			"SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'": "",
			`select quote_ident(table_name) as "table" from information_schema.tables where quote_ident(table_schema) not in ('information_schema', 'pg_catalog')
				and ` + isInSearchPath + " order by 1": `"Mixed Case";requests`,
			`SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns WHERE
				CASE WHEN array_length(parse_ident('"Mixed Case"'),1) = 2
				THEN quote_ident(table_schema) = (parse_ident('"Mixed Case"'))[1] AND quote_ident(table_name) = (parse_ident('"Mixed Case"'))[2]
				ELSE quote_ident(table_name) = '"Mixed Case"' AND ` + isInSearchPath + " END": "pop|character varying;address|inet",
			`SELECT floor(extract(epoch from ts)/3600)*3600 AS "time", count(*) FROM requests
				WHERE ts BETWEEN '2021-09-05T00:00:00Z' AND '2021-09-06T00:00:00.5Z' GROUP BY 1 ORDER BY 1`: "1630810800|1;1630814400|2",
			`SELECT extract(epoch from ts) as "time", latency FROM requests WHERE customer IN ('globex') ORDER BY 1`: "1630816260.000000|",
			`SELECT floor(response_bytes/1000000)*1000000 AS "time", count(*) FROM requests
				WHERE response_bytes >= 0 AND response_bytes <= 1630814400 GROUP BY 1 ORDER BY 1`: "0|2",
			`SELECT ts, AVG(latency) FROM requests WHERE customer = 'acme' GROUP BY ts ORDER BY ts DESC LIMIT 50 `: "2021-09-05 04:30:00+00|1.5;2021-09-05 03:30:00+00|0.25",
		} {
			require.Equal(t, expected, queryTexts(t, admin.PgConn(), statement), statement)
		}
	})
	t.Run("information_schema over HTTP", func(t *testing.T) {
		response, err := cluster.client.Query(t.Context(), client.QueryRequest{SQL: "SELECT count(*) FROM information_schema.columns"})
		require.NoError(t, err)
		require.Equal(t, "7", *response.Rows[0][0])
	})
	t.Run("a fixed offset has the sign of POSIX", func(t *testing.T) {
		require.Equal(t, "2021-09-05 06:00:00+02:30", queryTexts(t, admin.PgConn(), "SET LOCAL timezone = 'GMT-02:30'; SELECT min(ts) FROM requests"))
		require.Equal(t, "GMT gmt", queryTexts(t, admin.PgConn(), "SET LOCAL timezone = 'GMT-02:30'; SELECT to_char(min(ts), 'TZ tz') FROM requests"))
	})
}
