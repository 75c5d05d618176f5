package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// maxProbeTimeout applies until a target has passed. The others may then lag it as a replica may lag the other in an append.
	maxProbeTimeout = 4 * lagTimeout
	// probeWaitTimeout bounds the time for which a group waits for a round.
	probeWaitTimeout = 2 * lagTimeout
	// probeIdleTimeout ends the probes of a writer that opens no extents.
	probeIdleTimeout = 5 * time.Minute
	// missLifetime includes the append that tests a zone again once its failures have expired.
	missLifetime = 2 * failureLifetime
	// unprobedAttemptCount is the number of attempts that a group makes before the results of the probes are expected.
	unprobedAttemptCount = 2
	// massFailureCount is the number of failed workers that suggests a common cause, such as their zone.
	massFailureCount = 3
)

// probeTracker holds what a writer has learned about other workers without sending them a batch.
//
// An append finds one failed worker, and costs a client its timeout. So a failed append starts
// rounds of parallel probes, which continue until all targets pass. The results only guide placement.
type probeTracker struct {
	requests wakeup.Signal

	mu sync.Mutex
	// results holds the outcome of the last round of probes. Its slices are immutable.
	results catalog.ProbeResults
	// roundDone is not nil from a request until the end of a round, which closes it.
	roundDone chan struct{}
	// requestTime is the time of the last requestRound, and useTime that of the last requestRound or getResults.
	requestTime, useTime time.Time
	// missed is catalog.ProbeResults.Missed, as of missTime.
	missed   []snapshot.WorkerID
	missTime time.Time
}

func (t *probeTracker) requestRound() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.requestTime, t.useTime = time.Now(), time.Now()
	if t.roundDone == nil {
		t.roundDone = make(chan struct{})
	}
	t.requests.Notify()
}

// waitForRound returns at once if a round has ended since the last request. It also does if no target
// passed the last round, because an isolated writer would otherwise wait probeWaitTimeout in each attempt.
func (t *probeTracker) waitForRound(ctx context.Context) {
	t.mu.Lock()
	roundDone, isIsolated := t.roundDone, len(t.results.Passed) == 0 && len(t.results.Failed) > 0
	t.mu.Unlock()
	if roundDone != nil && !isIsolated {
		select {
		case <-roundDone:
		case <-time.After(probeWaitTimeout):
		case <-ctx.Done():
		}
	}
}

// finishRound stores results, and returns those of the previous round.
func (t *probeTracker) finishRound(results catalog.ProbeResults) (previous catalog.ProbeResults) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.roundDone != nil {
		close(t.roundDone)
	}
	previous, t.results, t.roundDone = t.results, results, nil
	return previous
}

// getResults returns the results for the placement of a new extent.
func (t *probeTracker) getResults() catalog.ProbeResults {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.useTime = time.Now()
	if len(t.results.Passed) == 0 { // The writer's own link is the likelier cause, and no worker is known to be better.
		return catalog.ProbeResults{}
	}
	return catalog.ProbeResults{Passed: t.results.Passed, Failed: t.results.Failed, Missed: t.listMissedLocked()}
}

// isAtRisk reports whether extent was placed before a recent mass failure, on a worker other
// than writer that has not passed. Otherwise each stream of a writer would wait for its own timeout.
func (t *probeTracker) isAtRisk(extent *openExtent, writer snapshot.WorkerID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.results.Failed) < massFailureCount || len(t.results.Passed) == 0 || !extent.openTime.Before(t.requestTime) {
		return false
	}
	return slices.ContainsFunc(extent.replicas, func(replica catalog.Replica) bool {
		return replica.Worker != writer && !slices.Contains(t.results.Passed, replica.Worker)
	})
}

// listFailed returns the targets that failed the last round. The caller must not modify the slice.
func (t *probeTracker) listFailed() []catalog.Replica {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.results.Failed
}

func (t *probeTracker) isIdle() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.useTime) > probeIdleTimeout
}

// observeAppendFailure detects a fault that the probes miss, such as a link that drops only large packets. failureCount
// counts the group's earlier failures. recentFailures has the workers that the writer avoids, the latest first.
func (t *probeTracker) observeAppendFailure(worker snapshot.WorkerID, failureCount int, recentFailures []snapshot.WorkerID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	missed := t.listMissedLocked()
	hasPassed := t.roundDone == nil && slices.Contains(t.results.Passed, worker)
	if hasPassed && (failureCount >= unprobedAttemptCount || len(missed) > 0) {
		earlier := slices.DeleteFunc(slices.Clone(missed), func(id snapshot.WorkerID) bool { return slices.Contains(recentFailures, id) })
		t.missed, t.missTime = slices.Concat(recentFailures, earlier), time.Now()
	}
}

func (t *probeTracker) hasMissedFault() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.listMissedLocked()) > 0
}

func (t *probeTracker) listMissedLocked() []snapshot.WorkerID {
	if time.Since(t.missTime) > missLifetime {
		return nil
	}
	return t.missed
}

func (n *Node) runProbes() {
	for sampleIndex := uint16(0); n.probes.requests.Wait(n.ctx); {
		sampleIndex = n.probeUntilAllPass(sampleIndex)
	}
}

// probeUntilAllPass keeps its sample while that offers a second zone, and returns its last sampleIndex.
func (n *Node) probeUntilAllPass(sampleIndex uint16) uint16 {
	// hasMissedFault outlives missLifetime, because no further append fails while the link probes detect the fault.
	hasMissedFault := false
	var passedWorker *snapshot.WorkerID
	for interval := recoveryPingInterval; n.ctx.Err() == nil && !n.probes.isIdle(); {
		ctx, cancel := n.newCatalogContext()
		list, err := n.session.Load().ListProbeTargets(ctx, sampleIndex, passedWorker)
		cancel()
		if err != nil {
			n.probes.finishRound(catalog.ProbeResults{})
		} else {
			hasMissedFault = hasMissedFault || n.probes.hasMissedFault()
			results := n.runProbeRound(slices.Concat(list.SameZone, list.OtherZones), n.listSuspectLinks(list, hasMissedFault))
			if len(results.Failed) == 0 {
				return sampleIndex
			}
			if passedWorker = findPassedWorker(list.OtherZones, results); passedWorker == nil {
				sampleIndex++
			}
			interval = time.Duration(list.IntervalMilliseconds) * time.Millisecond
		}
		select {
		case <-time.After(interval):
		case <-n.probes.requests:
		case <-n.ctx.Done():
		}
	}
	n.probes.finishRound(catalog.ProbeResults{})
	return sampleIndex
}

// findPassedWorker returns the first of targets that has passed, or nil.
func findPassedWorker(targets []catalog.Replica, results catalog.ProbeResults) *snapshot.WorkerID {
	for _, target := range targets {
		if slices.Contains(results.Passed, target.Worker) {
			return &target.Worker
		}
	}
	return nil
}

// runProbeRound also ends the avoidance of each worker that has recovered. A
// pass shows that only after a failed probe, because a probe cannot detect every fault.
func (n *Node) runProbeRound(targets []catalog.Replica, suspectLinks []snapshot.WorkerID) catalog.ProbeResults {
	startTime := time.Now()
	results := n.probeWorkers(targets, suspectLinks)
	for _, target := range n.probes.finishRound(results).Failed {
		if slices.Contains(results.Passed, target.Worker) {
			n.failures.removeFailure(target.Worker, startTime)
		}
	}
	return results
}

// probeWorkers probes the disk of each target, and then the link to those in suspectLinks.
func (n *Node) probeWorkers(targets []catalog.Replica, suspectLinks []snapshot.WorkerID) (results catalog.ProbeResults) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	startTime, timeout, timer := time.Now(), maxProbeTimeout, time.AfterFunc(maxProbeTimeout, cancel)
	defer timer.Stop()
	latencies := map[snapshot.WorkerID]time.Duration{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, target := range targets {
		calls.Go(func() {
			diskTime, err := probeDiskProcedure.Call(ctx, n.config.Transport, target.Peer, &struct{}{})
			if err == nil && slices.Contains(suspectLinks, target.Worker) {
				err = n.probeLink(ctx, target.Peer)
			}
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			latencies[target.Worker] = max(time.Since(startTime), *diskTime) // Another writer may have started the target's probe.
			timeout = min(timeout, lagTimeout+lagFactor*latencies[target.Worker])
			timer.Reset(timeout - time.Since(startTime))
		})
	}
	calls.Wait()
	for _, target := range targets {
		if latency, hasReply := latencies[target.Worker]; hasReply && latency <= timeout {
			results.Passed = append(results.Passed, target.Worker)
		} else {
			results.Failed = append(results.Failed, target)
		}
	}
	return results
}
