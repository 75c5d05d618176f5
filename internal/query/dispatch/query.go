package dispatch

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	firstRetryDelay, maxRetryDelay = 10 * time.Millisecond, time.Second
	// A query that finds a node's memory in use is tried maxOverloadedTries times before the client has to.
	maxOverloadedTries = 3
)

// query is the state of one Request over its tries.
type query struct {
	*Dispatcher
	request Request
	// index belongs to request.Manifest.
	index manifestIndex
	// getReplicaSets groups the extents of index that the query reads. A healthy cluster never calls it.
	getReplicaSets func() []*replicaSet
	meter          rpc.Meter
	stats          Stats
	calls          panics.WaitGroup
	traffic        workerTraffic
	// planHash selects the driver, so that a repeated query reaches
	// the one that has its partial results, and different queries spread.
	planHash uint64
	// driverCount is the number of workers among which planHash chooses.
	driverCount int
	// cost is set once the query is admitted.
	cost   queryCost
	outage outage
	misses missHistory
	// sharedEvidence has outage and misses after the latest try, for the queries that wait for this one's answer.
	sharedEvidence atomic.Pointer[outageEvidence]
	// hasCutOffDriver states that a driver has found most of a sample of the workers silent, which a busy one does not.
	hasCutOffDriver atomic.Bool
	// isQueued states that the query has done nothing but wait for a slot.
	isQueued        bool
	overloadedCount int
}

func (r *Request) usesCache() bool { return !r.NoCache && !r.IsExportPage && r.Method == "" }

// computePlanHash omits the window of a query that uses the cache, and its steps, which may repeat the window.
func (r *Request) computePlanHash() uint64 {
	hashed := *r.Query
	if r.usesCache() && r.TimeColumn != 0 && hashed.Window != nil {
		hashed.Filter = &plan.Predicate{Operator: plan.And, Children: plan.SeparateWindow(hashed.Filter, r.TimeColumn).Others}
		hashed.Window, hashed.Steps = nil, nil
	}
	return xxh3.Hash(wire.Marshal(&hashed))
}

// newCacheOptions returns nil if the query uses no cached results.
func (q *query) newCacheOptions() *driver.CacheOptions {
	if !q.request.usesCache() {
		return nil
	}
	return &driver.CacheOptions{
		TimeColumn: q.request.TimeColumn, Partition: q.request.CachePartition, Seed: uint32(q.planHash >> 32), Shape: uint8(q.cost.shape),
	}
}

func newQuery(dispatcher *Dispatcher, request Request) *query {
	q := &query{Dispatcher: dispatcher, request: request, planHash: request.computePlanHash()}
	q.driverCount = dispatcher.queryRate.countDrivers()
	q.traffic.account = collective.NewAccount(dispatcher.firstAccount + dispatcher.queryCount.Add(1))
	q.setManifest(request.Manifest)
	for _, block := range q.index {
		q.stats.RawBytes += block.rawBytes
		q.stats.SnapshotRecords += block.recordCount
	}
	return q
}

func (q *query) setManifest(manifest *snapshot.Manifest) {
	table := q.request.Query.Table
	index := newManifestIndex(manifest.Extents, *cmp.Or(q.indexes.Find(table), new(manifestIndex)))
	q.indexes.Put(table, &index)
	q.request.Manifest, q.index = manifest, index
	q.getReplicaSets = sync.OnceValue(func() []*replicaSet {
		return groupByReplicas(index.filterExtents(q.request.Query.Window, func(*snapshot.Extent) bool { return true }))
	})
}

// runTries returns the first reply that is an answer. Between tries the query holds no slot, so an outage blocks no other query.
func (q *query) runTries(ctx context.Context, ticket *admissionTicket) (*driver.Reply, error) {
	for retryDelay := firstRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		isAdmitted, err := q.waitForSlot(ctx, ticket)
		startTime := time.Now()
		if isAdmitted {
			q.request.reportState(Running)
			var reply *driver.Reply
			tryContext := ticket.newTryContext(ctx)
			reply, err = q.runTry(memory.WithReservation(tryContext, q.request.ResultMemory))
			if ticket.finish(measureLoad(reply)); reply != nil {
				return reply, nil
			}
			if errors.Is(err, context.Canceled) && errors.Is(context.Cause(tryContext), errEvicted) {
				q.request.reportState(Queued)
				continue
			}
		}
		q.sharedEvidence.Store(&outageEvidence{q.outage, q.misses})
		delay := retryDelay
		if errcode.Get(err) == errcode.Overloaded && q.overloadedCount+1 < maxOverloadedTries {
			// The queries that held the memory need about as long as this one did, so that time bounds the delay.
			// Jitter keeps two retries from colliding again.
			q.overloadedCount++
			delay += rand.N(min(time.Since(startTime), maxRetryDelay) + retryDelay)
		} else if err != nil {
			return nil, err
		}
		if q.misses.count > 0 && q.misses.lastReply.Total.HasTimedOut {
			// Only the margin for the driver's reply is left, in which another try would find every extent late.
			<-ctx.Done()
			return nil, ctx.Err()
		}
		q.request.reportState(Queued)
		if q.misses.count != 1 || q.outage.driverErr != nil { // After the first miss, another driver may answer.
			if err := q.checkIsolation(ctx); err != nil {
				return nil, err
			}
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		q.maybeRefreshManifest(ctx)
		if err := q.waitForConfirmations(ctx); err != nil {
			return nil, err
		}
	}
}

// waitForSlot returns true when the query may run, and false if a survey finds that it would miss data.
func (q *query) waitForSlot(ctx context.Context, ticket *admissionTicket) (bool, error) {
	if q.misses.count > 0 || q.mayHaveOutage() {
		observer, startTime := q.chooseObserver(), time.Now()
		if found := q.findOutage(ctx, observer); len(found.unavailable) > 0 {
			q.recordMissing(observer, &driver.Reply{Missing: listExtents(found.unavailable)}, time.Since(startTime))
			return false, nil
		} else if ctx.Err() != nil {
			return false, ctx.Err()
		}
	}
	arrivalTime := time.Now()
	if err := ticket.waitForStart(ctx); err != nil {
		q.isQueued = q.misses.count == 0
		return false, err
	}
	// An outage may have begun while the query was in the queue.
	if time.Since(arrivalTime) > firstRetryDelay && len(q.assessMisses(evidenceLifetime).unavailable) > 0 {
		ticket.finish(unknownLoad)
		return false, nil
	}
	return true, nil
}

func (q *query) maybeRefreshManifest(ctx context.Context) {
	if q.request.RefreshManifest == nil {
		return
	}
	// Without the catalog, the known replicas are still worth another try.
	if manifest, err := q.request.RefreshManifest(ctx); err == nil {
		q.setManifest(q.request.Manifest.CopyWithReplicas(manifest))
	}
}

func (q *query) recordCost(reply *driver.Reply) {
	q.stats.MaxNodeBytes = max(q.stats.MaxNodeBytes, reply.Total.MaxNodeBytes)
	q.stats.DiskBytes += reply.Total.DiskBytes
	q.stats.RoundCount += reply.RoundCount
	q.stats.Rounds, q.stats.Profile, q.stats.Cached = reply.Rounds, reply.Profile, reply.IsCached
}

func (q *query) collectStats(ctx context.Context) Stats {
	workerBytes := q.finishCounting(ctx)
	q.stats.CoordinatorBytes = q.meter.GetTotalBytes()
	q.stats.NetworkBytes = q.stats.CoordinatorBytes + workerBytes
	q.stats.MaxNodeBytes = max(q.stats.MaxNodeBytes, q.stats.CoordinatorBytes)
	return q.stats
}
