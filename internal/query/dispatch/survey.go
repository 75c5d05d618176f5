package dispatch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// surveyPingTimeout is how long a worker waits for its pings before it replies. They go on, for the next survey.
	surveyPingTimeout = liveness.DefaultInterval
	// replyMargin is the time for an observer's reply, beyond the recent round trips.
	replyMargin = 500 * time.Millisecond
	// maxSurveySteps bounds the observers that one survey asks about all replicas. A partition needs one for each side, and one for a bridge.
	maxSurveySteps = 5
	// surveyInterval is for how long the queries that need the same unavailable workers share one survey.
	surveyInterval = 2 * time.Second
	// evidenceLifetime is the age up to which a miss counts toward an outage. It covers the duration of a survey.
	evidenceLifetime = 5 * time.Second
)

// assessMisses returns what the misses that are younger than maxAge mean for the query.
func (q *query) assessMisses(maxAge time.Duration) assessment {
	if !q.missTable.removeExpired() {
		return assessment{}
	}
	return q.missTable.assessSets(q.getReplicaSets(), q.getRoster(), maxAge)
}

// findOutage updates the table of misses, starting with what observer reaches, and returns its assessment. It needs no slot and no lock of a driver.
func (q *query) findOutage(ctx context.Context, observer snapshot.WorkerID) assessment {
	if recent := q.assessMisses(surveyInterval); len(recent.unavailable) > 0 {
		_, _ = q.findMissedSets(ctx, recent.witness, recent.unavailable) // This removes the misses if the outage has ended.
	}
	isKnown := func() bool { return len(q.assessMisses(surveyInterval).unavailable) > 0 }
	if !isKnown() && q.surveying.Acquire(ctx, 1) == nil {
		defer q.surveying.Release(1)
		if !isKnown() {
			q.runSurvey(ctx, observer)
		}
	}
	return q.assessMisses(evidenceLifetime)
}

// runSurvey looks for a worker that reaches a copy of each extent, and records the misses of the others.
//
// A single worker may bridge a partition, and to try each as the driver would take seconds. So if one observer
// misses a set that the dispatcher reaches, all candidates ping that set, and the first that reaches it is the next observer.
func (q *query) runSurvey(ctx context.Context, observer snapshot.WorkerID) {
	roster := q.getRoster()
	candidates := q.listDriverCandidates(roster)
	pingReplicas := sync.OnceValue(func() workerStates {
		return q.pingWorkers(ctx, listReplicas(q.getReplicaSets()), surveyPingTimeout+q.detector.GetRoundTripAllowance())
	})
	for step := 0; step < maxSurveySteps && ctx.Err() == nil; step++ {
		candidates = slices.DeleteFunc(candidates, func(worker snapshot.WorkerID) bool { return worker == observer })
		missed, err := q.findMissedSets(ctx, observer, q.getReplicaSets())
		if err == nil {
			if len(missed) == 0 || q.recordMisses(observer, missed, pingReplicas()) {
				return
			}
			candidates = q.filterObservers(ctx, candidates, missed[0].replicaSet)
		}
		if len(candidates) == 0 {
			return
		}
		observer = candidates[0]
	}
}

type missedSet struct {
	*replicaSet
	state liveness.State
}

// findMissedSets returns those of sets of which observer reaches no worker. It records the sets that it does reach.
func (q *query) findMissedSets(ctx context.Context, observer snapshot.WorkerID, sets []*replicaSet) (missed []missedSet, _ error) {
	states, err := q.fetchStates(ctx, observer, listReplicas(sets), surveyPingTimeout)
	if err != nil {
		return nil, err
	}
	for _, set := range sets {
		if state := states.getBestState(set); state == liveness.Responsive {
			q.missTable.recordAnswer(set, observer)
		} else if state >= liveness.Silent {
			missed = append(missed, missedSet{set, state})
		}
	}
	return missed, nil
}

// recordMisses reports whether ownStates, the dispatcher's own, confirm one of the misses of observer.
func (q *query) recordMisses(observer snapshot.WorkerID, missed []missedSet, ownStates workerStates) (hasConfirmed bool) {
	roster := q.getRoster()
	for _, set := range missed {
		isConfirmed := ownStates.getBestState(set.replicaSet) >= liveness.Silent
		hasFailed := set.state == liveness.Failed || isConfirmed && areAllDown(roster, set.workers)
		q.missTable.recordMiss(set.replicaSet, observer, miss{time.Now(), hasFailed, isConfirmed, q.hasCutOffDriver.Load()})
		hasConfirmed = hasConfirmed || isConfirmed
	}
	return hasConfirmed
}

// filterObservers returns those of candidates that may reach set. It records a miss for the others, also for those that do not reply.
func (q *query) filterObservers(ctx context.Context, candidates []snapshot.WorkerID, set *replicaSet) (remaining []snapshot.WorkerID) {
	states := make([]liveness.State, len(candidates))
	var calls panics.WaitGroup
	for index, worker := range candidates {
		calls.Go(func() {
			if missed, err := q.findMissedSets(ctx, worker, []*replicaSet{set}); len(missed) > 0 {
				states[index] = missed[0].state
			} else if err != nil && ctx.Err() == nil {
				states[index] = liveness.Silent
			}
		})
	}
	calls.Wait() // A reply may remove the earlier misses of set, so the new ones are recorded after the last.
	for index, worker := range candidates {
		if states[index] >= liveness.Silent {
			q.missTable.recordMiss(set, worker, miss{time: time.Now(), hasFailed: states[index] == liveness.Failed, hasCutOffDriver: q.hasCutOffDriver.Load()})
		} else {
			remaining = append(remaining, worker)
		}
	}
	return remaining
}

// fetchStates returns the states of workers in the reachability table of observer.
func (q *query) fetchStates(ctx context.Context, observer snapshot.WorkerID, workers []snapshot.WorkerID, timeout time.Duration) (workerStates, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+replyMargin+q.detector.GetRoundTripAllowance())
	defer cancel()
	q.traffic.addUnreportedWorkers(observer)
	roster := q.getRoster()
	request := driver.PingPeersRequest{Peers: listPeers(roster, workers), Timeout: timeout, Origin: collective.Origin{Account: q.traffic.account, Caller: observer}}
	reply, err := driver.PingPeers.Call(ctx, q.config.Transport, getPeer(roster, observer), &request)
	if err != nil {
		return nil, err
	}
	return newWorkerStates(workers, reply.States)
}

// pingWorkers returns the states of workers in the dispatcher's own reachability table.
func (q *query) pingWorkers(ctx context.Context, workers []snapshot.WorkerID, timeout time.Duration) workerStates {
	since := time.Now().Add(-driver.AnswerLifetime)
	states, _ := newWorkerStates(workers, q.detector.GetTable().ProbePeers(ctx, listPeers(q.getRoster(), workers), since, timeout))
	return states
}

func newWorkerStates(workers []snapshot.WorkerID, states []liveness.State) (workerStates, error) {
	if len(states) != len(workers) {
		return nil, fmt.Errorf("reply has the states of %d workers, expected %d", len(states), len(workers))
	}
	result := make(workerStates, len(workers))
	for index, worker := range workers {
		result[worker] = states[index]
	}
	return result, nil
}

// listReplicas returns the workers of sets, each once.
func listReplicas(sets []*replicaSet) (workers []snapshot.WorkerID) {
	for _, set := range sets {
		workers = append(workers, set.workers...)
	}
	slices.Sort(workers)
	return slices.Compact(workers)
}

func listPeers(roster *snapshot.Roster, workers []snapshot.WorkerID) []rpc.Peer {
	peers := make([]rpc.Peer, len(workers))
	for index, worker := range workers {
		peers[index] = getPeer(roster, worker)
	}
	return peers
}

// getPeer returns the zero rpc.Peer, which no call reaches, for a worker that is newer than roster.
func getPeer(roster *snapshot.Roster, worker snapshot.WorkerID) rpc.Peer {
	if int(worker) >= len(roster.Workers) {
		return rpc.Peer{}
	}
	return roster.Workers[worker].Peer
}

func areAllDown(roster *snapshot.Roster, workers []snapshot.WorkerID) bool {
	return !slices.ContainsFunc(workers, func(worker snapshot.WorkerID) bool {
		return int(worker) >= len(roster.Workers) || !roster.Workers[worker].Down
	})
}
