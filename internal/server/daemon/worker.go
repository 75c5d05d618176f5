package daemon

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/httpapi"
	"github.com/shardstat/shardstat/internal/server/sharedcore"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store"
)

const joinProbeTimeout = 2 * time.Second

// WorkerOptions configures a worker process.
type WorkerOptions struct {
	Options
	// Zone is the worker's failure domain.
	Zone string
	// AdvertisedHost replaces the host of the addresses that the worker registers.
	AdvertisedHost string
	// ScrubInterval is the time between two verifications of a file. Zero is the default.
	ScrubInterval time.Duration
	// DayFileDelay, DayFileRows and HasSlimSegments are those of store.Policy.
	HasSlimSegments bool
	DayFileDelay    time.Duration
	DayFileRows     int
	// MinCachedRecords and DuplicateMode are those of driver.Config.
	MinCachedRecords int
	DuplicateMode    collective.DuplicateMode
	// Version is the release that the worker reports.
	Version string
	// SharesCore runs the worker on one thread, with the tuning of package sharedcore.
	SharesCore bool
}

// RunWorker serves until ctx ends, or another process registers with the worker's name.
func RunWorker(ctx context.Context, options *WorkerOptions) error {
	exitContext, beginExit := context.WithCancelCause(ctx)
	defer beginExit(nil)
	return runWithExitTimeout(exitContext, func() error { return serveWorker(ctx, options, beginExit) })
}

func serveWorker(ctx context.Context, options *WorkerOptions, onEviction func(error)) error {
	if options.ScrubInterval < 0 || 0 < options.ScrubInterval && options.ScrubInterval < time.Second {
		return fmt.Errorf("--scrub-interval is %s, expected at least 1s", options.ScrubInterval)
	}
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
	storage.Catalog.OnUnreachable = func(err error) { p.logger.Warn("cannot join the cluster yet", "error", err) }
	p.logger.Info("joining the cluster", "listen", storage.Self.Address, "http", storage.HTTPURL)
	startContext, endStart := context.WithCancel(ctx)
	panics.Go(panics.Ignore, func() { p.logJoinFailures(startContext, storage.Catalog) })
	config := worker.Config{
		Storage: storage, Mux: &p.mux, Memory: p.memory, MinCachedRecords: options.MinCachedRecords, RouteCosts: driver.NewRouteCosts(int64(options.Bandwidth)),
		DuplicateMode: options.DuplicateMode,
	}
	node, err := worker.Start(ctx, configureThreads(config, options.SharesCore))
	endStart()
	if err != nil && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if options.SharesCore {
		panics.Go(panics.Ignore, func() {
			sharedcore.SelectSystemCalls(ctx, p.link, func() int { return node.GetStoreStats().SegmentBytes })
		})
	}
	p.metrics.AddWorker(node)
	p.setHandler(httpapi.NewWorkerHandler(p.httpConfig, node))
	p.logger.Info("ready")

	select {
	case err = <-fatal:
		onEviction(err)
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		p.finishRequests(shutdownContext)
	}
	p.close()
	node.Close()
	return err
}

// configureThreads sets the runtime's number of threads, and returns config with the worker's share of them.
func configureThreads(config worker.Config, sharesCore bool) worker.Config {
	if sharesCore {
		spare := new(sharedcore.SpareThread)
		config.Parallelism, config.Storage.RunLongTask, config.OnHeavyJob = 1, spare.RunTask, spare.Extend
		runtime.GOMAXPROCS(1)
		return config
	}
	// One thread more than queries and merges get keeps reading the network while they compute. The
	// runtime would otherwise notice a request, such as a ping or a cheap query, only every 10 ms.
	config.Parallelism = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(config.Parallelism + 1)
	return config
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
	policy := store.DefaultPolicy
	policy.ScrubInterval = cmp.Or(options.ScrubInterval, policy.ScrubInterval)
	if options.SharesCore {
		// All workers preload after the same query, and a process cannot leave shared cores to the queries of the others. See journal/preloading.md.
		policy.MaxPrefetchedSegments = 0
	}
	policy.DayFileDelay, policy.DayFileRows, policy.HasSlimSegments = options.DayFileDelay, options.DayFileRows, options.HasSlimSegments
	// The buffers come out of the share of the budget that is left for garbage.
	const directBufferDivisor, maxDirectBufferBytes = 64, 64 << 20
	directBuffers := pagefile.NewDirectBuffers(int(min(p.memory.GetTotalBytes()/directBufferDivisor, maxDirectBufferBytes)))
	p.memory.PreferHugeHeap() // This comes second, because the runtime would clear, and so touch, buffers in its range.
	return replication.Config{
		Resources: store.Resources{DirectBuffers: directBuffers},
		FS:        vfs.OS, Policy: policy, Directory: options.DataDirectory,
		Self: rpc.Peer{Name: options.Name, Address: rpcAddress}, HTTPURL: scheme + httpAddress, Zone: options.Zone, Version: options.Version,
		Transport: p.transport, Catalog: catalog.NewClient(p.transport, coordinators),
		Seed: rand.Uint64(), Logger: p.logger, OnIdle: p.memory.ReleaseIdleMemory,
	}, err
}
