package test

import (
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestNULIsRefusedInStatementsAndParameters(t *testing.T) {
	c := startLookupCluster(t)
	c.run("CREATE TABLE names (name text)")
	for _, request := range []client.QueryRequest{
		{SQL: "INSERT INTO names VALUES ('acme\x00us')"},
		{SQL: "INSERT INTO names VALUES ($1)", Parameters: json.RawMessage(`[{"text": "acme\u0000eu"}]`)},
		{SQL: "CREATE VIEW v AS SELECT 1 AS \"a\x00b\""},
	} {
		requireErrorCode(t, c.api, request, "invalid_input", "NUL")
	}
	_, err := c.api.Export(t.Context(), client.ExportRequest{SQL: "SELECT 'a\x00b'"}, io.Discard)
	require.ErrorContains(t, err, "NUL")
}

// A receipt's verification uses no_cache, and must read the prices behind an invoice.
func TestNoCacheReadsTheLookupFromItsTable(t *testing.T) {
	c := startLookupCluster(t)
	c.run("CREATE TABLE prices (plan text, price bigint)")
	c.run("INSERT INTO prices VALUES ('gold', 7)")
	const sql = "SELECT 2 * price FROM (VALUES ('gold')) AS totals(plan) LEFT JOIN prices USING (plan)"
	c.requireRows(sql, "14")
	for _, node := range c.ListWorkers() {
		c.KillNode(node.ID)
	}
	c.requireRows(sql, "14")
	_, err := c.api.Query(t.Context(), client.QueryRequest{SQL: sql, NoCache: true, TimeoutMS: 500})
	require.Contains(t, []string{"shard_unavailable", "timeout"}, client.GetErrorCode(err), "error: %v", err)
}

func TestRowConditionHidesTheMemoryOfTheCoordinator(t *testing.T) {
	t.Parallel()
	c := startTenantCluster(t, "--memory", "256MiB")
	token := c.createToken(t, acmeFlags...)
	const sql = "SELECT a, b, repeat('x', 60000) || a || b FROM generate_series(1, 1000) a, generate_series(1, 20) b"
	requireErrorCode(t, c.client, client.QueryRequest{SQL: sql}, "too_large", "--memory")
	requireErrorCode(t, c.newClient(t, token), client.QueryRequest{SQL: sql}, "too_large", "narrow the filter")
	requireErrorCode(t, c.newClient(t, token), client.QueryRequest{SQL: "SELECT missing FROM requests"}, "invalid_input", "missing")
	runStatement, err := c.connectToPostgres(t, token)
	require.NoError(t, err)
	require.Contains(t, runStatement(sql), "narrow the filter")
}
