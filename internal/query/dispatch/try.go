package dispatch

import (
	"context"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// maxDriversPerTry bounds the drivers that run one query at once.
	maxDriversPerTry = 3
	// driverPingInterval is short because a stalled driver stalls every round, and its pings are only one per query.
	driverPingInterval = 15 * time.Millisecond
	// exchangeAllowance extends a ping's timeout once the driver has started an exchange,
	// which can saturate every worker, and which a second driver would run again.
	exchangeAllowance = 2 * time.Second
	// requestTimePerByte is how long pings may queue behind a request, on a coordinator's link of 4 Mbit/s or more.
	requestTimePerByte = 2 * time.Microsecond
)

// attempt is one driver's run of the query.
type attempt struct {
	worker snapshot.WorkerID
	// state is also liveness.Failed after the call has returned an error.
	state    liveness.State
	hasEnded bool
	// err says why state is not liveness.Responsive.
	err error
}

// attemptEvent is the end of an attempt's call, or else a change of its driver's state.
type attemptEvent struct {
	attempt  *attempt
	hasEnded bool
	reply    *driver.Reply
	err      error
	state    liveness.State
}

// runTry runs the query on a driver, and on another one if that fails or stalls.
// It returns neither a reply nor an error if a later try may succeed.
func (q *query) runTry(ctx context.Context) (*driver.Reply, error) {
	defer q.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan attemptEvent)
	attempts := q.maybeStartAttempt(ctx, nil, events)
	if len(attempts) == 0 {
		q.recordOutage(nil, errcode.New(errcode.ShardUnavailable, "no worker has joined the cluster"))
	}
	for getBestState(attempts) != liveness.Failed {
		var event attemptEvent
		select {
		case event = <-events:
		case <-ctx.Done():
			if getBestState(attempts) >= liveness.Silent {
				q.recordOutage(nil, attempts[0].err)
			}
			return nil, ctx.Err()
		}
		if event.reply != nil || collective.IsPermanent(event.err) {
			return event.reply, event.err
		}
		if current := event.attempt; !current.hasEnded && ctx.Err() == nil {
			current.state, current.hasEnded, current.err = event.state, event.hasEnded, event.err
			attempts = q.maybeReplaceDriver(ctx, attempts, current, events)
		}
	}
	return nil, nil
}

// maybeReplaceDriver responds to a change of the state of changed.
func (q *query) maybeReplaceDriver(ctx context.Context, attempts []*attempt, changed *attempt, events chan<- attemptEvent) []*attempt {
	if changed.state == liveness.Responsive {
		return attempts
	}
	q.suspects.add([]snapshot.WorkerID{changed.worker}, driverAvoidance)
	// Each driver repeats every task, so only a failure justifies a third that runs at the same time.
	liveCount := 0
	for _, other := range attempts {
		if other.state != liveness.Failed {
			liveCount++
		}
	}
	if best := getBestState(attempts); best != liveness.Responsive && liveCount <= 1 {
		attempts = q.maybeStartAttempt(ctx, attempts, events)
	}
	if getBestState(attempts) == liveness.Failed {
		q.recordOutage(nil, changed.err)
	}
	return attempts
}

func getBestState(attempts []*attempt) liveness.State {
	best := liveness.Failed
	for _, running := range attempts {
		best = min(best, running.state)
	}
	return best
}

// maybeStartAttempt starts the query on a worker that has no attempt yet, if one is allowed, and appends it.
func (q *query) maybeStartAttempt(ctx context.Context, attempts []*attempt, events chan<- attemptEvent) []*attempt {
	roster := q.config.GetRoster()
	if roster == nil || len(attempts) >= min(len(roster.Workers), maxDriversPerTry) {
		return attempts
	}
	var tried []snapshot.WorkerID
	for _, earlier := range attempts {
		tried = append(tried, earlier.worker)
	}
	avoided, excluded := q.suspects.listAvoided(roster, 0), q.suspects.listAvoided(roster, driverExclusion)
	next := &attempt{worker: chooseDriver(len(roster.Workers), excluded, tried, q.planHash)}
	peer := roster.Workers[next.worker].Peer
	watch := q.detector.NewWatch(peer, time.Now(), driverPingInterval)
	if len(roster.Workers) > 1 {
		watch.Control = roster.Workers[chooseDriver(len(roster.Workers), excluded, []snapshot.WorkerID{next.worker}, q.planHash)].Peer
	}
	call := &driverCall{
		Dispatcher: q.Dispatcher, worker: next.worker, index: q.index, tried: tried,
		request: driver.Request{
			Query: q.request.Query, Avoided: avoided, Down: listDownWorkers(roster), Method: driver.Method(q.request.Method), NoCache: q.request.NoCache,
			RecordBytes: q.stats.RawBytes / max(q.stats.SnapshotRecords, 1), MaxResultBytes: q.request.ResultMemory.GetMaxBytes(),
		},
		directory: q.drivers.getDirectory(roster), views: q.drivers.getViews(q.request.Query.Table),
		beforeSend: func(byteCount int) { watch.Suspend(time.Duration(byteCount) * requestTimePerByte) },
	}
	post := func(event attemptEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	watchContext, stopWatching := context.WithCancel(ctx)
	q.startCall(post, func() {
		reply, err := call.run(ctx)
		stopWatching()
		q.copiedBytes.Add(call.copiedBytes)
		post(attemptEvent{attempt: next, hasEnded: true, state: liveness.Failed, reply: reply, err: err})
	})
	q.startCall(post, func() { q.waitForExchange(watchContext, peer, watch) })
	q.startCall(post, func() {
		watch.Run(watchContext, func(state liveness.State) {
			post(attemptEvent{attempt: next, state: state, err: fmt.Errorf("driver %s is %s according to its pings", peer.Name, state)})
		})
	})
	return append(attempts, next)
}

// startCall runs call beside runTry, which fails if call panics.
func (q *query) startCall(post func(attemptEvent), call func()) {
	q.calls.Go(func() {
		if err := panics.RunTask(call); err != nil {
			post(attemptEvent{err: err})
		}
	})
}

// waitForExchange returns when the driver has started an exchange or failed, or ctx ends.
func (q *query) waitForExchange(ctx context.Context, peer rpc.Peer, watch *liveness.Watch) {
	if clock.Sleep(ctx, driverPingInterval) != nil {
		return
	}
	if _, err := driver.WaitForExchange.Call(ctx, q.config.Transport, peer, &struct{}{}); err == nil {
		watch.SetAllowance(exchangeAllowance)
	}
}
