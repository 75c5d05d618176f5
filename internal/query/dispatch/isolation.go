package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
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
	unreachable := q.detector.FindUnreachableGroups(ctx, candidates, remoteDiagnosisTimeout)
	peer, found := q.findConnectedWorker(ctx, candidates, unreachable)
	// The second ping excludes a peer that has only just recovered.
	if !found || q.detector.Ping(ctx, peer, diagnosisTimeout+q.detector.GetRoundTripAllowance()) == nil || ctx.Err() != nil {
		return nil
	}
	return errcode.New(errcode.Unreachable, "this worker is cut off from worker %s, which reaches a copy of every shard; send the request to another worker", peer.Name)
}

// listAwaitedWorkers returns the replicas of a missing extent, or a sample of the workers if no driver has replied. Each is a group of its own.
func (q *query) listAwaitedWorkers() [][]rpc.Peer {
	for _, extent := range q.request.Manifest.Extents {
		if _, isMissing := slices.BinarySearch(q.outage.missing, extent.ID); isMissing {
			return slices.Collect(slices.Chunk(listPeers(q.config.GetRoster(), extent.Replicas), 1))
		}
	}
	return q.sampleOtherWorkers(rpc.Peer{})
}

// findConnectedWorker probes the candidates at indexes concurrently, and returns one that satisfies canReachCluster.
func (q *query) findConnectedWorker(ctx context.Context, candidates [][]rpc.Peer, indexes []int) (_ rpc.Peer, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connectedPeers := make(chan rpc.Peer, len(indexes))
	var probes sync.WaitGroup
	for _, index := range indexes {
		probes.Go(func() {
			if peer := candidates[index][0]; q.canReachCluster(ctx, peer) {
				connectedPeers <- peer
				cancel()
			}
		})
	}
	probes.Wait()
	close(connectedPeers)
	peer, found := <-connectedPeers
	return peer, found
}

// canReachCluster reports whether source reaches a copy of each extent of the query, and at least half
// of a sample of the workers. Without the latter, a client's retries would rarely arrive on its side of a partition.
func (q *query) canReachCluster(ctx context.Context, source rpc.Peer) bool {
	findUnreachable := func(groups [][]rpc.Peer) ([]int, error) {
		ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
		defer cancel()
		reply, err := q.config.RelayProbe(ctx, &RelayedProbe{Source: source, Request: driver.PingPeersRequest{Groups: groups, Timeout: remoteDiagnosisTimeout}})
		if err != nil {
			return nil, err
		}
		return reply.UnreachableGroups, nil
	}
	sample := q.sampleOtherWorkers(rpc.Peer{})
	if unreachable, err := findUnreachable(sample); err != nil || len(unreachable) > len(sample)/2 {
		return false
	}
	extents := q.index.filterExtents(q.request.Query.Window, func(*snapshot.Extent) bool { return true })
	unreachable, err := probeInChunks(groupByReplicas(extents, q.config.GetRoster(), len(extents)).groups, findUnreachable)
	return err == nil && len(unreachable) == 0
}
