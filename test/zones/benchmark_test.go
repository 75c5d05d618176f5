// Package zones_test measures a cluster whose zones are far apart. Its nodes
// share one process, and run in real time on a simulated network and in-memory disks.
package zones_test

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/test/simcluster"
)

const (
	zoneCount, workerCount = 3, 36
	queryRate              = 10
	// maxWriterCount is the number of shards at the higher rates.
	maxWriterCount = 28 * workerCount
)

var (
	roundTrip = flag.Duration("round-trip", 80*time.Millisecond, "round trip between two zones")
	duration  = flag.Duration("duration", 10*time.Second, "duration of the load at each rate")
)

// getZone returns the zone of the node called name, such as c1 or w7.
func getZone(name string) int {
	index, _ := strconv.Atoi(name[1:]) // The administrator is in zone 0.
	return index % zoneCount
}

// writer stores batches of one record in a shard of its own. Record n has the value n.
type writer struct {
	// mu orders the batches, so that every snapshot has a prefix of them.
	mu                           sync.Mutex
	sentCount, acknowledgedCount atomic.Int64
}

type cluster struct {
	*simcluster.Cluster[*coordinator.Coordinator, *worker.Worker]
	b       *testing.B
	writers []writer
}

func startCluster(b *testing.B, writerCount int) *cluster {
	c := &cluster{b: b, writers: make([]writer, writerCount)}
	c.Cluster = simcluster.Start(b, simcluster.Config[*coordinator.Coordinator, *worker.Worker]{
		CoordinatorCount: zoneCount,
		OpenCoordinator: func(_ int, config consensus.Config, mux *rpc.Mux) (*coordinator.Coordinator, error) {
			return coordinator.Start(coordinator.Config{Mux: mux, Catalog: service.Config{Consensus: config}})
		},
		OpenWorker: func(config simcluster.WorkerConfig) (*worker.Worker, error) {
			return worker.Start(b.Context(), worker.Config{Mux: config.Mux, Parallelism: 1, Storage: replication.Config{
				FS: config.Disk, Directory: "data", Self: config.Self, Zone: "z" + strconv.Itoa(getZone(config.Self.Name)),
				Transport: config.Transport, Catalog: config.Catalog, Policy: store.DefaultPolicy, Limits: replication.DefaultLimits,
			}})
		},
	})
	c.AddWorkers(workerCount)
	_, err := c.executeSQL(0, "CREATE TABLE events (writer bigint, number bigint)")
	require.NoError(b, err)
	c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
		if getZone(message.From) == getZone(message.To) {
			return simnet.Verdict{}
		}
		return simnet.Verdict{Delay: *roundTrip / 2}
	})
	return c
}

func (c *cluster) executeSQL(coordinatorIndex int, text string) (*coordinator.Result, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	return c.Coordinators[coordinatorIndex].Execute(c.b.Context(), &coordinator.Request{Statement: statement, SQL: text, Role: auth.Admin, NoCache: true})
}

// writeBatch stores the next batch of a writer, and returns how long that took.
func (c *cluster) writeBatch(operationIndex int) time.Duration {
	writerIndex := operationIndex % len(c.writers)
	w := &c.writers[writerIndex]
	w.mu.Lock()
	defer w.mu.Unlock()
	request := &worker.BatchRequest{Table: "events", Shard: "s" + strconv.Itoa(writerIndex%maxWriterCount)}
	number := w.sentCount.Add(1)
	request.Identity.Key = fmt.Sprint(writerIndex, "/", number)
	request.Body = strings.NewReader(fmt.Sprintf(`{"writer": %d, "number": %d}`, writerIndex, number))
	request.Format, _ = logformat.GetBodyFormat("application/x-ndjson", &request.Options) // The media type is valid.
	start := time.Now()
	if _, err := c.Workers[writerIndex%workerCount].WriteBatch(c.b.Context(), request); assert.NoError(c.b, err) {
		w.acknowledgedCount.Add(1)
	}
	return time.Since(start)
}

// runCheckedQuery checks that the answer has a prefix of each writer's batches, with all that were acknowledged before.
// It returns the query's duration outside its rounds.
func (c *cluster) runCheckedQuery(operationIndex int) time.Duration {
	minCounts := make([]int64, len(c.writers))
	for index := range c.writers {
		minCounts[index] = c.writers[index].acknowledgedCount.Load()
	}
	result, err := c.executeSQL(operationIndex%zoneCount, "SELECT writer, count(*), sum(number) FROM events GROUP BY 1 ORDER BY 1")
	if !assert.NoError(c.b, err) || !assert.Len(c.b, result.Rows, len(c.writers)) {
		return 0
	}
	for index, row := range result.FormatResponse().Rows {
		count, _ := strconv.ParseInt(*row[1], 10, 64) // A malformed count is 0, which fails the next checks.
		assert.GreaterOrEqual(c.b, count, minCounts[index])
		assert.LessOrEqual(c.b, count, c.writers[index].sentCount.Load())
		assert.Equal(c.b, fmt.Sprint(index, count*(count+1)/2), *row[0]+" "+*row[2])
	}
	remainder := result.Elapsed
	for _, round := range result.Stats.Rounds {
		remainder -= round.Elapsed
	}
	return remainder
}

// runOpenLoop starts operationCount operations at a fixed rate, and returns their results in ascending order.
func runOpenLoop(operationCount, rate int, operation func(index int) time.Duration) []time.Duration {
	results, start := make([]time.Duration, operationCount), time.Now()
	var operations sync.WaitGroup
	for index := range results {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		operations.Go(func() { results[index] = operation(index) })
	}
	operations.Wait()
	slices.Sort(results)
	return results
}

func reportRoundTrips(b *testing.B, name string, sorted []time.Duration) {
	for _, percent := range []int{50, 99} {
		b.ReportMetric(float64(sorted[len(sorted)*percent/100])/float64(*roundTrip), fmt.Sprintf("%s-p%d-round-trips", name, percent))
	}
}

// BenchmarkDistantZones has a coordinator in each zone, and queries beside writers that each offer one batch a second.
func BenchmarkDistantZones(b *testing.B) {
	for _, batchRate := range []int{workerCount, 97 * workerCount} {
		b.Run(fmt.Sprint("batches-per-second=", batchRate), func(b *testing.B) {
			c, seconds := startCluster(b, batchRate), int(duration.Seconds())
			runOpenLoop(batchRate, batchRate, c.writeBatch) // This opens the extents.
			runOpenLoop(2*queryRate, queryRate, c.runCheckedQuery)
			for b.Loop() {
				var queryTimes []time.Duration
				var queries sync.WaitGroup
				queries.Go(func() { queryTimes = runOpenLoop(seconds*queryRate, queryRate, c.runCheckedQuery) })
				start := time.Now()
				writeTimes := runOpenLoop(seconds*batchRate, batchRate, c.writeBatch)
				b.ReportMetric(float64(len(writeTimes))/(time.Since(start)-writeTimes[len(writeTimes)/2]).Seconds(), "batches/s")
				queries.Wait()
				reportRoundTrips(b, "write", writeTimes)
				reportRoundTrips(b, "query-beyond-rounds", queryTimes)
				c.runCheckedQuery(0)
			}
		})
	}
}
