package test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// lookupCluster has the table requests with a few records.
type lookupCluster struct {
	*localcluster.Cluster
	t   *testing.T
	api *client.Client
}

func startLookupCluster(t *testing.T) *lookupCluster {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1})
	c := &lookupCluster{cluster, t, clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)}
	c.run("CREATE TABLE requests (ts timestamptz, customer text, bytes bigint)")
	c.run("INSERT INTO requests VALUES ('2026-01-01', 'acme', 100), ('2026-01-02', 'acme', 200), ('2026-01-02', 'globex', 5)")
	return c
}

func (c *lookupCluster) run(sql string) *client.QueryResponse {
	return clustertest.RunQuery(c.t, c.api, sql)
}

func (c *lookupCluster) requireRows(sql string, expected ...string) *client.QueryResponse {
	response := c.run(sql)
	require.Equal(c.t, expected, clustertest.FormatRows(response, " "), sql)
	return response
}

func (c *lookupCluster) requireError(sql, expected string) {
	_, err := c.api.Query(c.t.Context(), client.QueryRequest{SQL: sql})
	require.ErrorContains(c.t, err, expected, sql)
}

func (c *lookupCluster) runCommand(arguments ...string) string {
	output, err := clustertest.RunCommand(c.t, append(arguments, "--server", c.ListCoordinators()[0].HTTP)...)
	require.NoError(c.t, err, output)
	return output
}

// sendAttempt returns the status of one attempt of sql. All attempts of a statement share their request ID.
func (c *lookupCluster) sendAttempt(sql string, sendTime time.Time) int {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.ListCoordinators()[0].HTTP+"/v1/query",
		strings.NewReader(fmt.Sprintf(`{"sql": %q}`, sql)))
	require.NoError(c.t, err)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, client.HeaderRequestID: {"one-request"}, client.HeaderRequestTime: {sendTime.Format(time.RFC3339)},
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestReceiptOfAnInvoiceOutlivesItsPricesAndItsView(t *testing.T) {
	c, path := startLookupCluster(t), filepath.Join(t.TempDir(), "prices.csv")
	loadPrices := func(rows string, flags ...string) {
		require.NoError(t, os.WriteFile(path, []byte("customer,usd,since,network\n"+rows), 0o644))
		c.runCommand(append([]string{"ingest", "--table", "prices", path}, flags...)...)
	}
	c.run("CREATE TABLE prices (customer text, usd numeric(6, 2), since date, network cidr)")
	loadPrices("acme,0.015,2026-01-01,10.0.0.0/8\nglobex,2,2026/1/2,::1\n")
	c.run("CREATE VIEW invoice (name) AS SELECT customer, sum(bytes * usd) AS usd FROM requests JOIN prices USING (customer) WHERE ts >= since GROUP BY 1")
	first := c.requireRows("SELECT * FROM invoice", "acme 6.00", "globex 10.00")
	c.runCommand("snapshot", "pin", "january")

	loadPrices("acme,1,2026-01-02 00:00:00,\nglobex,3,2026-01-01,\n", "--replace")
	second := c.requireRows("SELECT * FROM invoice", "acme 200.00", "globex 15.00")
	loadPrices("acme,1,2026-01-02,::/0\n", "--replace")
	loadPrices("acme,1,2026-01-02,::/0\n", "--replace") // A repetition changes nothing.
	c.requireRows("SELECT * FROM invoice", "acme 200.00")
	c.requireError("DROP TABLE prices", `view "invoice" depends on it`)
	c.requireError("ALTER TABLE prices DROP COLUMN since", `view "invoice" depends on it`)
	c.requireError("CREATE TABLE invoice (n bigint)", `view "invoice" already exists`)
	c.run("ALTER TABLE prices DROP COLUMN network")
	c.run("ALTER TABLE prices ADD COLUMN bytes bigint") // The view's own bytes must not become ambiguous.
	c.requireRows("SELECT usd FROM invoice WHERE name = 'acme'", "200.00")
	c.requireRows("SELECT table_name FROM information_schema.tables WHERE table_type = 'VIEW'", "invoice")

	c.run("DROP VIEW invoice")
	c.run("CREATE VIEW invoice AS SELECT 1")
	c.run("DROP VIEW invoice")
	c.run("CREATE TABLE invoice (n bigint)")
	clustertest.RestartNodes(t, c.Cluster, "c0")
	for _, response := range []*client.QueryResponse{first, second} {
		c.runCommand("receipt", "verify", response.Receipt)
	}
	require.Contains(t, c.runCommand("query", "--snapshot", "january", "SELECT network FROM prices"), "10.0.0.0/8")
}

func TestBackupKeepsViewsAndDroppedColumns(t *testing.T) {
	c, directory := startLookupCluster(t), t.TempDir()
	before := c.run("SELECT * FROM requests")
	c.run("ALTER TABLE requests DROP COLUMN bytes")
	c.run("CREATE VIEW customers AS SELECT DISTINCT customer FROM requests")
	c.runCommand("backup", "--to", directory)
	restored := &lookupCluster{Cluster: clustertest.Start(t, localcluster.Config{CoordinatorCount: 1}), t: t}
	restored.api = clustertest.NewClient(t, client.Config{}, restored.ListCoordinators()...)
	restored.runCommand("restore", "--from", directory)
	restored.requireRows("SELECT * FROM customers", "acme", "globex")
	restored.runCommand("receipt", "verify", before.Receipt)
}

func TestDroppedColumnStaysInEarlierSnapshots(t *testing.T) {
	c := startLookupCluster(t)
	answers := []*client.QueryResponse{c.run("SELECT * FROM requests")}
	c.run("ALTER TABLE requests ADD COLUMN inverse bigint GENERATED ALWAYS AS (1000 / bytes) STORED")
	answers = append(answers, c.run("SELECT * FROM requests"))
	const insertZero = "INSERT INTO requests VALUES ('2026-01-03', 'initech', 0)"
	c.requireError(insertZero, "division by zero")
	c.requireError("ALTER TABLE requests DROP COLUMN bytes", `"inverse" depends on it`)
	c.requireError("ALTER TABLE requests DROP COLUMN ts", "it is the time column")
	for _, sql := range []string{
		"ALTER TABLE requests DROP COLUMN inverse", insertZero, "ALTER TABLE requests ADD COLUMN inverse text", "ALTER TABLE requests DROP customer",
		"ALTER TABLE requests ADD COLUMN customer text", "ALTER TABLE requests DROP COLUMN IF EXISTS missing",
	} {
		c.run(sql)
		answers = append(answers, c.run("SELECT * FROM requests"))
	}
	c.requireRows("SELECT count(*), count(inverse), count(customer) FROM requests", "4 0 0")
	for _, answer := range answers {
		again := clustertest.SendQuery(t, c.api, client.QueryRequest{SQL: "SELECT * FROM requests", Snapshot: answer.Snapshot})
		require.Equal(t, answer.Columns, again.Columns)
		require.Equal(t, answer.Rows, again.Rows)
	}
}

func TestInsertStoresAllRowsOnceOrNone(t *testing.T) {
	c := startLookupCluster(t)
	c.requireError("INSERT INTO requests (bytes) VALUES (1), ('many')", "invalid input syntax")
	for _, worker := range c.ListWorkers() { // Each attempt reaches another worker, or first waits for a killed one.
		c.KillNode(worker.ID)
		require.Equal(t, http.StatusOK, c.sendAttempt("INSERT INTO requests (bytes) VALUES (1000), (2000)", time.Now()))
		clustertest.RestartNodes(t, c.Cluster, worker.ID)
	}
	session, err := pgx.Connect(t.Context(), "postgres://analyst@"+c.ListCoordinators()[0].Postgres+"?sslmode=disable")
	require.NoError(t, err)
	defer session.Close(t.Context())
	tag, err := session.Exec(t.Context(), "INSERT INTO requests VALUES ($1, $2, $3)", time.Now(), "initech", 10_000)
	require.NoError(t, err)
	require.EqualValues(t, 1, tag.RowsAffected())
	_, err = session.Exec(t.Context(), "BEGIN; INSERT INTO requests (bytes) VALUES (7); ROLLBACK")
	require.NoError(t, err)
	c.requireRows("SELECT count(*), sum(bytes) FROM requests", "6 13305")
}

func TestRepeatedInsertChangesNothing(t *testing.T) {
	const insert, laterColumnInsert = "INSERT INTO events VALUES (now())", "INSERT INTO events (note) VALUES ('a')"
	c := startLookupCluster(t)
	c.run("CREATE TABLE events (ts timestamptz)")
	require.Equal(t, http.StatusGone, c.sendAttempt(insert, time.Now().Add(-time.Hour)))
	c.requireRows("SELECT count(*) FROM events", "0")

	for range 2 {
		require.Equal(t, http.StatusOK, c.sendAttempt(insert, time.Now()))
		require.Equal(t, http.StatusBadRequest, c.sendAttempt(laterColumnInsert, time.Now()))
		c.run("ALTER TABLE events ADD COLUMN IF NOT EXISTS note text")
		c.requireRows("SELECT count(*) FROM events", "1")
	}

	c.run("DROP TABLE events")
	c.run("CREATE TABLE events (ts timestamptz)")
	require.Equal(t, http.StatusOK, c.sendAttempt(insert, time.Now()), "the request has one outcome, and it was stored in the dropped table")
	c.requireRows("SELECT count(*) FROM events", "0")
}

func TestReplacementOfALookupFileSwapsAllRowsOrFails(t *testing.T) {
	c, directory := startLookupCluster(t), t.TempDir()
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	relativeDirectory, err := filepath.Rel(workingDirectory, directory)
	require.NoError(t, err)
	loadPrices := func(name, rows string, flags ...string) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("plan,usd\n"+rows), 0o644))
		arguments := []string{"ingest", "--server", c.ListCoordinators()[0].HTTP, "--table", "prices", filepath.Join(relativeDirectory, name)}
		_, err := clustertest.RunCommand(t, append(arguments, flags...)...)
		return err
	}
	c.run("CREATE TABLE prices (plan text, usd numeric)")
	require.NoError(t, loadPrices("prices.csv", "pro,1\n"))
	require.NoError(t, loadPrices("prices.csv", "pro,2\n", "--replace"))
	require.ErrorContains(t, loadPrices("prices.csv.1", "pro,3\n", "--replace"), "--replace found no load")
	require.ErrorContains(t, loadPrices("prices.csv", "", "--replace"), "the file has no records")
	c.requireRows("SELECT * FROM prices", "pro 2")
}

func TestPeriodOfADateColumnIsRefusedOnceRecordsHaveExpired(t *testing.T) {
	c := startLookupCluster(t)
	c.run("CREATE TABLE usage (ts timestamptz, day date, bytes bigint)")
	c.run("INSERT INTO usage VALUES (now() - interval '10 days', current_date - 10, 1), (now(), current_date, 10)")
	const total = "SELECT sum(bytes) FROM usage WHERE day >= current_date - 20"
	c.requireRows(total, "11")
	c.runCommand("retention", "--table", "usage", "8d")
	c.requireError(total, "may start inside expired data")
	c.requireError("SELECT date_trunc('month', day), sum(bytes) FROM usage GROUP BY 1", "may start inside expired data")
	c.requireRows(total+" AND ts >= now() - interval '7 days'", "10")
	c.requireRows("SELECT count(day), sum(bytes) FROM usage", "1 10")
}

func TestExistsInAJoinConditionReadsAFullJoin(t *testing.T) {
	startLookupCluster(t).requireRows("SELECT count(*) FROM requests r JOIN (VALUES ('acme'), ('globex')) v (name) ON r.customer = name "+
		"AND EXISTS (SELECT 1 FROM requests a FULL JOIN requests b USING (ts) WHERE a.customer = name AND a.bytes > 100)", "2")
}

func TestPartlyExpiredLookupWithAnUnreadTimeIsJoined(t *testing.T) {
	c := startLookupCluster(t)
	c.run("INSERT INTO requests VALUES (now(), 'acme', 7)")
	c.runCommand("retention", "--table", "requests", "1d")
	c.requireRows("SELECT sum(bytes) FROM (VALUES ('acme')) v (customer) LEFT JOIN requests USING (customer)", "7")
}

func TestPurgeOfALookupRemovesTheRowsOfItsReceipts(t *testing.T) {
	c := startLookupCluster(t)
	c.run("CREATE TABLE owners (customer text, name text)")
	c.run("INSERT INTO owners VALUES ('acme', 'secret')")
	response := c.requireRows("SELECT DISTINCT name FROM requests JOIN owners USING (customer)", "secret")
	c.run("DROP TABLE owners")
	_, err := c.api.PurgeDropped(t.Context(), "owners")
	require.NoError(t, err)
	receipt, err := c.api.GetReceipt(t.Context(), response.Receipt)
	require.NoError(t, err)
	require.Empty(t, receipt.Rows)
}

func TestLookupTravelsOncePerVersion(t *testing.T) {
	const nameCount, recordCount = 20_000, 120_000
	c := startLookupCluster(t)
	c.run("CREATE TABLE names (number bigint, name text)")
	writeCSV := func(table, header string, rowCount int, formatRow func(index int) string) {
		for shard := range 6 {
			body := []byte(header + "\n")
			for index := shard; index < rowCount; index += 6 {
				body = append(body, formatRow(index)+"\n"...)
			}
			_, err := c.api.WriteBatch(t.Context(), client.BatchRequest{Table: table, Shard: fmt.Sprint(shard), ContentType: client.ContentTypeCSV, Body: body})
			require.NoError(t, err)
		}
	}
	writeCSV("names", "number,name", nameCount, func(index int) string { return fmt.Sprintf("%d,name-%d", index, index%3) })
	writeCSV("requests", "ts,customer,bytes", recordCount, func(index int) string { return fmt.Sprintf("2026-01-01T00:00:00Z,c,%d", index%nameCount) })
	const sql = "SELECT name, mode(customer) FROM requests LEFT JOIN names ON number = bytes GROUP BY 1"
	expected := []string{"name-0 c", "name-1 c", "name-2 c"}
	firstBytes := c.requireRows(sql, expected...).Stats.NetworkBytes
	require.Less(t, c.requireRows(sql, expected...).Stats.NetworkBytes, firstBytes/20)
	clustertest.RestartNodes(t, c.Cluster, "w0", "w1", "w2")
	c.requireRows(sql, expected...)

	c.run("INSERT INTO names VALUES (5, 'name-3')") // The key now has two rows.
	c.requireRows(sql, append(expected, "name-3 c")...)
	c.requireError("SELECT name FROM requests LEFT JOIN names ON number = bytes", "the key (5) of a JOIN matches several rows")
	for sql, expectedCount := range map[string]int{
		"SELECT name, ts FROM names JOIN requests ON number = bytes AND name <> 'name-3' ORDER BY name": recordCount + 3,
		"SELECT name, ts FROM requests LEFT JOIN names ON number = bytes":                               recordCount + 3 + 7,
	} {
		var file bytes.Buffer
		_, err := c.api.Export(t.Context(), client.ExportRequest{SQL: sql}, &file)
		require.NoError(t, err, sql)
		require.Equal(t, expectedCount, bytes.Count(file.Bytes(), []byte("\nname-")), sql)
	}
}

func TestQueryReadsItsStatementFromAFile(t *testing.T) {
	c, path := startLookupCluster(t), filepath.Join(t.TempDir(), "query.sql")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff-- Total\r\nSELECT sum(bytes) FROM requests;\r\n"), 0o644))
	require.Contains(t, c.runCommand("query", "--file", path), "305")
	command := clustertest.NewCommand(t, "query", "--file", "-", "--server", c.ListCoordinators()[0].HTTP)
	command.Stdin = strings.NewReader("SELECT 6 * 7")
	output, err := command.Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "42")
	_, err = clustertest.RunCommand(t, "query", "--file", path, "SELECT 1", "--server", c.ListCoordinators()[0].HTTP)
	require.ErrorContains(t, err, "either one SQL statement or --file")
}
