// Package worker assembles the worker role: storage, ingest and query execution.
// It owns no socket and no disk, so a simulation runs the same code as a process.
package worker

import (
	"context"
	"runtime"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/exporter"
	"github.com/shardstat/shardstat/internal/storage/archive"
	"github.com/shardstat/shardstat/internal/storage/dedup"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// Config configures a Worker.
type Config struct {
	// Storage also holds what the parts share: Self, Transport, Catalog, Seed and Logger.
	Storage replication.Config
	// Mux receives the worker's handlers.
	Mux    *rpc.Mux
	Hasher keyhash.Hasher
	// Parallelism is the number of cores that scans and parsers use. Zero is GOMAXPROCS.
	Parallelism int
	// RouteCosts describes the links between workers, and has a default if it is zero.
	// SizeShift divides the sizes at which a query changes its strategy by 2^SizeShift, for the simulation.
	RouteCosts driver.RouteCosts
	SizeShift  uint
	// MinCachedRecords, DuplicateMode and DuplicatesIgnoreRawBytes are those of driver.Config.
	MinCachedRecords         int
	DuplicateMode            collective.DuplicateMode
	DuplicatesIgnoreRawBytes bool
	// OnHeavyJob, if set, is called whenever a job that has already had much CPU time starts more work.
	OnHeavyJob func()
	// Memory is the node's budget. Nil is unlimited.
	Memory *memory.Budget
	// DedupTuning is zero in production.
	DedupTuning dedup.Tuning
}

// Worker is a running worker. It is safe for concurrent use.
type Worker struct {
	name      string
	catalog   *catalog.Client
	log       *replication.Node
	queries   *driver.Service
	exports   *exporter.Exporter
	memory    *memory.Budget
	cores     *cpu.Scheduler
	recordIDs *dedup.Index
}

// Start recovers the worker's directory, and waits until the catalog has registered it or ctx ends.
func Start(ctx context.Context, config Config) (*Worker, error) {
	if config.Parallelism == 0 {
		config.Parallelism = runtime.GOMAXPROCS(0)
	}
	cores := cpu.NewScheduler(config.Parallelism)
	cores.OnHeavyJob = config.OnHeavyJob
	timesource.ServeWallClock(config.Mux)
	storage := config.Storage
	storage.Catalog.ServeCoordinatorPings(config.Mux, storage.Transport)
	storage.Catalog.ServeCoordinatorLists(config.Mux)
	storage.Resources.Memory, storage.Resources.Cores, storage.Resources.CoreCount = config.Memory, cores, config.Parallelism
	log, err := replication.Open(ctx, storage)
	if err != nil {
		return nil, err
	}
	log.Register(config.Mux)
	storage.Catalog.ServeGeneration(config.Mux)
	archive.Register(config.Mux, log.GetStore(), log)
	queries := driver.NewService(driver.Config{
		Self: storage.Self, Transport: storage.Transport, Store: log.GetStore(), DayFiles: log.GetStore(), Scratch: log.GetStore(),
		Hasher: config.Hasher, Parallelism: config.Parallelism, Seed: storage.Seed, CheckGeneration: storage.Catalog.CheckGeneration,
		RouteCosts: config.RouteCosts, SizeShift: config.SizeShift, Memory: config.Memory, Cores: cores, IsDiskStalled: log.GetStore().IsDiskStalled,
		GetDiskWait: log.GetStore().GetDiskWait, MinCachedRecords: config.MinCachedRecords,
		DuplicateMode: config.DuplicateMode, DuplicatesIgnoreRawBytes: config.DuplicatesIgnoreRawBytes,
	})
	queries.Register(config.Mux)
	recordIDs := dedup.NewIndex(dedup.Config{
		Self: storage.Self, Transport: storage.Transport, Catalog: storage.Catalog, Store: log.GetStore(),
		Cores: cores, Memory: config.Memory, Tuning: config.DedupTuning,
	}, config.Mux)
	w := &Worker{
		name: storage.Self.Name, catalog: storage.Catalog, log: log, queries: queries, memory: config.Memory, cores: cores, recordIDs: recordIDs,
		exports: exporter.New(storage.Transport, storage.Catalog.GetLeaderClient(), config.Memory),
	}
	InsertProcedure.Handle(config.Mux, w.serveInsertion)
	return w, nil
}

// GetCatalog returns the worker's client of the catalog.
func (w *Worker) GetCatalog() *catalog.Client { return w.catalog }

// GetExporter returns what runs the exports that clients send to the worker.
func (w *Worker) GetExporter() *exporter.Exporter { return w.exports }

// GetStoreStats summarizes the worker's data.
func (w *Worker) GetStoreStats() store.Stats { return w.log.GetStore().GetStats() }

// Close stops the worker. Stop the transport first, so that callers see an unreachable node and try another.
func (w *Worker) Close() {
	w.queries.Close()
	w.log.Close()
}
