package store

import (
	"context"
	"math"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// A query includes every committed batch, so it waits for whatever is not indexed yet.
// A replica keeps that short by delaying its reply to an append, which delays the commit.
const (
	// readBacklogBytes is the backlog per core while queries read the copy. A core indexes it in some tens of milliseconds.
	readBacklogBytes = 4 << 20
	// A copy with less than 1/lightWriterDivisor of the allowed backlog is not delayed for the backlog of others.
	lightWriterDivisor = 16
	// maxReadWaitingParts is the number of small parts that may queue behind a merge while queries read the copy.
	maxReadWaitingParts = 40
	// The delay stays below the lag after which a writer takes the replica's disk to be hung.
	maxThrottleDelay, maxThrottleDelayPerByte = time.Second, time.Microsecond
)

func (r *replica) updateBacklogLocked() {
	byteCount := r.measureBacklog()
	r.store.backlogBytes.Add(byteCount - r.backlogBytes)
	r.store.admitWaiters(max(0, r.backlogBytes-byteCount))
	r.backlogBytes = byteCount
}

// getUnreadBacklogBytes returns the backlog without readers: every core has a full build, and the next one is being collected.
func (s *Store) getUnreadBacklogBytes() int64 {
	return int64(s.config.Resources.CoreCount+1) * int64(s.config.Policy.BuildBytes)
}

// isThrottledLocked reports whether the copy's writer must wait for indexing.
func (r *replica) isThrottledLocked(now time.Time) bool {
	config := &r.store.config
	maxBytes := r.store.getUnreadBacklogBytes()
	if r.isReadLocked(now) {
		maxBytes = min(maxBytes, int64(config.Resources.CoreCount)*readBacklogBytes)
	}
	isBehind := r.store.backlogBytes.Load() > maxBytes && r.backlogBytes > maxBytes/lightWriterDivisor
	return !r.readOnly && (isBehind || r.hasMergeDebtLocked(now))
}

// hasMergeDebtLocked reports whether so many parts queue behind a merge that queries, a restart and the disk would suffer.
func (r *replica) hasMergeDebtLocked(now time.Time) bool {
	// The running merge may be another copy's, if this one lacks a slot.
	isFetching := r.countTasksLocked(fetchTask) > 0
	if !isFetching && r.store.taskCounts[diskMergeTask].Load() == 0 {
		return false
	}
	waitingCount, waitingRows := 0, 0
	for _, p := range r.parts {
		if !p.isDurable() && !r.isClaimedLocked(p) {
			waitingCount, waitingRows = waitingCount+1, waitingRows+p.size.rowCount
		}
	}
	switch config := &r.store.config; {
	case isFetching:
		// The source delays the writer for its own merges, so this only bounds the downloads that are due.
		return waitingRows > (config.Resources.CoreCount+2)*config.Policy.MergeRows
	case r.isReadLocked(now) && waitingCount > maxReadWaitingParts && r.countTasksLocked(diskMergeTask) > 0:
		return true
	default:
		return waitingRows > config.Policy.MergeRows
	}
}

// throttleAppend waits until the backlog is short. The group is durable already, so the wait cannot fail.
func (r *replica) throttleAppend(ctx context.Context, encodedBytes int) {
	var timeout <-chan time.Time
	for startTime := time.Now(); ; {
		progress := r.store.progress.getChannel()
		if !panics.CallLocked(&r.mu, func() bool { return r.isThrottledLocked(time.Now()) }) {
			return
		}
		if timeout == nil {
			timeout = time.After(maxThrottleDelay + time.Duration(encodedBytes)*maxThrottleDelayPerByte)
			defer func() { r.store.counters.throttledNanoseconds.Add(int64(time.Since(startTime))) }()
		}
		select {
		case <-progress:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// rateMeter is an exponentially decaying average of bytes per second.
type rateMeter struct {
	rate     float64
	lastTime time.Time
}

const rateWindow = 2 * time.Second

func (m *rateMeter) add(now time.Time, byteCount int) {
	m.rate, m.lastTime = m.getRate(now)+float64(byteCount)/rateWindow.Seconds(), now
}

func (m *rateMeter) getRate(now time.Time) float64 {
	return m.rate * math.Exp(-now.Sub(m.lastTime).Seconds()/rateWindow.Seconds())
}
