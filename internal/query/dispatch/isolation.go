package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// RelayedProbe is a driver.PingPeers that a coordinator sends to Source on behalf of a worker.
type RelayedProbe struct {
	Source  rpc.Peer                `cbor:"1,keyasint"`
	Request driver.PingPeersRequest `cbor:"2,keyasint"`
}

// isolationCheckTimeout limits checkIsolation after the deadline of a query. It covers three sets of pings that time out.
const isolationCheckTimeout = 4 * diagnosisTimeout

// checkIsolation returns errcode.Unreachable if the query's outage exists only for the worker that runs this Dispatcher:
// it does not reach another worker that could answer. Otherwise, also without evidence, it returns nil, and the query keeps waiting.
func (q *query) checkIsolation(ctx context.Context) error {
	if q.config.RelayProbe == nil || !q.outage.isCurrent() {
		return nil
	}
	// No try runs during the check, so its duration must not expire the evidence.
	defer func(startTime time.Time) { q.outage.expiryTime = q.outage.expiryTime.Add(time.Since(startTime)) }(time.Now())
	candidates := q.listAwaitedWorkers()
	peer, isFound := q.findConnectedWorker(ctx, q.pingWorkers(ctx, candidates, samplePingTimeout).listSilent(candidates))
	// The second ping excludes a peer that has only just recovered.
	if !isFound || q.detector.Ping(ctx, peer, diagnosisTimeout+q.detector.GetRoundTripAllowance()) == nil || ctx.Err() != nil {
		return nil
	}
	return errcode.New(errcode.Unreachable, "this worker is cut off from worker %s, which reaches a copy of every shard; send the request to another worker", peer.Name)
}

// listAwaitedWorkers returns the replicas of a missing extent, or a sample of the workers if no driver has replied.
func (q *query) listAwaitedWorkers() []snapshot.WorkerID {
	for _, extent := range q.request.Manifest.Extents {
		if _, isMissing := slices.BinarySearch(q.outage.missing, extent.ID); isMissing {
			return extent.Replicas
		}
	}
	return sampleWorkers(q.config.GetRoster())
}

// findConnectedWorker asks the candidates concurrently, and returns one that satisfies canReachCluster.
func (q *query) findConnectedWorker(ctx context.Context, candidates []snapshot.WorkerID) (_ rpc.Peer, isFound bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connectedPeers := make(chan rpc.Peer, len(candidates))
	var calls panics.WaitGroup
	for _, peer := range listPeers(q.config.GetRoster(), candidates) {
		calls.Go(func() {
			if q.canReachCluster(ctx, peer) {
				connectedPeers <- peer
				cancel()
			}
		})
	}
	calls.Wait()
	close(connectedPeers)
	peer, isFound := <-connectedPeers
	return peer, isFound
}

// canReachCluster reports whether source reaches a copy of each extent of the query, and at least half
// of a sample of the workers. Without the latter, a client's retries would rarely arrive on its side of a partition.
func (q *query) canReachCluster(ctx context.Context, source rpc.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	roster := q.config.GetRoster()
	sample := sampleWorkers(roster)
	workers := append(listReplicas(q.getReplicaSets()), sample...)
	reply, err := q.config.RelayProbe(ctx, &RelayedProbe{Source: source, Request: driver.PingPeersRequest{Peers: listPeers(roster, workers), Timeout: samplePingTimeout}})
	if err != nil {
		return false
	}
	states, err := newWorkerStates(workers, reply.States)
	isMissed := func(set *replicaSet) bool { return states.getBestState(set) != liveness.Responsive }
	return err == nil && len(states.listSilent(sample)) <= len(sample)/2 && !slices.ContainsFunc(q.getReplicaSets(), isMissed)
}
