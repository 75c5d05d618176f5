package collective

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// gathered is the results of one successful attempt per child.
type gathered struct {
	partials [][]byte
	coverage coverage
	stats    Stats
	// halfTime is when half of the children had finished.
	halfTime time.Duration
	// delegates lists the workers that were called in a role other than that of a leaf.
	delegates []snapshot.WorkerID
}

// gathering is the state of one parent's wait for its children. Only the goroutine of gather uses it.
type gathering struct {
	*parent
	gathered
	children  []childState
	doneCount int
	missing   missingData
	// unreportedCount counts the calls to other parents that have brought no reply.
	unreportedCount int
	// err ends the wait at once.
	err error

	startTime time.Time
	policy    hedgePolicy
	// overdueDelay is the time of the next check for overdue leaves, which repeats after overdueInterval.
	overdueDelay, overdueInterval time.Duration
	// lateCount is how often the running children have been found late.
	lateCount int
	// linkCheckAge is the time of the last call of replaceUnreachedChildren, from startTime.
	linkCheckAge time.Duration
	// winners lists the other workers whose replies have finished a child, the latest last. It is empty outside an exchange.
	winners []snapshot.WorkerID
	// watched is nil until the first pings are due.
	watched map[snapshot.WorkerID]*watchedWorker

	goroutines panics.WaitGroup
	// events carries what other goroutines have learned, as functions that update the state.
	events chan func()
}

// gather runs children side by side, with retries and hedges, until each has a
// result with the expected coverage. It returns a *MissingError if some child has
// no attempt left or the deadline passes. The stats are valid after an error too.
func (p *parent) gather(ctx context.Context, children []child) (gathered, error) {
	if len(children) == 0 {
		return gathered{}, nil
	}
	g := &gathering{parent: p, children: make([]childState, len(children)), events: make(chan func(), len(children)), startTime: time.Now()}
	defer g.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	childRole := roleLeaf
	for index, child := range children {
		g.children[index].child = child
		g.startAttempt(ctx, &g.children[index], false)
		childRole = max(childRole, g.children[index].attempts[0].calls[0].request.role)
	}
	g.policy = newHedgePolicy(len(children), childRole, &p.envelope)
	g.policy.slack += p.zoneRoundTrip
	g.startFirstDuplicates(ctx)
	g.overdueDelay = never
	if !p.deadline.IsZero() {
		g.overdueInterval = max(p.deadline.Sub(g.startTime)/overdueIntervalCount, minOverdueInterval)
		g.overdueDelay = firstOverdueInterval * g.overdueInterval
	}
	timer := time.NewTimer(never)
	defer timer.Stop()
	var wakeTime time.Time
	for g.doneCount < len(children) && g.err == nil {
		if next := g.getWakeTime(); next != wakeTime {
			wakeTime = next
			timer.Reset(time.Until(next))
		}
		select {
		case <-ctx.Done():
			g.err = ctx.Err()
		case handle := <-g.events:
			handle()
		case report := <-p.outageReports:
			g.handleOutageReport(report)
		case <-timer.C:
			g.handleTimer(ctx, wakeTime)
			wakeTime = time.Time{}
		}
	}
	if g.err == nil && !g.missing.isEmpty() {
		g.err = p.newMissingError(g.missing)
	}
	g.halfTime = g.policy.halfTime
	// Above the relays of an exchange, a worker would be late if it was for any column.
	if p.envelope.duplicateMode != NoDuplicates && g.err == nil && childRole <= roleAggregator {
		p.node.lateness.recordRound(g.children, &g.stats)
	}
	g.stats.HasLostReports = g.stats.HasLostReports || g.unreportedCount > 0
	if g.stats.Profile != nil {
		g.stats.Profile.elapsed = time.Since(p.arrivalTime)
	}
	return g.gathered, g.err
}

// startGoroutine runs task beside gather, which fails if task panics.
func (g *gathering) startGoroutine(ctx context.Context, task func()) {
	g.goroutines.Go(func() {
		if err := panics.RunTask(task); err != nil {
			g.post(ctx, func() { g.err = err })
		}
	})
}

// post passes an event to the goroutine of gather, unless that has returned.
func (g *gathering) post(ctx context.Context, handle func()) {
	select {
	case g.events <- handle:
	case <-ctx.Done():
	}
}

// getWakeTime returns the time of the next hedge or duplicate, of the next check for overdue leaves or blocked links, of the first pings or of the deadline, whichever comes first.
func (g *gathering) getWakeTime() time.Time {
	delay := min(g.policy.getDelay(g.lateCount), g.overdueDelay, g.getLinkCheckDelay(), g.getDuplicateDelay())
	if g.watched == nil {
		delay = min(delay, g.policy.pingInterval)
	}
	if wakeTime := g.startTime.Add(delay); g.deadline.IsZero() || wakeTime.Before(g.deadline) {
		return wakeTime
	}
	return g.deadline
}

func (g *gathering) handleTimer(ctx context.Context, wakeTime time.Time) {
	switch {
	case wakeTime.Equal(g.deadline):
		g.stats.HasTimedOut = true
		g.stats.SilentWorkers = computeUnion(g.stats.SilentWorkers, g.listSilentWorkers())
		g.forEachRunning(g.abandonChild)
	case g.watched == nil && wakeTime.Equal(g.startTime.Add(g.policy.pingInterval)):
		g.watched = map[snapshot.WorkerID]*watchedWorker{}
		g.forEachRunning(func(child *childState) { g.watchChild(ctx, child) })
	case wakeTime.Equal(g.startTime.Add(g.overdueDelay)):
		g.overdueDelay += g.overdueInterval
		g.hedgeOverdueLeaves(ctx)
	case wakeTime.Equal(g.startTime.Add(g.getLinkCheckDelay())):
		g.replaceUnreachedChildren(ctx)
	case wakeTime.Equal(g.startTime.Add(g.getDuplicateDelay())):
		g.duplicateLateChildren(ctx)
	default:
		g.lateCount++
		g.forEachRunning(func(child *childState) { g.maybeHedge(ctx, child, causeLateReply) })
	}
}

func (g *gathering) forEachRunning(visit func(*childState)) {
	for index := range g.children {
		if !g.children[index].isDone {
			visit(&g.children[index])
		}
	}
}

// maybeHedge starts the child's next attempt beside the running ones, if the query's budget allows that.
func (g *gathering) maybeHedge(ctx context.Context, child *childState, cause hedgeCause) {
	attemptCount := len(child.attempts)
	late := child.attempts[attemptCount-1].listPendingWorkers()
	if attemptCount >= child.attemptCount || len(late) == 0 || g.envelope.query.IsBackground || g.envelope.isHedged && !g.canHedgeBelowHedge(child) {
		return
	}
	// A worker that has taken over from an avoided one has up to twice the work, so it is a little late in every round.
	// A hedge would return those extents to the avoided worker, which is worth a try only after a longer delay.
	if cause == causeLateReply && g.lateCount == 1 && child.isLeaf() && slices.ContainsFunc(child.listCalls(attemptCount), g.isAvoidedCall) {
		return
	}
	request := &hedgeRequest{
		Query: g.envelope.query, Worker: late[0], TaskCount: child.list.taskCount, Cause: cause, IsLeaf: child.isLeaf(),
	}
	if columnCount := g.envelope.columnCount; columnCount > 0 && !request.IsLeaf {
		// The leaves keep their scans, and repeat only one column's share of their results.
		request.TaskCount = (request.TaskCount + columnCount - 1) / columnCount
	}
	g.startGoroutine(ctx, func() {
		if g.isHedgeAllowed(ctx, request) {
			g.postHedge(ctx, child, attemptCount)
		}
	})
}

// postHedge starts the child's next attempt, unless the child is done or has more than attemptCount attempts by then.
func (g *gathering) postHedge(ctx context.Context, child *childState, attemptCount int) {
	g.post(ctx, func() {
		if !child.isDone && len(child.attempts) == attemptCount {
			g.stats.HedgeCount++
			g.startAttempt(ctx, child, true)
		}
	})
}

// canHedgeBelowHedge admits only leaves. The levels would otherwise multiply, whereas a task that two parents hedge
// is scanned once. The first parent cannot be left to do it, since it may be on the failed leaf's machine.
// The task of that parent, which the hedge avoids, is not sent back to it.
func (g *gathering) canHedgeBelowHedge(child *childState) bool {
	return !slices.ContainsFunc(child.listCalls(len(child.attempts)), func(next call) bool {
		return next.request.role != roleLeaf || g.isAvoidedCall(next)
	})
}

func (g *gathering) isAvoidedCall(next call) bool {
	return slices.Contains(g.envelope.avoided, next.worker)
}
