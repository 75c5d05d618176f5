package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	recoveryRetryInterval = 100 * time.Millisecond
	diskRetryInterval     = time.Second
	// resignationDelay lets the others elect a leader first. A replica campaigns as
	// soon as it starts, so the member with the slow disk would otherwise win again.
	resignationDelay = 3 * time.Second
)

// errSuperseded stops a replica that has heard from a group that may replace its own.
var errSuperseded = errors.New("another member belongs to a newer cluster generation")

var errResigned = errors.New("it has resigned as the leader")

// ResignLeadership makes a leader step down if one of successors is an active follower, and reports whether it did.
// The member then votes, since the quorum may need it, but does not campaign for resignationDelay.
func (n *Node) ResignLeadership(successors []rpc.Peer) (hasResigned bool) {
	n.withLock(func() {
		r := n.replica
		if r == nil || r.leaderID != n.id {
			return
		}
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			hasResigned = hasResigned || id != n.id && progress.RecentActive && slices.Contains(successors, n.getMembers().getPeer(id))
		})
		if hasResigned {
			r.stopLocked(errResigned)
		}
	})
	return hasResigned
}

// laggingError stops a replica that needs entries which its leader has compacted.
type laggingError struct{ leader rpc.Peer }

func (e laggingError) Error() string { return "copying the state of the leader " + e.leader.Name }

// run is the life of the member. After a disk error nothing in memory is known to
// be durable, so it starts again from the directory, and keeps only the logEnd of a recovered log.
// openErr is the reason why the storage is not attached yet, or nil.
func (n *Node) run(ctx context.Context, openErr error) error {
	var recovered *logEnd
	for cause := openErr; ; {
		for cause != nil {
			n.withLock(func() { n.publishWaitingLocked(cause) })
			if errors.Is(cause, kv.ErrUnreadable) {
				n.maybeDiscardUnreadable(ctx, cause)
			}
			if clock.Sleep(ctx, diskRetryInterval) != nil {
				return nil
			}
			cause = n.attachStorage()
		}
		var hasRecovered bool
		hasRecovered, cause = n.alternateSteps(ctx, recovered)
		recovered = nil
		if hasRecovered {
			recovered = new(n.storage.log.getEnd())
		}
		if closeErr := n.detachStorage(cause); ctx.Err() != nil {
			return closeErr
		}
	}
}

// maybeDiscardUnreadable discards the directory if the other members have a leader without this one. A read error
// can be temporary, and can hit several members at once, so the directory is kept as long as it may be needed.
func (n *Node) maybeDiscardUnreadable(ctx context.Context, cause error) {
	if clock.Sleep(ctx, resignationDelay) != nil {
		return
	}
	others, _ := probeMembers(ctx, n.config.Transport, n.getMembers(), n.config.Name) // A member that does not answer is no leader.
	if slices.ContainsFunc(others, func(other report) bool { return other.Role == Leader && other.HasCommitted }) {
		_ = n.discardDirectory(cause) // After a failure, the directory is found unreadable again.
	}
}

// alternateSteps moves between recovery and replication until a disk error or the end of ctx.
// recovered is the end of the log when the directory was last closed, or nil unless the member had recovered then.
//
// hasRecovered means that the log in memory holds everything this member has ever
// acknowledged, and that its term is at least every term in which it has voted.
func (n *Node) alternateSteps(ctx context.Context, recovered *logEnd) (hasRecovered bool, _ error) {
	if recovered != nil && *recovered == n.storage.log.getEnd() {
		hasRecovered = true
		// After a failed fsync, the file may have been read from the cache.
		if err := n.installLog(n.storage.log); err != nil {
			return hasRecovered, err
		}
	}
	hasResigned := false
	var proof restartProof
	for ctx.Err() == nil {
		stepContext, pending, needsRecovery := n.beginStep(ctx)
		if needsRecovery {
			hasRecovered, proof = false, restartProof{}
		}
		var err error
		switch {
		case pending != nil:
			var isAdopted bool
			isAdopted, err = n.adoptIdentity(ctx, pending.request)
			hasRecovered = hasRecovered || isAdopted
			pending.outcome <- err
		case !hasRecovered:
			if err = n.recoverLog(stepContext, &proof); err != nil {
				n.withLock(func() { n.publishWaitingLocked(err) })
				_ = clock.Sleep(stepContext, recoveryRetryInterval) // an adoption cuts the wait short
			}
			hasRecovered = err == nil
		default:
			proof = restartProof{} // It does not cover the votes and acknowledgements of the replica.
			// A member whose disk still hangs would win the election with a single follower, only to stop again.
			err = n.runReplica(stepContext, hasResigned || n.findHungCall() != nil)
			hasRecovered, hasResigned = !errors.Is(err, errSuperseded), errors.Is(err, errResigned)
			if errors.Is(err, errStalledDisk) {
				_ = clock.Sleep(stepContext, resignationDelay) // an adoption cuts the wait short
			}
			if lagging, ok := errors.AsType[laggingError](err); ok {
				err = n.copyMember(stepContext, &copyPlan{source: lagging.leader, identity: n.storage.log.identity})
			}
		}
		if failure := n.storage.getFailure(); failure != nil {
			return hasRecovered, failure
		}
		if errcode.Get(err) == errcode.DiskUnavailable {
			return hasRecovered, err
		}
	}
	return hasRecovered, ctx.Err()
}

// beginStep returns the context of the next step, and takes the pending adoption, if any, and Node.needsRecovery.
func (n *Node) beginStep(ctx context.Context) (_ context.Context, pending *adoption, needsRecovery bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.interrupt()
	ctx, n.interrupt = context.WithCancel(ctx)
	pending, needsRecovery = n.adoption, n.needsRecovery
	n.adoption, n.needsRecovery = nil, false
	return ctx, pending, needsRecovery
}

func (n *Node) attachStorage() error {
	opened, err := n.openStorage()
	if err != nil {
		return err
	}
	n.withLock(func() {
		n.storage = opened
		n.publishWaitingLocked(errors.New("probing the other members"))
	})
	return nil
}

func (n *Node) detachStorage(cause error) error {
	detached := n.storage
	n.withLock(func() {
		n.storage = nil
		for export := range detached.exports {
			export.closeLocked()
		}
		if n.adoption != nil {
			n.adoption.outcome <- cause
			n.adoption = nil
		}
	})
	failure, err := detached.getFailure(), detached.close()
	if isCorruption(failure) {
		err = errors.Join(err, n.discardDirectory(failure))
	}
	return err
}
