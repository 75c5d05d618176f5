package daemon_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const (
	createTableSQL = "CREATE TABLE requests (ts timestamptz, object_id text, response_bytes bigint)"
	sampleCSV      = "ts,object_id,response_bytes\n2024-03-01T10:00:00Z,/a,10\n2024-03-01T11:00:00Z,/b,9007199254740993\n2024-03-02T10:00:00Z,/b,\n"
)

type headers = map[string]string

// response is a complete HTTP response.
type response struct {
	*http.Response
	body string
}

// sendRequest does not follow redirects.
func sendRequest(t *testing.T, transport http.RoundTripper, method, url, body string, header headers) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for name, text := range header {
		request.Header.Set(name, text)
	}
	request.Host = request.Header.Get("Host")
	received, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return response{Response: received, body: string(content)}
}

func sendPost(t *testing.T, url, body string, header headers) response {
	t.Helper()
	return sendRequest(t, http.DefaultTransport, http.MethodPost, url, body, header)
}

func sendGet(t *testing.T, url string, header headers) response {
	t.Helper()
	return sendRequest(t, http.DefaultTransport, http.MethodGet, url, "", header)
}

func (r response) requireError(t *testing.T, statusCode int, code, messagePart string) {
	t.Helper()
	require.Equal(t, statusCode, r.StatusCode, r.body)
	var decoded client.ErrorResponse
	require.NoError(t, json.Unmarshal([]byte(r.body), &decoded), r.body)
	require.Equal(t, code, decoded.Error.Code, r.body)
	require.Contains(t, decoded.Error.Message, messagePart)
}

func (r response) requireBatch(t *testing.T) (batch client.BatchResponse) {
	t.Helper()
	require.Equal(t, http.StatusOK, r.StatusCode, r.body)
	require.NoError(t, json.Unmarshal([]byte(r.body), &batch))
	return batch
}

// startCluster returns a cluster that has the table "requests".
func startCluster(t *testing.T, config localcluster.Config) (*localcluster.Cluster, *client.Client) {
	cluster := clustertest.Start(t, config)
	api := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	clustertest.RunQuery(t, api, createTableSQL)
	return cluster, api
}

// formatRows separates values with | and rows with newlines.
func formatRows(result *client.QueryResponse) string {
	return strings.Join(clustertest.FormatRows(result, "|"), "\n")
}

func newSampleBatch(shard string) client.BatchRequest {
	return client.BatchRequest{Table: "requests", Shard: shard, ContentType: client.ContentTypeCSV, Body: []byte(sampleCSV)}
}

func writeSample(t *testing.T, api *client.Client, shard string) *client.BatchResponse {
	t.Helper()
	batch, err := api.WriteBatch(t.Context(), newSampleBatch(shard))
	require.NoError(t, err)
	return batch
}
