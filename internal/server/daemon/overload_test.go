package daemon_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/server/httpapi"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// announceBody sends the header of a POST. It returns the open connection, and
// the first status code: 100 if the node now waits for the body.
func announceBody(t *testing.T, node localcluster.Node, target string, bodyBytes int) (net.Conn, int) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.HTTP, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
		target, bodyBytes)
	require.NoError(t, err)
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, received.Body.Close())
	return connection, received.StatusCode
}

func TestOverloadIsRefusedUntilItEnds(t *testing.T) {
	t.Parallel()
	// The share of this budget that is for ingest holds two of the largest bodies.
	const workerMemory, admittedBodyCount = 768 << 20, 2
	cluster, _ := startCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerMemory: workerMemory})
	const batchTarget = batchesPath + "?dedup=content"
	_, statusCode := announceBody(t, cluster.ListWorkers()[0], batchTarget, logformat.MaxBodyBytes+1)
	require.Equal(t, http.StatusRequestEntityTooLarge, statusCode)

	for name, test := range map[string]struct {
		node                     localcluster.Node
		target                   string
		bodyBytes, admittedCount int
	}{
		"memory":   {cluster.ListWorkers()[0], batchTarget, logformat.MaxBodyBytes - 1, admittedBodyCount},
		"requests": {cluster.ListCoordinators()[0], "/v1/query", 100, httpapi.MaxConcurrentRequests},
	} {
		var admitted net.Conn
		for range test.admittedCount {
			admitted, statusCode = announceBody(t, test.node, test.target, test.bodyBytes)
			require.Equal(t, http.StatusContinue, statusCode, name)
		}
		_, statusCode = announceBody(t, test.node, test.target, test.bodyBytes)
		require.Equal(t, http.StatusTooManyRequests, statusCode, name)
		require.Equal(t, http.StatusOK, sendGet(t, test.node.HTTP+"/healthz", nil).StatusCode)
		require.NoError(t, admitted.Close())
		require.Eventually(t, func() bool {
			_, statusCode := announceBody(t, test.node, test.target, test.bodyBytes)
			return statusCode == http.StatusContinue
		}, clustertest.ConvergenceTimeout, clustertest.PollInterval, name)
	}
}

func TestRefusalReachesAClientThatFirstSendsItsWholeBody(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	worker := cluster.ListWorkers()[0]
	connection, err := net.Dial("tcp", strings.TrimPrefix(worker.HTTP, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	request, err := http.NewRequest(http.MethodPost, worker.HTTP+batchesPath+"?dedup=yes", strings.NewReader(strings.Repeat("x", 16<<20)))
	require.NoError(t, err)
	require.NoError(t, request.Write(connection))
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, received.Body.Close())
	require.Equal(t, http.StatusBadRequest, received.StatusCode)
}

func TestDisconnectCancelsQuery(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
	writeSample(t, api, "w0")
	cluster.PauseNode("w0")
	cluster.PauseNode("w1")
	node := cluster.ListCoordinators()[0]
	const body = `{"sql": "SELECT mode(object_id) FROM requests", "timeout_ms": 3600000}`
	connection, _ := announceBody(t, node, "/v1/query", len(body))
	_, err := connection.Write([]byte(body))
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool {
		return strings.Contains(sendGet(t, node.HTTP+"/metrics", nil).body, "shardstat_queries_total{")
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}
