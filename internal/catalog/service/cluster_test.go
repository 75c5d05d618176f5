package service

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/test/simcluster"
)

const (
	testTable       = "requests"
	testRepairDelay = 2 * time.Second
)

var healthyNetwork = simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond}

type testCoordinator struct {
	*Service // nil while stopped
	name     string
	index    int
	// clockSkew is the error of its wall clock, as a time.Duration.
	clockSkew atomic.Int64
	// memory is the budget of its next start.
	memory *memory.Budget
}

// testWorker is a catalog.Storage whose extents are batch counts.
type testWorker struct {
	cluster *testCluster
	name    string
	client  *catalog.Client
	session *catalog.Session
	stop    func() error
	zone    string
	// unverifiedEnd is what the worker reports at its start.
	unverifiedEnd snapshot.ExtentID

	// These fields are guarded by cluster.mu.
	batchCounts map[snapshot.ExtentID]snapshot.Sequence
	address     string
	isRunning   bool
	health      catalog.Health
}

// testCluster has real coordinators. Its workers are not those of the embedded Cluster, because they have no disks.
type testCluster struct {
	*simcluster.Cluster[*Service, simcluster.NoWorker]
	t            *testing.T
	coordinators []*testCoordinator
	workers      []*testWorker
	table        schema.TableID
	repairDelay  time.Duration

	mu sync.Mutex
	// retained is the committed length of each extent whose last copy must never be deleted.
	retained map[snapshot.ExtentID]snapshot.Sequence
	tokens   map[snapshot.ExtentID]snapshot.Token
	// copySizes is what every worker reports. It is replaced, never modified.
	copySizes catalog.CopySizes
}

// runCluster runs test in a bubble, on three coordinators with one table and registered workers.
func runCluster(t *testing.T, seed uint64, workerCount int, test func(*testCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &testCluster{t: t, repairDelay: testRepairDelay, tokens: map[snapshot.ExtentID]snapshot.Token{},
			retained: map[snapshot.ExtentID]snapshot.Sequence{}}
		for index := range 3 {
			c.coordinators = append(c.coordinators, &testCoordinator{name: fmt.Sprint("c", index), index: index})
		}
		c.Cluster = simcluster.Start(t, simcluster.Config[*Service, simcluster.NoWorker]{
			Seed: seed, Faults: healthyNetwork, CoordinatorCount: len(c.coordinators), OpenCoordinator: c.openCoordinator,
		})
		defer c.close()
		table, err := c.coordinators[0].CreateTable(t.Context(), testTable, []schema.Column{{Name: "ts", Type: value.Timestamp}}, schema.Layout{}, false)
		require.NoError(t, err)
		c.table = table.Schema.ID
		for range workerCount {
			c.addWorker().start()
		}
		test(c)
	})
}

func (c *testCluster) close() {
	for _, worker := range c.workers {
		assert.NoError(c.t, worker.stop())
	}
	for _, coordinator := range c.coordinators {
		c.stopCoordinator(coordinator)
	}
}

func (c *testCluster) openCoordinator(index int, config consensus.Config, mux *rpc.Mux) (*Service, error) {
	coordinator := c.coordinators[index]
	readWallClock := func() time.Time { return time.Now().Add(time.Duration(coordinator.clockSkew.Load())) }
	config.CheckpointEntries, config.RetainedEntries = 16, 16
	service, err := Open(Config{ReadWallClock: readWallClock, RepairDelay: c.repairDelay, Memory: coordinator.memory, Consensus: config})
	if err == nil {
		service.Register(mux)
		coordinator.Service = service
	}
	return service, err
}

func (c *testCluster) startCoordinator(coordinator *testCoordinator) {
	c.StartCoordinator(coordinator.index)
}

func (c *testCluster) stopCoordinator(coordinator *testCoordinator) {
	c.KillCoordinator(coordinator.index)
	coordinator.Service = nil
}

// waitUntil polls condition in simulated time, and returns how long that took.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !condition() {
		require.Less(c.t, time.Since(start), 2*time.Minute, "timeout: %s", description)
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(start)
}

func (c *testCluster) findCoordinator(role consensus.Role) (found *testCoordinator) {
	c.waitUntil("a coordinator is "+string(role), func() bool {
		for _, coordinator := range c.coordinators {
			if coordinator.Service != nil && coordinator.GetConsensusStatus().Role == role {
				found = coordinator
			}
		}
		return found != nil
	})
	return found
}

// isolateLeader disconnects the leader from the other coordinators, but not from the workers.
func (c *testCluster) isolateLeader() *testCoordinator {
	leader := c.findCoordinator(consensus.Leader)
	for _, peer := range c.Members {
		if peer.Name != leader.name {
			c.Network.Partition([]string{leader.name}, []string{peer.Name})
		}
	}
	return leader
}

func (c *testCluster) getStatus() *catalog.Status {
	status, err := c.findCoordinator(consensus.Follower).GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) acquireView(coordinator *testCoordinator, id snapshot.ID) *View {
	view, err := coordinator.AcquireView(c.t.Context(), testTable, id)
	require.NoError(c.t, err)
	return view
}

// listHolders returns the names of the workers whose disks hold at least batchCount batches of extent.
func (c *testCluster) listHolders(extent snapshot.ExtentID, batchCount snapshot.Sequence) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, worker := range c.workers {
		if worker.batchCounts[extent] >= batchCount {
			names = append(names, worker.name)
		}
	}
	return names
}

func (c *testCluster) waitForHolders(extent snapshot.ExtentID, expected ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("extent %d is on %v", extent, expected), func() bool { return slices.Equal(c.listHolders(extent, 1), expected) })
}

func (c *testCluster) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *testCluster) addWorker() *testWorker {
	worker := &testWorker{cluster: c, name: fmt.Sprint("w", len(c.workers)), batchCounts: map[snapshot.ExtentID]snapshot.Sequence{}}
	worker.address = worker.name + ":7000"
	c.update(func() { c.workers = append(c.workers, worker) })
	return worker
}

func (w *testWorker) start() {
	c := w.cluster
	mux := new(rpc.Mux)
	timesource.ServeWallClock(mux)
	catalog.ListCopySizesProcedure.Handle(mux, func(context.Context, *struct{}) (sizes *catalog.CopySizes, _ error) {
		c.update(func() { sizes = new(c.copySizes) })
		return sizes, nil
	})
	catalog.MeasureCopiesProcedure.Handle(mux, func(context.Context, *[]snapshot.ExtentID) (sizes *catalog.CopySizes, _ error) {
		c.update(func() { sizes = new(c.copySizes) })
		return sizes, nil
	})
	transport := c.Network.Listen(w.name, mux)
	w.client = catalog.NewClient(transport, c.Members)
	w.client.ServeCoordinatorPings(mux, transport)
	session, err := w.client.Register(c.t.Context(), catalog.Registration{Peer: rpc.Peer{Name: w.name, Address: w.address}, Zone: w.zone}, w)
	require.NoError(c.t, err)
	w.session = session
	session.ReportVerification(w.unverifiedEnd)
	c.update(func() { w.isRunning = true })
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- session.Run(ctx) }()
	w.stop = sync.OnceValue(func() error {
		c.update(func() { w.isRunning = false })
		cancel()
		return <-result
	})
}

func (w *testWorker) openExtent(options catalog.ExtentOptions) *catalog.OpenReply {
	options.Table, options.Shard = w.cluster.table, w.name
	opened, err := w.session.OpenExtent(w.cluster.t.Context(), options)
	require.NoError(w.cluster.t, err)
	w.cluster.update(func() { w.cluster.tokens[opened.Extent] = opened.Token })
	return opened
}

// appendBatch writes one batch with the current time to both replicas, and commits it.
func (w *testWorker) appendBatch(opened *catalog.OpenReply, sequence snapshot.Sequence, batch catalog.BatchSummary) *catalog.CommitReply {
	c, now := w.cluster, time.Now().UnixMicro()
	c.update(func() {
		for _, replica := range opened.Replicas {
			c.findWorker(replica.Peer).batchCounts[opened.Extent] = sequence + 1
		}
	})
	reply, err := w.session.Commit(c.t.Context(), &catalog.Group{
		Extent:  opened.Extent,
		Start:   sequence,
		Batches: []catalog.BatchSummary{batch},
		MinTime: now,
		MaxTime: now,
	})
	require.NoError(c.t, err)
	if reply.Status == catalog.Committed {
		c.update(func() { c.retained[opened.Extent] = sequence + 1 })
	}
	return reply
}

// writeExtent commits one record to a new extent.
func (w *testWorker) writeExtent() *catalog.OpenReply {
	opened := w.openExtent(catalog.ExtentOptions{})
	require.Equal(w.cluster.t, catalog.Committed, w.appendBatch(opened, 0, catalog.BatchSummary{RecordCount: 1}).Status)
	return opened
}

func (c *testCluster) findWorker(peer rpc.Peer) *testWorker {
	return c.workers[slices.IndexFunc(c.workers, func(worker *testWorker) bool { return worker.name == peer.Name })]
}

func (w *testWorker) ListExtents() (extents []snapshot.ExtentID) {
	w.cluster.update(func() { extents = slices.Sorted(maps.Keys(w.batchCounts)) })
	return extents
}

// ListCopies gives each copy the token of the extent's OpenReply.
func (w *testWorker) ListCopies() (copies []snapshot.ExtentIdentity) {
	extents := w.ListExtents()
	w.cluster.update(func() {
		for _, extent := range extents {
			copies = append(copies, snapshot.ExtentIdentity{Extent: extent, Token: w.cluster.tokens[extent]})
		}
	})
	return copies
}

func (w *testWorker) CompareExtent(context.Context, *catalog.Assignment) (*catalog.DigestReport, error) {
	return nil, errors.ErrUnsupported
}

func (w *testWorker) SealExtent(batches snapshot.BatchRange, _ []snapshot.Span) error {
	if !slices.Contains(w.cluster.listHolders(batches.Extent, batches.End), w.name) {
		return errors.New("the copy is incomplete")
	}
	return nil
}

func (w *testWorker) VerifyExtent(_ context.Context, batches snapshot.BatchRange) error {
	if err := w.SealExtent(batches, nil); err != nil {
		return errcode.New(errcode.ShardUnavailable, "%w", err)
	}
	return nil
}

func (w *testWorker) FetchExtent(ctx context.Context, assignment *catalog.Assignment) error {
	extent, batchCount := assignment.Extent, assignment.BatchCount
	if clock.Sleep(ctx, 300*time.Millisecond) != nil {
		return ctx.Err()
	}
	if slices.Contains(w.GetHealth().RefusedExtents, extent) {
		return syscall.ENOSPC
	}
	w.cluster.update(func() {
		for _, peer := range assignment.Sources {
			if source := w.cluster.findWorker(peer); source.isRunning && source.address == peer.Address && source.batchCounts[extent] >= batchCount {
				w.batchCounts[extent] = batchCount
			}
		}
	})
	return w.SealExtent(assignment.GetBatches(), nil)
}

func (w *testWorker) DeleteCopy(identity snapshot.ExtentIdentity) error {
	c, extent := w.cluster, identity.Extent
	var batchCount snapshot.Sequence
	c.update(func() {
		batchCount = c.retained[extent]
		delete(w.batchCounts, extent)
	})
	assert.NotEmpty(c.t, c.listHolders(extent, batchCount), "%s deleted the last copy of extent %d", w.name, extent)
	return nil
}

func (w *testWorker) GetHealth() (health catalog.Health) {
	w.cluster.update(func() { health = w.health })
	return health
}
