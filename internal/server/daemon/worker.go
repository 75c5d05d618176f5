package daemon

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/httpapi"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

const (
	joinProbeTimeout = 2 * time.Second
	// maxShortScanBytes is the largest store whose scans take only a few scheduler quanta.
	maxShortScanBytes = 256 << 20
	storeSizeInterval = 10 * time.Second
)

// WorkerOptions configures a worker process.
type WorkerOptions struct {
	Options
	// Zone is the worker's failure domain.
	Zone string
	// AdvertisedHost replaces the host of the addresses that the worker registers.
	AdvertisedHost string
	// Version is the release that the worker reports.
	Version string
}

// RunWorker serves until ctx ends, or another process registers with the worker's name.
func RunWorker(ctx context.Context, options *WorkerOptions) error {
	coordinators, err := options.parseJoin(false)
	if err != nil {
		return err
	}
	p, err := startProcess(ctx, &options.Options)
	if err != nil {
		return err
	}
	defer p.close()
	storage, err := p.newStorageConfig(options, coordinators)
	if err != nil {
		return err
	}
	fatal := make(chan error, 1)
	storage.OnFatal = func(err error) { fatal <- err }
	p.logger.Info("joining the cluster", "listen", storage.Self.Address, "http", storage.HTTPURL)
	startContext, endStart := context.WithCancel(ctx)
	go p.logJoinFailures(startContext, storage.Catalog)
	node, err := worker.Start(ctx, worker.Config{Storage: storage, Mux: &p.mux, Memory: p.memory})
	endStart()
	if err != nil && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if runtime.GOMAXPROCS(0) == 1 {
		go p.selectSystemCalls(ctx, node)
	}
	p.metrics.AddWorker(node)
	p.setHandler(httpapi.NewWorkerHandler(p.httpConfig, node))
	p.logger.Info("ready")

	select {
	case err = <-fatal:
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		p.finishRequests(shutdownContext)
	}
	p.close()
	node.Close()
	return err
}

// selectSystemCalls gives a single-threaded worker, which shares its core with others,
// raw system calls while it has too little data for a long scan.
func (p *process) selectSystemCalls(ctx context.Context, node *worker.Worker) {
	for ctx.Err() == nil {
		p.link.SetRawSystemCalls(node.GetStoreStats().SegmentBytes <= maxShortScanBytes)
		_ = clock.Sleep(ctx, storeSizeInterval) // The loop checks ctx.
	}
}

// logJoinFailures says why the catalog does not answer, such as a wrong cluster name or certificate, until ctx ends.
func (p *process) logJoinFailures(ctx context.Context, client *catalog.Client) {
	for delay := joinProbeTimeout; ; delay = min(2*delay, time.Minute) {
		if clock.Sleep(ctx, delay) != nil {
			return
		}
		probeContext, cancel := context.WithTimeout(ctx, joinProbeTimeout)
		if _, err := client.ListTables(probeContext); err != nil && ctx.Err() == nil {
			p.logger.Warn("cannot join the cluster yet", "error", err)
		}
		cancel()
	}
}

func (p *process) newStorageConfig(options *WorkerOptions, coordinators []rpc.Peer) (replication.Config, error) {
	rpcAddress, err := getAdvertisedAddress(options.AdvertisedHost, options.ListenAddress, p.rpcListener)
	if err != nil {
		return replication.Config{}, err
	}
	httpAddress, err := getAdvertisedAddress(options.AdvertisedHost, options.HTTPAddress, p.httpListener)
	scheme := "http://"
	if p.identity != nil {
		scheme = "https://"
	}
	return replication.Config{
		FS: vfs.OS, Directory: options.DataDirectory,
		Self: rpc.Peer{Name: options.Name, Address: rpcAddress}, HTTPURL: scheme + httpAddress, Zone: options.Zone, Version: options.Version,
		Transport: p.transport, Catalog: catalog.NewClient(p.transport, coordinators),
		Seed: rand.Uint64(), Logger: p.logger, OnIdle: debug.FreeOSMemory, RunLongTask: newLongTaskRunner(),
	}, err
}

// newLongTaskRunner returns a function that gives a single-threaded worker a second thread while any
// of its tasks runs. Go preempts a goroutine only every 10 ms, which each step of a write or a query
// would otherwise wait for. See journal/compaction.md.
func newLongTaskRunner() func(task func()) {
	if runtime.GOMAXPROCS(0) > 1 {
		return nil
	}
	var mu sync.Mutex
	taskCount := 0
	addTasks := func(change int) {
		mu.Lock()
		defer mu.Unlock()
		taskCount += change
		runtime.GOMAXPROCS(1 + min(taskCount, 1))
	}
	return func(task func()) {
		addTasks(1)
		defer addTasks(-1)
		task()
	}
}
