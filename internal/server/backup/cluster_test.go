package backup

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/archive"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// testCluster is one coordinator and its workers on a simulated network. It must run in a synctest bubble.
type testCluster struct {
	*Manager
	t       *testing.T
	network *simnet.Network
	workers []*worker.Worker
	// disks is indexed by the worker's name.
	disks map[string]*vfstest.Memory
	// restartWorker replaces workers[index] with a new incarnation on the same disk.
	restartWorker func(index int)
}

// startCluster starts one worker per element of zones. Without zones, the coordinator stays uninitialized.
func startCluster(t *testing.T, zones ...string) *testCluster {
	network, mux, members := simnet.New(1), new(rpc.Mux), []rpc.Peer{{Name: "c0", Address: "c0"}}
	t.Cleanup(network.Close)
	transport := network.Listen("c0", mux)
	coordinator, err := service.Open(service.Config{Consensus: consensus.Config{
		Name: "c0", Members: members, Transport: transport, FS: vfstest.NewMemory(), Directory: "raft", State: new(kvtest.Memory),
	}})
	require.NoError(t, err)
	t.Cleanup(func() { coordinator.Close() })
	coordinator.Register(mux)
	if len(zones) > 0 {
		require.NoError(t, consensus.Initialize(t.Context(), network.Listen("admin", new(rpc.Mux)), members))
	}
	c := &testCluster{Manager: NewManager(coordinator, transport, slog.New(slog.DiscardHandler)), t: t, network: network, disks: map[string]*vfstest.Memory{}}
	startWorker := func(index int) *worker.Worker {
		name, mux := fmt.Sprint("w", index), new(rpc.Mux)
		transport := network.Listen(name, mux)
		started, err := worker.Start(t.Context(), worker.Config{Mux: mux, Parallelism: 1, Storage: replication.Config{
			FS: c.disks[name], Directory: "data", Self: rpc.Peer{Name: name, Address: name}, Zone: zones[index], Transport: transport,
			Catalog: catalog.NewClient(transport, members), Policy: storetest.SmallPolicy, Limits: replication.DefaultLimits,
		}})
		require.NoError(t, err)
		return started
	}
	for index := range zones {
		c.disks[fmt.Sprint("w", index)] = vfstest.NewMemory()
		c.workers = append(c.workers, startWorker(index))
		t.Cleanup(func() { c.workers[index].Close() })
	}
	c.restartWorker = func(index int) {
		c.workers[index].Close()
		c.workers[index] = startWorker(index)
	}
	return c
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Hour, 100*time.Millisecond)
}

// writeExtents creates a table with extentCount extents of incompressible records, and waits until they are segments.
func (c *testCluster) writeExtents(extentCount int) {
	c.writeLogs(extentCount)
	for name := range c.disks {
		waitUntil(c.t, func() bool { return !strings.Contains(c.formatFileNames(name), ".log") })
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
		_, err := c.workers[0].WriteBatch(c.t.Context(), &worker.BatchRequest{
			Table: "requests", Shard: fmt.Sprint("shard", index), Identity: worker.Identity{Key: fmt.Sprint(index)},
			Body: strings.NewReader(body.String()), Format: format, Options: options,
		})
		require.NoError(c.t, err)
	}
}

func (c *testCluster) formatFileNames(workerName string) string {
	names, err := c.disks[workerName].List("data/extents")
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
	for _, disk := range c.disks {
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
			require.Contains(c.t, c.formatFileNames(holder.Name), fmt.Sprintf("%d-0-1.segment", extent.Batches.Extent))
			copyCounts[holder.Name]++
		}
	}
	return copyCounts
}
