package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// compactionRetryDelay follows a failed step, such as a write to a full disk.
	compactionRetryDelay = 10 * time.Second
	// readLifetime is how long after a query a copy is compacted in expectation of more.
	readLifetime = 10 * time.Second
	// longTaskRows is the size from which a build or a merge takes milliseconds.
	longTaskRows = 8 << 10
)

// scheduleCompaction must follow every change to r that can create work.
func (s *Store) scheduleCompaction(r *replica) {
	s.mu.Lock()
	if s.replicas[r.extent] == r {
		s.pending[r.extent] = r
		r.changeCount++
	}
	s.mu.Unlock()
	s.wakeups.Notify()
}

// runCompactor gives each pending replica one step in turn. It sets no timer while none is pending.
func (s *Store) runCompactor(ctx context.Context) {
	for ctx.Err() == nil {
		s.mu.RLock()
		replicas := sortReplicas(s.pending)
		s.mu.RUnlock()
		var dueTimes []time.Time
		for _, r := range replicas {
			if dueTime, isPending := s.visitReplica(ctx, r); isPending {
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

// visitReplica runs one step on r, and returns when the next is due.
func (s *Store) visitReplica(ctx context.Context, r *replica) (dueTime time.Time, isPending bool) {
	if time.Now().Before(r.retryTime) || ctx.Err() != nil {
		return r.retryTime, true
	}
	s.mu.RLock()
	changeCount := r.changeCount
	s.mu.RUnlock()
	err := r.fileLock.tryRunLocked(func() (err error) {
		dueTime, err = r.runCompactionStep(ctx)
		return err
	})
	if err != nil {
		if !errors.Is(err, errLockBusy) && ctx.Err() == nil {
			s.config.Logger.Warn("compaction failed", "extent", r.extent, "error", err)
		}
		r.retryTime = time.Now().Add(compactionRetryDelay)
		return r.retryTime, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !dueTime.IsZero() || changeCount != r.changeCount {
		return dueTime, true
	}
	if s.pending[r.extent] == r {
		delete(s.pending, r.extent)
	}
	return dueTime, false
}

// runCompactionStep does at most one build or merge. It returns the time of the
// next step, or zero if there is none until r changes. The caller holds fileLock.
func (r *replica) runCompactionStep(ctx context.Context) (time.Time, error) {
	now, policy := time.Now(), &r.store.config.Policy
	r.mu.Lock()
	committedEnd, idleTime := r.committedEnd, r.lastAppend.Add(policy.IdleDelay)
	indexTime, hasTail := r.getIndexTimeLocked(now)
	tailRows := countRows(r.tail)
	isSealed, isDamaged, isRead, hasLogs := r.sealed, r.damaged, r.isReadLocked(now), len(r.logs) > 0
	r.mu.Unlock()
	if isDamaged {
		return time.Time{}, nil
	}

	ratio, dueTime := unreadRatio, idleTime
	if isRead {
		ratio = readRatio
	}
	switch {
	case hasTail:
		dueTime = indexTime
	case isSealed:
		ratio, dueTime = sealedRatio, time.Time{}
	case !now.Before(idleTime):
		ratio, dueTime = idleRatio, time.Time{}
	}
	// Merging comes first, so that a backlog does not accumulate on the heap.
	if isMerged, err := r.maybeMerge(ctx, ratio); isMerged || err != nil {
		return now, err
	}
	if hasTail && !now.Before(indexTime) {
		return now, r.store.runTask(tailRows, func() error { return r.indexTail(ctx, committedEnd) })
	}
	if !ratio.isActive() && hasLogs {
		return dueTime, r.trimLogs(ctx, false)
	}
	return dueTime, nil
}

func (s *Store) runTask(rowCount int, task func() error) (err error) {
	if rowCount < longTaskRows || s.config.RunLongTask == nil {
		return task()
	}
	s.config.RunLongTask(func() { err = task() })
	return err
}

func (r *replica) isReadLocked(now time.Time) bool { return now.Sub(r.lastRead) < readLifetime }

// getIndexTimeLocked returns when to index the committed tail, if there is one.
// Waiting makes fewer and larger builds, but leaves work to the next query, so an
// extent that queries are reading does not wait.
func (r *replica) getIndexTimeLocked(now time.Time) (indexTime time.Time, hasTail bool) {
	committedTail, policy := r.tail[:r.committedEnd-getPartsEnd(r.parts)], &r.store.config.Policy
	switch {
	case len(committedTail) == 0:
		return time.Time{}, false
	case r.sealed || r.isReadLocked(now) || countRows(committedTail) >= policy.BuildRows:
		return now, true
	}
	return committedTail[0].appendTime.Add(policy.IdleDelay), true
}

// maybeMerge runs the policy's next merge, if there is one. The caller holds fileLock.
func (r *replica) maybeMerge(ctx context.Context, ratio mergeRatio) (isMerged bool, err error) {
	parts := r.retainAllParts()
	defer releaseParts(parts)
	sizes := make([]partSize, len(parts))
	for index, p := range parts {
		opened, err := p.open()
		if err != nil {
			return false, r.markDamaged(err)
		}
		sizes[index] = partSize{rowCount: opened.CountRows(), byteCount: len(p.data), durable: p.isDurable()}
	}
	plan := r.store.config.Policy.planMerge(sizes, ratio)
	if plan == (mergePlan{}) {
		return false, nil
	}
	inputs := parts[plan.start:plan.end]
	var merged *part
	err = r.store.runTask(sumSizes(sizes[plan.start:plan.end]).rowCount, func() (err error) {
		merged, err = r.mergeParts(inputs, plan.persist)
		return err
	})
	if err != nil {
		return false, err
	}
	r.mu.Lock()
	r.parts = slices.Concat(r.parts[:plan.start], []*part{merged}, r.parts[plan.end:])
	r.mu.Unlock()
	releaseParts(inputs)
	if !plan.persist {
		return true, nil
	}
	return true, r.trimLogs(ctx, ratio.isActive())
}

func (r *replica) mergeParts(inputs []*part, persist bool) (*part, error) {
	segments := make([]*segment.Segment, len(inputs))
	for index, input := range inputs {
		// Without a fresh check, the output would give a valid checksum to corrupted bytes.
		var err error
		if segments[index], err = input.reverify(); err != nil {
			return nil, r.markDamaged(err)
		}
	}
	span, data := snapshot.Span{Start: inputs[0].Start, End: getPartsEnd(inputs)}, inputs[0].data
	if len(inputs) > 1 {
		data = segment.Merge(segments, segment.Options{})
	}
	for _, input := range inputs {
		// The same holds if another program wrote to an input's file during the merge.
		if _, err := input.getSegment(); err != nil {
			return nil, r.markDamaged(err)
		}
	}
	if !persist {
		return newPart(span, data, nil), nil
	}
	return r.store.writePart(r.getSegmentID(span), data)
}
