package collective

import (
	"math"
	"time"
)

// hedgePolicy decides when the children that are still running get another attempt.
//
// A child is late relative to its siblings, which ran under the same load, so the
// delay needs no tuning and overload does not trigger hedges. Only the last eighth
// is hedged early, which caps the extra work.
type hedgePolicy struct {
	childCount int
	// slack is added to every delay, and factor multiplies the siblings' times.
	slack  time.Duration
	factor float64
	// ceiling is the delay if too few siblings finish to compare with.
	ceiling time.Duration
	// halfTime and mostTime are when half and seven eighths of the children had finished, or 0.
	halfTime, mostTime time.Duration
}

// newHedgePolicy returns the policy for children with the given role. A subtree
// gets more time than a leaf, so that it can hedge its own leaves first. Each
// concurrent query adds slack, because a child may be queued behind it.
func newHedgePolicy(childCount int, childRole role, round *envelope) hedgePolicy {
	policy := hedgePolicy{childCount: childCount, slack: 30 * time.Millisecond, factor: 2, ceiling: 1500 * time.Millisecond}
	switch {
	case round.pieceCount > 0:
		depth := map[role]time.Duration{roleLeaf: 1, roleRelay: 2, roleVerifier: 3, roleColumn: 4}[childRole]
		policy.slack, policy.ceiling = depth*500*time.Millisecond, depth*5*time.Second
		return policy
	case childRole == roleLeaf:
		policy.slack, policy.factor, policy.ceiling = 20*time.Millisecond, 1.5, time.Second
	}
	policy.slack *= time.Duration(2*max(round.concurrency, 1) - 1)
	return policy
}

// recordFinish notes that finishedCount children have finished after elapsed.
func (h *hedgePolicy) recordFinish(finishedCount int, elapsed time.Duration) {
	elapsed = max(elapsed, 1)
	if h.halfTime == 0 && 2*finishedCount >= h.childCount {
		h.halfTime = elapsed
	}
	if h.mostTime == 0 && finishedCount >= h.childCount-max(1, h.childCount/8) {
		h.mostTime = elapsed
	}
}

// getDelay returns the time, from the first attempts, of the hedge that follows hedgeCount others.
func (h *hedgePolicy) getDelay(hedgeCount int) time.Duration {
	delay := h.ceiling
	if h.halfTime > 0 {
		delay = 4 * (time.Duration(h.factor*float64(h.halfTime)) + h.slack)
	}
	if h.mostTime > 0 {
		delay = min(delay, time.Duration(h.factor*float64(h.mostTime))+h.slack)
	}
	return delay * time.Duration(math.Pow(3, float64(min(hedgeCount, maxDelegateAttempts))))
}
