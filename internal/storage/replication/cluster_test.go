package replication

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/service/servicetest"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/test/simcluster"
)

// cluster is three coordinators with the real catalog, and workers whose index is their ID.
type cluster struct {
	*simcluster.Cluster[*service.Service, *Node]
	t      *testing.T
	limits Limits
	table  *schema.Table
	// prebuildBytes is store.Policy.PrebuildBytes for the workers that start later.
	prebuildBytes int
	// budgets has the memory of the workers that start later, by name, unless it is unlimited.
	budgets map[string]*memory.Budget
	// fatalErrorCount counts the calls of Config.OnFatal.
	fatalErrorCount atomic.Int32
}

// runCluster calls run in a synctest bubble, a minute before midnight.
func runCluster(t *testing.T, seed uint64, workerCount int, limits Limits, run func(*testing.T, *cluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		time.Sleep(day - time.Minute)
		c := &cluster{t: t, limits: limits}
		c.Cluster = simcluster.Start(t, simcluster.Config[*service.Service, *Node]{
			Seed: seed, Faults: simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond},
			CoordinatorCount: 3, OpenCoordinator: servicetest.Open, OpenWorker: c.openNode,
		})
		defer func() {
			for index := range c.Workers {
				c.CrashWorker(index)
			}
		}()
		c.AddWorkers(workerCount)
		table, err := c.Coordinators[0].CreateTable(t.Context(), "requests", storetest.Columns, schema.Layout{}, false)
		require.NoError(t, err)
		c.table = table.Schema
		run(t, c)
	})
}

func (c *cluster) openNode(config simcluster.WorkerConfig) (*Node, error) {
	timesource.ServeWallClock(config.Mux)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	policy := storetest.SmallPolicy
	policy.PrebuildBytes = c.prebuildBytes
	node, err := Open(ctx, Config{
		FS: config.Disk, Directory: "data", Self: config.Self, Zone: config.Zone, Transport: config.Transport,
		Catalog: config.Catalog, Policy: policy, Limits: c.limits, Seed: c.Random.Uint64(),
		Resources: store.Resources{Memory: c.budgets[config.Self.Name]}, OnFatal: func(error) { c.fatalErrorCount.Add(1) },
	})
	if err == nil {
		node.Register(config.Mux)
	}
	return node, err
}

// enablePrebuilding restarts the workers, so that they treat every batch as one of a backfill.
func (c *cluster) enablePrebuilding() {
	c.prebuildBytes = 1
	for index := range c.Workers {
		c.CrashWorker(index)
		c.StartWorker(index)
	}
}

// newRequest returns the batch with the given label, which is also its idempotency key.
func (c *cluster) newRequest(label int) AppendRequest {
	labeled := storetest.NewBatch(label, time.Unix(0, 0))
	return AppendRequest{Table: c.table, Batch: labeled, Identity: catalog.NewKeyIdentity(strconv.Itoa(label), labeled.ComputeDigest())}
}

func (c *cluster) appendLabel(worker, label int) (AppendResult, error) {
	return c.Workers[worker].Append(c.t.Context(), c.newRequest(label))
}

// appendLabels stores the batches in [start, end) one at a time, and returns the last result.
func (c *cluster) appendLabels(worker, start, end int) (result AppendResult) {
	c.t.Helper()
	for label := start; label < end; label++ {
		var err error
		result, err = c.appendLabel(worker, label)
		require.NoError(c.t, err)
		require.False(c.t, result.Duplicate)
	}
	return result
}

func (c *cluster) listExtents() []*snapshot.Extent {
	view, err := c.Coordinators[0].AcquireView(c.t.Context(), c.table.Name, 0)
	require.NoError(c.t, err)
	defer view.Release()
	return view.Manifest.Extents
}

// getIdentity returns that of the table's first extent.
func (c *cluster) getIdentity() snapshot.ExtentIdentity {
	first := c.listExtents()[0]
	return snapshot.ExtentIdentity{Extent: first.ID, Token: first.Token}
}

// findSecondary returns the other replica of the last extent.
func (c *cluster) findSecondary() int {
	extents := c.listExtents()
	return int(extents[len(extents)-1].Replicas[1])
}

func (c *cluster) listRunningReplicas(extent *snapshot.Extent) []snapshot.WorkerID {
	return slices.DeleteFunc(slices.Clone(extent.Replicas), func(worker snapshot.WorkerID) bool { return c.Workers[worker] == nil })
}

// readAllCopies returns the table's sorted labels, if every extent has two equal copies on running workers.
func (c *cluster) readAllCopies() ([]int, error) {
	labels := []int{}
	for _, extent := range c.listExtents() {
		var copies [][]int
		for _, worker := range c.listRunningReplicas(extent) {
			copyLabels, err := storetest.ReadLabels(c.Workers[worker].GetStore(), extent.ListRanges()...)
			if err != nil {
				return nil, fmt.Errorf("worker %d: %w", worker, err)
			}
			copies = append(copies, copyLabels)
		}
		if len(copies) != 2 {
			return nil, fmt.Errorf("extent %d has %d copies", extent.ID, len(copies))
		}
		require.Equal(c.t, copies[0], copies[1])
		require.Len(c.t, copies[0], int(extent.RecordCount))
		labels = append(labels, copies[0]...)
	}
	slices.Sort(labels)
	return labels, nil
}

// requireTwoCopies checks that the table is exactly the batches in [0, labelCount), on two workers each.
func (c *cluster) requireTwoCopies(labelCount int) {
	c.t.Helper()
	expected := []int{}
	for label := range labelCount {
		expected = append(expected, storetest.ListLabels(label)...)
	}
	labels, err := c.readAllCopies()
	require.NoError(c.t, err)
	require.Equal(c.t, expected, labels)
}

// waitUntilRepaired reads no data, so that only the workers' own checks can start a repair.
func (c *cluster) waitUntilRepaired() {
	time.Sleep(15 * time.Second)
	for range 120 {
		status, err := c.Coordinators[0].GetStatus(c.t.Context())
		require.NoError(c.t, err)
		hasSurplusCopy := slices.ContainsFunc(c.listExtents(), func(extent *snapshot.Extent) bool { return len(c.listRunningReplicas(extent)) > 2 })
		if status.UnderReplicatedCount+status.RepairCount == 0 && !hasSurplusCopy {
			return
		}
		time.Sleep(time.Second)
	}
	c.t.Fatal("repair did not finish")
}
