package consensus

import (
	"math"
	"slices"
	"time"
)

// maxFollowerLagTicks is the lag at which a follower's own proposals time out.
const maxFollowerLagTicks = int(proposalTimeout / tickInterval)

// lagTracker records the commit index of the leader over time. Only a MsgApp carries that:
// the commit index of a heartbeat is limited to what the recipient has acknowledged.
type lagTracker struct {
	// commitIndex is the highest one received, or 0.
	commitIndex uint64
	// recentCommits holds commitIndex at each of the last ticks, oldest first.
	recentCommits []uint64
	// lastContactTime is the time of the last delivery to the leader, or of the tracker's creation.
	lastContactTime time.Time
}

// newLagTracker returns a tracker that reports a lag until the first MsgApp.
func newLagTracker() lagTracker {
	return lagTracker{recentCommits: slices.Repeat([]uint64{math.MaxUint64}, maxFollowerLagTicks), lastContactTime: time.Now()}
}

// maybeReset discards the commit indexes after a pause or a fault of the link, during which the leader has sent no MsgApp.
func (t *lagTracker) maybeReset() {
	if time.Since(t.lastContactTime) > proposalTimeout {
		*t = newLagTracker()
	}
}

func (t *lagTracker) observeContact() {
	t.maybeReset()
	t.lastContactTime = time.Now()
}

func (t *lagTracker) observeCommitIndex(commitIndex uint64) {
	if t.maybeReset(); t.commitIndex == 0 && commitIndex != 0 {
		// The entries up to the first commitIndex can be of any age.
		t.recentCommits = slices.Repeat([]uint64{commitIndex}, maxFollowerLagTicks)
	}
	t.commitIndex = max(t.commitIndex, commitIndex)
}

func (r *replica) tickLagTrackerLocked() {
	t, p := &r.lagTracker, &r.proposer
	if t.maybeReset(); r.leaderID == r.node.id {
		t.observeContact()
	}
	switch {
	case t.commitIndex != 0:
		t.recentCommits = append(t.recentCommits[1:], t.commitIndex)
	case r.leaderID != 0 && r.leaderID != r.node.id && p.isIdle():
		// An idle leader that has not noticed the restart sends no MsgApp. A barrier causes one.
		p.queue = append(p.queue, &proposal{outcome: make(chan outcome, 1)})
		r.sendBatchesLocked()
	}
	r.publishStatusLocked()
}

func (r *replica) isLaggingLocked() bool {
	return r.leaderID != r.node.id && r.storage.applied.Index < r.lagTracker.recentCommits[0]
}
