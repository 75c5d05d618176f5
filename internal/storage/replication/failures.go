package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// failureLifetime is how long a writer avoids a worker whose failure the trial writes do not explain.
	failureLifetime = 30 * time.Second
	// roundWaitTimeout bounds the time for which a group waits for a round of trial writes, whose targets come from the leader.
	roundWaitTimeout = 2 * lagTimeout
	// massFailureCount is the number of failed workers that suggests a common cause, such as their zone.
	massFailureCount = 3
)

// appendFailure is the latest failed append to one worker.
type appendFailure struct {
	replica catalog.Replica
	extent  snapshot.ExtentID
	time    time.Time
	// isExplained states that the worker was unreachable, or has failed a trial write since. One that it passes then shows its recovery.
	isExplained bool
	// hadPassed states that the append timed out although the worker had passed its trial write.
	hadPassed bool
}

// failureTracker is what a writer knows of the workers that cannot take its appends. It only guides placement.
//
// An append finds one failed worker, and costs a client its timeout. So a failed append starts rounds of trial writes
// to that worker and to a sample of each zone, which continue until all pass. No client's batch tests a worker again.
type failureTracker struct {
	// requests asks for a round.
	requests wakeup.Signal

	mu       sync.Mutex
	failures map[snapshot.WorkerID]*appendFailure
	// results is the outcome of the last round. Its slices are immutable.
	results catalog.ProbeResults
	// roundDone is not nil from a failure until the end of a round that started after it, which closes it.
	roundDone chan struct{}
	// failureTime is the time of the last failure, and useTime that of the last failure or new extent.
	failureTime, useTime time.Time
}

func (t *failureTracker) recordFailure(replica catalog.Replica, extent snapshot.ExtentID, code errcode.Code) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failureTime, t.useTime = time.Now(), time.Now()
	hadPassed := code == errcode.Timeout && slices.Contains(t.results.Passed, replica.Worker)
	t.failures[replica.Worker] = &appendFailure{replica: replica, extent: extent, time: t.failureTime, isExplained: code == errcode.Unreachable, hadPassed: hadPassed}
	if t.roundDone == nil {
		t.roundDone = make(chan struct{})
	}
	t.requests.Notify()
}

// waitForRound returns at once if a round has followed the last failure.
func (t *failureTracker) waitForRound(ctx context.Context) {
	t.mu.Lock()
	roundDone := t.roundDone
	t.mu.Unlock()
	if roundDone != nil {
		select {
		case <-roundDone:
		case <-time.After(roundWaitTimeout):
		case <-ctx.Done():
		}
	}
}

// finishRound records the states that a round has found, which started when since was the time of the last failure.
// zones is catalog.ProbeTargetList.Zones. It reports whether a further round is needed.
func (t *failureTracker) finishRound(since time.Time, zones [][]catalog.Replica, states map[catalog.Replica]liveness.State) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if since != t.failureTime {
		return true
	}
	maps.DeleteFunc(t.failures, func(_ snapshot.WorkerID, failure *appendFailure) bool {
		state, isProbed := states[failure.replica]
		hasPassed := isProbed && state == liveness.Responsive
		hasRecovered := hasPassed && failure.isExplained
		failure.isExplained = failure.isExplained || state >= liveness.Silent
		isListed := slices.ContainsFunc(zones, func(zone []catalog.Replica) bool { return slices.Contains(zone, failure.replica) })
		return hasRecovered || time.Since(failure.time) > failureLifetime && (hasPassed || !isListed)
	})
	t.results = catalog.ProbeResults{}
	// The trial writes do not detect the fault of such a zone, so each further append to it could cost a timeout.
	// If there are several, the fault is likely to affect the remaining zones too.
	hasMissedFault := func(zone []catalog.Replica) bool {
		return slices.ContainsFunc(zone, func(target catalog.Replica) bool {
			return t.failures[target.Worker] != nil && t.failures[target.Worker].hadPassed
		})
	}
	first := slices.IndexFunc(zones, hasMissedFault)
	isWidespread := first >= 0 && slices.ContainsFunc(zones[first+1:], hasMissedFault)
	for index, zone := range zones {
		isUnpredictable := index > 0 && (isWidespread || hasMissedFault(zone))
		for _, target := range zone {
			if isUnpredictable || states[target] >= liveness.Silent {
				t.results.Failed = append(t.results.Failed, target)
			} else if states[target] == liveness.Responsive {
				t.results.Passed = append(t.results.Passed, target.Worker)
			}
		}
	}
	if t.roundDone != nil {
		close(t.roundDone)
		t.roundDone = nil
	}
	isNeeded := (len(t.failures) > 0 || len(t.results.Failed) > 0) && time.Since(t.useTime) < trialIdleTimeout
	if !isNeeded {
		t.results = catalog.ProbeResults{}
		clear(t.failures)
	}
	return isNeeded
}

// listFailures returns the failed appends, the latest first, and the time of the last that there was.
func (t *failureTracker) listFailures() (failures []appendFailure, lastTime time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, failure := range t.failures {
		failures = append(failures, *failure)
	}
	slices.SortFunc(failures, func(a, b appendFailure) int {
		return cmp.Or(b.time.Compare(a.time), cmp.Compare(a.replica.Worker, b.replica.Worker))
	})
	return failures, t.failureTime
}

// fillOptions sets the fields of options that describe the writer's failures.
func (t *failureTracker) fillOptions(options *catalog.ExtentOptions) {
	failures, _ := t.listFailures()
	for _, failure := range failures {
		if options.Avoid = append(options.Avoid, failure.replica.Worker); failure.isExplained {
			options.Unreachable = append(options.Unreachable, failure.replica)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.useTime = time.Now()
	if len(t.results.Passed) > 0 { // Otherwise the writer's own link is the likelier cause, and no worker is known to be better.
		options.Probes = t.results
	}
}

func (t *failureTracker) hasFailedSince(replicas []catalog.Replica, since time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(replicas, func(replica catalog.Replica) bool {
		return t.failures[replica.Worker] != nil && t.failures[replica.Worker].time.After(since)
	})
}

// isAtRisk reports whether extent was placed before a recent mass failure, on a worker other
// than writer that has not passed. Otherwise each stream of a writer would wait for its own timeout.
func (t *failureTracker) isAtRisk(extent *openExtent, writer snapshot.WorkerID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.results.Failed) < massFailureCount || len(t.results.Passed) == 0 || !extent.openTime.Before(t.failureTime) {
		return false
	}
	return slices.ContainsFunc(extent.replicas, func(replica catalog.Replica) bool {
		return replica.Worker != writer && !slices.Contains(t.results.Passed, replica.Worker)
	})
}
