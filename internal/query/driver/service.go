// Package driver runs a plan as rounds on the workers. Every worker can drive a
// query, and every worker serves the rounds of other drivers.
//
// A grouped query that lacks memory continues in smaller pieces:
//
//   - For a slice of a keyed exchange: with narrower slices.
//   - For a search for leaders or for a mode: with an exchange of all its keys.
//   - For the groups that share a hash: with a hash of all keys. The driver then merges the outer GROUP BY, or the leading rows of a
//     bounded row_number, rank or dense_rank.
//   - For the values of one group: with searches for the large groups, and an exchange of the others.
//   - For the groups of an outer GROUP BY that the driver merges: with an exchange for each of up to 1,024 slices of their hashes.
//   - For the driver's histogram: with further exchanges, usually one for a percentile, and up to 64 for a mode or a distinct count.
package driver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// Config configures a Service.
type Config struct {
	Self      rpc.Peer
	Transport rpc.Transport
	Store     operation.Store
	// CheckGeneration, if set, refuses the Request.Generation of a replaced coordinator.
	CheckGeneration func(uint64) error
	// IsDiskStalled, if set, makes the worker count as silent while it returns true.
	// GetDiskWait, if set, returns for how long the oldest pending call has been waiting for the disk.
	IsDiskStalled func() bool
	GetDiskWait   func() time.Duration
	// DayFiles, DayObserver and Scratch may be nil.
	DayFiles    operation.DayFileStore
	DayObserver dayscan.Observer
	Scratch     scan.ScratchStore
	// Hasher must be the same on every worker.
	Hasher keyhash.Hasher
	// Parallelism is the number of threads that one scan may use.
	Parallelism int
	// Seed must differ between runs of the same worker.
	Seed uint64
	// RouteCosts has a default if it is zero.
	RouteCosts RouteCosts
	// SizeShift divides the sizes at which a query changes its strategy by 2^SizeShift. It cannot
	// change an answer. The simulation sets it, so that thousands of records take the paths of millions.
	SizeShift uint
	// MinCachedRecords is the least size of a query that uses cached results. Zero is the default.
	MinCachedRecords int
	// DuplicateMode applies to the queries that the worker drives.
	DuplicateMode collective.DuplicateMode
	// DuplicatesIgnoreRawBytes lets the small tables of tests have duplicate tasks, which may exceed 1% of their raw size.
	DuplicatesIgnoreRawBytes bool
	// Memory and Cores are the worker's. Nil is unlimited.
	Memory *memory.Budget
	Cores  *cpu.Scheduler
}

const maxCachedSweeps = 8

// Service is the query role of a worker.
type Service struct {
	config   Config
	node     *collective.Node
	executor *operation.Executor
	results  *resultCache
	views    viewCache
	sweeps   *lru.Cache[string, priorSweep]
	exchange *exchangeLock
	// overlappingExchange admits one more exchange, of a search that has halved its slices for that.
	overlappingExchange *exchangeLock
	// exchangeWaits is the calls that wait for exchange.
	exchangeWaits exchangeWaits
	// load counts the running queries, with exchangeLoad more for each exchange, and copyLoad for each copy.
	load atomic.Int32
}

const maxLightLoad, exchangeLoad, copyLoad = 2, 2, 3

// NewService returns a service that serves calls once it is registered.
func NewService(config Config) *Service {
	config.RouteCosts = cmp.Or(config.RouteCosts, defaultRouteCosts)
	config.MinCachedRecords = cmp.Or(config.MinCachedRecords, defaultMinCachedRecords)
	local := &operation.Executor{
		Store: config.Store, Spiller: scan.NewSpiller(config.Scratch), Hasher: config.Hasher, Parallelism: config.Parallelism,
		DayFiles: config.DayFiles, DayObserver: config.DayObserver, SizeShift: config.SizeShift,
	}
	s := &Service{config: config, sweeps: lru.New[string, priorSweep](maxCachedSweeps), exchange: newExchangeLock(), overlappingExchange: newExchangeLock()}
	s.executor, s.results = local, newResultCache(config.Memory)
	s.views.maxBytes = config.Memory.GetTotalBytes() / viewMemoryDivisor
	s.node = collective.NewNode(collective.Config{
		Self: config.Self, Transport: config.Transport, DecodeOperation: local.Decode, Seed: config.Seed,
		Memory: config.Memory, Cores: config.Cores, IsLoaded: func() bool { return s.load.Load() > maxLightLoad }, IsDiskStalled: config.IsDiskStalled,
		GetDiskWait: config.GetDiskWait, DuplicateMode: config.DuplicateMode,
	})
	return s
}

// Register adds the service's handlers to mux.
func (s *Service) Register(mux *rpc.Mux) {
	s.node.Register(mux)
	Run.Handle(mux, s.run)
	PingPeers.Handle(mux, s.servePingPeers)
	MeasureSpeed.Handle(mux, serveMeasureSpeed)
	Copy.Handle(mux, s.serveCopy)
	s.node.GetLedger().Handle(mux, FetchExtents.Method, FetchExtents.NewHandler(s.serveExtents))
	WaitForExchange.Handle(mux, s.serveWaitForExchange)
	FetchSample.Handle(mux, func(context.Context, *struct{}) (*[]byte, error) { return new(make([]byte, liveness.SampleBytes)), nil })
}

// Close releases the segments that queries have cached.
func (s *Service) Close() { s.node.Close() }

func (s *Service) run(ctx context.Context, request *Request) (*Reply, error) {
	if check := s.config.CheckGeneration; check != nil {
		if err := check(request.Generation); err != nil {
			return nil, err
		}
	}
	arrivalTime := time.Now()
	s.load.Add(1)
	defer s.load.Add(-1)
	var deadline time.Time
	if request.Timeout > 0 {
		deadline = time.Now().Add(request.Timeout)
	}
	directory := s.node.FindDirectory(request.DirectoryDigest)
	if len(request.Peers) > 0 {
		directory = collective.NewDirectory(request.Peers, request.Zones...)
		s.node.PutDirectory(directory)
	}
	current, err := s.views.resolveView(request.Owner, request.View)
	if current == nil || directory == nil || request.Query == nil {
		return &Reply{CacheMisses: CacheMisses{View: current == nil, Directory: directory == nil}}, err
	}

	ctx, releaseAttachments := s.node.AcquireAttachments(ctx, request.Attachments)
	defer releaseAttachments()
	if ctx == nil {
		return &Reply{CacheMisses: CacheMisses{Attachments: true}}, nil
	}
	defer s.exchangeWaits.cancelWait(request.Account) // The returns above are followed by another request.
	ctx = collective.WithOrigin(ctx, collective.Origin{Account: request.Account})
	root := s.node.StartQuery(directory, collective.Health{
		Avoided: request.Avoided, Down: request.Down, IsBackground: request.WarmupTurn > 0, IsProfiled: request.IsProfiled,
		IsDominant: request.IsDominant, Concurrency: request.Concurrency,
	}, deadline)
	defer root.Close()
	e := &execution{service: s, request: request, directory: directory, root: root, arrivalTime: arrivalTime, extents: current.selectRequestedExtents(request)}
	if lost := listLostExtents(e.extents); len(lost) > 0 {
		return &Reply{Missing: lost}, nil
	}
	partMemory := root.NewReservation("the query's list of extents on worker " + s.config.Self.Name)
	defer partMemory.Release()
	if request.IsExportPage {
		partMemory.MarkProducer()
	}
	if err := partMemory.Grow(ctx, int64(len(e.extents))*selectedExtentBytes+int64(attachment.CountBytes(request.Attachments))); err != nil {
		return nil, err
	}
	readers := planReaders(e.extents, len(directory.Peers), request.NewestDay, slices.Concat(request.Down, request.Slow))
	if request.WarmupTurn > 0 {
		e.extents = slices.DeleteFunc(readers.listStandbyExtents(request.WarmupTurn), func(extent *extentView) bool {
			_, isListed := slices.BinarySearch(request.WarmupWorkers, extent.replicas[0])
			return !isListed && len(request.WarmupWorkers) > 0
		})
		e.whole = newDataset(listParts(e.extents))
		_, err := e.computeReply(ctx)
		return new(Reply), err
	}
	e.whole = newDataset(readers.listParts())
	e.enableCache(current)
	return e.computeReply(ctx)
}

func (e *execution) computeReply(ctx context.Context) (*Reply, error) {
	reservation := e.root.NewReservation("the query's result on worker " + e.service.config.Self.Name)
	defer reservation.Release()
	ctx = memory.WithReservation(ctx, reservation)
	rows, steps, err := e.computeRows(ctx)
	reply := &e.mu.reply
	if reply.Total.HasLostReports {
		reply.Callers = e.root.ListCallers()
	}
	if missing, ok := errors.AsType[*collective.MissingError](err); ok {
		reply.Missing = missing.Extents
		return reply, nil
	}
	if err == nil {
		reply.Rows, err = postprocess.ApplyToSourceRows(ctx, steps, rows)
	}
	if err == nil && e.request.IsExportPage && len(reply.Rows) > 0 { // The export divides a page that is too large.
		err = postprocess.CheckPageSize(len(reply.Rows), len(reply.Rows[0]))
	}
	if err == nil {
		err = e.reserveResult(ctx, reply.Rows)
	}
	if e.request.IsProfiled {
		reply.Profile.Elapsed = time.Since(e.arrivalTime)
	}
	return reply, err
}

// reserveResult grows the reservation of ctx to at least the memory of rows. What computing them has reserved
// counts toward that, because it is either referenced by rows or no longer in use.
func (e *execution) reserveResult(ctx context.Context, rows [][]value.Value) error {
	byteCount, maxBytes := EstimateReplyBytes(e.request.Query, rows), e.request.MaxResultBytes
	if maxBytes > 0 && byteCount > maxBytes {
		return errcode.New(errcode.TooLarge, "the result of %d rows needs %s of memory, but the coordinator's --memory allows %s for one query",
			len(rows), memory.Size(byteCount).Describe(), memory.Size(maxBytes).Describe())
	}
	reservation := memory.GetReservation(ctx)
	return reservation.Grow(ctx, max(0, byteCount-reservation.GetBytes()))
}
