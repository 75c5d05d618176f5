package collective

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A worker that has taken over the extents of a slow one has twice the work, and its own machine may stall too. The slow worker is
// idle, so that task gets a duplicate at once: the slow worker takes its own extents, and the others go to their next copies.

// After maxLossCount rounds without a win, only one in lossRetryInterval has such a duplicate.
// The slow worker may be paused or far too slow, and the next copies would evict their own pages in vain.
const maxLossCount, lossRetryInterval = 8, 16

// maybeDuplicateOnSlowWorkers starts the child's duplicate if it has calls to workers of envelope.slow, and to no other avoided ones.
func (g *gathering) maybeDuplicateOnSlowWorkers(ctx context.Context, child *childState) {
	if len(g.envelope.slow) == 0 || child.attemptCount < 2 || !g.canDuplicate(child) {
		return
	}
	calls := child.listCalls(1)
	isSlowCall := func(next call) bool { return slices.Contains(g.envelope.slow, next.worker) }
	isUnusableCall := func(next call) bool { return g.isAvoidedCall(next) && !isSlowCall(next) }
	if slices.ContainsFunc(calls, isSlowCall) && !slices.ContainsFunc(calls, isUnusableCall) &&
		g.node.lostDuplicates.admitDuplicate(child.attempts[0].calls[0].worker) {
		g.startDuplicate(ctx, child, calls)
	}
}

// lossTable has, for each worker that has taken over from a slow one, the rounds since a duplicate last overtook it. The zero lossTable is ready for use.
type lossTable struct {
	mu          sync.Mutex
	roundCounts map[snapshot.WorkerID]int
}

// admitDuplicate counts a round, and reports whether the worker's task gets a duplicate in it.
func (t *lossTable) admitDuplicate(worker snapshot.WorkerID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.roundCounts == nil {
		t.roundCounts = map[snapshot.WorkerID]int{}
	}
	t.roundCounts[worker]++
	return t.roundCounts[worker] <= maxLossCount || t.roundCounts[worker]%lossRetryInterval == 0
}

func (t *lossTable) recordWin(overtaken snapshot.WorkerID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.roundCounts, overtaken)
}
