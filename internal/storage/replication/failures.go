package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// failureLifetime is how long a writer avoids a failed worker. By then the
// catalog knows from the heartbeats whether it is down.
const failureLifetime = 30 * time.Second

// recoveryPingInterval separates the pings of a worker that was unreachable.
const recoveryPingInterval = time.Second

const methodPing rpc.Method = 65

// runWhileAlive runs call, and cancels it if peer stops answering pings. A timeout on
// the call itself cannot tell a paused peer from a large transfer on a slow link.
func (n *Node) runWhileAlive(ctx context.Context, peer rpc.Peer, call func(context.Context) error) error {
	if peer.Name == n.config.Self.Name {
		return call(ctx)
	}
	return n.detector.RunWhileAlive(ctx, peer, call)
}

// watchForRecovery ends the avoidance of an unreachable worker once it answers again.
// Otherwise a rolling restart could make a writer avoid a whole zone.
func (n *Node) watchForRecovery(replica catalog.Replica, failureTime time.Time, hasTimedOut bool) {
	// An append to an unreachable worker can time out before its pings fail. If
	// the worker answers now, the cause is its disk, about which a ping says nothing.
	if hasTimedOut && n.detector.Ping(n.ctx, replica.Peer, liveness.DefaultInterval) == nil {
		return
	}
	n.failures.markUnreachable(replica, failureTime)
	for clock.Sleep(n.ctx, recoveryPingInterval) == nil && time.Since(failureTime) < failureLifetime {
		if n.failures.hasFailedSince([]catalog.Replica{replica}, failureTime) {
			return
		}
		if n.detector.Ping(n.ctx, replica.Peer, recoveryPingInterval) == nil {
			n.failures.removeFailure(replica.Worker, failureTime)
			return
		}
	}
}

// failureTracker shares one stream's discovery of a failed worker with the others.
// The zero failureTracker is ready for use.
type failureTracker struct {
	mu           sync.Mutex
	failureTimes map[snapshot.WorkerID]time.Time
	// unreachablePeers has the address of each worker that did not answer after its last failure.
	unreachablePeers map[snapshot.WorkerID]rpc.Peer
	// timedOutPeers has the address of each worker on which an append has timed out since the writer's last commit.
	timedOutPeers map[snapshot.WorkerID]rpc.Peer
}

func (t *failureTracker) recordFailure(worker snapshot.WorkerID) (failureTime time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failureTimes == nil {
		t.failureTimes, t.unreachablePeers = map[snapshot.WorkerID]time.Time{}, map[snapshot.WorkerID]rpc.Peer{}
	}
	delete(t.unreachablePeers, worker)
	t.failureTimes[worker] = time.Now()
	return t.failureTimes[worker]
}

// markUnreachable does nothing after a later failure of the worker.
func (t *failureTracker) markUnreachable(replica catalog.Replica, failureTime time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failureTimes[replica.Worker].Equal(failureTime) {
		t.unreachablePeers[replica.Worker] = replica.Peer
	}
}

func (t *failureTracker) markTimedOut(replica catalog.Replica) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timedOutPeers == nil {
		t.timedOutPeers = map[snapshot.WorkerID]rpc.Peer{}
	}
	t.timedOutPeers[replica.Worker] = replica.Peer
}

func (t *failureTracker) recordCommit() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.timedOutPeers)
}

// listUnreachable returns those of the failed workers that are marked as unreachable. A worker with a hung
// disk answers pings, so a timeout counts too, but only while the writer commits nothing.
func (t *failureTracker) listUnreachable(failed []snapshot.WorkerID) (unreachable []catalog.Replica) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, worker := range failed {
		if peer := cmp.Or(t.unreachablePeers[worker], t.timedOutPeers[worker]); peer != (rpc.Peer{}) {
			unreachable = append(unreachable, catalog.Replica{Worker: worker, Peer: peer})
		}
	}
	return unreachable
}

// removeFailure keeps a later failure of the worker.
func (t *failureTracker) removeFailure(worker snapshot.WorkerID, failureTime time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.failureTimes[worker].After(failureTime) {
		delete(t.failureTimes, worker)
	}
}

// listRecent returns the workers that failed within failureLifetime, the latest first.
func (t *failureTracker) listRecent() []snapshot.WorkerID {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.failureTimes, func(_ snapshot.WorkerID, failureTime time.Time) bool {
		return time.Since(failureTime) > failureLifetime
	})
	return slices.SortedFunc(maps.Keys(t.failureTimes), func(a, b snapshot.WorkerID) int {
		return cmp.Or(t.failureTimes[b].Compare(t.failureTimes[a]), cmp.Compare(a, b))
	})
}

func (t *failureTracker) hasFailedSince(replicas []catalog.Replica, since time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(replicas, func(replica catalog.Replica) bool { return t.failureTimes[replica.Worker].After(since) })
}
