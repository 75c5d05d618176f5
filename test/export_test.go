package test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// exportedRecordCount is above the limit on a result, and far more than a connection buffers.
const exportedRecordCount = 240_000

// interruptingWriter calls interrupt once, when the first bytes arrive.
type interruptingWriter struct {
	buffer    bytes.Buffer
	interrupt func()
}

func (w *interruptingWriter) Write(data []byte) (int, error) {
	if w.buffer.Len() == 0 {
		w.interrupt()
	}
	return w.buffer.Write(data)
}

// writeExportedRecords writes batches of which each has the same record many times.
func writeExportedRecords(t *testing.T, writer *client.Client) {
	const batchCount = 6
	for batchIndex := range batchCount {
		body := []byte("ts,url,size\n")
		for index := batchIndex; index < exportedRecordCount; index += batchCount {
			number := index * min(index%5, 1)
			body = fmt.Appendf(body, "%s,\"=/%0100d,\",%d\n", time.Unix(int64(number), 0).UTC().Format(time.RFC3339), number, number%1000)
		}
		_, err := writer.WriteBatch(t.Context(), client.BatchRequest{Table: "hits", Shard: fmt.Sprint("w", batchIndex%3), ContentType: client.ContentTypeCSV, Body: body})
		require.NoError(t, err)
	}
}

// summarizeCSV returns the number of rows after the header, and the sum of the last column.
func summarizeCSV(t *testing.T, data []byte) string {
	rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	require.NoError(t, err)
	sum := 0
	for _, row := range rows[1:] {
		size, err := strconv.Atoi(row[len(row)-1])
		require.NoError(t, err)
		sum += size
	}
	return fmt.Sprint(len(rows)-1, " ", sum)
}

func readQueryMemory(t *testing.T, node localcluster.Node, token string) (byteCount float64) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTP+"/metrics", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	_, sample, _ := strings.Cut(string(metrics), `shardstat_memory_reserved_bytes{class="queries"}`)
	_, err = fmt.Sscan(sample, &byteCount)
	require.NoError(t, err)
	return byteCount
}

func TestExportAddsUpToTheInvoice(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	tokensPath := filepath.Join(t.TempDir(), "tokens")
	writeToken, err := auth.CreateToken(tokensPath, auth.Grant{Role: auth.Write}, "shipper")
	require.NoError(t, err)
	readToken, err := auth.CreateToken(tokensPath, auth.Grant{Role: auth.Read}, "analyst")
	require.NoError(t, err)
	arguments := []string{"--tokens-file", tokensPath}
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerMemory: 1 << 30, WorkerArguments: arguments, CoordinatorArguments: arguments})
	coordinator, workers := cluster.ListCoordinators()[0], cluster.ListWorkers()
	writer := clustertest.NewClient(t, client.Config{Token: writeToken}, coordinator)
	_, err = writer.Query(t.Context(), client.QueryRequest{SQL: "CREATE TABLE hits (ts timestamptz, url text, size bigint)"})
	require.NoError(t, err)
	writeExportedRecords(t, writer)
	invoice, err := writer.Query(t.Context(), client.QueryRequest{SQL: "SELECT count(*), sum(size) FROM hits"})
	require.NoError(t, err)
	expected := clustertest.FormatRows(invoice, " ")[0]
	_, err = writer.WriteBatch(t.Context(), client.BatchRequest{Table: "hits", ContentType: client.ContentTypeCSV, Body: []byte("size\n1\n")})
	require.NoError(t, err)

	runCommand := func(token string, arguments ...string) ([]byte, error) {
		command := clustertest.NewCommand(t, append([]string{"export", "--snapshot", invoice.Snapshot}, arguments...)...)
		command.Env = append(os.Environ(), "SHARDSTAT_SERVER="+coordinator.HTTP, "SHARDSTAT_TOKEN="+token)
		return command.Output()
	}
	whole, err := runCommand(readToken, "SELECT * FROM hits")
	require.NoError(t, err)
	require.Equal(t, expected, summarizeCSV(t, whole))
	require.True(t, bytes.HasPrefix(whole, []byte("ts,url,size\n1970-01-01T00:00:00Z,\"'=/000")))

	t.Run("groups as Parquet", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "groups.parquet")
		_, err := runCommand("unknown", "--output", path, "SELECT 1")
		require.Error(t, err)
		require.NoFileExists(t, path)
		_, err = runCommand(readToken, "--format=parquet", "--output", path,
			"SELECT url, min(ts) AS first, count(*) AS hits, sum(size)::bigint AS size FROM hits GROUP BY 1 ORDER BY 1 DESC")
		require.NoError(t, err)
		groups, err := parquet.ReadFile[struct {
			URL   string    `parquet:"url,optional"`
			First time.Time `parquet:"first,optional,timestamp(microsecond)"`
			Hits  int64     `parquet:"hits,optional"`
			Size  int64     `parquet:"size,optional"`
		}](path)
		require.NoError(t, err)
		var hitCount, size int64
		for index, group := range groups {
			require.True(t, index == 0 || group.URL < groups[index-1].URL)
			require.Equal(t, fmt.Sprintf("=/%0100d,", group.First.Unix()), group.URL)
			hitCount, size = hitCount+group.Hits, size+group.Size
		}
		require.Equal(t, expected, fmt.Sprint(hitCount, " ", size))
	})
	t.Run("groups of one year by their totals", func(t *testing.T) {
		groups, err := runCommand(readToken,
			"SELECT date_trunc('year', ts, 'Europe/Paris'), ts, sum(size) FROM hits WHERE size BETWEEN 1 AND 599 GROUP BY 1, 2 ORDER BY 1, 3 DESC")
		require.NoError(t, err)
		totals, err := writer.Query(t.Context(), client.QueryRequest{SQL: "SELECT count(*), sum(size) FROM hits WHERE size BETWEEN 1 AND 599", Snapshot: invoice.Snapshot})
		require.NoError(t, err)
		require.Equal(t, clustertest.FormatRows(totals, " ")[0], summarizeCSV(t, groups))
	})
	t.Run("listed and canceled", func(t *testing.T) {
		reader := clustertest.NewClient(t, client.Config{Token: readToken}, coordinator)
		// The request's body stays reserved.
		hasQueryMemory := func(worker localcluster.Node) bool { return readQueryMemory(t, worker, readToken) > 64<<10 }
		// The export cannot end while its client does not read.
		output := &interruptingWriter{interrupt: func() {
			var list *client.QueryList
			require.Eventually(t, func() bool {
				list, err = reader.ListQueries(t.Context())
				return err == nil && len(list.Queries) == 1
			}, time.Minute, 10*time.Millisecond)
			require.Equal(t, "analyst SELECT * FROM hits", list.Queries[0].Token+" "+list.Queries[0].SQL)
			require.Error(t, writer.CancelQuery(t.Context(), list.Queries[0].ID))
			require.NoError(t, reader.CancelQuery(t.Context(), list.Queries[0].ID))
			require.Eventually(t, func() bool {
				list, err = reader.ListQueries(t.Context())
				return err == nil && len(list.Queries) == 0 && !slices.ContainsFunc(workers, hasQueryMemory)
			}, time.Minute, 10*time.Millisecond)
		}}
		_, err := reader.Export(t.Context(), client.ExportRequest{SQL: "SELECT * FROM hits"}, output)
		require.Equal(t, "aborted", client.GetErrorCode(err), err)
		for _, worker := range workers {
			require.Eventually(t, func() bool { return readQueryMemory(t, worker, readToken) == 0 }, time.Minute, 10*time.Millisecond)
		}
	})
	t.Run("an error after the first page ends the response abnormally", func(t *testing.T) {
		body := fmt.Sprintf(`{"sql": "SELECT ts, url, 1 / (extract(epoch FROM ts)::int - %d) FROM hits"}`, exportedRecordCount-1)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, workers[0].HTTP+"/v1/export", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+readToken)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})

	// The client asks the first worker before the coordinator, so that one serves the export.
	reader := clustertest.NewClient(t, client.Config{Token: readToken}, workers[0], coordinator)
	request := client.ExportRequest{SQL: "SELECT * FROM hits", Snapshot: invoice.Snapshot}
	for _, victim := range []localcluster.Node{workers[1], workers[0]} {
		output := &interruptingWriter{interrupt: func() { cluster.KillNode(victim.ID) }}
		result, err := reader.Export(t.Context(), request, output)
		require.NoError(t, err, victim.ID)
		require.EqualValues(t, exportedRecordCount, result.Rows)
		require.True(t, bytes.Equal(whole, output.buffer.Bytes()), victim.ID)
		clustertest.RestartNodes(t, cluster, victim.ID)
	}

	// The catalog chooses the second copies, so one worker may hold all shards. The one with the fewest extents does not.
	status, err := writer.GetStatus(t.Context())
	require.NoError(t, err)
	slices.SortFunc(status.Workers, func(a, b client.WorkerStatus) int { return a.Extents - b.Extents })
	require.Less(t, status.Workers[0].Extents, len(workers))
	survivor := clustertest.NewClient(t, client.Config{Token: readToken}, localcluster.Node{HTTP: status.Workers[0].HTTP})
	request.TimeoutMS = 2000
	_, err = survivor.Export(t.Context(), request, &interruptingWriter{interrupt: func() {
		cluster.KillNode(status.Workers[1].ID)
		cluster.KillNode(status.Workers[2].ID)
	}})
	require.Equal(t, "shard_unavailable", client.GetErrorCode(err), err)
}
