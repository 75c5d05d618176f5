// Package test runs the shardstat executable end to end: every node is a process, and the
// tests use only its command line and its HTTP API.
package test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const null = clustertest.Null

// Every method must give the same answers. The empty one is the planner.
var (
	keyMethods  = []string{"", "shuffle", "tput"}
	rankMethods = []string{"", "bisection"}
)

type testCluster struct {
	*localcluster.Cluster
	config     localcluster.Config
	client     *client.Client
	tableCount atomic.Int64
}

func startCluster(t *testing.T, workerCount int) *testCluster {
	t.Helper()
	return startConfiguredCluster(t, localcluster.Config{WorkerCount: workerCount})
}

func startConfiguredCluster(t *testing.T, config localcluster.Config) *testCluster {
	t.Helper()
	config.Directory = t.TempDir()
	cluster := &testCluster{Cluster: clustertest.Start(t, config), config: config}
	cluster.client = clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	return cluster
}

// crashAndReopen kills every process, and starts the cluster again from its directories.
func (c *testCluster) crashAndReopen(t *testing.T) {
	t.Helper()
	c.Kill()
	c.Cluster = clustertest.Start(t, c.config)
}

// testTable has the columns v, whose type varies, and tag, which is 1 in every row.
type testTable struct {
	t       *testing.T
	cluster *testCluster
	name    string
}

// createTable writes shards[i], if it is not empty, to worker i as one batch.
func (c *testCluster) createTable(t *testing.T, valueType string, shards ...[]string) *testTable {
	t.Helper()
	table := &testTable{t, c, fmt.Sprintf("table%d", c.tableCount.Add(1))}
	_, err := c.client.Query(t.Context(), client.QueryRequest{SQL: fmt.Sprintf("CREATE TABLE %s (v %s, tag bigint)", table.name, valueType)})
	require.NoError(t, err)
	for workerIndex, values := range shards {
		if len(values) > 0 {
			table.writeValues(workerIndex, fmt.Sprint("initial", workerIndex), values...)
		}
	}
	return table
}

func formatCSV(values ...string) []byte {
	body := []byte("v,tag\n")
	for _, text := range values {
		body = append(append(body, strings.TrimSuffix(text, null)...), ",1\n"...)
	}
	return body
}

func (t *testTable) sendBatch(workerIndex int, request client.BatchRequest) (*client.BatchResponse, error) {
	request.Table = t.name
	if request.ContentType == "" {
		request.ContentType = client.ContentTypeCSV
	}
	return clustertest.NewClient(t.t, client.Config{}, t.cluster.ListWorkers()[workerIndex]).WriteBatch(t.t.Context(), request)
}

func (t *testTable) writeValues(workerIndex int, key string, values ...string) *client.BatchResponse {
	t.t.Helper()
	response, err := t.sendBatch(workerIndex, client.BatchRequest{IdempotencyKey: key, Body: formatCSV(values...)})
	require.NoError(t.t, err)
	return response
}

// runQuery replaces $table in request.SQL by the table's name.
func (t *testTable) runQuery(request client.QueryRequest) (*client.QueryResponse, error) {
	request.SQL = strings.ReplaceAll(request.SQL, "$table", t.name)
	return t.cluster.client.Query(t.t.Context(), request)
}

func (t *testTable) requireRows(request client.QueryRequest, expected ...string) *client.QueryResponse {
	t.t.Helper()
	response, err := t.runQuery(request)
	require.NoError(t.t, err, "%+v", request)
	require.Equal(t.t, expected, clustertest.FormatRows(response, " "), "%+v", request)
	return response
}

// requireSelect checks a statement with each method, both without a filter, which reads
// indexes, and with one that matches every row.
func (t *testTable) requireSelect(methods []string, selectList, suffix string, expected ...string) {
	t.t.Helper()
	for _, method := range methods {
		for _, where := range []string{"", "WHERE tag = 1", "WHERE v IS NULL OR v IS NOT NULL"} {
			sql := fmt.Sprintf("SELECT %s FROM $table %s %s", selectList, where, suffix)
			t.requireRows(client.QueryRequest{SQL: sql, Method: method, NoCache: true}, expected...)
		}
	}
}

func (t *testTable) requireMode(expected string) {
	t.t.Helper()
	t.requireSelect(keyMethods, "mode() WITHIN GROUP (ORDER BY v)", "", expected)
}

// requireTopK takes k from the number of expected rows.
func (t *testTable) requireTopK(expected ...string) {
	t.t.Helper()
	t.requireSelect(keyMethods, "v, count(*)", fmt.Sprint("GROUP BY v ORDER BY count(*) DESC, v LIMIT ", len(expected)), expected...)
}

func (t *testTable) requirePercentile(fraction, expected string) {
	t.t.Helper()
	t.requireSelect(rankMethods, "percentile_disc("+fraction+") WITHIN GROUP (ORDER BY v)", "", expected)
}

func (t *testTable) requireCount(expected int) {
	t.t.Helper()
	t.requireSelect([]string{""}, "count(*)", "", fmt.Sprint(expected))
}

// listRange returns the integers in [start, end), each copyCount times.
func listRange(start, end, copyCount int) (values []string) {
	for number := start; number < end; number++ {
		values = append(values, slices.Repeat([]string{fmt.Sprint(number)}, copyCount)...)
	}
	return values
}

// splitShards parses shards separated by slashes, with values separated by spaces.
func splitShards(text string) (shards [][]string) {
	for shard := range strings.SplitSeq(text, "/") {
		shards = append(shards, strings.Fields(shard))
	}
	return shards
}

// distributeValues deals values to shardCount shards in turn.
func distributeValues(values []string, shardCount int) [][]string {
	shards := make([][]string, shardCount)
	for index, text := range values {
		shards[index%shardCount] = append(shards[index%shardCount], text)
	}
	return shards
}
