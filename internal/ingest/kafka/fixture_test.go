package kafka

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/generation"
	"github.com/shardstat/shardstat/internal/tools/kafkatest"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const createTable = "CREATE TABLE requests (ts timestamptz, id bigint)"

// fixture is a broker, and a cluster with the table "requests".
type fixture struct {
	*testing.T
	broker  *kafkatest.Broker
	cluster *localcluster.Cluster
	api     *client.Client
}

func newFixture(t *testing.T, partitionCount int32, options ...kfake.Opt) *fixture {
	t.Parallel()
	f := &fixture{T: t, broker: kafkatest.Start(t, partitionCount, options)}
	f.startCluster()
	f.runQuery(createTable)
	return f
}

func (f *fixture) startCluster() {
	f.cluster = clustertest.Start(f, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
	f.api = clustertest.NewClient(f, client.Config{}, f.cluster.ListCoordinators()...)
}

func (f *fixture) runQuery(sql string) []string {
	f.Helper()
	return clustertest.FormatRows(clustertest.RunQuery(f, f.api, sql), " ")
}

// runningConsumer is a Consumer in the background.
type runningConsumer struct {
	*Consumer
	// stop returns the result of Run.
	stop func() error
}

func (f *fixture) newConfig(changes ...func(*Config)) Config {
	config := Config{
		Cluster: f.api, Connection: Connection{Brokers: f.broker.ListenAddrs()}, Topic: kafkatest.Topic, Table: "requests",
		Notify: func(message string) { f.Log(message) },
	}
	for _, change := range changes {
		change(&config)
	}
	return config
}

func (f *fixture) startConsumer(changes ...func(*Config)) *runningConsumer {
	consumer, err := New(f.newConfig(changes...))
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(f.Context())
	result := make(chan error, 1)
	go func() { result <- consumer.Run(ctx) }()
	running := &runningConsumer{Consumer: consumer, stop: sync.OnceValue(func() error { cancel(); return <-result })}
	f.Cleanup(func() { f.Log("the consumer has ended with:", running.stop()) })
	return running
}

func enableQuarantine(config *Config) { config.Parsing.Quarantine = true }

// checkRows injects what the command does.
func checkRows(config *Config) {
	config.Parsing.NewRowCheck = func(table *schema.Table, vectors []*batch.Vector) logformat.RowCheck {
		return generation.NewRowCheck(context.Background(), table, vectors)
	}
}

// roundTripFunc lets a test intercept a consumer's requests.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (send roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return send(request)
}

func (f *fixture) useTransport(send roundTripFunc) func(*Config) {
	return func(config *Config) {
		config.Cluster = clustertest.NewClient(f, client.Config{Transport: send}, f.cluster.ListCoordinators()...)
	}
}

// listIDs returns first, last and the numbers between them, for each pair of bounds.
func listIDs(bounds ...int) (ids []string) {
	for pair := range slices.Chunk(bounds, 2) {
		for id := pair[0]; id <= pair[1]; id++ {
			ids = append(ids, strconv.Itoa(id))
		}
	}
	return ids
}

func formatMessages(bounds ...int) (messages []string) {
	for _, id := range listIDs(bounds...) {
		messages = append(messages, fmt.Sprintf(`{"ts":"2100-01-01T00:00:00Z","id":%s}`, id))
	}
	return messages
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.Helper()
	require.EventuallyWithT(f, check, clustertest.ConvergenceTimeout, 5*clustertest.PollInterval)
}

// listPartitions returns the loads that have not ended, by partition.
func (f *fixture) listPartitions(t require.TestingT) map[int32]client.Load {
	loads, err := f.api.ListLoads(f.Context(), "requests", "")
	require.NoError(t, err)
	loadByPartition := map[int32]client.Load{}
	for _, load := range loads {
		if _, number, _ := strings.Cut(load.Name, "/"); !load.Partition.IsEnded {
			partition, err := strconv.Atoi(number)
			require.NoError(t, err)
			require.NotContains(t, loadByPartition, int32(partition))
			loadByPartition[int32(partition)] = load
		}
	}
	return loadByPartition
}

// waitUntilConsumed waits until each partition's position is the end of its log, and the table has exactly the IDs within bounds.
func (f *fixture) waitUntilConsumed(bounds ...int) {
	f.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		loads := f.listPartitions(t)
		for _, partition := range f.broker.PartitionInfos(kafkatest.Topic) {
			require.Contains(t, loads, partition.Partition)
			require.EqualValues(t, partition.HighWatermark, loads[partition.Partition].Partition.NextOffset)
			require.NotNil(t, loads[partition.Partition].Partition.CaughtUpTime)
		}
		f.checkIDs(t, bounds...)
	})
}

func (f *fixture) checkIDs(t require.TestingT, bounds ...int) {
	response, err := f.api.Query(f.Context(), client.QueryRequest{SQL: "SELECT id FROM requests ORDER BY id"})
	require.NoError(t, err)
	require.Equal(t, listIDs(bounds...), clustertest.FormatRows(response, ""))
}

// listGaps returns the gaps of all loads, sorted.
func (f *fixture) listGaps() (gaps []string) {
	status, err := f.api.GetStatus(f.Context())
	require.NoError(f, err)
	for _, load := range status.IncompleteLoads {
		for _, gap := range load.Partition.Gaps {
			gaps = append(gaps, load.Name+": "+gap)
		}
	}
	slices.Sort(gaps)
	return gaps
}

// waitUntilStopped waits until a bad message has stopped partition 0.
func (f *fixture) waitUntilStopped(expectedError string) {
	f.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		load := f.listPartitions(t)[0]
		require.Equal(t, client.LoadIncomplete, load.State)
		require.Contains(t, load.Partition.Error, expectedError)
	})
}
