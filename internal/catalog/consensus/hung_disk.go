package consensus

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/rpc"
)

// diskTimeoutSeconds is how long any one call on the disk may take.
const diskTimeoutSeconds = 10

// stateLock is the mutex of a Node. Reads of the state hold it while they wait for the disk, so its waiters must be able to give up.
type stateLock struct {
	permit chan struct{}
	// diskHung has a channel that is closed while the disk hangs.
	diskHung atomic.Pointer[chan struct{}]
}

func newStateLock() *stateLock {
	l := &stateLock{permit: make(chan struct{}, 1)}
	l.diskHung.Store(new(make(chan struct{})))
	return l
}

// Lock implements sync.Locker.
func (l *stateLock) Lock() { l.permit <- struct{}{} }

// Unlock implements sync.Locker.
func (l *stateLock) Unlock() { <-l.permit }

// lockUnlessHung returns false without the lock if it would have to wait beyond the end of ctx, or while the disk hangs.
func (l *stateLock) lockUnlessHung(ctx context.Context) (isLocked bool) {
	select {
	case l.permit <- struct{}{}:
		return true
	default:
	}
	select {
	case l.permit <- struct{}{}:
		return true
	case <-*l.diskHung.Load():
	case <-ctx.Done():
	}
	return false
}

// detectHungCalls runs until ctx ends. It takes no lock that a hung call can hold.
func (n *Node) detectHungCalls(ctx context.Context) {
	wasHung := false
	n.config.Stalls.DetectHangs(ctx, diskTimeoutSeconds, n.config.Logger, func() {
		call := n.findHungCall()
		if call != nil && !wasHung {
			close(*n.mu.diskHung.Load())
		} else if call == nil && wasHung {
			n.mu.diskHung.Store(new(make(chan struct{})))
		}
		wasHung = call != nil
	})
}

// findHungCall returns the oldest hung call that takes the member out of service, or nil.
// A cleanup does so only if another member can take over, because it delays no statement. It holds
// the kernel's lock of its directory, so the same applies to the background calls that hang with it.
func (n *Node) findHungCall() *vfs.PendingCall {
	calls := n.config.Stalls.ListHungCalls()
	toleratesBackgroundCalls := len(n.configuredMembers) == 1 && slices.ContainsFunc(calls, func(call *vfs.PendingCall) bool { return call.IsCleanup })
	for _, call := range calls {
		if !call.IsBackground || !toleratesBackgroundCalls {
			return call
		}
	}
	return nil
}

// applyHungCall makes the member Recovering while its disk hangs, because the holder of the mutex may be unable to publish that.
func (n *Node) applyHungCall(status Status) Status {
	call := n.findHungCall()
	if call == nil {
		return status
	}
	status.Reason, status.Leader, status.DiskFaultTime = call.Describe(), rpc.Peer{}, call.StartTime
	if status.Role != Empty {
		status.Role = Recovering
	}
	return status
}
