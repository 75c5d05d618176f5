package daemon_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var reservedMemoryPattern = regexp.MustCompile(`shardstat_memory_reserved_bytes\{class="(queries|SQL parsing)"\} (\S+)`)

// waitUntilReleased shows that the nodes are alive, and that no reservation has leaked.
func waitUntilReleased(t *testing.T, nodes []localcluster.Node) {
	for _, node := range nodes {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			matches := reservedMemoryPattern.FindAllStringSubmatch(sendGet(t, node.HTTP+"/metrics", nil).body, -1)
			assert.Len(collect, matches, 2)
			for _, match := range matches {
				assert.Equal(collect, "0", match[2], "%s of %s", match[1], node.ID)
			}
		}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	}
}

func formatListQuery(elementCount int) string {
	elements := make([]string, elementCount)
	for index := range elements {
		elements[index] = fmt.Sprint(10 * index)
	}
	return "SELECT count(*) FROM requests WHERE response_bytes IN (" + strings.Join(elements, ",") + ")"
}

func TestLargeStatementsWaitOrAreRefusedWithinTheCoordinatorsMemory(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1, CoordinatorMemory: 128 << 20})
	writeSample(t, api, "w0")
	node := cluster.ListCoordinators()[0]
	sendQuery := func(sql string) response {
		return sendPost(t, node.HTTP+"/v1/query", fmt.Sprintf(`{"sql": %q}`, sql), nil)
	}
	sendQuery(formatListQuery(100_000)).requireError(t, http.StatusRequestEntityTooLarge, "too_large", "--memory 128MiB allows 11MiB for SQL parsing")

	// Two of these fit at once.
	responses := make([]response, 12)
	var clients sync.WaitGroup
	for index := range responses {
		clients.Go(func() { responses[index] = sendQuery(formatListQuery(10_000)) })
	}
	clients.Wait()
	for _, received := range responses {
		if received.StatusCode == http.StatusOK {
			require.Contains(t, received.body, `"rows":[["1"]]`)
		} else {
			received.requireError(t, http.StatusTooManyRequests, "overloaded", "SQL parsing")
		}
	}

	connection, err := pgx.Connect(t.Context(), "postgres://"+node.Postgres)
	require.NoError(t, err)
	var count int64
	require.ErrorContains(t, connection.QueryRow(t.Context(), formatListQuery(100_000)).Scan(&count), "SQL parsing")
	for range 10 {
		require.NoError(t, connection.QueryRow(t.Context(), formatListQuery(10_000), pgx.QueryExecModeExec).Scan(&count))
	}
	require.EqualValues(t, 1, count)
	require.NoError(t, connection.Close(t.Context()))
	waitUntilReleased(t, cluster.ListCoordinators())
}

func TestQueriesOnLongKeysAreRefusedWithinTheWorkersMemory(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	const batchCount, keysPerBatch, keyBytes = 16, 32, 64_000
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerMemory: 128 << 20})
	for batchIndex := range batchCount {
		body := []byte("ts,object_id\n")
		for index := range keysPerBatch {
			body = fmt.Appendf(body, "2024-03-01T10:00:00Z,%04d%s\n", batchIndex*keysPerBatch+index, strings.Repeat("k", keyBytes))
		}
		_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: "requests", Shard: "w0", ContentType: client.ContentTypeCSV, Body: body})
		require.NoError(t, err)
	}
	percentiles := make([]string, 256)
	for index := range percentiles {
		percentiles[index] = fmt.Sprintf("percentile_disc(%.5f) WITHIN GROUP (ORDER BY object_id)", float64(index+1)/257)
	}
	for _, sql := range []string{
		"SELECT object_id, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC LIMIT 100000",
		"SELECT object_id, min(ts) FROM requests GROUP BY 1",
		"SELECT " + strings.Join(percentiles, ", ") + " FROM requests",
	} {
		received := sendPost(t, cluster.ListCoordinators()[0].HTTP+"/v1/query", fmt.Sprintf(`{"sql": %q}`, sql), nil)
		received.requireError(t, http.StatusRequestEntityTooLarge, "too_large", "--memory 128MiB")
	}
	require.Equal(t, "0000", formatRows(clustertest.RunQuery(t, api, "SELECT min(object_id) FROM requests"))[:4])
	waitUntilReleased(t, append(cluster.ListWorkers(), cluster.ListCoordinators()...))
}
