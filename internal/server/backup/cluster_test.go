package backup

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/service/servicetest"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/archive"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/test/simcluster"
)

// testCluster is one coordinator and its workers on a simulated network. It must run in a synctest bubble.
type testCluster struct {
	*Manager
	*simcluster.Cluster[*service.Service, *worker.Worker]
	t *testing.T
}

// startCluster starts one worker per element of zones. Without zones, the coordinator stays uninitialized.
func startCluster(t *testing.T, zones ...string) *testCluster {
	c := &testCluster{t: t}
	openCoordinator := func(index int, config consensus.Config, mux *rpc.Mux) (*service.Service, error) {
		coordinator, err := servicetest.Open(index, config, mux)
		c.Manager = NewManager(coordinator, config.Transport, slog.New(slog.DiscardHandler))
		return coordinator, err
	}
	openWorker := func(config simcluster.WorkerConfig) (*worker.Worker, error) {
		return worker.Start(t.Context(), worker.Config{Mux: config.Mux, Parallelism: 1, Storage: replication.Config{
			FS: config.Disk, Directory: "data", Self: config.Self, Zone: config.Zone, Transport: config.Transport,
			Catalog: config.Catalog, Policy: storetest.SmallPolicy, Limits: replication.DefaultLimits,
		}})
	}
	c.Cluster = simcluster.Start(t, simcluster.Config[*service.Service, *worker.Worker]{
		Seed: 1, CoordinatorCount: 1, IsUninitialized: len(zones) == 0, OpenCoordinator: openCoordinator, OpenWorker: openWorker,
	})
	for index, zone := range zones {
		c.Zones[simcluster.FormatWorkerName(index)] = zone
	}
	c.AddWorkers(len(zones))
	return c
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Hour, 100*time.Millisecond)
}

// writeExtents creates a table with extentCount extents of incompressible records, and waits until they are segments.
func (c *testCluster) writeExtents(extentCount int) {
	c.writeLogs(extentCount)
	for index := range c.Workers {
		waitUntil(c.t, func() bool { return !strings.Contains(c.formatFileNames(simcluster.FormatWorkerName(index)), ".log") })
	}
}

// writeLogs is writeExtents without the wait.
func (c *testCluster) writeLogs(extentCount int) {
	_, err := c.catalog.CreateTable(c.t.Context(), "requests", logformat.AccessLogColumns[1:2], schema.Layout{}, false)
	require.NoError(c.t, err)
	random, options := rand.New(rand.NewPCG(1, 1)), logformat.Options{}
	format, err := logformat.GetBodyFormat("application/x-ndjson", &options)
	require.NoError(c.t, err)
	for index := range extentCount {
		var body strings.Builder
		for range 500 {
			fmt.Fprintf(&body, "{\"object_id\":\"%016x%016x\"}\n", random.Uint64(), random.Uint64())
		}
		_, err := c.Workers[0].WriteBatch(c.t.Context(), &worker.BatchRequest{
			Table: "requests", Shard: fmt.Sprint("shard", index), Identity: worker.Identity{Key: fmt.Sprint(index)},
			Body: strings.NewReader(body.String()), Format: format, Options: options,
		})
		require.NoError(c.t, err)
	}
}

func (c *testCluster) formatFileNames(workerName string) string {
	names, err := c.GetDisk(workerName).List("data/extents")
	require.NoError(c.t, err)
	return strings.Join(names, " ")
}

// createBackup writes a backup of a new cluster with extentCount extents to location, and returns its size.
func createBackup(t *testing.T, location string, extentCount int) (totalBytes int) {
	source := startCluster(t, "a", "b")
	source.writeExtents(extentCount)
	result, err := source.BackUp(t.Context(), location, true)
	require.NoError(t, err)
	require.Equal(t, extentCount, result.ExtentCount)
	return int(result.TotalBytes)
}

func (c *testCluster) setDiskCapacity(capacityBytes int) {
	for _, disk := range c.Disks {
		disk.SetCapacity(capacityBytes)
	}
}

// requireRestore restores location, checks that two workers have the files of each extent, and returns each worker's number of copies.
func (c *testCluster) requireRestore(location string) (copyCounts map[string]int) {
	c.t.Helper()
	_, err := c.Restore(c.t.Context(), location, 0)
	require.NoError(c.t, err)
	backups, err := archive.Open(location)
	require.NoError(c.t, err)
	manifest, err := backups.FindManifest(c.t.Context(), 0)
	require.NoError(c.t, err)
	copyCounts = map[string]int{}
	for _, extent := range manifest.Extents {
		holders, err := c.catalog.ListReadableCopies(extent.Batches.Extent)
		require.NoError(c.t, err)
		require.Len(c.t, holders, 2)
		require.NotEqual(c.t, holders[0], holders[1])
		for _, holder := range holders {
			require.Regexp(c.t, fmt.Sprintf(`\b%d-[0-9a-f]{16}-0-1\.segment`, extent.Batches.Extent), c.formatFileNames(holder.Name))
			copyCounts[holder.Name]++
		}
	}
	return copyCounts
}
