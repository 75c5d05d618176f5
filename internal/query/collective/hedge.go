package collective

import (
	"math"
	"time"

	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// never is the delay of an event that has no reason to happen yet.
const never = 1000 * time.Hour

// hedgePolicy decides when the children that are still running are late.
//
// A child is late only relative to its siblings, which ran under the same load. No fixed delay makes it late, so
// a round whose tasks are all slow starts no hedge on a worker that has one. Until half have finished, only pings can show a dead child.
type hedgePolicy struct {
	childCount int
	// slack is added to every delay, and factor multiplies the siblings' times.
	slack  time.Duration
	factor float64
	// pingInterval is also the time of the first ping. Most rounds end before it.
	pingInterval time.Duration
	// halfTime and mostTime are when half and seven eighths of the children had finished, or 0.
	halfTime, mostTime time.Duration
	// latestTime is when a child last finished.
	latestTime time.Duration
}

// newHedgePolicy returns the policy for children with the given role. A subtree
// gets more time than a leaf, so that it can hedge its own leaves first. Each
// concurrent query adds slack, because a child may be queued behind it.
func newHedgePolicy(childCount int, childRole role, round *envelope) hedgePolicy {
	policy := hedgePolicy{childCount: childCount, slack: 30 * time.Millisecond, factor: 2, pingInterval: liveness.DefaultInterval}
	switch {
	case round.pieceCount > 0:
		// An exchange has a row's worth of calls per node, and its messages take long to cross a link.
		depth := map[role]time.Duration{roleLeaf: 1, roleRelay: 2, roleVerifier: 3, roleColumn: 4}[childRole]
		policy.slack, policy.pingInterval = depth*500*time.Millisecond, 8*liveness.DefaultInterval
		return policy
	case childRole == roleLeaf:
		policy.slack, policy.factor = 20*time.Millisecond, 1.5
	}
	policy.slack *= time.Duration(2*max(round.concurrency, 1) - 1)
	return policy
}

// recordFinish notes that finishedCount children have finished after elapsed.
func (h *hedgePolicy) recordFinish(finishedCount int, elapsed time.Duration) {
	elapsed = max(elapsed, 1)
	h.latestTime = elapsed
	if h.halfTime == 0 && 2*finishedCount >= h.childCount {
		h.halfTime = elapsed
	}
	if h.mostTime == 0 && finishedCount >= max(1, h.childCount-max(1, h.childCount/8)) {
		h.mostTime = elapsed
	}
}

// getDelay returns the time, from the first attempts, of the hedge that follows hedgeCount others.
func (h *hedgePolicy) getDelay(hedgeCount int) time.Duration {
	if h.halfTime == 0 || hedgeCount >= maxDelegateAttempts {
		return never
	}
	delay := 4 * (time.Duration(h.factor*float64(h.halfTime)) + h.slack)
	if h.mostTime > 0 {
		delay = min(delay, time.Duration(h.factor*float64(h.mostTime))+h.slack)
	}
	return delay * time.Duration(math.Pow(3, float64(hedgeCount)))
}
