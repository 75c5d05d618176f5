package dispatch

import (
	"context"
	"errors"
)

// An interactive query that turns out heavy must vacate its slot, or slow queries would block the cheap ones. It continues
// beyond the heavy slots if there is room. Otherwise it is evicted: its try ends, and it waits for that room.

// maxHeavyQueries bounds the heavy queries, including those that have started as interactive.
const maxHeavyQueries = 32

var errEvicted = errors.New("the query has turned out heavy, and waits for a slot")

// hasHeavyRoomLocked reports whether a query of user that has turned out heavy may run.
func (a *admission) hasHeavyRoomLocked(user *userLoad) bool {
	totalCount, userCount := a.total.runningCounts[heavyCost], user.runningCounts[heavyCost]
	if userCount == 0 { // Two other users can fill the class.
		return totalCount < 2*maxHeavyQueries
	}
	return totalCount < maxHeavyQueries && userCount < getUserShare(maxHeavyQueries)
}

func (t *admissionTicket) reclassifyAsHeavy() {
	a := t.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.isRunning || t.class != interactiveCost {
		return
	}
	a.adjustSlotsLocked(highLoad)
	t.addRunningLocked(-1)
	t.class = heavyCost
	if a.hasHeavyRoomLocked(t.user) {
		t.addRunningLocked(1)
	} else {
		t.isRunning, t.wasEvicted, t.cost.class = false, true, heavyCost
		t.cancelTry(errEvicted)
	}
	a.startQueriesLocked()
}

// newTryContext returns the context for the try after waitForStart. An eviction cancels it with errEvicted, and finish cancels it too.
func (t *admissionTicket) newTryContext(ctx context.Context) context.Context {
	t.admission.mu.Lock()
	defer t.admission.mu.Unlock()
	ctx, t.cancelTry = context.WithCancelCause(ctx)
	if !t.isRunning {
		t.cancelTry(errEvicted)
	}
	return ctx
}
