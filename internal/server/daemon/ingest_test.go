package daemon_test

import (
	"bytes"
	"compress/gzip"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const batchesPath = "/v1/tables/requests/batches"

func compressGzip(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func newCSVHeaders(key string) headers {
	return headers{"Content-Type": client.ContentTypeCSV, client.HeaderIdempotencyKey: key}
}

func TestBatchesAreStoredOncePerIdentity(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	workers := cluster.ListWorkers()
	firstURL, secondURL := workers[0].HTTP+batchesPath, workers[1].HTTP+batchesPath

	original := sendPost(t, firstURL, sampleCSV, newCSVHeaders("a")).requireBatch(t)
	require.Equal(t, client.BatchResponse{Batch: original.Batch, Records: 3}, original)
	gzipHeaders := newCSVHeaders("a")
	gzipHeaders["Content-Encoding"] = "gzip"
	retry := sendPost(t, secondURL, compressGzip(t, sampleCSV), gzipHeaders).requireBatch(t)
	require.Equal(t, client.BatchResponse{Batch: original.Batch, Records: 3, Duplicate: true}, retry)
	sendPost(t, firstURL, "object_id\n/other\n", newCSVHeaders("a")).requireError(t, http.StatusConflict, "conflict", "")
	require.False(t, sendPost(t, firstURL, sampleCSV, newCSVHeaders("b")).requireBatch(t).Duplicate)

	postSequence := func(sequence string) response {
		return sendPost(t, firstURL, `[{"object_id": "/p"}]`,
			headers{"Content-Type": client.ContentTypeJSON, client.HeaderProducerID: "p", client.HeaderProducerSequence: sequence})
	}
	require.False(t, postSequence("1").requireBatch(t).Duplicate)
	require.True(t, postSequence("1").requireBatch(t).Duplicate)
	postSequence("3").requireError(t, http.StatusConflict, "sequence_gap", "")
	postSequence("-1").requireError(t, http.StatusBadRequest, "invalid_input", "Producer-Sequence")

	for _, isDuplicate := range []bool{false, true} {
		batch := sendPost(t, secondURL+"?dedup=content", `{"object_id": "/c"}`, headers{"Content-Type": client.ContentTypeNDJSON}).requireBatch(t)
		require.Equal(t, isDuplicate, batch.Duplicate)
	}
	require.Equal(t, "8", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}

func TestBadBatchesAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	workerURL := cluster.ListWorkers()[0].HTTP
	for _, test := range []struct {
		query, body     string
		header          headers
		expectedMessage string
	}{
		{"", sampleCSV, headers{client.HeaderIdempotencyKey: ""}, "dedup=content"},
		{"?dedup=content", sampleCSV, nil, "2 ways"},
		{"?dedup=yes", sampleCSV, nil, `"yes"`},
		{"?shrad=s", sampleCSV, nil, `"shrad"`},
		{"?shard=" + strings.Repeat("s", 256), sampleCSV, nil, "256 bytes"},
		{"", sampleCSV, headers{client.HeaderIdempotencyKey: strings.Repeat("k", 1025)}, "1025 bytes"},
		{"", sampleCSV, headers{"Content-Type": "text/html"}, "text/html"},
		{"", compressGzip(t, sampleCSV), nil, "no header Content-Encoding: gzip"},
		{"?map=bytes", sampleCSV, nil, "--map is the parameter map"},
		{"?log_format=combined", "garbage", nil, "line 1"},
		{"", sampleCSV, headers{"Content-Encoding": "gzip"}, "gzip"},
		{"", compressGzip(t, sampleCSV)[:40], headers{"Content-Encoding": "gzip"}, "unexpected EOF"},
		{"", sampleCSV, headers{"Content-Type": client.ContentTypeBatch}, "batch"},
		{"", sampleCSV + "2024-03-01T10:00:00Z,/a,ten\n", nil, "line 5"},
		{"", "object_id,respnse_bytes\n/a,1\n", nil, "respnse_bytes"},
	} {
		header := newCSVHeaders("key")
		maps.Copy(header, test.header)
		sendPost(t, workerURL+batchesPath+test.query, test.body, header).requireError(t, http.StatusBadRequest, "invalid_input", test.expectedMessage)
	}
	brotliHeaders := newCSVHeaders("key")
	brotliHeaders["Content-Encoding"] = "br"
	sendPost(t, workerURL+batchesPath, sampleCSV, brotliHeaders).requireError(t, http.StatusUnsupportedMediaType, "unsupported", "gzip, zstd")
	bombHeaders := newCSVHeaders("key")
	bombHeaders["Content-Encoding"] = "gzip"
	bomb := strings.Repeat(compressGzip(t, strings.Repeat("\n", 1<<20)), logformat.MaxBodyBytes>>20+1)
	sendPost(t, workerURL+batchesPath, bomb, bombHeaders).requireError(t, http.StatusRequestEntityTooLarge, "too_large", "67108864")
	sendPost(t, workerURL+"/v1/tables/missing/batches", sampleCSV, newCSVHeaders("key")).requireError(t, http.StatusNotFound, "not_found", "missing")
	sendPost(t, workerURL+"/v1/query", "{}", nil).requireError(t, http.StatusNotFound, "not_found", "worker")
	require.Equal(t, "0", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}

func TestQuarantineStoresRejectsOnce(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	for index, worker := range cluster.ListWorkers() {
		batch := sendPost(t, worker.HTTP+batchesPath+"?on_error=quarantine", "response_bytes\n1\nten\n", newCSVHeaders("a")).requireBatch(t)
		require.Equal(t, client.BatchResponse{Batch: batch.Batch, Records: 1, Rejected: 1, Duplicate: index > 0}, batch)
	}
	rejectsSQL := "SELECT count(*), min(line), min(column_value) FROM " + logformat.GetRejectsTableName("requests")
	require.Equal(t, "1|3|ten", formatRows(clustertest.RunQuery(t, api, rejectsSQL)))
}

func TestWorkersSeeSchemaChangesAtOnce(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	url := cluster.ListWorkers()[0].HTTP + batchesPath
	sendPost(t, url, sampleCSV, newCSVHeaders("first")).requireBatch(t)
	for column, query := range map[string]string{"strict": "", "lenient": "?ignore=*", "quarantined": "?on_error=quarantine"} {
		clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN "+column+" bigint")
		header := headers{"Content-Type": client.ContentTypeNDJSON, client.HeaderIdempotencyKey: column}
		sendPost(t, url+query, `{"object_id": "/a", "`+column+`": 7}`, header).requireBatch(t)
		require.Equal(t, "1|7", formatRows(clustertest.RunQuery(t, api, "SELECT count("+column+"), sum("+column+") FROM requests")))
	}
	clustertest.RunQuery(t, api, "DROP TABLE requests")
	clustertest.RunQuery(t, api, createTableSQL)
	require.False(t, sendPost(t, url, sampleCSV, newCSVHeaders("first")).requireBatch(t).Duplicate)
	require.Equal(t, "3", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}

func TestCoordinatorRedirectsBatches(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	workerURL := cluster.ListWorkers()[2].HTTP
	findWorker := func(shard, avoidedURL string) string {
		target := batchesPath + "?shard=" + shard
		redirect := sendPost(t, cluster.ListCoordinators()[0].HTTP+target, sampleCSV, headers{client.HeaderAvoidWorker: avoidedURL})
		require.Equal(t, http.StatusTemporaryRedirect, redirect.StatusCode)
		url, hasTarget := strings.CutSuffix(redirect.Header.Get("Location"), target)
		require.True(t, hasTarget)
		require.Contains(t, localcluster.ListURLs(cluster.ListWorkers()), url)
		return url
	}
	require.Equal(t, workerURL, findWorker("w2", ""))
	require.NotEqual(t, workerURL, findWorker("w2", workerURL))
	require.Equal(t, findWorker("edge-7", ""), findWorker("edge-7", ""))
}
