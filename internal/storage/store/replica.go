package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// replica is the copy of one extent.
type replica struct {
	store  *Store
	extent snapshot.ExtentID
	// token is a snapshot.Token. Only AssignToken changes it: a copy with other batches is another replica.
	token atomic.Uint64
	// hasPendingAssignment means that the names of the files may have an earlier token, or that an assignment file may exist.
	hasPendingAssignment atomic.Bool
	// rowDigests has the results of ComputeRowDigest by their rowDigestKey.
	rowDigests sync.Map
	// changeCount counts the calls of scheduleCompaction. The store's mutex guards it.
	changeCount uint64

	// Lock order: exclusiveLock, nameLock, logLock, mu. They are separate so that
	// neither an append nor a query ever waits for a merge.
	exclusiveLock lock // Held by runExclusively.
	nameLock      lock // Held to remove files, and from the naming of a segment file until its part is in contents.
	logLock       lock // Held to use logWriter.
	logWriter     *wal.Writer
	// logWriteStart is when the running write to the log began, or nil. The last one took logWriteNanoseconds.
	logWriteStart       atomic.Pointer[time.Time]
	logWriteNanoseconds atomic.Int64
	// hungReads announces that a read of the copy is hung.
	hungReads broadcast

	mu sync.Mutex
	contents
	// activeLog is the start of the log that logWriter appends to, if hasActiveLog is set.
	activeLog    snapshot.Sequence
	hasActiveLog bool
	// tasks are running. Their spans are disjoint.
	tasks []*task
	// backlogBytes is the last result of measureBacklog.
	backlogBytes int64
	appendRate   rateMeter
	// prebuiltInterval is a decaying maximum of the time before the appends of prebuilt batches. It is 0 after any other append.
	prebuiltInterval time.Duration
	// mergeWaitStart is the time since which the copy's next merge has been blocked, or zero. Only the compactor's goroutine uses it.
	mergeWaitStart time.Time
	// hasFetchFailed is never reset, so that the source delays the copy by at most one fetchTimeout.
	hasFetchFailed bool
	// mergeSource is nil if the copy does its own merges.
	mergeSource    MergeSource
	repairProgress repairProgress
	// dayFileSources are those of the last repair. Fetching their day file is cheaper than building it.
	dayFileSources []Source
	// retracted holds the ascending batches that the day file should leave out.
	retracted []snapshot.Span
	// dayRetryTime delays a dayTask after one has failed.
	dayRetryTime time.Time
	// minDayBuildBytes is the disk space that a build must be admitted with, after one has found the disk full.
	minDayBuildBytes int64
	// hasLoggedMissingSpace is set by maybeLogMissingSpaceLocked.
	hasLoggedMissingSpace bool
	// isDayFileSettled means that a dayTask has nothing to do.
	isDayFileSettled bool
	// retryTime delays background tasks after one has failed.
	retryTime            time.Time
	lastAppend, lastRead time.Time
	// readOnly is set when no further append can succeed.
	readOnly, sealed, damaged bool
	// isRecovered means that the copy was found at the start, and isExclusive that runExclusively is running.
	isRecovered, isExclusive bool
	// isDiscarded ends all background work, which could otherwise remove the files of a later copy of the extent.
	isDiscarded bool
	// hasUnusedFiles means that removeUnusedFiles may have something to do.
	hasUnusedFiles bool
}

func newReplica(store *Store, identity snapshot.ExtentIdentity) *replica {
	r := &replica{store: store, extent: identity.Extent, exclusiveLock: newLock(), nameLock: newLock(), logLock: newLock()}
	r.token.Store(uint64(identity.Token))
	return r
}

func (r *replica) getSegmentID(span snapshot.Span) FileID {
	return FileID{Extent: r.extent, Span: span}
}

func (r *replica) getLogID(start snapshot.Sequence) FileID {
	return r.getSegmentID(snapshot.Span{Start: start, End: start})
}

// isDamage reports whether the error of a read says something about the file, not about the process's limits.
func isDamage(err error) bool {
	return err != nil && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) && !errors.Is(err, syscall.ENOMEM)
}

func (r *replica) isDamaged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.damaged
}

// markDamaged records that cause makes the copy incomplete, and returns the error for a reader.
// What is intact goes on answering. Nothing is removed from a damaged copy, since it may be the last.
func (r *replica) markDamaged(cause error) error {
	r.markDamagedIf(cause, func() bool { return true })
	return r.newDamageError(cause)
}

// markDamagedIf is markDamaged for the failure of one file. isUsedLocked reports whether the copy still uses
// that file. It runs under the same hold of the mutex as the marking, so no repair can finish between the two.
func (r *replica) markDamagedIf(cause error, isUsedLocked func() bool) {
	var isUsed, wasDamaged bool
	panics.RunLocked(&r.mu, func() {
		if isUsed, wasDamaged = isUsedLocked(), r.damaged; isUsed {
			r.damaged, r.readOnly = true, true
		}
	})
	if isUsed {
		_ = r.announceDamage(cause, wasDamaged) // The caller has its own error.
	}
}

func (r *replica) announceDamage(cause error, wasDamaged bool) error {
	if !wasDamaged {
		r.store.counters.damageCount.Add(1)
		r.store.diskErrors.Notify()
		r.store.config.Logger.Error("copy of extent is damaged", "extent", r.extent, "token", fmt.Sprintf("%016x", r.getToken()), "error", cause)
		if onDamage := r.store.config.OnDamage; onDamage != nil {
			onDamage(r.extent)
		}
	}
	return r.newDamageError(cause)
}

func (r *replica) newDamageError(cause error) error {
	return errcode.New(errcode.ShardUnavailable, "copy of extent %d is damaged: %w", r.extent, cause)
}

// runExclusively calls run while no task writes or removes a file of the copy. It
// cancels those that do. Queries go on, and still get their batches indexed onto the heap.
func (r *replica) runExclusively(ctx context.Context, run func() error) error {
	return r.exclusiveLock.runLocked(ctx, func() error {
		r.mu.Lock()
		r.isExclusive = true
		r.mu.Unlock()
		defer func() {
			r.mu.Lock()
			r.isExclusive = false
			r.mu.Unlock()
			r.store.progress.notifyAll()
			r.store.scheduleCompaction(r)
		}()
		if err := r.stopTasks(ctx, func(t *task) bool { return t.kind.changesFiles() }); err != nil {
			return err
		}
		return run()
	})
}

// stopTasks cancels the tasks that isSelected accepts, and waits for them.
func (r *replica) stopTasks(ctx context.Context, isSelected func(*task) bool) error {
	selected := panics.CallLocked(&r.mu, func() []*task {
		return slices.DeleteFunc(slices.Clone(r.tasks), func(t *task) bool { return !isSelected(t) })
	})
	for _, t := range selected {
		t.cancel()
	}
	for _, t := range selected {
		select {
		case <-t.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// replaceContents makes replacement the whole of a sealed, undamaged copy. It must run exclusively.
func (r *replica) replaceContents(replacement contents) {
	var replaced contents
	panics.RunLocked(r.logLock, func() {
		r.closeLog()
		r.mu.Lock()
		defer r.mu.Unlock()
		replaced, r.contents, r.isDayFileSettled = r.contents, replacement, false
		r.readOnly, r.sealed, r.damaged, r.hasUnusedFiles, r.retryTime = true, true, false, true, time.Time{}
		r.rowDigests.Clear()
		r.updateBacklogLocked()
		// A task that is canceled under the mutex no longer changes the contents.
		for _, t := range r.tasks {
			t.cancel()
		}
	})
	_ = r.stopTasks(context.Background(), func(t *task) bool { return t.ctx.Err() != nil }) // The context never ends.
	replaced.release()
}

// discardContents ends the life of the replica, and leaves its files. It must run exclusively.
func (r *replica) discardContents() {
	r.replaceContents(contents{})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isDiscarded = true
}

// dropUncommittedLocked forgets the batches that a sealed extent will never have.
func (r *replica) dropUncommittedLocked() {
	if !r.sealed || r.damaged {
		return
	}
	uncommitted := snapshot.Span{Start: r.committedEnd, End: math.MaxUint32}
	first, _ := findPartIndexes(r.parts, uncommitted)
	releaseParts(r.parts[first:]) // A part is wholly committed or not at all, and only in the first case durable.
	r.parts, r.end = r.parts[:first:first], r.committedEnd
	r.deleteRecords(uncommitted)
	r.updateBacklogLocked()
}
