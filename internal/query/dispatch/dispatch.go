// Package dispatch is a coordinator's side of a query: it admits the query, hands
// it to a driver, replaces a driver that fails, and waits for missing data.
package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Config configures a Dispatcher.
type Config struct {
	Transport rpc.Transport
	GetRoster func() *snapshot.Roster
}

// Dispatcher runs queries. It is safe for concurrent use.
type Dispatcher struct {
	config    Config
	admission *admission
	drivers   *driverTable
	suspects  suspectList
	// indexes holds the latest index of each table.
	indexes *lru.Cache[schema.TableID, manifestIndex]
}

// New returns a Dispatcher.
func New(config Config) *Dispatcher {
	return &Dispatcher{
		config:    config,
		admission: newAdmission(),
		drivers:   newDriverTable(),
		indexes:   lru.New[schema.TableID, manifestIndex](maxKnownTables),
	}
}

// Request is a query on a snapshot.
type Request struct {
	Query    *plan.Query
	Manifest *snapshot.Manifest
	// RefreshManifest, if set, returns the same snapshot with the current replicas. Only those
	// are used: the result lacks the extents that have expired since, which the query must still read.
	RefreshManifest func(context.Context) (*snapshot.Manifest, error)
	// NoCache ignores what earlier queries have left on the driver.
	NoCache bool
	// Method is a driver.Method.
	Method string
}

// Result is an exact answer.
type Result struct {
	Rows  [][]value.Value
	Stats Stats
}

// Stats describes a query's cost, over all its attempts.
type Stats struct {
	NetworkBytes, CoordinatorBytes, MaxNodeBytes uint64
	RawBytes, SnapshotRecords                    uint64
	Cached                                       bool
	// Rounds details at most the first 80 of RoundCount rounds.
	RoundCount int
	Rounds     []driver.RoundStats
}

// Run returns the answer. While data is missing it tries again until the deadline
// of ctx, and then fails with errcode.ShardUnavailable.
func (d *Dispatcher) Run(ctx context.Context, request Request) (*Result, error) {
	methods := []driver.Method{driver.MethodShuffle, driver.MethodTPUT, driver.MethodBisection}
	if request.Method != "" && !slices.Contains(methods, driver.Method(request.Method)) {
		return nil, errcode.New(errcode.InvalidInput, "method %q is not one of %q", request.Method, methods)
	}
	if len(request.Manifest.Extents) == 0 {
		return answerEmptyTable(request.Query)
	}
	dequeue, err := d.admission.enqueue()
	if err != nil {
		return nil, err
	}
	defer dequeue()
	q := newQuery(d, request)
	ctx = rpc.WithMeter(ctx, &q.meter)
	const firstRetryDelay, maxRetryDelay = 10 * time.Millisecond, time.Second
	for retryDelay := firstRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		reply, err := q.runAdmitted(ctx)
		if reply != nil || err != nil {
			return q.finish(ctx, reply, err)
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return q.finish(ctx, nil, err)
		}
		if request.RefreshManifest != nil {
			// Without the catalog, the known replicas are still worth another try.
			if manifest, err := request.RefreshManifest(ctx); err == nil {
				q.setManifest(q.request.Manifest.CopyWithReplicas(manifest))
			}
		}
	}
}

// answerEmptyTable needs no driver, so it also answers before any worker has joined.
func answerEmptyTable(query *plan.Query) (*Result, error) {
	var groupRows [][]value.Value
	if len(query.GroupBy) == 0 {
		row := make([]value.Value, len(query.Aggregates))
		for index, aggregate := range query.Aggregates {
			if aggregate.Function == plan.Count {
				row[index] = value.NewInt(0)
			}
		}
		groupRows = append(groupRows, row)
	}
	rows, err := postprocess.Apply(query, groupRows)
	if err != nil {
		return nil, err
	}
	return &Result{Rows: rows}, nil
}
