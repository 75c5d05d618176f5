package collective

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// gathered is the results of one successful attempt per child.
type gathered struct {
	partials [][]byte
	coverage coverage
	stats    Stats
}

// attempt is one try at a child.
type attempt struct {
	calls []call
	// replies holds the successful replies so far; the attempt wins when it has one per call.
	replies   []*reply
	hasFailed bool
}

// childState tracks a child. Once it is done, later replies to it are dropped,
// so that a retried task never counts twice.
type childState struct {
	child
	attempts []*attempt
	isDone   bool
	// missing is why the latest attempt failed.
	missing []snapshot.ExtentID
}

// outcome is the end of one call.
type outcome struct {
	child   *childState
	attempt *attempt
	call    *call
	reply   *reply
	err     error
	elapsed time.Duration
}

// gathering is the state of one parent's wait for its children.
type gathering struct {
	*parent
	gathered
	children  []childState
	doneCount int
	calls     sync.WaitGroup
	outcomes  chan outcome
	missing   []snapshot.ExtentID
}

// gather runs children side by side, with retries and hedges, until each has a
// result with the expected coverage. It returns a *MissingError if some child has
// no attempt left or the deadline passes. The stats are valid after an error too.
func (p *parent) gather(ctx context.Context, children []child) (gathered, error) {
	if len(children) == 0 {
		return gathered{}, nil
	}
	g := &gathering{parent: p, children: make([]childState, len(children)), outcomes: make(chan outcome, len(children))}
	defer g.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, childRole := time.Now(), roleLeaf
	for index, child := range children {
		g.children[index].child = child
		g.startAttempt(ctx, &g.children[index])
		childRole = max(childRole, g.children[index].attempts[0].calls[0].request.role)
	}
	policy := newHedgePolicy(len(children), childRole, &p.envelope)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var wakeTime time.Time
	for hedgeCount := 0; g.doneCount < len(children); {
		if next := g.getWakeTime(startTime, policy, hedgeCount); next != wakeTime {
			wakeTime = next
			timer.Reset(time.Until(next))
		}
		select {
		case <-ctx.Done():
			return g.gathered, ctx.Err()
		case outcome := <-g.outcomes:
			if err := g.handleOutcome(ctx, outcome); err != nil {
				return g.gathered, err
			}
			if g.doneCount > 0 {
				policy.recordFinish(g.doneCount, time.Since(startTime))
			}
		case <-timer.C:
			g.handleTimer(ctx, wakeTime.Equal(p.deadline))
			hedgeCount++
		}
	}
	if len(g.missing) > 0 {
		return g.gathered, newMissingError(g.missing)
	}
	return g.gathered, nil
}

// getWakeTime returns the time of the next hedge, or the deadline if that comes first.
func (g *gathering) getWakeTime(startTime time.Time, policy hedgePolicy, hedgeCount int) time.Time {
	const never = 1000 * time.Hour
	wakeTime := startTime.Add(never)
	if hedgeCount < maxDelegateAttempts {
		wakeTime = startTime.Add(policy.getDelay(hedgeCount))
	}
	if !g.deadline.IsZero() && g.deadline.Before(wakeTime) {
		return g.deadline
	}
	return wakeTime
}

func (g *gathering) handleTimer(ctx context.Context, isDeadline bool) {
	for index := range g.children {
		switch child := &g.children[index]; {
		case child.isDone:
		case isDeadline:
			g.stats.HasTimedOut = true
			g.abandonChild(child)
		case len(child.attempts) < child.attemptCount:
			g.stats.HedgeCount++
			g.startAttempt(ctx, child)
		}
	}
}

func (g *gathering) startAttempt(ctx context.Context, child *childState) {
	next := &attempt{calls: child.listCalls(len(child.attempts))}
	child.attempts = append(child.attempts, next)
	g.startCalls(ctx, child, next, 0)
}

func (g *gathering) startCalls(ctx context.Context, child *childState, next *attempt, delay time.Duration) {
	for index := range next.calls {
		g.calls.Go(func() {
			if delay > 0 && clock.Sleep(ctx, delay) != nil {
				return
			}
			result := outcome{child: child, attempt: next, call: &next.calls[index]}
			startTime := time.Now()
			result.reply, result.err = g.send(ctx, *result.call)
			result.elapsed = time.Since(startTime)
			select {
			case g.outcomes <- result:
			case <-ctx.Done():
			}
		})
	}
}

// send makes one call, and checks that a complete reply covers exactly the call's tasks.
func (p *parent) send(ctx context.Context, next call) (*reply, error) {
	peer, err := p.directory.getPeer(next.worker)
	if err != nil {
		return nil, err
	}
	next.request.sender, next.request.isLocal = p.node.config.Self, peer == p.node.config.Self
	if !p.deadline.IsZero() {
		next.request.timeout = clock.GetCalleeTimeout(p.deadline)
	}
	lane := rpc.Interactive
	if next.request.pieceCount > 0 {
		lane = rpc.Bulk
	}
	encoded, err := p.node.config.Transport.Call(ctx, peer, lane, methodServe, next.request.encode())
	if err != nil {
		return nil, err
	}
	result, err := decodeReply(encoded)
	if err != nil {
		return nil, fmt.Errorf("reply from worker %s: %w", peer.Name, err)
	}
	expected := getCoverage(next.request.tasks, xxh3.Hash(next.request.operation))
	if len(result.missing) == 0 && result.coverage != expected {
		return nil, errcode.New(errcode.ShardUnavailable, "worker %s covered %+v, expected %+v", peer.Name, result.coverage, expected)
	}
	return result, nil
}

func (g *gathering) handleOutcome(ctx context.Context, result outcome) error {
	child, current := result.child, result.attempt
	if result.reply != nil {
		if result.call.request.role == roleLeaf {
			result.reply.stats.SlowestWorker, result.reply.stats.SlowestDuration = result.call.worker, result.elapsed
		}
		g.stats.Add(result.reply.stats)
	}
	switch {
	case child.isDone || current.hasFailed:
	case IsPermanent(result.err):
		return result.err
	case result.err != nil:
		if !errors.Is(result.err, context.Canceled) {
			g.addSuspect(result.call.worker)
			g.stats.FailedWorkers = computeUnion(g.stats.FailedWorkers, []snapshot.WorkerID{result.call.worker})
		}
		g.failAttempt(ctx, child, current, listExtents(result.call.request.tasks))
	case len(result.reply.missing) > 0:
		g.failAttempt(ctx, child, current, result.reply.missing)
	default:
		if current.replies = append(current.replies, result.reply); len(current.replies) == len(current.calls) {
			g.acceptAttempt(child, current)
		}
	}
	return nil
}

func (g *gathering) addSuspect(worker snapshot.WorkerID) {
	g.stats.Suspects = computeUnion(g.stats.Suspects, []snapshot.WorkerID{worker})
}

// repeatDelay is the interval at which a failed replica is asked again until another one answers.
const repeatDelay = time.Second

// failAttempt starts the child's next attempt, or abandons the child if all have failed.
func (g *gathering) failAttempt(ctx context.Context, child *childState, failed *attempt, missing []snapshot.ExtentID) {
	failed.hasFailed = true
	if child.missing == nil || len(missing) <= len(child.missing) {
		child.missing = missing
	}
	if len(child.attempts) < child.attemptCount {
		g.startAttempt(ctx, child)
	}
	if !slices.ContainsFunc(child.attempts, func(other *attempt) bool { return !other.hasFailed }) {
		g.abandonChild(child)
	} else if failed.calls[0].request.role == roleLeaf {
		// The repetition is not among child.attempts, so it does not delay abandoning the child.
		g.startCalls(ctx, child, &attempt{calls: failed.calls}, repeatDelay)
	}
}

func (g *gathering) abandonChild(child *childState) {
	if child.missing == nil {
		child.missing = listExtents(child.tasks)
	}
	g.missing = append(g.missing, child.missing...)
	child.isDone = true
	g.doneCount++
}

// acceptAttempt takes the results of winner, and of no other attempt at child.
func (g *gathering) acceptAttempt(child *childState, winner *attempt) {
	child.isDone = true
	g.doneCount++
	subtreeBytes := uint64(0)
	for _, result := range winner.replies {
		g.partials = append(g.partials, result.partial)
		g.coverage.add(result.coverage)
		subtreeBytes += result.stats.Bytes
	}
	isOvertaken := true
	for _, other := range child.attempts {
		isOvertaken = isOvertaken && other != winner
		if other == winner || other.hasFailed {
			continue
		}
		// An abandoned subtree cannot report its bytes, so it is charged as much as the winner's.
		g.stats.Bytes += subtreeBytes
		if isOvertaken && len(other.calls) == 1 {
			g.addSuspect(other.calls[0].worker)
		}
	}
}
