package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
)

// query is the state of one Request over its attempts.
type query struct {
	*Dispatcher
	request Request
	// index belongs to request.Manifest.
	index manifestIndex
	meter rpc.Meter
	stats Stats
	calls sync.WaitGroup
	// copiedBytes sums driverCall.copiedBytes.
	copiedBytes atomic.Uint64
	// planHash selects the driver, so that a repeated query reaches
	// the one that caches its bounds, and different queries spread.
	planHash uint64
	// missing and driverErr say why the latest attempts failed.
	missing   []snapshot.ExtentID
	driverErr error
	// hasProbed states that selectUnreachable has run.
	hasProbed bool
}

func newQuery(dispatcher *Dispatcher, request Request) *query {
	q := &query{Dispatcher: dispatcher, request: request, planHash: xxh3.Hash(wire.Marshal(request.Query))}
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
}

// attempt is one driver's run of the query.
type attempt struct {
	worker snapshot.WorkerID
	reply  *driver.Reply
	err    error
	// isStalled reports a missed ping. The attempt goes on, and reports again when it ends.
	isStalled bool
}

// maxDriversPerTry bounds the drivers that run one query at once.
const maxDriversPerTry = 3

// runAdmitted runs the query on a driver, and on another one if that fails or stalls.
// It returns neither a reply nor an error if a later try may succeed.
func (q *query) runAdmitted(ctx context.Context) (*driver.Reply, error) {
	release, err := q.admission.waitForStart(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	defer q.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan attempt, 2*maxDriversPerTry)
	tried := q.maybeStartAttempt(ctx, nil, events)
	if len(tried) == 0 {
		q.driverErr = errcode.New(errcode.ShardUnavailable, "no worker has joined the cluster")
	}
	for failedCount := 0; failedCount < len(tried); {
		event := <-events
		switch {
		case event.reply != nil:
			return q.readReply(ctx, event.reply), nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case collective.IsPermanent(event.err):
			return nil, event.err
		case !event.isStalled:
			failedCount++
		}
		q.suspects.add([]snapshot.WorkerID{event.worker}, driverAvoidance)
		q.driverErr = event.err
		tried = q.maybeStartAttempt(ctx, tried, events)
	}
	return nil, nil
}

// readReply records the cost of reply, and returns it if it is an answer.
func (q *query) readReply(ctx context.Context, reply *driver.Reply) *driver.Reply {
	q.suspects.add(reply.Total.Suspects, firstAvoidance)
	q.stats.NetworkBytes += reply.Total.Bytes
	q.stats.MaxNodeBytes = max(q.stats.MaxNodeBytes, reply.Total.MaxNodeBytes)
	q.stats.RoundCount += reply.RoundCount
	q.stats.Rounds, q.stats.Cached = reply.Rounds, reply.IsCached
	switch {
	case len(reply.Missing) == 0:
		return reply
	case !reply.Total.HasTimedOut:
		q.missing = reply.Missing
	case !q.hasProbed: // A later try leaves too little time for pings.
		q.missing, q.driverErr, q.hasProbed = q.selectUnreachable(ctx, reply.Missing, reply.Total.FailedWorkers), nil, true
	}
	return nil
}

// maybeStartAttempt starts the query on a worker that is not in tried, if one is allowed, and appends it.
func (q *query) maybeStartAttempt(ctx context.Context, tried []snapshot.WorkerID, events chan<- attempt) []snapshot.WorkerID {
	roster := q.config.GetRoster()
	if roster == nil || len(tried) >= min(len(roster.Workers), maxDriversPerTry) {
		return tried
	}
	avoided, excluded := q.suspects.listAvoided(roster, 0), q.suspects.listAvoided(roster, driverExclusion)
	worker := chooseDriver(len(roster.Workers), excluded, tried, q.planHash)
	request := driver.Request{
		Query: q.request.Query, Avoided: avoided, Method: driver.Method(q.request.Method), NoCache: q.request.NoCache,
		RecordBytes: q.stats.RawBytes / max(q.stats.SnapshotRecords, 1),
	}
	watch := &driverWatch{transport: q.config.Transport, driver: roster.Workers[worker].Peer, startTime: time.Now()}
	watch.control = watch.driver
	if len(roster.Workers) > 1 {
		watch.control = roster.Workers[chooseDriver(len(roster.Workers), excluded, []snapshot.WorkerID{worker}, q.planHash)].Peer
	}
	call := &driverCall{
		Dispatcher: q.Dispatcher, worker: worker, request: request, index: q.index, tried: tried,
		directory: q.drivers.getDirectory(roster), views: q.drivers.getViews(request.Query.Table), beforeSend: watch.allowForTransfer,
	}
	ctx, cancel := context.WithCancelCause(ctx)
	q.calls.Go(func() {
		defer cancel(nil)
		reply, err := call.run(ctx)
		q.copiedBytes.Add(call.copiedBytes)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		events <- attempt{worker: worker, reply: reply, err: err}
	})
	q.calls.Go(func() { watch.watchForExchange(ctx) })
	q.calls.Go(func() {
		if err := watch.waitUntilStalled(ctx); ctx.Err() == nil {
			events <- attempt{worker: worker, err: err, isStalled: true}
			cancel(watch.waitUntilFailed(ctx))
		}
	})
	return append(tried, worker)
}

// finish turns the last attempt into the caller's result.
func (q *query) finish(ctx context.Context, reply *driver.Reply, err error) (*Result, error) {
	switch isTimeout := errcode.Get(ctx.Err()) == errcode.Timeout; {
	case err == nil:
	case isTimeout && len(q.missing) > 0:
		return nil, errcode.New(errcode.ShardUnavailable, "no copy of %s answered before the timeout", q.formatShardNames(q.missing))
	case isTimeout && q.driverErr != nil:
		return nil, errcode.New(errcode.ShardUnavailable, "no worker could run the query on %s before the timeout: %w",
			q.formatShardNames(nil), q.driverErr)
	case isTimeout && errcode.Get(err) == errcode.Timeout:
		return nil, fmt.Errorf("query did not finish before its timeout: %w", err)
	default:
		return nil, err
	}
	q.stats.CoordinatorBytes = q.meter.Sent.Load() + q.meter.Received.Load()
	q.stats.NetworkBytes += q.stats.CoordinatorBytes + q.copiedBytes.Load()
	q.stats.MaxNodeBytes = max(q.stats.MaxNodeBytes, q.stats.CoordinatorBytes)
	return &Result{Rows: reply.Rows, Stats: q.stats}, nil
}

// formatShardNames lists the shards of the sorted extents, or all the manifest's shards if extents is nil.
func (q *query) formatShardNames(extents []snapshot.ExtentID) string {
	var names []string
	for _, extent := range q.request.Manifest.Extents {
		if _, isListed := slices.BinarySearch(extents, extent.ID); isListed || extents == nil {
			names = append(names, extent.Shard)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	const maxNameCount = 20
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	return "shards [" + strings.Join(names, ", ") + "]"
}
