package dispatch

import (
	"context"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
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
	// maxAttemptsPerTry also counts the drivers that are unreached, as all are if their zone is silent.
	maxAttemptsPerTry = 2 * minDriverCount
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
	// isUnreached states that the driver is silent and has answered no ping, so it has probably not started the query.
	isUnreached bool
	// err says why state is not liveness.Responsive.
	err error
}

// attemptEvent is the end of an attempt's call, or else a change of its driver's state.
type attemptEvent struct {
	attempt     *attempt
	hasEnded    bool
	reply       *driver.Reply
	err         error
	state       liveness.State
	isUnreached bool
}

// runTry runs the query on a driver, and on another one if that fails or stalls.
// It returns neither an answer nor an error if a later try may succeed.
func (q *query) runTry(ctx context.Context) (*driver.Reply, error) {
	defer q.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, events := time.Now(), make(chan attemptEvent)
	attempts := q.maybeStartAttempt(ctx, nil, events)
	if len(attempts) == 0 {
		q.recordDriverFailure(errcode.New(errcode.ShardUnavailable, "no worker has joined the cluster"))
	}
	for getBestState(attempts) != liveness.Failed {
		var event attemptEvent
		select {
		case event = <-events:
		case <-ctx.Done():
			if getBestState(attempts) >= liveness.Silent {
				q.recordDriverFailure(attempts[len(attempts)-1].err)
			}
			return nil, ctx.Err()
		}
		switch current := event.attempt; {
		case collective.IsPermanent(event.err):
			return nil, event.err
		case event.reply != nil:
			if q.recordCost(event.reply); len(event.reply.Missing) == 0 {
				q.recordSuspects(current.worker, event.reply)
				return event.reply, nil
			}
			q.recordMissing(current.worker, event.reply, time.Since(startTime))
			// Another driver that is already running may reach the data.
			if current.state, current.hasEnded = liveness.Failed, true; getBestState(attempts) != liveness.Responsive {
				return nil, nil
			}
		case !current.hasEnded && ctx.Err() == nil:
			current.state, current.hasEnded, current.err, current.isUnreached = event.state, event.hasEnded, event.err, event.isUnreached
			attempts = q.maybeReplaceDriver(ctx, attempts, current, events)
			if getBestState(attempts) == liveness.Failed && errcode.Get(event.err) == errcode.CatalogUnavailable {
				return nil, event.err // A recovery has replaced Request.Generation, so no later try can succeed.
			}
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
	// Each driver repeats every task, so a third starts only if one of the others is not running the query.
	liveCount := 0
	for _, other := range attempts {
		if other.state != liveness.Failed && !other.isUnreached {
			liveCount++
		}
	}
	if best := getBestState(attempts); best != liveness.Responsive && liveCount <= 1 {
		attempts = q.maybeStartAttempt(ctx, attempts, events)
	}
	if getBestState(attempts) == liveness.Failed {
		q.recordDriverFailure(changed.err)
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
	roster := q.getRoster()
	var tried []snapshot.WorkerID
	reachedCount := 0
	for _, earlier := range attempts {
		if tried = append(tried, earlier.worker); !earlier.isUnreached {
			reachedCount++
		}
	}
	if roster == nil || len(attempts) >= min(len(roster.Workers), maxAttemptsPerTry) || reachedCount >= maxDriversPerTry {
		return attempts
	}
	next := &attempt{worker: q.chooseDriver(roster, tried)}
	peer := roster.Workers[next.worker].Peer
	watch := q.detector.NewWatch(peer, time.Now(), driverPingInterval)
	if len(roster.Workers) > 1 {
		watch.Control = roster.Workers[q.chooseDriver(roster, []snapshot.WorkerID{next.worker})].Peer
		watch.FetchSample = func(ctx context.Context) error {
			// The sample is no result, so it must not count against the limit on results.
			_, err := driver.FetchSample.Call(memory.WithReservation(ctx, nil), q.config.Transport, watch.Control, &struct{}{})
			return err
		}
	}
	call := q.newDriverCall(roster, next.worker, tried)
	call.beforeSend = func(byteCount int) { watch.Suspend(time.Duration(byteCount) * requestTimePerByte) }
	q.startAttempt(ctx, next, call, watch, events)
	return append(attempts, next)
}

// startAttempt runs call and the checks on its driver, which all send their outcomes to events.
func (q *query) startAttempt(ctx context.Context, next *attempt, call *driverCall, watch *liveness.Watch, events chan<- attemptEvent) {
	peer := call.directory.Peers[next.worker]
	post := func(event attemptEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	}
	callContext, endCall := context.WithCancel(ctx)
	q.startCall(post, func() {
		reply, err := call.run(callContext)
		endCall()
		q.traffic.recordCall(call.copiedBytes, reply)
		post(attemptEvent{attempt: next, hasEnded: true, state: liveness.Failed, reply: reply, err: err})
	})
	q.startCall(post, func() { q.waitForExchange(callContext, peer, watch) })
	q.startCall(post, func() {
		watch.Run(callContext, func(state liveness.State) {
			err := fmt.Errorf("driver %s is %s according to its pings", peer.Name, state)
			post(attemptEvent{attempt: next, state: state, err: err, isUnreached: state == liveness.Silent && !watch.HasAnswer()})
		})
	})
	q.startCall(post, func() {
		if event, isFound := q.monitorDriver(callContext, next); isFound {
			if post(event); event.reply != nil {
				endCall()
			}
		}
	})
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
	if _, err := driver.WaitForExchange.Call(ctx, q.config.Transport, peer, &q.traffic.account); err == nil {
		watch.SetAllowance(exchangeAllowance)
	}
}
