package daemon_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// abandonAtProxy posts body to a proxy that buffers it, and disconnects. The result makes the proxy forward it to target.
func abandonAtProxy(t *testing.T, target, contentType, body string) (forwardRequest func()) {
	ctx, disconnect := context.WithCancel(t.Context())
	bufferedBodies := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		buffered, _ := io.ReadAll(request.Body)
		bufferedBodies <- string(buffered)
		disconnect()
		<-request.Context().Done()
	}))
	defer proxy.Close()
	postBody := func(ctx context.Context, url, body string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", contentType)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.ErrorIs(t, postBody(ctx, proxy.URL, body), context.Canceled)
	return func() { require.NoError(t, postBody(t.Context(), target, <-bufferedBodies)) }
}

// Without a request ID or a Table-Definition, a delayed request has the same bytes as a new one for the later table.
func TestDelayedRequestWithoutAnIDAppliesToTheTableThatHasTheName(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	forwardBatch := abandonAtProxy(t, cluster.ListWorkers()[0].HTTP+"/v1/tables/requests/batches?dedup=content", client.ContentTypeCSV, "object_id\n/a\n")
	forwardDrop := abandonAtProxy(t, cluster.ListCoordinators()[0].HTTP+"/v1/query", client.ContentTypeJSON, `{"sql": "DROP TABLE requests"}`)
	clustertest.RunQuery(t, api, "DROP TABLE requests")
	clustertest.RunQuery(t, api, "CREATE TABLE requests (object_id text)")
	const countSQL = "SELECT count(*) FROM requests"
	forwardBatch()
	require.Equal(t, "1", formatRows(clustertest.RunQuery(t, api, countSQL)))
	forwardDrop()
	_, err := api.Query(t.Context(), client.QueryRequest{SQL: countSQL})
	require.ErrorContains(t, err, "does not exist")
}
