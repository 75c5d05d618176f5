package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// monitorInterval is the time between two checks of a running query's driver. Most queries end before firstCheckDelay.
	firstCheckDelay, monitorInterval = 500 * time.Millisecond, time.Second
	// sampledWorkerCount workers, spread over the zones and the IDs, stand for the cluster.
	sampledWorkerCount = 5
	// samplePingTimeout is longer than surveyPingTimeout, because a silent sample starts a survey.
	samplePingTimeout = 2 * surveyPingTimeout
)

// monitorDriver waits until the driver of current is found unable to answer, and returns that event. isFound is false if ctx ends first.
// The driver would find out itself, but only after seconds, and a query may be waiting for its lock behind many others.
func (q *query) monitorDriver(ctx context.Context, current *attempt) (_ attemptEvent, isFound bool) {
	worker := q.getRoster().Workers[current.worker]
	deadline, hasDeadline := ctx.Deadline()
	for checkTime, wasNearDeadline := time.Now().Add(firstCheckDelay-monitorInterval), false; clock.Sleep(ctx, collective.ZoneCheckInterval) == nil; {
		if !worker.Down && q.getRoster().Workers[current.worker].Down {
			return attemptEvent{attempt: current, state: liveness.Silent, isUnreached: true, err: fmt.Errorf("driver %s is down", worker.Peer.Name)}, true
		}
		// Pings that start any later could not tell an outage from a slow link by the deadline.
		isNearDeadline := hasDeadline && time.Until(deadline) < liveness.FailureAge+monitorInterval
		if time.Since(checkTime) < monitorInterval && isNearDeadline == wasNearDeadline {
			continue
		}
		checkTime, wasNearDeadline = time.Now(), isNearDeadline
		if !isNearDeadline && !q.mayHaveOutage() && !q.checkSample(ctx, current.worker) {
			continue
		}
		switch found := q.findOutage(ctx, current.worker); {
		case len(found.unavailable) > 0:
			return attemptEvent{attempt: current, reply: &driver.Reply{Missing: listExtents(found.unavailable)}}, true
		case slices.Contains(found.disconnected, current.worker):
			return attemptEvent{attempt: current, state: liveness.Lagging, err: fmt.Errorf("driver %s is cut off from other workers", worker.Peer.Name)}, true
		}
	}
	return attemptEvent{}, false
}

// mayHaveOutage reports, without a call, whether a survey is likely to find that the query cannot be answered.
func (q *query) mayHaveOutage() bool {
	roster := q.getRoster()
	if roster == nil || len(roster.Workers) == 0 {
		return false
	}
	isDown := func(extent *snapshot.Extent) bool { return areAllDown(roster, extent.Replicas) }
	return len(q.assessMisses(missLifetime).unavailable) > 0 ||
		slices.ContainsFunc(roster.Workers, func(worker snapshot.Worker) bool { return worker.Down }) && len(q.index.filterExtents(q.request.Query.Window, isDown)) > 0
}

// checkSample reports whether observer finds a sampled worker silent, and sets q.hasCutOffDriver if most are.
// It spares a healthy driver the connections to all replicas that a survey opens.
func (q *query) checkSample(ctx context.Context, observer snapshot.WorkerID) bool {
	sample := sampleWorkers(q.getRoster())
	states, _ := q.fetchStates(ctx, observer, sample, samplePingTimeout) // The pings of a Watch find a driver that does not reply.
	silentCount := len(states.listSilent(sample))
	if 2*silentCount > len(sample) {
		q.hasCutOffDriver.Store(true)
	}
	return silentCount > 0
}

func (s workerStates) listSilent(workers []snapshot.WorkerID) []snapshot.WorkerID {
	return slices.DeleteFunc(slices.Clone(workers), func(worker snapshot.WorkerID) bool { return s[worker] < liveness.Silent })
}

// sampleWorkers returns up to sampledWorkerCount workers that are not down.
func sampleWorkers(roster *snapshot.Roster) []snapshot.WorkerID {
	var workers []snapshot.WorkerID
	for index, worker := range roster.Workers {
		if !worker.Down {
			workers = append(workers, snapshot.WorkerID(index))
		}
	}
	slices.SortStableFunc(workers, func(a, b snapshot.WorkerID) int { return cmp.Compare(roster.Workers[a].Zone, roster.Workers[b].Zone) })
	sample := make([]snapshot.WorkerID, min(len(workers), sampledWorkerCount))
	for index := range sample {
		sample[index] = workers[index*len(workers)/len(sample)]
	}
	return sample
}
