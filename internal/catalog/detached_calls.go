package catalog

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// detachTimeout is how long the reconciler waits for a call of Storage that a hung disk can block.
	detachTimeout = 5 * time.Second
	// maxRunningDeletionCount bounds the threads that deletions block on a hung disk.
	maxRunningDeletionCount = 4
)

// detachedCalls holds the deletions and canceled attempts for which the reconciler has stopped waiting. Such a call
// can still change its copy, so nothing else starts on that extent, and nothing relies on the copy. Only the reconciler's goroutine uses it.
type detachedCalls struct {
	// wakeups is notified whenever a deletion ends.
	wakeups wakeup.Signal
	// ends has, by extent, a channel that is closed once the last call has returned.
	ends          map[snapshot.ExtentID]<-chan struct{}
	deletionSlots *semaphore.Weighted
}

func newDetachedCalls(wakeups wakeup.Signal) *detachedCalls {
	return &detachedCalls{wakeups: wakeups, ends: map[snapshot.ExtentID]<-chan struct{}{}, deletionSlots: semaphore.NewWeighted(maxRunningDeletionCount)}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// isRunning reports whether a detached call can still change the copy of extent.
func (d *detachedCalls) isRunning(extent snapshot.ExtentID) bool {
	end := d.ends[extent]
	return end != nil && !isClosed(end)
}

func (d *detachedCalls) forgetFinished() {
	maps.DeleteFunc(d.ends, func(_ snapshot.ExtentID, end <-chan struct{}) bool { return isClosed(end) })
}

// waitForEnd reports whether end is closed within detachTimeout.
func waitForEnd(end <-chan struct{}) bool {
	select {
	case <-end:
		return true
	case <-time.After(detachTimeout):
		return false
	}
}

// deleteCopy deletes the copy after the detached calls on its extent. It does not wait while any call is
// detached, or a hung disk would cost detachTimeout for each copy.
func (d *detachedCalls) deleteCopy(storage Storage, identity snapshot.ExtentIdentity) {
	previousEnd, end := d.ends[identity.Extent], make(chan struct{})
	panics.Go(panics.Exit, func() {
		defer d.wakeups.Notify()
		defer close(end)
		if previousEnd != nil {
			<-previousEnd
		}
		_ = d.deletionSlots.Acquire(context.Background(), 1) // The context never ends.
		defer d.deletionSlots.Release(1)
		_ = storage.DeleteCopy(identity) // After a failure, the next full list finds the copy again.
	})
	if len(d.ends) > 0 || !waitForEnd(end) {
		d.ends[identity.Extent] = end
	}
}

func (d *detachedCalls) waitForAll() {
	for _, end := range d.ends {
		<-end
	}
}
