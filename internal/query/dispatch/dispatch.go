// Package dispatch is a coordinator's side of a query: it admits the query, hands
// it to a driver, replaces a driver that fails, and waits for missing data. It guarantees:
//
//  1. Every try reads the batches of the request's manifest, whichever driver runs it.
//  2. A result comes from one driver's complete run. Nothing of an abandoned run is used.
//  3. errcode.ShardUnavailable needs evidence of an outage. A query that is only slow gets errcode.Timeout.
package dispatch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// Config configures a Dispatcher.
type Config struct {
	Transport rpc.Transport
	GetRoster func() *snapshot.Roster
	// MinTransferEntries is the number of entries that justifies a transfer. Fewer travel with the query. Zero is the default.
	MinTransferEntries int
	// RelayProbe is set if the Dispatcher runs on a worker, whose links to the other workers can fail apart from the coordinators' links.
	RelayProbe func(context.Context, *RelayedProbe) (*driver.PingPeersReply, error)
}

// Dispatcher runs queries. It is safe for concurrent use.
type Dispatcher struct {
	config    Config
	admission *admission
	queryRate queryRate
	merged    mergeTable
	detector  *liveness.Detector
	drivers   *driverTable
	suspects  suspectList
	missTable missTable
	// surveying admits one survey at a time, since each may call every worker.
	surveying     *semaphore.Weighted
	zoneTable     *liveness.Table
	warmupSources warmupSources
	// zoneCheck is nil while no zone is silent.
	zoneCheck atomic.Pointer[zoneCheck]
	// The accounts of queries count up from firstAccount, which is random so that those of coordinators differ.
	firstAccount uint32
	queryCount   atomic.Uint32
	// indexes holds the latest index of each table.
	indexes *lru.Cache[schema.TableID, manifestIndex]
}

// New returns a Dispatcher.
func New(config Config) *Dispatcher {
	config.MinTransferEntries = cmp.Or(config.MinTransferEntries, defaultMinTransferEntries)
	return &Dispatcher{
		config:       config,
		admission:    newAdmission(),
		detector:     collective.NewDetector(config.Transport),
		drivers:      newDriverTable(),
		zoneTable:    collective.NewIdleTable(config.Transport),
		surveying:    semaphore.NewWeighted(1),
		indexes:      lru.New[schema.TableID, manifestIndex](maxKnownTables),
		firstAccount: rand.Uint32(),
	}
}

// Request is a query on a snapshot.
type Request struct {
	Query    *plan.Query
	Manifest *snapshot.Manifest
	// Generation is the generation of the catalog that Manifest comes from. It increases with each recovery of the catalog.
	Generation uint64
	// RefreshManifest, if set, returns the same snapshot with the current replicas. Only those
	// are used: the result lacks the extents that have expired since, which the query must still read.
	RefreshManifest func(context.Context) (*snapshot.Manifest, error)
	// NoCache ignores what earlier queries have left on the driver, and the answers of concurrent ones.
	NoCache bool
	// TimeColumn is the table's time column, or 0. CachePartition is empty, or names the users who share cached results with each other only.
	TimeColumn     schema.ColumnID
	CachePartition []byte
	// IsProfiled asks for Stats.Profile.
	IsProfiled bool
	// IsExportPage states that an export waits for the result, and meanwhile keeps its memory.
	IsExportPage bool
	// Method is a driver.Method.
	Method string
	// User identifies the client, so that users share the coordinator evenly.
	User string
	// ResultMemory, if set, grows by the replies of drivers and by the result.
	ResultMemory *memory.Reservation
	// OnState, if set, is called whenever the query begins to wait or to run.
	OnState func(State)
}

// State is the progress of a query.
type State string

// The states. A query is Queued until its first try, and between tries.
const (
	Queued  State = "queued"
	Running State = "running"
)

func (r *Request) reportState(state State) {
	if r.OnState != nil {
		r.OnState(state)
	}
}

// Result is an exact answer.
type Result struct {
	Rows  [][]value.Value
	Stats Stats
}

// Answer is a Result whose bytes are not yet counted.
type Answer struct {
	Rows [][]value.Value
	// query is nil if no driver was needed.
	query *query
}

// CollectStats returns the cost of the query, which takes seconds if workers are silent.
// Call it at most once, and soon: workers evict their ledgers. The byte counts are incomplete if ctx ends first.
func (a *Answer) CollectStats(ctx context.Context) Stats {
	if a.query == nil {
		return Stats{}
	}
	return a.query.collectStats(ctx)
}

// Stats describes a query's cost, over all its attempts.
type Stats struct {
	NetworkBytes, CoordinatorBytes, MaxNodeBytes uint64
	RawBytes, SnapshotRecords                    uint64
	// DiskBytes is what all workers have read from their disks.
	DiskBytes uint64
	Cached    bool
	// QueueTime is how long the query waited for admission. Elapsed includes it.
	QueueTime, Elapsed time.Duration
	// Rounds details at most the first 80 of RoundCount rounds.
	RoundCount int
	Rounds     []driver.RoundStats
	Profile    driver.Profile
}

// Add adds the cost of another plan of the same statement. MaxNodeBytes becomes an upper bound.
func (s *Stats) Add(other *Stats) {
	s.NetworkBytes += other.NetworkBytes
	s.CoordinatorBytes += other.CoordinatorBytes
	s.MaxNodeBytes += other.MaxNodeBytes
	s.DiskBytes += other.DiskBytes
	s.QueueTime += other.QueueTime
	s.Elapsed += other.Elapsed
	s.Profile.Append(&other.Profile)
	s.RoundCount += other.RoundCount
	s.RawBytes, s.SnapshotRecords = max(s.RawBytes, other.RawBytes), max(s.SnapshotRecords, other.SnapshotRecords)
	s.Cached, s.Rounds = s.Cached || other.Cached, append(s.Rounds, other.Rounds...)
}

// Run is FindAnswer followed by CollectStats, which may outlast the deadline of ctx.
func (d *Dispatcher) Run(ctx context.Context, request Request) (*Result, error) {
	answer, err := d.FindAnswer(ctx, request)
	if err != nil {
		return nil, err
	}
	return &Result{Rows: answer.Rows, Stats: answer.CollectStats(context.WithoutCancel(ctx))}, nil
}

// FindAnswer returns the answer. While data is missing it tries again until the deadline
// of ctx, and then fails with errcode.ShardUnavailable. On a worker that is cut off, it fails with errcode.Unreachable instead.
// An error that follows the admission comes with an Answer without rows, which has the cost of the failed query.
func (d *Dispatcher) FindAnswer(ctx context.Context, request Request) (*Answer, error) {
	methods := []driver.Method{driver.MethodShuffle, driver.MethodTPUT, driver.MethodBisection}
	if request.Method != "" && !slices.Contains(methods, driver.Method(request.Method)) {
		return nil, errcode.New(errcode.InvalidInput, "method %q is not one of %q", request.Method, methods)
	}
	if len(request.Manifest.Extents) == 0 {
		return answerEmptyTable(ctx, request.Query)
	}
	q := newQuery(d, request)
	if err := q.waitForConfirmations(ctx); err != nil {
		return nil, err
	}
	q.cost = estimateCost(request.Query, q.index.boundRecordCount(request.Query.Window))
	ticket, err := d.admission.enqueue(request.User, q.cost)
	if err != nil {
		return nil, err
	}
	defer ticket.close()
	request.reportState(Queued)
	startTime := time.Now()
	reply, err := q.runOrMerge(rpc.WithMeter(ctx, &q.meter), ticket)
	q.stats.QueueTime, q.stats.Elapsed = ticket.waitTime, time.Since(startTime)
	if errcode.Get(err) == errcode.Timeout {
		err = q.explainTimeout(ctx, err)
	}
	if err != nil {
		return &Answer{query: q}, err
	}
	d.offerWarmup(&q.request, time.Since(startTime)-ticket.waitTime, reply.IsCached)
	return &Answer{Rows: reply.Rows, query: q}, nil
}

// answerEmptyTable needs no driver, so it also answers before any worker has joined.
func answerEmptyTable(ctx context.Context, query *plan.Query) (*Answer, error) {
	var groupRows [][]value.Value
	if len(query.GroupBy) == 0 && query.Records == nil {
		row := make([]value.Value, len(query.Aggregates))
		for index, aggregate := range query.Aggregates {
			if aggregate.Function == plan.Count || aggregate.Function == plan.CountDistinct {
				row[index] = value.NewInt(0)
			}
		}
		groupRows = append(groupRows, row)
	}
	rows, err := postprocess.Apply(ctx, query, groupRows)
	if err != nil {
		return nil, err
	}
	return &Answer{Rows: rows}, nil
}
