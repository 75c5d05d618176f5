package httpapi

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// parseCalls takes SQL statements, and requests of the form "METHOD /path body".
func parseCalls(texts ...string) (calls []apiCall) {
	for _, text := range texts {
		method, rest, _ := strings.Cut(text, " ")
		if path, body, _ := strings.Cut(rest, " "); strings.HasPrefix(path, "/") {
			calls = append(calls, apiCall{method: method, path: path, body: body})
		} else {
			calls = append(calls, newStatementCall(text))
		}
	}
	return calls
}

func newBatchCall(body string, header http.Header) apiCall {
	header.Set("Content-Type", client.ContentTypeCSV)
	return apiCall{method: http.MethodPost, path: "/v1/tables/hits/batches", body: body, header: header}
}

const createHits = "CREATE TABLE hits (ts timestamptz, customer text, bytes bigint)"

// createFixture returns the ID of the only batch of the table hits. The virtual clock starts at 2000-01-01.
func (c *apiCluster) createFixture() (batchID string) {
	c.requireCalls(parseCalls("PUT /v1/pins/draft", createHits, "CREATE TABLE staging (ts timestamptz, note text)", "DROP TABLE staging")...)
	call := newBatchCall("ts,customer,bytes\n1999-12-01T00:00:00Z,acme,7\n", http.Header{client.HeaderIdempotencyKey: {"1"}})
	var stored client.BatchResponse
	require.NoError(c.t, json.Unmarshal([]byte(sendCall(c.t.Context(), c.workers[0], call, "").body), &stored))
	require.NotEmpty(c.t, stored.Batch)
	return stored.Batch
}

// changingRequests has every request that changes state, in the syntax of parseCalls. BATCH stands for the fixture's batch.
var changingRequests = []string{
	createHits,
	"INSERT INTO hits VALUES ('1999-12-02', 'beta', 9)",
	"ALTER TABLE hits ADD COLUMN note text",
	"ALTER TABLE hits ADD COLUMN bits bigint GENERATED ALWAYS AS (bytes * 8) STORED",
	"ALTER TABLE hits DROP COLUMN bytes",
	"ALTER TABLE hits SET (replicas = 3)",
	"ALTER TABLE hits SET (projected_columns = 'bytes')",
	"DROP TABLE hits",
	"CREATE VIEW totals AS SELECT sum(bytes) AS total FROM hits",
	"DROP VIEW totals",
	`PUT /v1/pins/invoice {"snapshot": "draft"}`,
	"DELETE /v1/pins/draft",
	`POST /v1/tables/hits/retractions {"batch": "BATCH"}`,
	`PUT /v1/tables/hits/retention {"retention_seconds": 31536000}`,
	"POST /v1/tables/hits/purge",
	`POST /v1/dropped-tables/staging/undrop {"as": "restored"}`,
	"POST /v1/dropped-tables/staging/purge",
	`POST /v1/upgrade/confirm-names {"table": "hits", "since": "draft"}`,
	"PUT /v1/workers/w1/drain",
	"DELETE /v1/workers/w1/drain",
	"DELETE /v1/workers/w1",
	"POST /v1/workers/w1/chosen-copies",
	"PUT /v1/rebalance",
	"POST /v1/time/reset",
	`PUT /v1/followers/f {"mark": "a"}`,
	`DELETE /v1/followers/f {"mark": "a"}`,
	`PUT /v1/tables/hits/load-times {"load": "a", "offset": 1, "times": {"oldest": "1", "newest": "2"}}`,
	"DELETE /v1/tables/hits/followers/f",
	`PUT /v1/tables/hits/accepted-rejects {"rejects": {"a": 1}}`,
	`POST /v1/restore {"from": "/nonexistent/backup"}`,
}

// interference is a change by another client, which may make a request fail or succeed, and its inverse.
type interference struct{ apply, undo string }

var interferences = map[string]interference{
	"drop table":  {"DROP TABLE hits", createHits},
	"add column":  {"ALTER TABLE hits ADD COLUMN note text", "ALTER TABLE hits DROP COLUMN note"},
	"drop column": {"ALTER TABLE hits DROP COLUMN bytes", "ALTER TABLE hits ADD COLUMN bytes bigint"},
	"add generated column": {
		"ALTER TABLE hits ADD COLUMN share bigint GENERATED ALWAYS AS (100 / (bytes - 9)) STORED", "ALTER TABLE hits DROP COLUMN share",
	},
	"create view": {"CREATE VIEW totals AS SELECT max(bytes) AS peak FROM hits", "DROP VIEW totals"},
	"unpin":       {"DELETE /v1/pins/draft", "PUT /v1/pins/draft"},
	"shorten retention": {
		`PUT /v1/tables/hits/retention {"retention_seconds": 3600}`, `PUT /v1/tables/hits/retention {"retention_seconds": 0}`,
	},
}

// uncheckedRequests has the routes and the statements that need no recorded outcome, with the reason.
var uncheckedRequests = map[string]string{
	batchesPattern:                          "has its own identities; see TestRepeatOnANodeWithLessMemoryIsNotRefused",
	exportPattern:                           "only reads",
	"POST /v1/grants":                       "only reads",
	"POST /v1/backup":                       "runs again",
	"DELETE /v1/queries/{id}":               "names a statement whose ID is never reused",
	"POST /v1/tables/{table}/claims":        "takes a lease, which expires",
	"PUT /v1/tables/{table}/claims/{id}":    "names a lease whose ID is never reused",
	"DELETE /v1/tables/{table}/claims/{id}": "names a lease whose ID is never reused",
	"PUT /v1/tables/{table}/followers/{id}": "renews a heartbeat, which ages",
	"PUT /v1/tables/{table}/expired-time":   "only raises a bound, and no state refuses it",
	"Select":                                "only reads",
	"Explain":                               "only reads",
	"ShowTables":                            "only reads",
	"ShowColumns":                           "only reads",
	"Set":                                   "changes only its session",
	"Show":                                  "only reads",
	"Savepoint":                             "changes only its session",
	"Transaction":                           "changes only its session",
	"Deallocate":                            "changes only its session",
	"CloseAll":                              "changes only its session",
	"DiscardAll":                            "changes only its session",
	"Unlisten":                              "changes only its session",
}

func listStatementTypes(t *testing.T) (names []string) {
	paths, err := filepath.Glob("../../query/sql/syntax/*.go")
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`(\w+)\) isStatement\(\)`).FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	require.Contains(t, names, "Insert")
	return names
}

func TestEveryChangingRequestIsChecked(t *testing.T) {
	routes := newCoordinatorRouter(Config{Logger: slog.New(slog.DiscardHandler)}, new(coordinator.Coordinator))
	isChecked := map[string]bool{}
	for index, call := range parseCalls(changingRequests...) {
		_, pattern := routes.mux.Handler(httptest.NewRequestWithContext(t.Context(), call.method, call.path, nil))
		require.Contains(t, routes.patterns, pattern)
		if isChecked[pattern] = true; call.path == "/v1/query" {
			statement, err := sql.Parse(changingRequests[index])
			require.NoError(t, err)
			isChecked[reflect.TypeOf(statement).Elem().Name()] = true
		}
	}
	for _, name := range append(listStatementTypes(t), routes.patterns...) {
		isCovered := isChecked[name] || uncheckedRequests[name] != "" || strings.HasPrefix(name, "GET ")
		assert.True(t, isCovered, "add %s to changingRequests", name)
	}
}
