package daemon_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func newLoadRequest(loadID string) client.BatchRequest {
	return client.BatchRequest{
		Table: "requests", ContentType: client.ContentTypeCSV, Body: []byte(sampleCSV), Load: &client.LoadRange{ID: loadID, EndOffset: 1},
	}
}

func TestDelayedRangeCannotStoreARetractedLoad(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	_, err := api.WriteBatch(t.Context(), newLoadRequest("a"))
	require.NoError(t, err)
	_, err = api.Retract(t.Context(), "requests", client.RetractRequest{Load: "a"})
	require.NoError(t, err)
	_, err = api.WriteBatch(t.Context(), newLoadRequest("a"))
	require.Equal(t, "conflict", client.GetErrorCode(err))
	require.Equal(t, "0", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}

// A follower of release 0.3.0 relies on its end tags to recognize a file, so it must not store a range without them.
func TestRangeWithEndTagsIsRefused(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	header := headers{"Content-Type": client.ContentTypeCSV, client.HeaderLoad: `{"id": "a", "end_offset": 1, "end_tags": {}}`}
	sendPost(t, cluster.ListWorkers()[0].HTTP+"/v1/tables/requests/batches", sampleCSV, header).requireError(t, http.StatusBadRequest, "invalid_input", "end_tags")
}

func TestRejectsBelongToOneLoadOfOneTable(t *testing.T) {
	t.Parallel()
	_, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	loadFile := func(t *testing.T, table, content string) string {
		path := filepath.Join(t.TempDir(), "bills.csv")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		summary, err := loader.New(loader.Config{Cluster: api, Table: table, Options: logformat.Options{Quarantine: true}}).LoadFile(t.Context(), path)
		require.NoError(t, err)
		return summary.LoadID
	}
	describeRejects := func(t *testing.T, table string) string {
		return formatRows(clustertest.RunQuery(t, api, "SELECT count(*) || ' ' || coalesce(max(column_value), '') FROM "+table+"_rejects"))
	}
	t.Run("retracted load", func(t *testing.T) {
		clustertest.RunQuery(t, api, "CREATE TABLE sales (amount bigint)")
		retracted, err := api.Retract(t.Context(), "sales", client.RetractRequest{Load: loadFile(t, "sales", "amount\n1\nx\n3\n")})
		require.NoError(t, err)
		require.Equal(t, &client.RetractResponse{Batches: 1, Records: 2, Rejects: 1}, retracted)
		require.Equal(t, "0 ", describeRejects(t, "sales"))
		loadFile(t, "sales", "amount\n1\n2\ny\n")
		require.Equal(t, "1 y", describeRejects(t, "sales"))
	})
	t.Run("dropped table", func(t *testing.T) {
		const content = "code,amount\n1,1\nx,2\n3,y\n"
		clustertest.RunQuery(t, api, "CREATE TABLE bills (code bigint, amount text)")
		loadFile(t, "bills", content)
		clustertest.RunQuery(t, api, "DROP TABLE bills")
		clustertest.RunQuery(t, api, "CREATE TABLE bills (code text, amount bigint)")
		loadID := loadFile(t, "bills", content)
		require.Equal(t, "2 y", describeRejects(t, "bills"))
		_, err := api.Retract(t.Context(), "bills", client.RetractRequest{Load: loadID})
		require.NoError(t, err)
		require.Equal(t, "1 x", describeRejects(t, "bills"))
	})
}

func TestIncompleteBodyGetsARetryableStatus(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	address := strings.TrimPrefix(cluster.ListWorkers()[0].HTTP, "http://")
	for _, test := range []struct{ encoding, body string }{
		{"identity", sampleCSV}, {"gzip", "\x1f"}, {"gzip", compressGzip(t, sampleCSV)}, {"zstd", string(encoder.EncodeAll([]byte(sampleCSV), nil))},
	} {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "POST %s?dedup=content HTTP/1.1\r\nHost: %s\r\nContent-Type: text/csv\r\nContent-Encoding: %s\r\n"+
			"Content-Length: %d\r\n\r\n%s", batchesPath, address, test.encoding, len(test.body)+100, test.body)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, reply.StatusCode, "%s body of %d bytes", test.encoding, len(test.body))
		require.NoError(t, reply.Body.Close())
		require.NoError(t, connection.Close())
	}
	require.Equal(t, "0", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
}

func TestManyLoadsAreListedWholeOrInPages(t *testing.T) {
	t.Parallel()
	const loadCount = 1100
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	var writers errgroup.Group
	writers.SetLimit(100)
	for index := range loadCount {
		writers.Go(func() error {
			_, err := api.WriteBatch(t.Context(), newLoadRequest(fmt.Sprintf("%04d", index)))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	loads, err := api.ListLoads(t.Context(), "requests", "")
	require.NoError(t, err)
	require.Len(t, loads, loadCount)
	for index, load := range loads {
		require.Equal(t, fmt.Sprintf("%04d", index), load.ID)
	}
	url := cluster.ListWorkers()[0].HTTP + "/v1/tables/requests/loads"
	var page client.LoadList
	body := sendGet(t, url+"?after=0005&limit=2", nil).body
	require.Regexp(t, `^\{"loads":\[\{"id":"0006"`, body)
	require.NoError(t, json.Unmarshal([]byte(body), &page))
	require.Equal(t, loads[6:8], page.Loads)
	sendGet(t, url+"?limit=1001", nil).requireError(t, http.StatusBadRequest, "invalid_input", "limit")
	feedURL := cluster.ListWorkers()[0].HTTP + "/v1/tables/requests/load-changes?feed=f&after="
	require.JSONEq(t, `{"changes": [], "last": 7}`, sendGet(t, feedURL+"7", nil).body)
	sendGet(t, feedURL+"-1", nil).requireError(t, http.StatusBadRequest, "invalid_input", "after")
}
