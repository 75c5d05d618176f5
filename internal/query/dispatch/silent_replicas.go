package dispatch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

const (
	// minReplicaProbeDelay spares the attempts that end sooner the pings of probeBeforeDeadline.
	minReplicaProbeDelay = monitorInterval / 2
	// silentReplicaLifetime includes the deadline of each query that has skipped probeBeforeDeadline because another was running.
	silentReplicaLifetime = 2 * probeCallTimeout
)

// silentReplicaTracker holds the latest result of probeBeforeDeadline. The zero silentReplicaTracker is ready for use.
type silentReplicaTracker struct {
	// probing admits one probeBeforeDeadline at a time, since each pings every replica.
	probing sync.Mutex
	latest  atomic.Pointer[silentReplicas]
}

// silentReplicas lists a driver and the replicas of one extent, of which none has answered it within liveness.PingTimeout.
// In a partition, either end of those links may be on the side that sampleWorkers misses.
type silentReplicas struct {
	workers    []snapshot.WorkerID
	expiryTime time.Time
}

func (t *silentReplicaTracker) listCurrent() []snapshot.WorkerID {
	if latest := t.latest.Load(); latest != nil && time.Now().Before(latest.expiryTime) {
		return latest.workers
	}
	return nil
}

// probeBeforeDeadline has the driver source ping all pairs of replicas shortly before the deadline of ctx, and records
// one that it misses in q.silentReplicas. The driver's own reply may be late, and diagnosisTimeout is too short
// to find the other side of a partition and then ask it. The result is no outage until findPartitionedExtents has confirmed it.
func (q *query) probeBeforeDeadline(ctx context.Context, source probeSource) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || clock.Sleep(ctx, max(minReplicaProbeDelay, time.Until(deadline)-probeCallTimeout)) != nil {
		return
	}
	if time.Until(deadline) <= liveness.PingTimeout || !q.silentReplicas.probing.TryLock() {
		return
	}
	defer q.silentReplicas.probing.Unlock()
	extents := q.index.filterExtents(q.request.Query.Window, func(*snapshot.Extent) bool { return true })
	probe := groupByReplicas(extents, q.config.GetRoster(), len(extents))
	unreachable, _ := probeInChunks(probe.groups, func(chunk [][]rpc.Peer) ([]int, error) { // A failed call is no evidence.
		return q.findUnreachableFrom(ctx, source, chunk, liveness.PingTimeout)
	})
	if len(unreachable) > 0 {
		workers := append([]snapshot.WorkerID{source.worker}, probe.extents[unreachable[0]][0].Replicas...)
		q.silentReplicas.latest.Store(&silentReplicas{workers, time.Now().Add(silentReplicaLifetime)})
	}
}
