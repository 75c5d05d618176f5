package replication

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/store"
)

const (
	// maxInteractiveBytes is the largest append that shares a connection with queries and pings.
	maxInteractiveBytes = 64 << 10
	// A replica that answers pings can still have a hung disk. It is abandoned once it lags
	// the other by lagTimeout plus lagFactor times the other's latency, or once neither
	// has answered in stallTimeout. Both are extended by transferTimePerByte (4 Mbit/s),
	// the first only until the replica has the bytes.
	// A batch can wait for one group that just meets lagTimeout and then for one that misses
	// it, so twice lagTimeout must stay below the 3 s in which writes resume.
	lagTimeout          = 1250 * time.Millisecond
	lagFactor           = 4
	stallTimeout        = 30 * time.Second
	transferTimePerByte = 2 * time.Microsecond
	// A replica whose memory is in use gets the group again after each resendDelay, until overloadTimeout has passed.
	resendDelay, overloadTimeout = 100 * time.Millisecond, 10 * time.Second
)

type appendOutcome struct {
	replica catalog.Replica
	reply   appendReply
	err     error
}

// replicateGroup makes group durable on every replica, in parallel. The timeouts double
// with failureCount. isRetryable means that another extent may succeed.
func (n *Node) replicateGroup(replicas []catalog.Replica, group *store.Group, failureCount int) (isRetryable bool, err error) {
	request, lane := encodeAppend(appendMessage{Group: *group, MergeSource: n.chooseMergeSource(replicas, group)}), rpc.Interactive
	if len(request) > maxInteractiveBytes {
		lane = rpc.Bulk
	}
	transferTime := time.Duration(n.replicatingBytes.Add(int64(len(request)))) * transferTimePerByte
	defer n.replicatingBytes.Add(-int64(len(request)))
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	outcomes := make(chan appendOutcome, 2*len(replicas))
	for _, replica := range replicas {
		n.goroutines.Go(func() { outcomes <- n.sendAppend(ctx, replica, lane, request) })
	}

	startTime, timeout := time.Now(), time.NewTimer(stallTimeout+transferTime)
	defer timeout.Stop()
	for waiting := slices.Clone(replicas); len(waiting) > 0; {
		var outcome appendOutcome
		select {
		case outcome = <-outcomes:
		case <-timeout.C:
			outcome = appendOutcome{replica: waiting[0], err: errcode.New(errcode.Timeout, "no reply after %s", time.Since(startTime))}
		}
		if errcode.Get(outcome.err) == errcode.Overloaded && time.Since(startTime) < overloadTimeout {
			if len(waiting) < len(replicas) {
				timeout.Reset((lagTimeout + lagFactor*time.Since(startTime) + transferTime) << failureCount)
			}
			n.goroutines.Go(func() { outcomes <- n.resendAppend(ctx, outcome.replica, lane, request) })
			continue
		}
		if outcome.err != nil {
			return n.handleReplicaFailure(group.Extent, outcome)
		}
		waiting = slices.DeleteFunc(waiting, func(replica catalog.Replica) bool { return replica.Worker == outcome.replica.Worker })
		timeout.Reset((lagTimeout + lagFactor*time.Since(startTime) + transferTime) << failureCount)
		if len(waiting) == 1 && transferTime >= minWatchedTransferTime {
			last, diskTimeout := waiting[0], (lagTimeout+lagFactor*outcome.reply.WriteTime)<<failureCount
			n.goroutines.Go(func() {
				outcomes <- appendOutcome{replica: last, err: n.waitForSlowLogWrite(ctx, last.Peer, group.Extent, diskTimeout)}
			})
		}
	}
	return false, nil
}

func (n *Node) sendAppend(ctx context.Context, replica catalog.Replica, lane rpc.Lane, request []byte) appendOutcome {
	outcome := appendOutcome{replica: replica}
	outcome.err = n.runWhileAlive(ctx, replica.Peer, func(ctx context.Context) error {
		reply, err := n.config.Transport.Call(ctx, replica.Peer, lane, appendProcedure.Method, request)
		if err != nil {
			return err
		}
		return wire.Unmarshal(reply, &outcome.reply)
	})
	if outcome.reply.RequiresAdmission {
		n.backloggedWorkers.Store(replica.Worker, struct{}{})
	} else if outcome.err == nil {
		n.backloggedWorkers.Delete(replica.Worker)
	}
	return outcome
}

func (n *Node) resendAppend(ctx context.Context, replica catalog.Replica, lane rpc.Lane, request []byte) appendOutcome {
	_ = clock.Sleep(ctx, resendDelay) // If ctx has ended, the call fails.
	return n.sendAppend(ctx, replica, lane, request)
}

func (n *Node) handleReplicaFailure(extent snapshot.ExtentID, outcome appendOutcome) (isRetryable bool, err error) {
	code := errcode.Get(outcome.err)
	// A conflict comes from a healthy worker that has restarted or sealed its copy.
	if code != errcode.Conflict {
		n.failures.recordFailure(outcome.replica, extent, code)
	}
	// The client receives the error of the writer's own full disk, and may prefer another worker.
	isRetryable = n.ctx.Err() == nil && code != errcode.Panicked && (code != errcode.DiskUnavailable || outcome.replica.Worker != n.GetWorkerID())
	if !slices.Contains([]errcode.Code{errcode.DiskUnavailable, errcode.Panicked, errcode.TooLarge, errcode.Overloaded}, code) {
		code = errcode.ShardUnavailable
	}
	return isRetryable, errcode.New(code, "append to extent %d on worker %s: %w", extent, outcome.replica.Peer.Name, outcome.err)
}

// notifyCommit does not wait, and ignores failures: the next append or query implies the same commit.
func (n *Node) notifyCommit(replicas []catalog.Replica, notice *commitNotice) {
	for _, replica := range replicas {
		if replica.Worker == n.GetWorkerID() {
			n.store.Commit(notice.Extent, notice.End)
			continue
		}
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, stallTimeout)
			defer cancel()
			_, _ = commitProcedure.Call(ctx, n.config.Transport, replica.Peer, notice)
		})
	}
}
