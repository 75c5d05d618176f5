package hungdisk

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/test/simcluster"
)

const statementTimeout = 2 * time.Second

type cluster struct {
	*simcluster.Cluster[*coordinator.Coordinator, *worker.Worker]
	t *testing.T
	// faults has the disk of each node, by name.
	faults map[string]*diskFault
	// clients run until ctx ends.
	ctx        context.Context
	clients    sync.WaitGroup
	batchCount atomic.Int64
}

// runCluster runs test on a cluster with the table requests. Several coordinators keep their state in Pebble.
func runCluster(t *testing.T, coordinatorCount, workerCount int, test func(*cluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &cluster{t: t, faults: map[string]*diskFault{}}
		c.Cluster = simcluster.Start(t, simcluster.Config[*coordinator.Coordinator, *worker.Worker]{
			Seed: 1, CoordinatorCount: coordinatorCount, OpenCoordinator: c.openCoordinator, OpenWorker: c.openWorker,
		})
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithCancel(t.Context())
		defer func() {
			cancel()
			for _, fault := range c.faults {
				fault.resumeCalls()
			}
			c.clients.Wait()
		}()
		c.AddWorkers(workerCount)
		c.createTable("requests")
		test(c)
	})
}

func (c *cluster) openCoordinator(_ int, config consensus.Config, mux *rpc.Mux) (*coordinator.Coordinator, error) {
	fault := newDiskFault()
	c.faults[config.Name] = fault
	config.FS = faultyFS{config.FS, fault}
	if len(config.Members) > 1 {
		// Frequent checkpoints and a cache without room make the state use its disk.
		config.Stalls, config.CheckpointEntries, config.RetainedEntries = new(vfs.StallMonitor), 16, 64
		config.State = kv.Directory{Path: "/", CacheBytes: 1, FS: faultyStateFS{pebblevfs.NewMem(), fault}, Stalls: config.Stalls}
	}
	return coordinator.Start(coordinator.Config{Mux: mux, Catalog: service.Config{Consensus: config}})
}

func (c *cluster) openWorker(config simcluster.WorkerConfig) (*worker.Worker, error) {
	fault := newDiskFault()
	c.faults[config.Self.Name] = fault
	policy := store.DefaultPolicy
	policy.ScrubInterval = 2 * time.Minute
	return worker.Start(c.ctx, worker.Config{Mux: config.Mux, Parallelism: 1, Storage: replication.Config{
		FS: faultyFS{config.Disk, fault}, Directory: "data", Self: config.Self, Zone: config.Zone,
		Transport: config.Transport, Catalog: config.Catalog, Policy: policy,
	}})
}

func (c *cluster) executeStatement(node *coordinator.Coordinator, text, snapshot string, timeout time.Duration) (*coordinator.Result, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return nil, err
	}
	return node.Execute(c.ctx, &coordinator.Request{Statement: statement, SQL: text, Snapshot: snapshot, NoCache: true, Timeout: timeout, Role: auth.Admin})
}

func (c *cluster) createTable(name string) {
	_, err := c.executeStatement(c.Coordinators[0], "CREATE TABLE "+name+" (size bigint)", "", time.Minute)
	require.NoError(c.t, err)
}

// sumSizes returns the text of the sum over the table requests.
func (c *cluster) sumSizes(node *coordinator.Coordinator, snapshot string, timeout time.Duration) (string, error) {
	result, err := c.executeStatement(node, "SELECT sum(size) FROM requests WHERE size > 1", snapshot, timeout)
	if err != nil {
		return "", err
	}
	return result.Columns[0].Type.Format(result.Rows[0][0].Key), nil
}

func (c *cluster) writeBatch(table, shard string, size int) error {
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	body := fmt.Sprintf("size\n%d\n", size)
	_, err := c.Workers[0].WriteBatch(ctx, &worker.BatchRequest{
		Identity: worker.Identity{Key: fmt.Sprint(c.batchCount.Add(1))},
		Table:    table, Shard: shard, Format: logformat.CSV, Body: strings.NewReader(body), BodyBytes: int64(len(body)),
	})
	return err
}

// startClient calls send periodically, until the end of the test.
func (c *cluster) startClient(interval time.Duration, send func(index int)) {
	c.clients.Go(func() {
		for index := 0; clock.Sleep(c.ctx, interval) == nil; index++ {
			send(index)
		}
	})
}

func (c *cluster) getStatus() *catalog.Status {
	status, err := c.Coordinators[0].GetCatalog().GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

func (c *cluster) waitUntil(deadline time.Time, description string, condition func() bool) {
	c.t.Helper()
	for !condition() {
		require.True(c.t, time.Now().Before(deadline), "timeout: %s", description)
		time.Sleep(time.Second)
	}
}

// waitForHang returns the time at which the first call hung.
func (c *cluster) waitForHang(fault *diskFault) time.Time {
	c.waitUntil(time.Now().Add(5*time.Minute), "the workload makes the call", func() bool { return !fault.getHangTime().IsZero() })
	return fault.getHangTime()
}
