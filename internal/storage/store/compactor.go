package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

// readLifetime is how long after a query a copy is compacted in expectation of more.
const readLifetime = 10 * time.Second

// scheduleCompaction must follow every change to r that can create work.
func (s *Store) scheduleCompaction(r *replica) {
	panics.RunLocked(&s.mu, func() {
		if s.replicas[r.extent] == r {
			s.pending[r.extent] = r
			r.changeCount++
		}
	})
	s.wakeups.Notify()
}

// compareVisitOrder orders the replicas with a blocked merge first, by mergeWaitStart, so that none is starved of a slot.
// The others follow, newest extent first.
func compareVisitOrder(a, b *replica) int {
	order := a.mergeWaitStart.Compare(b.mergeWaitStart)
	if a.mergeWaitStart.IsZero() || b.mergeWaitStart.IsZero() {
		order = -order
	}
	return cmp.Or(order, cmp.Compare(b.extent, a.extent))
}

// runCompactor starts the tasks of the pending replicas. It sets no timer while none is pending.
func (s *Store) runCompactor(ctx context.Context) {
	for ctx.Err() == nil {
		replicas := panics.CallLocked(s.mu.RLocker(), func() []*replica { return slices.SortedFunc(maps.Values(s.pending), compareVisitOrder) })
		var dueTimes []time.Time
		// The measurement precedes the visits, because a call on the disk must not hold the mutex of a replica, which the heartbeat needs.
		var space vfs.Space
		if len(replicas) > 0 {
			space = s.measureSpace()
		}
		for _, r := range replicas {
			if dueTime := s.visitReplica(r, space); !dueTime.IsZero() {
				dueTimes = append(dueTimes, dueTime)
			}
		}
		var timeout <-chan time.Time
		if len(dueTimes) > 0 {
			timeout = time.After(time.Until(slices.MinFunc(dueTimes, time.Time.Compare)))
		} else if len(replicas) > 0 && s.config.OnIdle != nil {
			s.config.OnIdle()
		}
		select {
		case <-timeout:
		case <-s.wakeups:
		case <-ctx.Done():
		}
	}
}

// visitReplica starts tasks on r. It returns when to visit it again at the latest, or zero once it is no longer pending.
func (s *Store) visitReplica(r *replica, space vfs.Space) (dueTime time.Time) {
	s.mu.RLock()
	changeCount := r.changeCount
	s.mu.RUnlock()
	dueTime = panics.CallLocked(&r.mu, func() time.Time { return r.startTasksLocked(time.Now(), space) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if dueTime.IsZero() && changeCount == r.changeCount && s.pending[r.extent] == r {
		delete(s.pending, r.extent)
	}
	return dueTime
}

// startTasksLocked returns the time of the next visit, or zero if the copy needs none until it changes.
// Work that lacks a slot or memory needs no exact time, because the end of any task causes a visit.
func (r *replica) startTasksLocked(now time.Time, space vfs.Space) time.Time {
	if r.isDiscarded {
		return time.Time{}
	} else if now.Before(r.retryTime) {
		return r.retryTime
	}
	indexTime, isIndexBlocked := r.startBuildsLocked(now)
	merge, isMergeBlocked := r.planMergeLocked(now, space.FreeBytes/freeSpaceDivisor)
	for r.maybeStartLocked(merge) {
		if merge.kind == diskMergeTask {
			r.mergeWaitStart = time.Time{}
		}
		merge, isMergeBlocked = r.planMergeLocked(now, space.FreeBytes/freeSpaceDivisor)
	}
	if isMergeBlocked {
		r.mergeWaitStart = cmp.Or(r.mergeWaitStart, now)
	} else {
		r.mergeWaitStart = time.Time{}
	}
	isActive := r.isActiveLocked(now)
	// The slot is read once. If another copy's cleanup ended between two reads, this copy would be neither cleaned up nor visited again.
	hasCleanupSlot := r.store.hasIdleSlot(cleanupTask)
	if !r.isExclusive && hasCleanupSlot {
		r.maybeStartLocked(r.planCleanupLocked(isActive))
	}
	isCleanupBlocked := !hasCleanupSlot && (r.hasUnusedFiles || r.hasActiveLog)
	isDayTaskBlocked := !isMergeBlocked && r.startDayTaskLocked(now, space)
	switch {
	case !indexTime.IsZero():
		return indexTime
	case isActive:
		return r.getIdleTimeLocked()
	case isDayTaskBlocked && now.Before(r.store.dayFileStartTime):
		return r.store.dayFileStartTime
	case isIndexBlocked || isMergeBlocked || isCleanupBlocked || isDayTaskBlocked || len(r.tasks) > 0:
		return now.Add(retryDelay)
	}
	return time.Time{}
}

// startBuildsLocked starts the builds that give committed batches their first part.
// dueTime is the time at which the next background build will be due, if any.
func (r *replica) startBuildsLocked(now time.Time) (dueTime time.Time, isBlocked bool) {
	s := r.store
	for {
		var build *task
		if build, dueTime = r.planIndexLocked(now); build == nil {
			break
		}
		if isBlocked = !s.hasIdleSlot(indexTask) || s.heapBytes.Load() > s.getMaxHeapBytes(); isBlocked {
			break
		}
		r.maybeStartLocked(build)
	}
	return dueTime, isBlocked
}

func (r *replica) isReadLocked(now time.Time) bool { return now.Sub(r.lastRead) < readLifetime }

// isActiveLocked reports whether the copy is receiving appends.
func (r *replica) isActiveLocked(now time.Time) bool {
	return !r.sealed && now.Before(r.getIdleTimeLocked())
}

// getIdleTimeLocked allows for the seconds that the writer of a backfill takes to build each batch. A copy that took
// those for the end of the load would merge what it has, and later merge the same rows again.
func (r *replica) getIdleTimeLocked() time.Time {
	return r.lastAppend.Add(max(r.store.config.Policy.IdleDelay, 3*r.prebuiltInterval))
}

// updatePrebuiltIntervalLocked precedes the update of lastAppend. It ignores a pause that is too long to be part of one load.
func (r *replica) updatePrebuiltIntervalLocked(isPrebuilt bool) {
	const maxIdleDelayCount = 6
	if interval := time.Since(r.lastAppend); isPrebuilt && interval < maxIdleDelayCount*r.store.config.Policy.IdleDelay {
		r.prebuiltInterval = max(interval, r.prebuiltInterval*7/8)
	} else {
		r.prebuiltInterval = 0
	}
}
