package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// extentStore holds the slices of each extent, and serves only whole extents.
type extentStore map[snapshot.ExtentID][]segment.Slice

func (s extentStore) Acquire(_ context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	lease := segment.Lease{Release: func() {}}
	for _, batches := range ranges {
		lease.Slices = append(lease.Slices, s[batches.Extent]...)
	}
	return lease, nil
}

// testCluster is workers on a simulated network, with one extent each.
type testCluster struct {
	services []*Service
	request  Request
	records  [][]value.Value
}

// newTestCluster starts a worker with config for each element of batches. Each gets a copy of config.Memory, and then one core.
// With orders, each worker has one segment in one of them.
func newTestCluster(t *testing.T, random *rand.Rand, config Config, batches [][]*batch.Batch, orders ...schema.RowOrder) *testCluster {
	c, store := new(testCluster), extentStore{}
	var extents []*snapshot.Extent
	for worker, workerBatches := range batches {
		extent := &snapshot.Extent{ID: snapshot.ExtentID(worker + 1), Replicas: []snapshot.WorkerID{snapshot.WorkerID(worker)}, BatchCount: 1}
		slices, rows := segmenttest.BuildSlices(t, random, workerBatches)
		if len(orders) > 0 || random.IntN(2) == 0 { // Searches have a path of their own for the usual layout.
			layout := schema.Layout{Order: []schema.RowOrder{schema.KeyOrder, schema.HybridOrder}[random.IntN(2)], KeyColumn: 3, ClusterColumn: 5}
			if len(orders) > 0 {
				layout.Order = orders[worker%len(orders)]
			}
			slices = []segment.Slice{segmenttest.Build(t, workerBatches, segment.Options{Layout: layout}).SliceAll()}
			rows = segmenttest.ListRows(workerBatches)
		}
		for _, row := range rows {
			if c.records = append(c.records, row); row[0].Valid {
				extent.MinTime, extent.MaxTime = min(extent.MinTime, row[0].Key.Int()), max(extent.MaxTime, row[0].Key.Int())
			}
		}
		store[extent.ID], extent.RecordCount, extents = slices, uint64(len(rows)), append(extents, extent)
	}
	config.Store = store
	c.startWorkers(t, random, config, len(batches), extents)
	return c
}

// startWorkers starts workerCount services, and sets the request's view to extents.
func (c *testCluster) startWorkers(t *testing.T, random *rand.Rand, config Config, workerCount int, extents []*snapshot.Extent) {
	network := simnet.New(random.Uint64())
	t.Cleanup(network.Close)
	for worker := range workerCount {
		mux := new(rpc.Mux)
		config.Self, config.Seed = rpc.Peer{Name: fmt.Sprint("w", worker)}, random.Uint64()
		config.Transport = network.Listen(config.Self.Name, mux)
		if config.Memory != nil {
			config.Memory, config.Cores = memory.NewBudget(memory.Size(config.Memory.GetTotalBytes())), cpu.NewScheduler(1)
		}
		service := NewService(config)
		service.Register(mux)
		t.Cleanup(service.Close)
		c.services, c.request.Peers = append(c.services, service), append(c.request.Peers, config.Self)
	}
	const recordBytes = 50
	c.request.View, c.request.RecordBytes = NewViewDelta(nil, 0, extents), recordBytes
	c.request.DirectoryDigest = collective.NewDirectory(c.request.Peers).Digest
}

func bindQuery(t *testing.T, text string) *plan.Query {
	statement, err := sql.Parse(text)
	require.NoError(t, err, text)
	table := &schema.Table{Name: "t", Columns: segmenttest.Columns}
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: table})
	require.NoError(t, err, text)
	return bound.Query
}

func (c *testCluster) runQuery(t *testing.T, query *plan.Query, method Method) (*Reply, error) {
	request := c.request
	request.Query, request.Method, request.NoCache = query, method, true
	return c.services[0].run(t.Context(), &request)
}
