package collective

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/stack"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// attempt is one try at a child.
type attempt struct {
	calls []call
	// replies holds the successful reply to each call, or nil. The attempt wins when it has all.
	replies   []*reply
	hasFailed bool
}

func newAttempt(calls []call) *attempt {
	return &attempt{calls: calls, replies: make([]*reply, len(calls))}
}

// listPendingWorkers returns the workers whose replies the attempt still needs.
func (a *attempt) listPendingWorkers() (workers []snapshot.WorkerID) {
	for index, received := range a.replies {
		if received == nil && !a.hasFailed {
			workers = append(workers, a.calls[index].worker)
		}
	}
	return workers
}

// childState tracks a child. Once it is done, later replies to it are dropped,
// so that a retried task never counts twice.
type childState struct {
	child
	attempts []*attempt
	isDone   bool
	// missing is the least that a failed attempt lacked.
	missing missingData
	// isReporting states that an outageReport is under way.
	isReporting bool
	// scratchErr is the error of a replica that has the data, but no space for the task.
	scratchErr error
	duplicate  duplicateState
}

func (c *childState) isLeaf() bool { return c.attempts[0].calls[0].request.role == roleLeaf }

// outcome is the end of one call.
type outcome struct {
	child     *childState
	attempt   *attempt
	callIndex int
	reply     *reply
	err       error
	elapsed   time.Duration
}

func (g *gathering) startAttempt(ctx context.Context, child *childState, isHedge bool) {
	g.startAttemptWithCalls(ctx, child, child.listNextCalls(), isHedge)
}

func (g *gathering) startAttemptWithCalls(ctx context.Context, child *childState, calls []call, isHedge bool) {
	next := newAttempt(calls)
	for index := range next.calls {
		next.calls[index].request.isHedged = isHedge || g.envelope.isHedged
	}
	child.attempts = append(child.attempts, next)
	g.startCalls(ctx, child, next, 0)
	if g.watched != nil {
		g.watchChild(ctx, child)
		g.replaceIfUnresponsive(ctx, child) // Its workers may be known to be silent already.
	}
}

func (g *gathering) startCalls(ctx context.Context, child *childState, next *attempt, delay time.Duration) {
	for index := range next.calls {
		if next.calls[index].request.role != roleLeaf {
			g.unreportedCount++
			g.delegates = append(g.delegates, next.calls[index].worker)
		}
		g.startGoroutine(ctx, func() {
			stack.GrowForCall()
			if delay > 0 && clock.Sleep(ctx, delay) != nil {
				return
			}
			result := outcome{child: child, attempt: next, callIndex: index}
			startTime := time.Now()
			result.reply, result.err = g.send(ctx, next.calls[index])
			result.elapsed = time.Since(startTime)
			if result.reply != nil && result.reply.stats.Profile != nil {
				result.reply.stats.Profile.rebase(&next.calls[index], startTime.Sub(g.arrivalTime), result.elapsed)
			}
			g.post(ctx, func() { g.handleOutcome(ctx, result) })
		})
	}
}

// send makes one call, and checks that a complete reply covers exactly the call's tasks.
func (p *parent) send(ctx context.Context, next call) (*reply, error) {
	peer, err := p.directory.getPeer(next.worker)
	if err != nil {
		return nil, err
	}
	request := &next.request
	request.recipient, request.sender, request.isLocal = next.worker, p.node.config.Self, peer == p.node.config.Self
	if !p.deadline.IsZero() {
		request.timeout = clock.GetCalleeTimeout(p.deadline)
	}
	lane := rpc.Interactive
	if request.pieceCount > 0 {
		lane = rpc.Bulk
	}
	if request.role == roleAggregator || request.role == roleColumn {
		request.listSource, request.list = p.self, p.session.lists.prepareToSend(request.list, next.worker)
	}
	encoded, err := p.node.ledger.Call(ctx, peer, lane, methodServe, request.encode())
	if err != nil {
		return nil, err
	}
	result, err := decodeReply(encoded)
	if err != nil {
		return nil, fmt.Errorf("reply from worker %s: %w", peer.Name, err)
	}
	if expected := request.list.coverage.applyOperation(request.operation); result.missing.isEmpty() && result.coverage != expected {
		return nil, errcode.New(errcode.ShardUnavailable, "worker %s covered %+v, expected %+v", peer.Name, result.coverage, expected)
	}
	return result, nil
}

func (g *gathering) handleOutcome(ctx context.Context, result outcome) {
	child, current := result.child, result.attempt
	call := &current.calls[result.callIndex]
	if result.reply != nil {
		if call.request.role == roleLeaf {
			result.reply.stats.SlowestWorker, result.reply.stats.SlowestDuration = call.worker, result.elapsed
		} else {
			g.unreportedCount--
		}
		g.stats.Add(result.reply.stats)
	}
	switch {
	case child.isDone || current.hasFailed:
	case call.request.isDuplicate && (result.err != nil || !result.reply.missing.isEmpty()):
		current.hasFailed = true
	case IsPermanent(result.err):
		g.err = result.err
	case result.err != nil:
		if !errors.Is(result.err, context.Canceled) {
			g.recordFailure(result)
		}
		if errcode.Get(result.err) == errcode.ScratchFull {
			child.scratchErr = result.err
		}
		g.failAttempt(ctx, child, current, call.request.list.describeAsMissing())
	case !result.reply.missing.isEmpty():
		g.failAttempt(ctx, child, current, result.reply.missing)
	default:
		if current.replies[result.callIndex] = result.reply; !slices.Contains(current.replies, nil) {
			g.acceptAttempt(child, current)
		}
	}
	g.maybeStopWatching(call.worker)
}

// recordFailure does not suspect a worker that lacks the data of a second copy, which it may still be
// fetching for a repair. Avoiding it would move its own task to a partner with a cold cache.
func (g *gathering) recordFailure(result outcome) {
	worker := result.attempt.calls[result.callIndex].worker
	g.stats.FailedWorkers = computeUnion(g.stats.FailedWorkers, []snapshot.WorkerID{worker})
	if result.attempt == result.child.attempts[0] || errcode.Get(result.err) != errcode.ShardUnavailable {
		g.addSuspect(worker)
	}
}

func (g *gathering) addSuspect(worker snapshot.WorkerID) {
	g.stats.Suspects = computeUnion(g.stats.Suspects, []snapshot.WorkerID{worker})
}

// repeatDelay is the interval at which a failed replica is asked again until another one answers.
const repeatDelay = time.Second

// failAttempt starts the child's next attempt, or abandons the child if all have failed.
func (g *gathering) failAttempt(ctx context.Context, child *childState, failed *attempt, missing missingData) {
	failed.hasFailed = true
	if child.missing.isEmpty() || missing.isAtMost(child.missing) {
		child.missing = missing
	}
	if len(child.attempts) < child.attemptCount {
		g.startAttempt(ctx, child, false)
	}
	switch {
	case !slices.ContainsFunc(child.attempts, func(other *attempt) bool { return !other.hasFailed }):
		if g.abandonChild(child); child.scratchErr != nil {
			g.err = errcode.New(errcode.Overloaded, "%w", child.scratchErr)
		}
	case failed.calls[0].request.role == roleLeaf:
		// The repetition is not among child.attempts, so it does not delay abandoning the child.
		g.startCalls(ctx, child, newAttempt(failed.calls), repeatDelay)
	case child.isLeaf():
		g.replaceIfUnresponsive(ctx, child) // The replicas may have failed while the forwarded attempt was running.
	}
}

func (g *gathering) abandonChild(child *childState) {
	if child.missing.isEmpty() {
		child.missing = child.list.describeAsMissing()
	}
	g.missing.add(child.missing)
	g.finishChild(child)
}

func (g *gathering) finishChild(child *childState) {
	child.isDone = true
	g.doneCount++
	if child.duplicate.cancel != nil {
		child.duplicate.cancel()
	}
	g.policy.recordFinish(g.doneCount, time.Since(g.startTime))
}

// acceptAttempt takes the results of winner, and of no other attempt at child.
func (g *gathering) acceptAttempt(child *childState, winner *attempt) {
	g.finishChild(child)
	if worker := winner.calls[0].worker; worker != g.self && g.envelope.pieceCount > 0 {
		g.winners = append(g.winners, worker)
	}
	for _, result := range winner.replies {
		g.partials = append(g.partials, result.partial)
		g.coverage.add(result.coverage)
		g.stats.Profile = mergeProfiles(g.stats.Profile, result.stats.Profile, winner != child.attempts[0])
	}
	if winner.calls[0].request.isDuplicate {
		g.node.lostDuplicates.recordWin(child.attempts[0].calls[0].worker)
		g.stats.OvertakenWorkers = computeUnion(g.stats.OvertakenWorkers, child.attempts[0].listPendingWorkers())
		return
	}
	isOvertaken := true
	for _, other := range child.attempts {
		isOvertaken = isOvertaken && other != winner
		if other == winner || other.hasFailed {
			continue
		}
		if isOvertaken && len(other.calls) == 1 {
			g.addSuspect(other.calls[0].worker)
		}
	}
}
