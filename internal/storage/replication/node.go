// Package replication is the storage role of a worker. As a writer it replicates
// batches to two workers and commits them in the catalog. As a replica it keeps
// the copies that the catalog assigns to it, and repairs them.
package replication

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// extentDirectory is the directory of the store, within Config.Directory.
const extentDirectory = "extents"

const methodPing rpc.Method = 65

// Config configures a Node.
type Config struct {
	FS vfs.FS
	// Directory is the worker's data directory.
	Directory string
	Self      rpc.Peer
	HTTPURL   string
	Zone      string
	// Version is the release that heartbeats report.
	Version   string
	Transport rpc.Transport
	Catalog   *catalog.Client
	// Policy is store.DefaultPolicy if zero.
	Policy store.Policy
	// Resources is the memory and the cores that the store may use.
	Resources store.Resources
	// Limits is DefaultLimits if zero.
	Limits Limits
	Seed   uint64
	Logger *slog.Logger
	// OnIdle, if set, is called whenever compaction has finished all its work.
	// RunLongTask, if set, runs each build or merge that takes milliseconds. Its calls can overlap.
	OnIdle      func()
	RunLongTask func(task func())
	// OnFatal, if set, is called if another process takes the worker's name, or the catalog refuses its directory. It must not block.
	OnFatal func(error)
}

// Node is the storage role of one worker process.
type Node struct {
	config Config
	store  *store.Store
	// session is nil only during Open.
	session atomic.Pointer[catalog.Session]
	// ctx ends with Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines panics.WaitGroup
	// queueMemory counts the bytes of the batches that are queued or being written.
	queueMemory *semaphore.Weighted
	// replicatingBytes is the size of the appends that share the node's link now.
	replicatingBytes atomic.Int64
	// backloggedWorkers has the snapshot.WorkerID of each replica whose last appendReply required admission.
	backloggedWorkers sync.Map
	failures          failureTracker
	detector          *liveness.Detector
	repairs           repairTraffic
	// restoreRequestCount counts the running calls of RunRestoreRequest.
	restoreRequestCount atomic.Int64
	// fetchThrottle paces the downloads from all merge sources.
	fetchThrottle transfer.Throttle
	// diskSpace is the last measurement, and heartbeats asks for the next.
	diskSpace  atomic.Pointer[catalog.DiskSpace]
	heartbeats wakeup.Signal

	// mu guards diskProbe, writers, and the queue and streams of each writer.
	mu sync.Mutex
	// writers is nil after Close.
	writers map[shardKey]*shardWriter
	// diskProbe is the last one that a writer has asked for, or nil.
	diskProbe *diskProbe
}

// Open recovers the worker's directory and registers with the catalog. It waits
// for the catalog until ctx ends, because only the registration shows that the
// directory belongs to this cluster. Call timesource.ServeWallClock before Open, and Register before Append.
func Open(ctx context.Context, config Config) (*Node, error) {
	config.Limits = cmp.Or(config.Limits, DefaultLimits)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Node{config: config, queueMemory: semaphore.NewWeighted(config.Limits.QueueBytes), writers: map[shardKey]*shardWriter{}}
	n.detector = liveness.NewDetector(config.Transport, methodPing)
	var err error
	n.store, err = store.Open(store.Config{
		FS: config.FS, Directory: path.Join(config.Directory, extentDirectory), Policy: config.Policy,
		Resources: config.Resources, Seed: config.Seed, Logger: config.Logger,
		OnIdle: config.OnIdle, RunLongTask: config.RunLongTask, OnDamage: n.reportDamage,
	})
	if err != nil {
		return nil, err
	}
	n.config.FS = n.store.MonitorCalls(config.FS)
	n.heartbeats, n.failures.requests = wakeup.NewSignal(), wakeup.NewSignal()
	n.failures.failures = map[snapshot.WorkerID]*appendFailure{}
	n.measureDiskSpace()
	session, err := n.joinCluster(ctx)
	if err != nil {
		n.store.Close()
		return nil, err
	}
	session.OnEviction = func(err error) {
		if config.OnFatal != nil {
			config.OnFatal(err)
		}
		writeEvictionFile(&n.config) // A hung disk must not delay OnFatal. Close waits for the write.
	}
	n.session.Store(session)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.goroutines.OnPanic = panics.Exit
	n.goroutines.Go(func() { _ = session.Run(n.ctx) }) // OnEviction gets its only error.
	n.goroutines.GoLoop(n.ctx, func(context.Context) { n.monitorDisk() })
	n.goroutines.GoLoop(n.ctx, func(context.Context) { n.runTrialRounds() })
	n.goroutines.GoLoop(n.ctx, func(ctx context.Context) { n.store.MonitorDisk(ctx, config.Directory) })
	n.goroutines.GoLoop(n.ctx, func(ctx context.Context) { n.store.VerifyRecoveredCopies(ctx, session.ReportVerification) })
	n.goroutines.Go(func() { n.rotateDaily(rand.New(rand.NewPCG(config.Seed, 1))) })
	n.goroutines.Go(n.endIdlePastDayWriters)
	n.goroutines.GoLoop(n.ctx, n.storePositions)
	return n, nil
}

func (n *Node) joinCluster(ctx context.Context) (*catalog.Session, error) {
	config := &n.config
	clusterID, version, err := readMembership(config.FS, config.Directory, config.Self.Name)
	if err != nil {
		return nil, err
	}
	if err := trackGeneration(config, clusterID); err != nil {
		return nil, err
	}
	trackCoordinators(config, clusterID)
	loadPosition(config, clusterID)
	registration := catalog.Registration{Peer: config.Self, HTTPURL: config.HTTPURL, Zone: config.Zone, ClusterID: clusterID}
	if registration.WasEvicted, err = hasEvictionFile(config); err != nil {
		return nil, err
	}
	session, err := config.Catalog.Register(ctx, registration, replicaStorage{n})
	if err == nil && registration.WasEvicted {
		removeEvictionFile(config)
	}
	switch {
	case err != nil:
		return nil, err
	case clusterID == 0:
		return session, writeMembership(config.FS, config.Directory, config.Self.Name, session.GetClusterID())
	case version < membershipVersion:
		// Queries may need the copies of a worker whose disk refuses writes. Its next start tries again.
		if err := upgradeMembership(config.FS, config.Directory, config.Self.Name, clusterID, version); err != nil {
			config.Logger.Warn("cannot store the directory's format version", "error", err)
		}
	}
	return session, nil
}

// reportDamage may drop a report during Open, because the session then checks every copy.
func (n *Node) reportDamage(extent snapshot.ExtentID) {
	if session := n.session.Load(); session != nil {
		session.ReportDamage(extent)
	}
}

// GetStore returns the worker's copies of extents.
func (n *Node) GetStore() *store.Store { return n.store }

// GetWorkerID returns the worker's index in the roster.
func (n *Node) GetWorkerID() snapshot.WorkerID { return n.session.Load().GetWorkerID() }

// Close fails the appends in progress, whose results are then unknown, and stops all background work.
func (n *Node) Close() {
	n.mu.Lock()
	n.writers = nil
	n.mu.Unlock()
	n.cancel()
	n.goroutines.Wait()
	n.store.Close()
}

// runWhileAlive runs call, and cancels it if peer stops answering pings. A timeout on
// the call itself cannot tell a paused peer from a large transfer on a slow link.
func (n *Node) runWhileAlive(ctx context.Context, peer rpc.Peer, call func(context.Context) error) error {
	if peer.Name == n.config.Self.Name {
		return call(ctx)
	}
	return n.detector.RunWhileAlive(ctx, peer, call)
}

// catalogTimeout covers several elections. After it, a client should try another worker.
const catalogTimeout = 20 * time.Second

func (n *Node) newCatalogContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(n.ctx, catalogTimeout)
}
