package collective

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A relay that reaches no copy of a task answers its own pings, so its verifiers would wait for its failure timeouts.
// It therefore calls the copies through an intermediary, which is an aggregator of that one leaf.

// maxIntermediaries is the number of workers through which a relay tries each replica of a task.
const maxIntermediaries = 2

// maybeForwardLeaf starts the next forwarded attempt of child if each of its running attempts waits for an unreached worker.
func (g *gathering) maybeForwardLeaf(ctx context.Context, child *childState, isControlResponsive func() bool) {
	attemptCount := len(child.attempts)
	forwardedCount := attemptCount - child.attemptCount
	if !child.isLeaf() || forwardedCount >= maxIntermediaries*child.attemptCount {
		return
	}
	var pendingByAttempt [][]snapshot.WorkerID
	for _, running := range child.attempts {
		if !running.hasFailed {
			pendingByAttempt = append(pendingByAttempt, running.listPendingWorkers())
		}
	}
	isReached := func(pending []snapshot.WorkerID) bool { return !g.isAnyUnreached(ctx, pending, g.startTime) }
	g.startGoroutine(ctx, func() {
		if isControlResponsive() && !slices.ContainsFunc(pendingByAttempt, isReached) {
			g.postReplacement(ctx, child, attemptCount, func() []call { return g.listForwardedCalls(child, forwardedCount) })
		}
	})
}

// listForwardedCalls returns the calls of the forwarded attempt that follows forwardedCount others. The first intermediary
// is the winner with the most distant ID, because the workers of the relay's machine share its links. The second is the root.
func (g *gathering) listForwardedCalls(child *childState, forwardedCount int) []call {
	intermediary := g.envelope.root
	if forwardedCount%maxIntermediaries == 0 && len(g.winners) > 0 {
		getDistance := func(worker snapshot.WorkerID) snapshot.WorkerID { return max(worker, g.self) - min(worker, g.self) }
		intermediary = slices.MaxFunc(g.winners, func(a, b snapshot.WorkerID) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	}
	calls := child.listCalls(forwardedCount / maxIntermediaries)
	for index := range calls {
		calls[index].worker = intermediary
		calls[index].request.role, calls[index].request.duplicateMode = roleAggregator, NoDuplicates
	}
	return calls
}

// serveForwardedLeaf returns the unmerged result of the request's task from that task's worker. If this node does
// not reach the worker either, it fails after one ping, so that the relay reports a real outage no later.
func (p *parent) serveForwardedLeaf(ctx context.Context, forwarded *request) (*reply, error) {
	tasks := forwarded.list.tasks
	if len(tasks) != 1 {
		return nil, fmt.Errorf("forwarded request has %d tasks, expected 1", len(tasks))
	}
	if p.isAnyUnreached(ctx, []snapshot.WorkerID{tasks[0].worker}, p.arrivalTime) {
		return new(reply), p.newMissingError(forwarded.list.describeAsMissing())
	}
	leaf := child{list: forwarded.list, attemptCount: 1, listCalls: func(int) []call {
		return []call{{tasks[0].worker, request{envelope: p.envelope, role: roleLeaf, list: forwarded.list}}}
	}}
	return p.gatherAndReduce(ctx, []child{leaf}, func(partials [][]byte) ([]byte, error) { return partials[0], nil })
}
