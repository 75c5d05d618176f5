package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// maxSearchRounds bounds the pairs of replicas that one search has all candidates ping. A partition needs one for each side.
const maxSearchRounds = 4

// searchDriver reports whether source misses an extent and another worker reaches a copy of each. It adds the workers that miss
// one to q.suspects.disconnected. It does nothing unless the coordinator reaches one of silentPeers, which source does not reach.
//
// To try the workers as drivers takes seconds for each, and a single one may bridge a partition. So all candidates ping the
// replicas that source misses, and the first that reaches one pings all pairs. If it misses one too, the next round uses that pair.
// The result only affects the choice of drivers, so a wrong one costs time.
func (q *query) searchDriver(ctx context.Context, source snapshot.WorkerID, silentPeers []rpc.Peer) bool {
	silentPeers = silentPeers[:min(len(silentPeers), maxProbedGroups)]
	if len(silentPeers) == 0 || len(q.detector.FindUnreachableGroups(ctx, [][]rpc.Peer{silentPeers}, remoteDiagnosisTimeout)) > 0 {
		return false
	}
	if !q.acquireSearch(ctx) {
		return false
	}
	defer q.drivers.searching.Release(1)
	roster := q.config.GetRoster()
	extents := q.index.filterExtents(q.request.Query.Window, func(*snapshot.Extent) bool { return true })
	probe := groupByReplicas(extents, roster, len(extents))
	disconnected := q.suspects.disconnected.listWithDown(roster)
	candidates := listSearchCandidates(roster, q.planHash, disconnected)
	tested := source
	if len(candidates) > 0 && slices.Contains(disconnected, source) { // An earlier search has tested source.
		tested = candidates[0]
	}
	var missedGroups [][]snapshot.WorkerID
	for roundIndex := 0; ; roundIndex++ {
		replicas, err := q.findUnreachableGroup(ctx, probeSource{tested, roster.Workers[tested].Peer}, probe.groups)
		if err == nil && replicas == nil {
			q.suspects.disconnected.remove([]snapshot.WorkerID{tested})
			return tested != source
		}
		failed := []snapshot.WorkerID{tested}
		if err == nil && roundIndex < maxSearchRounds {
			failed = append(failed, q.listDisconnectedFrom(ctx, roster, candidates, replicas)...)
			groupIndex := slices.IndexFunc(probe.groups, func(group []rpc.Peer) bool { return slices.Equal(group, replicas) })
			missedGroups = append(missedGroups, probe.extents[groupIndex][0].Replicas)
		}
		if ctx.Err() != nil {
			return false
		}
		q.suspects.disconnected.add(failed)
		candidates = slices.DeleteFunc(candidates, func(worker snapshot.WorkerID) bool { return slices.Contains(failed, worker) })
		if len(candidates) == 0 {
			// If every worker is listed as disconnected, the list no longer prefers any driver to another. The first worker
			// to leave it would then get all queries, so the candidates are removed from it together.
			q.suspects.disconnected.remove(listSearchCandidates(roster, q.planHash, nil))
			q.drivers.failedSearches.add(missedGroups)
			return false
		}
		if roundIndex == maxSearchRounds {
			return false
		}
		tested = candidates[0]
	}
}

// acquireSearch reports whether it has acquired q.drivers.searching. Queries share the result of a failed search. One repeats it
// only after searchRetryInterval, and only if no search is running or waiting, so that repetitions form no queue.
func (q *query) acquireSearch(ctx context.Context) bool {
	if search := q.findFailedSearch(q.index, q.request.Query.Window); search != nil {
		return time.Since(search.endTime) >= searchRetryInterval && q.drivers.searching.TryAcquire(1)
	}
	if q.drivers.searching.Acquire(ctx, 1) != nil {
		return false
	}
	if q.findFailedSearch(q.index, q.request.Query.Window) != nil {
		q.drivers.searching.Release(1)
		return false
	}
	return true
}

// searchAfterMiss runs searchDriver for q.misses.lastReply. A try can end before the search
// of waitForIsolation does, and ends at once if the network rejects the driver's connections.
func (q *query) searchAfterMiss(ctx context.Context) {
	roster, source, total, startTime := q.config.GetRoster(), q.misses.driver, &q.misses.lastReply.Total, time.Now()
	silentPeers := listPeers(roster, total.SilentWorkers)
	if failedPeers := listPeers(roster, total.FailedWorkers); len(failedPeers) > 0 {
		// A worker that has failed a task may still be reachable.
		groups := slices.Collect(slices.Chunk(failedPeers[:min(len(failedPeers), maxProbedGroups)], 1))
		silentPeers = append(silentPeers, q.listSilentPeers(ctx, probeSource{source, roster.Workers[source].Peer}, groups, remoteDiagnosisTimeout)...)
	}
	q.searchDriver(ctx, source, silentPeers)
	q.outage.expiryTime = q.outage.expiryTime.Add(time.Since(startTime)) // outageLifetime does not cover a search.
}

// listSearchCandidates returns the workers that are up in the order of scanDriverCandidates, but with disconnected last.
func listSearchCandidates(roster *snapshot.Roster, planHash uint64, disconnected []snapshot.WorkerID) []snapshot.WorkerID {
	var preferred, others []snapshot.WorkerID
	isListed := make([]bool, len(roster.Workers))
	for worker := range scanDriverCandidates(len(roster.Workers), planHash) {
		switch {
		case isListed[worker] || roster.Workers[worker].Down:
		case slices.Contains(disconnected, worker):
			others = append(others, worker)
		default:
			preferred = append(preferred, worker)
		}
		isListed[worker] = true
	}
	return append(preferred, others...)
}

// findUnreachableGroup returns one of groups of which source reaches no peer, or nil.
func (q *query) findUnreachableGroup(ctx context.Context, source probeSource, groups [][]rpc.Peer) ([]rpc.Peer, error) {
	unreachable, err := probeInChunks(groups, func(chunk [][]rpc.Peer) ([]int, error) {
		ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
		defer cancel()
		return q.findUnreachableFrom(ctx, source, chunk, remoteDiagnosisTimeout)
	})
	if len(unreachable) == 0 {
		return nil, err
	}
	return groups[unreachable[0]], nil
}

// listDisconnectedFrom probes candidates concurrently, and returns those that reach none of replicas or do not reply.
func (q *query) listDisconnectedFrom(ctx context.Context, roster *snapshot.Roster, candidates []snapshot.WorkerID, replicas []rpc.Peer) (disconnected []snapshot.WorkerID) {
	var mu sync.Mutex
	var probes sync.WaitGroup
	for _, worker := range candidates {
		probes.Go(func() {
			if missed, err := q.findUnreachableGroup(ctx, probeSource{worker, roster.Workers[worker].Peer}, [][]rpc.Peer{replicas}); err != nil || missed != nil {
				mu.Lock()
				defer mu.Unlock()
				disconnected = append(disconnected, worker)
			}
		})
	}
	probes.Wait()
	return disconnected
}
