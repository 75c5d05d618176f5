package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestIdleExportsLeaveMemoryForQueries(t *testing.T) {
	t.Parallel()
	const workerBytes, recordCount = 256 << 20, 20_000
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2, WorkerMemory: workerBytes})
	api, worker := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...), cluster.ListWorkers()[0]
	_, err := api.Query(t.Context(), client.QueryRequest{SQL: "CREATE TABLE hits (url text)"})
	require.NoError(t, err)
	expected := []byte("url\n")
	for index := range recordCount {
		expected = fmt.Appendf(expected, "/%0700d\n", index)
	}
	_, err = api.WriteBatch(t.Context(), client.BatchRequest{Table: "hits", ContentType: client.ContentTypeCSV, Body: expected})
	require.NoError(t, err)

	var bodies []io.Reader
	for {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, worker.HTTP+"/v1/export", strings.NewReader(`{"sql": "SELECT * FROM hits"}`))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			message, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Contains(t, string(message), "other exports on this worker")
			break
		}
		bodies = append(bodies, response.Body)
		require.Less(t, len(bodies), 100)
	}
	const queryBytes = workerBytes / 4
	require.Eventually(t, func() bool { return readQueryMemory(t, worker, "") <= queryBytes/2 }, time.Minute, 10*time.Millisecond)
	for _, body := range []io.Reader{bodies[0], bodies[len(bodies)-1]} {
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}
