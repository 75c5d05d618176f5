package daemon_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/httpapi"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestQueryResponseReceiptAndReplay(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{})
	batch := writeSample(t, api, "w0")
	request := client.QueryRequest{
		SQL:        "SELECT mode(object_id), max(response_bytes), min(ts) FROM requests WHERE ts >= '2024-03-01 12:00' AND ts < now() AND object_id <> $1",
		Parameters: json.RawMessage(`[{"text":"/z"}]`), TimeZone: "Europe/Berlin",
	}
	first, err := api.Query(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, "/b|9007199254740993|2024-03-01T11:00:00Z", formatRows(first))
	require.Equal(t, client.Column{Name: "mode", Type: "text"}, first.Columns[0])
	require.Equal(t, time.Date(2024, 3, 1, 11, 0, 0, 0, time.UTC), *first.TimeBounds.Start)
	require.EqualValues(t, 3, first.Stats.SnapshotRecords)
	require.EqualValues(t, 5*8+3*2, first.Stats.RawBytes)
	require.Len(t, first.Stats.RoundDetails, first.Stats.Rounds)

	receipt, err := api.GetReceipt(t.Context(), first.Receipt)
	require.NoError(t, err)
	require.Equal(t, &client.Receipt{
		ID: first.Receipt, CreatedAt: receipt.CreatedAt, SQL: request.SQL, Parameters: request.Parameters, TimeZone: request.TimeZone,
		TimeBounds: first.TimeBounds, Snapshot: first.Snapshot, Columns: first.Columns, Rows: first.Rows, RowCount: 1,
		AnswerDigest: client.ComputeAnswerDigest(first.Rows), NetworkBytes: first.Stats.NetworkBytes,
	}, receipt)

	pin, err := api.PinSnapshot(t.Context(), "invoice", first.Snapshot)
	require.NoError(t, err)
	pins, err := api.ListPins(t.Context())
	require.NoError(t, err)
	require.Equal(t, []client.Pin{*pin}, pins)
	require.Equal(t, pin.SnapshotTime, *first.TimeBounds.End)
	retraction, err := api.Retract(t.Context(), "requests", client.RetractRequest{Batch: batch.Batch})
	require.NoError(t, err)
	require.Equal(t, &client.RetractResponse{Batches: 1, Records: 3}, retraction)
	require.Equal(t, "NULL|0", formatRows(clustertest.RunQuery(t, api, "SELECT mode(object_id), count(*) FROM requests")))

	request.Snapshot, request.NoCache = first.Snapshot, true
	replay, err := api.Query(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, first.Rows, replay.Rows)
	require.Equal(t, first.TimeBounds, replay.TimeBounds)
	require.NoError(t, api.UnpinSnapshot(t.Context(), "invoice"))
}

func TestStatementsOtherThanQueries(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, api, "w0")
	require.Equal(t, "requests", formatRows(clustertest.RunQuery(t, api, "SHOW TABLES")))
	require.Equal(t, "ts|timestamptz\nobject_id|text\nresponse_bytes|bigint", formatRows(clustertest.RunQuery(t, api, "SHOW COLUMNS FROM requests")))
	require.Equal(t, "1", formatRows(clustertest.RunQuery(t, api, "SELECT 1")))
	require.NotContains(t, formatRows(clustertest.RunQuery(t, api, "EXPLAIN SELECT mode(object_id) FROM requests")), "Round")
	require.Regexp(t, `Round 1: method=\S.* bound=.* candidates=\w+ bytes=\d+ time=.* slowest_node=.* hedges=\d+`,
		formatRows(clustertest.RunQuery(t, api, "EXPLAIN ANALYZE SELECT mode(object_id) FROM requests")))

	require.NoError(t, api.SetRetention(t.Context(), "requests", 48*time.Hour))
	table, err := api.GetTable(t.Context(), "requests")
	require.NoError(t, err)
	require.EqualValues(t, 48*3600, table.RetentionSeconds)
}

func TestBadQueriesAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	const countField = `"sql": "SELECT count(*) FROM requests"`
	for _, test := range []struct {
		body                  string
		statusCode            int
		code, expectedMessage string
	}{
		{``, 400, "invalid_input", `"sql"`},
		{`SELECT 1`, 400, "invalid_input", "JSON"},
		{`{` + countField + `} {}`, 400, "invalid_input", "more data"},
		{`{` + countField + `, "timezone": "UTC"}`, 400, "invalid_input", "timezone"},
		{`{` + countField + `, "time_zone": "Mars/Base"}`, 400, "invalid_input", "Mars/Base"},
		{`{` + countField + `, "timeout_ms": 9223372036854775807}`, 400, "invalid_input", "timeout_ms"},
		{`{` + countField + `, "snapshot": "0"}`, 400, "invalid_input", "snapshot"},
		{`{` + countField + `, "snapshot": "99999999"}`, 404, "not_found", "99999999"},
		{`{"sql": "SELEC 1"}`, 400, "syntax_error", "SELEC"},
		{`{"sql": "BEGIN"}`, 400, "unsupported", "session"},
		{`{"sql": "SELECT count(*) FROM missing"}`, 404, "not_found", "missing"},
		{`{"sql": "` + createTableSQL + `"}`, 409, "conflict", "requests"},
		{`{"sql": "` + strings.Repeat(" ", httpapi.MaxJSONBytes) + `"}`, 413, "too_large", "limit"},
	} {
		sendPost(t, cluster.ListCoordinators()[0].HTTP+"/v1/query", test.body, nil).requireError(t, test.statusCode, test.code, test.expectedMessage)
	}
}

func TestUnavailableDataAndCatalogAre503(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{WorkerCount: 2})
	writeSample(t, api, "edge-7")
	url, body := cluster.ListCoordinators()[0].HTTP+"/v1/query", `{"sql": "SELECT mode(object_id) FROM requests", "timeout_ms": 2000}`
	cluster.KillNode("w0")
	cluster.PauseNode("w1")
	sendPost(t, url, body, nil).requireError(t, http.StatusServiceUnavailable, "shard_unavailable", "edge-7")
	cluster.KillNode("c1")
	cluster.KillNode("c2")
	sendPost(t, url, body, nil).requireError(t, http.StatusServiceUnavailable, "catalog_unavailable", "")
}

// sumMetric adds up the samples of the nodes whose names and labels begin with prefix.
func sumMetric(t *testing.T, nodes []localcluster.Node, prefix string) (sum float64) {
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(prefix) + `\S* (\S+)$`)
	for _, node := range nodes {
		matches := pattern.FindAllStringSubmatch(sendGet(t, node.HTTP+"/metrics", nil).body, -1)
		require.NotEmpty(t, matches, "%s of %s", prefix, node.ID)
		for _, match := range matches {
			sample, err := strconv.ParseFloat(match[1], 64)
			require.NoError(t, err)
			sum += sample
		}
	}
	return sum
}

func TestMetricsSeparateQueryBytesFromBackground(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	coordinators, workers := cluster.ListCoordinators(), cluster.ListWorkers()
	nodes := slices.Concat(coordinators, workers)
	for _, worker := range workers {
		writeSample(t, api, worker.ID)
	}
	require.EqualValues(t, 6, sumMetric(t, workers, "shardstat_store_extents"))
	require.Positive(t, sumMetric(t, workers, `shardstat_rpc_sent_bytes_total{purpose="replication"}`))

	stats := clustertest.RunQuery(t, api, "SELECT mode(object_id), median(response_bytes) FROM requests").Stats
	queryBytes := sumMetric(t, nodes, `shardstat_rpc_sent_bytes_total{purpose="query"}`)
	require.Positive(t, stats.NetworkBytes)
	// The counters also hold what is sent after the answer, such as the reply to a hedge that lost.
	require.GreaterOrEqual(t, queryBytes, float64(stats.NetworkBytes))
	require.Greater(t, sumMetric(t, nodes, "shardstat_link_sent_bytes_total"), queryBytes)
	require.EqualValues(t, stats.NetworkBytes, sumMetric(t, coordinators, "shardstat_query_network_bytes_total"))
	require.EqualValues(t, 1, sumMetric(t, coordinators, `shardstat_queries_total{outcome="ok"}`))
	require.Zero(t, sumMetric(t, coordinators, "shardstat_extents_under_replicated"))
	require.Equal(t, http.StatusNotFound, sendGet(t, workers[0].HTTP+"/debug/pprof/heap", nil).StatusCode)
}
