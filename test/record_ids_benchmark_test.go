package test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// shipperRecordsPerSecond is the rate of a production shard, and the size of its requests.
const shipperRecordsPerSecond = 3500

// shipperLoad is how a benchmark sends its requests.
type shipperLoad struct {
	name string
	// Request i belongs to shard i mod shardCount. Each shard has connectionCount requests in flight.
	shardCount, connectionCount int
	// isRotating sends each request of a shard to the next worker.
	isRotating bool
	// lateShare is the share of records that are up to 510 s late.
	lateShare float64
	// workerMemory is the budget of each worker, or empty for 1 GiB.
	workerMemory string
}

// formatShipperBody returns the lines of one second of one shard, as the guide's nginx writes them.
func formatShipperBody(requestIndex int, load shipperLoad) (body []byte) {
	startTime := time.Date(2027, 1, 2, 0, 0, requestIndex/load.shardCount, 0, time.UTC)
	for index := range shipperRecordsPerSecond {
		id := sha256.Sum256(fmt.Append(nil, requestIndex, " ", index))
		recordTime, number := startTime, int(id[0])<<16|int(id[1])<<8|int(id[2])
		if float64(number) < load.lateShare*(1<<24) {
			recordTime = recordTime.Add(-time.Duration(id[3]) * 2 * time.Second)
		}
		body = fmt.Appendf(body, `{"ts":"%s","request_id":"%x","customer":"customer%d.example","object_id":"/assets/images/%d.jpg","status":200,"response_bytes":%d}`+"\n",
			recordTime.Format(time.RFC3339), id[16:], number>>(12+id[4]%12), number>>(id[5]%24), number%100_000)
	}
	return body
}

// measureCPUTime returns the user and system time of all nodes so far.
func measureCPUTime(b *testing.B, cluster *localcluster.Cluster) (total time.Duration) {
	const userTimeField, tickDuration = 11, 10 * time.Millisecond // Fields count from the end of the command's name.
	for _, node := range append(cluster.ListWorkers(), cluster.ListCoordinators()...) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		require.NoError(b, err)
		_, fields, _ := strings.Cut(string(stat), ") ")
		for _, field := range strings.Fields(fields)[userTimeField : userTimeField+2] {
			tickCount, err := strconv.Atoi(field)
			require.NoError(b, err)
			total += time.Duration(tickCount) * tickDuration
		}
	}
	return total
}

// BenchmarkShipper compares dedup=record with an Idempotency-Key on three workers. An operation is one request.
// With -benchtime 900x, a single shard passes its window three times.
func BenchmarkShipper(b *testing.B) {
	for _, load := range []shipperLoad{
		{name: "one connection", shardCount: 1, connectionCount: 1},
		{name: "four connections", shardCount: 1, connectionCount: 4},
		{name: "six shards", shardCount: 6, connectionCount: 1},
		{name: "many shards", shardCount: 300, connectionCount: 1},
		{name: "late records", shardCount: 1, connectionCount: 1, lateShare: 0.001},
		{name: "unordered records", shardCount: 1, connectionCount: 1, lateShare: 1},
		{name: "small memory", shardCount: 1, connectionCount: 1, workerMemory: "128MiB"},
		{name: "rotating", shardCount: 1, connectionCount: 1, isRotating: true},
		{name: "rotating with four connections", shardCount: 1, connectionCount: 4, isRotating: true},
	} {
		b.Run(load.name+"/key", func(b *testing.B) { runShipperLoad(b, load, "") })
		b.Run(load.name+"/record", func(b *testing.B) { runShipperLoad(b, load, "request_id") })
	}
}

func runShipperLoad(b *testing.B, load shipperLoad, idColumn string) {
	config := localcluster.Config{WorkerCount: 3, WorkerThreads: 2}
	require.NoError(b, config.WorkerMemory.Set(cmp.Or(load.workerMemory, "1GiB")))
	cluster := clustertest.Start(b, config)
	coordinator := clustertest.NewClient(b, client.Config{}, cluster.ListCoordinators()...)
	_, err := coordinator.Query(b.Context(), client.QueryRequest{SQL: readGuideBlock(b, "CREATE TABLE")})
	require.NoError(b, err)
	var workers []*client.Client
	for _, node := range cluster.ListWorkers() {
		workers = append(workers, clustertest.NewClient(b, client.Config{}, node))
	}
	bodies := make([][]byte, b.N)
	for index := range bodies {
		bodies[index] = formatShipperBody(index, load)
	}
	startCPUTime := measureCPUTime(b, cluster)
	b.ResetTimer()
	var senders errgroup.Group
	for shard := range load.shardCount {
		var requestCount atomic.Int64
		for range load.connectionCount {
			senders.Go(func() error {
				for {
					number := int(requestCount.Add(1) - 1)
					index, workerIndex := number*load.shardCount+shard, shard
					if index >= len(bodies) {
						return nil
					} else if load.isRotating {
						workerIndex += number
					}
					request := client.BatchRequest{
						Table: "requests", Shard: fmt.Sprint("edge", shard), ContentType: client.ContentTypeNDJSON, Body: bodies[index], IDColumn: idColumn,
					}
					if _, err := workers[workerIndex%len(workers)].WriteBatch(b.Context(), request); err != nil {
						return err
					}
				}
			})
		}
	}
	require.NoError(b, senders.Wait())
	b.StopTimer()
	// The query waits for the indexing that the load has left behind, so that both variants are charged for it.
	response, err := coordinator.Query(b.Context(), client.QueryRequest{SQL: "SELECT count(request_id) FROM requests"})
	require.NoError(b, err)
	recordCount := b.N * shipperRecordsPerSecond
	require.Equal(b, []string{strconv.Itoa(recordCount)}, clustertest.FormatRows(response, ""))
	b.ReportMetric(float64(recordCount)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(measureCPUTime(b, cluster)-startCPUTime)/float64(recordCount), "cpu-ns/record")
}
