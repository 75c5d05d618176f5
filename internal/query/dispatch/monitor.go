package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// monitorInterval is the time between two checks of a running query. Most queries end before the first.
	monitorInterval = time.Second
	// sampledWorkerCount workers, spread over all IDs and so over the racks, stand for the cluster.
	sampledWorkerCount = 5
)

// waitForOutage returns a reply with missing extents once the driver source reaches no copy of one, or nil when ctx ends.
// A query may be waiting for the driver's lock, behind others that would each take seconds to find the same outage.
func (q *query) waitForOutage(ctx context.Context, source probeSource) *driver.Reply {
	for clock.Sleep(ctx, monitorInterval) == nil {
		if reply := q.findOutage(ctx, source, q.planProbe(q.index, q.request.Query.Window)); reply != nil {
			return reply
		}
	}
	return nil
}

// waitForIsolation reports whether, before ctx ended, the driver source has twice missed most workers while the coordinator reached them,
// or misses an extent while another worker misses none.
func (q *query) waitForIsolation(ctx context.Context, source probeSource) bool {
	for delay := monitorInterval; clock.Sleep(ctx, delay) == nil; delay = min(2*delay, 4*monitorInterval) {
		sample := q.sampleOtherWorkers(source.peer)
		silentPeers := q.listSilentPeers(ctx, source, sample, liveness.PingTimeout)
		if q.searchDriver(ctx, source.worker, silentPeers) {
			return true
		}
		if 2*len(silentPeers) > len(sample) && 2*len(q.detector.FindUnreachableGroups(ctx, sample, liveness.PingTimeout)) < len(sample) && 2*len(q.listSilentPeers(ctx, source, sample, liveness.PingTimeout)) > len(sample) {
			return true
		}
	}
	return false
}

// listSilentPeers returns the peers of the groups that source does not reach within timeout.
func (q *query) listSilentPeers(ctx context.Context, source probeSource, groups [][]rpc.Peer, timeout time.Duration) (peers []rpc.Peer) {
	unreachable, _ := q.findUnreachableFrom(ctx, source, groups, timeout) // A failed call is no evidence.
	for _, index := range unreachable {
		peers = append(peers, groups[index]...)
	}
	return peers
}

// sampleOtherWorkers returns some workers that are not down, each as a group of its own.
func (q *query) sampleOtherWorkers(excluded rpc.Peer) [][]rpc.Peer {
	roster := q.config.GetRoster()
	return slices.Collect(slices.Chunk(listPeers(roster, sampleWorkers(roster, excluded)), 1))
}

// sampleWorkers returns up to sampledWorkerCount workers that are neither down nor excluded.
func sampleWorkers(roster *snapshot.Roster, excluded rpc.Peer) []snapshot.WorkerID {
	var workers []snapshot.WorkerID
	for index, worker := range roster.Workers {
		if !worker.Down && worker.Peer != excluded {
			workers = append(workers, snapshot.WorkerID(index))
		}
	}
	sample := make([]snapshot.WorkerID, min(len(workers), sampledWorkerCount))
	for index := range sample {
		sample[index] = workers[index*len(workers)/len(sample)]
	}
	return sample
}
