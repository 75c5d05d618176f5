package worker

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/service/servicetest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/test/simcluster"
)

const tableName, rejectsTableName = "requests", "requests_rejects"

// cluster is one coordinator and some workers, with a table of the columns ts, object_id and response_bytes.
type cluster struct {
	*simcluster.Cluster[*service.Service, *Worker]
	t *testing.T
	// coordinator is the only element of Coordinators, and worker is the last element of Workers.
	coordinator *service.Service
	worker      *Worker
}

func runCluster(t *testing.T, run func(*testing.T, *cluster)) {
	runConfiguredCluster(t, 2, func(*Config) {}, run)
}

func runConfiguredCluster(t *testing.T, workerCount int, configure func(*Config), run func(*testing.T, *cluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		openWorker := func(config simcluster.WorkerConfig) (*Worker, error) {
			workerConfig := Config{Mux: config.Mux, Parallelism: 1, Storage: replication.Config{
				FS: config.Disk, Directory: "data", Self: config.Self, Zone: config.Zone, Transport: config.Transport,
				Catalog: config.Catalog, Policy: storetest.SmallPolicy, Limits: replication.DefaultLimits,
			}}
			configure(&workerConfig)
			return Start(t.Context(), workerConfig)
		}
		c := &cluster{t: t, Cluster: simcluster.Start(t, simcluster.Config[*service.Service, *Worker]{
			Seed: 1, CoordinatorCount: 1, OpenCoordinator: servicetest.Open, OpenWorker: openWorker,
		})}
		c.AddWorkers(workerCount)
		c.coordinator, c.worker = c.Coordinators[0], c.Workers[workerCount-1]
		_, err := c.coordinator.CreateTable(t.Context(), tableName, logformat.AccessLogColumns[:3], schema.Layout{}, false)
		require.NoError(t, err)
		run(t, c)
	})
}

// testRequest has JSON lines, unless parameters has a log_format.
type testRequest struct{ parameters, body string }

func (c *cluster) newBatchRequest(request testRequest, identity Identity) *BatchRequest {
	parameters, err := url.ParseQuery(request.parameters)
	require.NoError(c.t, err)
	options, err := logformat.ParseOptions(parameters)
	require.NoError(c.t, err)
	format, err := logformat.GetBodyFormat("application/x-ndjson", &options)
	require.NoError(c.t, err)
	return &BatchRequest{Table: tableName, Identity: identity, Body: strings.NewReader(request.body), Format: format, Options: options}
}

func (c *cluster) writeBatch(request testRequest, identity Identity) BatchResult {
	c.t.Helper()
	result, err := c.worker.WriteBatch(c.t.Context(), c.newBatchRequest(request, identity))
	require.NoError(c.t, err)
	return *result
}

// newWrite returns an attempt of request, whose steps the caller runs.
func (c *cluster) newWrite(request testRequest, identity Identity) *write {
	attempt := &write{BatchRequest: c.newBatchRequest(request, identity), worker: c.worker, shard: c.worker.name, body: []byte(request.body)}
	attempt.memory, attempt.requestDigest = c.worker.memory.NewReservation(memory.Ingest, "the batch"), attempt.computeRequestDigest()
	require.NoError(c.t, attempt.memory.TryGrow(int64(cap(attempt.body))))
	return attempt
}

func (c *cluster) getTable() *catalog.Table {
	table, err := c.coordinator.GetTable(c.t.Context(), tableName)
	require.NoError(c.t, err)
	return table
}

func (c *cluster) addColumn(column schema.Column) {
	_, err := c.coordinator.AddColumn(c.t.Context(), tableName, column, false)
	require.NoError(c.t, err)
}

func (c *cluster) countStoredRecords(table string) (recordCount int) {
	status, err := c.coordinator.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	for _, shard := range status.Shards {
		if shard.Table == table {
			recordCount += int(shard.RecordCount)
		}
	}
	return recordCount
}
