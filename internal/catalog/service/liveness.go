package service

import (
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// livenessTick is the unit in which silence is counted. Counting ticks instead of
	// reading the clock means that a leader's own stall does not count as the workers' silence.
	livenessTick = 250 * time.Millisecond
	// maxHeartbeatRate, per second, is the leader's budget for all workers together.
	maxHeartbeatRate = 500
	// heartbeatGrace is how late a heartbeat may be before its worker is down.
	heartbeatGrace = 3 * time.Second
	// massSilenceFactor extends the timeout while over a quarter of the workers are late:
	// an overloaded network or host is then the likelier cause.
	massSilenceFactor = 3
	// suspicionTime covers the time from a writer's report of a failed worker until that worker is down.
	suspicionTime = 5 * time.Second
)

func getHeartbeatInterval(workerCount int) time.Duration {
	return max(time.Second, time.Duration(workerCount)*time.Second/maxHeartbeatRate)
}

// observation is what this leader has seen of one incarnation.
type observation struct {
	incarnation catalog.Revision
	// timeSinceCall is the time since the last call, or since the observation began.
	timeSinceCall time.Duration
	// hasCalled and hasHeartbeat are false until the first call of each kind.
	hasCalled, hasHeartbeat bool
	isVerified              bool
	health                  catalog.Health
	suspectedUntil          time.Time
	// failedCheckCount counts the consecutive failures of checkAddress.
	failedCheckCount int
	// stallTime is for how long the worker has had copies to fetch without any progress. It
	// spans incarnations, because a worker in a crash loop is never down for long.
	stallTime time.Duration
}

// liveness is the leader's failure detector. It is not replicated: a new leader starts from nothing.
type liveness struct {
	mu   sync.Mutex
	term uint64
	// observations is indexed by worker.
	observations []observation
}

// getObservationLocked starts a new observation for a later incarnation. It returns nil for an earlier one.
func (l *liveness) getObservationLocked(incarnation catalog.Incarnation) *observation {
	if missingCount := int(incarnation.Worker) + 1 - len(l.observations); missingCount > 0 {
		l.observations = append(l.observations, make([]observation, missingCount)...)
	}
	o := &l.observations[incarnation.Worker]
	if incarnation.Revision < o.incarnation {
		return nil
	}
	if incarnation.Revision > o.incarnation {
		*o = observation{incarnation: incarnation.Revision, stallTime: o.stallTime}
	}
	return o
}

func (l *liveness) observeCall(incarnation catalog.Incarnation) (isReachable bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if o := l.getObservationLocked(incarnation); o != nil {
		o.timeSinceCall, o.hasCalled = 0, true
		return !o.isUnreachable()
	}
	return false
}

func (l *liveness) observeHeartbeat(request *catalog.HeartbeatRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if o := l.getObservationLocked(request.Incarnation); o != nil {
		o.timeSinceCall, o.hasCalled, o.hasHeartbeat = 0, true, true
		if request.Health.RepairProgressBytes > o.health.RepairProgressBytes {
			o.stallTime = 0
		}
		o.isVerified, o.health = !request.IsUnverified, request.Health
	}
}

// shareSuspects records the workers that writer avoids, and returns those that other writers avoided recently.
// Otherwise a failed worker, which has just lost its load, would be everyone's first choice.
func (l *liveness) shareSuspects(writer snapshot.WorkerID, avoid []snapshot.WorkerID) (suspects []snapshot.WorkerID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for index := range l.observations {
		switch id, o := snapshot.WorkerID(index), &l.observations[index]; {
		case slices.Contains(avoid, id):
			o.suspectedUntil = now.Add(suspicionTime)
		case id != writer && o.suspectedUntil.After(now):
			suspects = append(suspects, id)
		}
	}
	return suspects
}

// observeTerm drops the observations of any other term. term is 0 while this coordinator does not lead.
func (l *liveness) observeTerm(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.observeTermLocked(term)
}

func (l *liveness) observeTermLocked(term uint64) {
	if term != l.term {
		l.term, l.observations = term, nil
	}
}

// advance counts one livenessTick, and returns the workers whose recorded health must change.
func (l *liveness) advance(term uint64, recorded []state.WorkerHealth) (changes []state.WorkerHealth) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.observeTermLocked(term)
	interval := getHeartbeatInterval(len(recorded))
	timeout, upCount, lateCount := interval+heartbeatGrace, 0, 0
	for _, worker := range recorded {
		if o := l.getObservationLocked(worker.Incarnation); o != nil {
			if o.timeSinceCall += livenessTick; !worker.IsDown {
				upCount++
				if o.isLate(interval) {
					lateCount++
				}
			}
		}
	}
	if lateCount > max(2, upCount/4) {
		timeout *= massSilenceFactor
	}
	for _, worker := range recorded {
		if o := l.getObservationLocked(worker.Incarnation); o != nil && !worker.IsRemoved {
			if updated := o.updateHealth(worker, interval, timeout); updated != worker {
				changes = append(changes, updated)
			}
		}
	}
	return changes
}

func (o *observation) isLate(interval time.Duration) bool {
	return o.timeSinceCall > interval+heartbeatGrace/2
}

// getDowntime returns for how long the worker has been silent or unreachable, beyond the time that makes it down.
func (o *observation) getDowntime(interval time.Duration) time.Duration {
	return max(o.timeSinceCall-interval-heartbeatGrace, time.Duration(o.failedCheckCount-unreachableCheckCount)*addressCheckInterval)
}

func (o *observation) updateHealth(worker state.WorkerHealth, interval, timeout time.Duration) state.WorkerHealth {
	switch {
	case o.timeSinceCall > timeout || o.isUnreachable():
		worker.IsDown, o.isVerified = true, false
	case o.hasCalled && o.timeSinceCall <= interval:
		worker.IsDown = false
	}
	if o.hasHeartbeat {
		worker.IsDiskFull = o.health.IsDiskFull
	}
	return worker
}

// listCopyVerification returns, by worker, how far the recorded copies can be relied on.
func (l *liveness) listCopyVerification(term uint64, recorded []state.WorkerHealth, delays repairDelays) []placement.CopyVerificationState {
	l.mu.Lock()
	defer l.mu.Unlock()
	states := make([]placement.CopyVerificationState, len(recorded))
	interval := getHeartbeatInterval(len(recorded))
	for id, worker := range recorded {
		switch o := l.getObservationLocked(worker.Incarnation); {
		case o == nil || term != l.term:
		case worker.IsDown && o.getDowntime(interval) > delays.allExtents:
			states[id] = placement.Lost
		case worker.IsDown && o.getDowntime(interval) > delays.recentExtents:
			states[id] = placement.Absent
		case !worker.IsDown && o.isVerified && !o.isLate(interval) && o.failedCheckCount == 0:
			states[id] = placement.Verified
		}
	}
	return states
}
