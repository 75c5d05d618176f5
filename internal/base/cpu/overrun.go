package cpu

import (
	"slices"
	"time"
)

// An overrun is a holder that does not yield: it is in a long library call, or blocked on a disk or on a mutex that
// a waiting job holds. The scheduler then grants more cores than exist, and leaves it to Go to preempt. Granting one to
// every waiter would bring back the starvation that the scheduler prevents, so there are only two cases:
//
//  1. A job that has attained far less service than the holders runs after one timeSlice.
//  2. Any other job runs when all its rivals have stalled, which rules out deadlocks.
const (
	// A holder is a rival of a job unless its level is higher by rivalLevels, so that it has had over twice the service.
	// An overdue holder is a rival as long as it yields.
	rivalLevels = 2
	// Rivals have stalled after stallTimeout, and as long again for each core that they hold in excess.
	stallTimeout = 250 * time.Millisecond
)

// describeRivalsLocked returns the cores that j and its rivals hold, and when any of them last yielded.
func (s *Scheduler) describeRivalsLocked(j *Job, now time.Time) (heldCount int, lastYield time.Time) {
	level := j.chargeLocked(now)
	for _, holder := range s.holders {
		isYieldingAndOverdue := now.Sub(holder.lastYield) < timeSlice && holder.precedesLocked(j, now)
		if j.isBackground || holder.chargeLocked(now) < level+rivalLevels || isYieldingAndOverdue {
			heldCount += holder.heldCount
			if holder.lastYield.After(lastYield) {
				lastYield = holder.lastYield
			}
		}
	}
	return heldCount, lastYield
}

// isOversubscribedLocked reports whether j should give up a core that an overrun has added.
func (s *Scheduler) isOversubscribedLocked(j *Job, now time.Time) bool {
	if s.heldCount <= s.coreCount {
		return false
	}
	heldCount, _ := s.describeRivalsLocked(j, now)
	return heldCount > s.coreCount
}

// checkForOverrun runs once per timeSlice while a job waits.
func (s *Scheduler) checkForOverrun() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.overrunTimer = nil
		return
	}
	now := time.Now()
	next := s.findNextLocked(now)
	heldCount, lastYield := s.describeRivalsLocked(next, now)
	excessCount := time.Duration(heldCount - s.coreCount)
	// A job that has waited for long may only now precede the holders. If they all yield, one is about to pass it a core.
	hasOverrun := slices.ContainsFunc(s.holders, func(holder *Job) bool { return now.Sub(holder.lastYield) >= timeSlice })
	if excessCount < 0 && hasOverrun && now.Sub(next.waitStart) >= timeSlice || excessCount >= 0 && now.Sub(lastYield) >= (1+excessCount)*stallTimeout {
		s.grantCoresLocked(s.heldCount+1, now)
	}
	s.overrunTimer.Reset(timeSlice)
}
