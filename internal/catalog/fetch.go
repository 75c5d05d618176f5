package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// maxRunningFetchCount lets one fetch use the link while another waits for an fsync or for an
	// unreachable source. It does not limit the rate of repair; the Storage does that.
	maxRunningFetchCount = 4
	// maxRunningVerificationCount is a limit of its own, because a rebalance always has fetches waiting, and frees no space without verifications.
	maxRunningVerificationCount = 2
	// maxFetchDelay bounds the exponential backoff after failed fetches.
	maxFetchDelay = 30 * time.Second
)

// fetchQueue holds the copies that a worker must complete, verify, or compare with an extent of release 0.1.0.
// Only the reconciler's goroutine uses it.
type fetchQueue struct {
	storage Storage
	// wakeups is notified whenever an attempt ends.
	wakeups  wakeup.Signal
	fetches  map[snapshot.ExtentID]*fetch
	detached *detachedCalls
}

// workKind selects the method of Storage that a fetch calls.
type workKind uint8

const (
	repairWork workKind = iota
	comparisonWork
	verificationWork
)

// fetch is the work on one copy.
type fetch struct {
	Assignment
	kind      workKind
	delay     time.Duration
	notBefore time.Time
	// result delivers the outcome of the running attempt, and cancel ends that attempt. result is nil if none is running.
	result chan fetchResult
	cancel context.CancelFunc
	// end is closed once that attempt has returned.
	end chan struct{}
}

type fetchResult struct {
	// digest is set after a successful comparison.
	digest *DigestReport
	err    error
}

func (q *fetchQueue) hasComparisons() bool {
	for _, f := range q.fetches {
		if f.kind == comparisonWork {
			return true
		}
	}
	return false
}

// isVerifying reports whether the verification that assignment asks for is queued or running.
func (q *fetchQueue) isVerifying(assignment *Assignment) bool {
	f := q.fetches[assignment.Extent]
	return f != nil && f.kind == verificationWork && f.VerifySince == assignment.VerifySince && f.Token == assignment.Token
}

func (q *fetchQueue) listExtents() []snapshot.ExtentID { return slices.Sorted(maps.Keys(q.fetches)) }

// assign queues a copy. An attempt with the same IncompleteSince and token keeps running,
// unless it must stop yielding to queries. The next attempt then resumes its downloads.
func (q *fetchQueue) assign(kind workKind, assignment Assignment) {
	f := q.fetches[assignment.Extent]
	if f != nil && f.result != nil && f.IncompleteSince == assignment.IncompleteSince && f.Token == assignment.Token && (f.IsLastCopy || !assignment.IsLastCopy) {
		f.Sources = assignment.Sources
		return
	}
	q.remove(assignment.Extent)
	q.fetches[assignment.Extent] = &fetch{Assignment: assignment, kind: kind}
}

// remove returns once no attempt on extent is running, or that attempt is detached.
func (q *fetchQueue) remove(extent snapshot.ExtentID) {
	if f := q.fetches[extent]; f != nil && f.result != nil {
		f.cancel()
		// The attempt is obsolete, whatever its result. A verification only reads, so no later work depends on its end.
		if !waitForEnd(f.end) && f.kind != verificationWork {
			q.detached.ends[extent] = f.end
		}
	}
	delete(q.fetches, extent)
}

func (q *fetchQueue) removeAll() {
	for _, extent := range q.listExtents() {
		q.remove(extent)
	}
	q.detached.waitForAll()
}

// startDue starts attempts up to the limit, the newest records first, because most queries read them. It reports whether the limit has
// kept a due attempt from starting. The repairs of last copies wait for no other fetch, which may take minutes while it yields to queries.
func (q *fetchQueue) startDue(ctx context.Context) (hasBacklog bool) {
	var runningCount, lastCopyCount, verificationCount int
	countRunning := func(f *fetch) {
		if f.kind == verificationWork {
			verificationCount++
		} else {
			runningCount, lastCopyCount = runningCount+1, lastCopyCount+f.getPriority()
		}
	}
	now := time.Now()
	var due []*fetch
	for _, f := range q.fetches {
		if f.result != nil {
			countRunning(f)
		} else if !f.notBefore.After(now) && !q.detached.isRunning(f.Extent) {
			due = append(due, f)
		}
	}
	slices.SortFunc(due, func(a, b *fetch) int {
		return cmp.Or(cmp.Compare(b.getPriority(), a.getPriority()), cmp.Compare(b.NewestTime, a.NewestTime), cmp.Compare(b.Extent, a.Extent))
	})
	for _, f := range due {
		isAtLimit := lastCopyCount >= maxRunningFetchCount || !f.IsLastCopy && runningCount >= maxRunningFetchCount
		if f.kind == verificationWork {
			isAtLimit = verificationCount >= maxRunningVerificationCount
		}
		if hasBacklog = hasBacklog || isAtLimit; !isAtLimit {
			countRunning(f)
			q.startAttempt(ctx, f)
		}
	}
	return hasBacklog
}

// getPriority returns 1 for the repair of a last copy, and otherwise 0.
func (f *fetch) getPriority() int {
	if f.IsLastCopy {
		return 1
	}
	return 0
}

func (q *fetchQueue) startAttempt(ctx context.Context, f *fetch) {
	ctx, f.cancel = context.WithCancel(ctx)
	assignment, results := f.Assignment, make(chan fetchResult, 1)
	end := make(chan struct{})
	f.result, f.end = results, end
	finish := func(result fetchResult) {
		results <- result
		close(end)
		q.wakeups.Notify()
	}
	onPanic := func(err error) { finish(fetchResult{err: err}) }
	panics.Go(onPanic, func() {
		var result fetchResult
		switch f.kind {
		case repairWork:
			result.err = q.storage.FetchExtent(ctx, &assignment)
		case comparisonWork:
			result.digest, result.err = q.storage.CompareExtent(ctx, &assignment)
		case verificationWork:
			result.err = q.storage.VerifyExtent(ctx, assignment.GetBatches())
		}
		finish(result)
	})
}

// collectFinished adds the reports of the attempts that have a result to pending, and delays the retry of those that have failed.
func (q *fetchQueue) collectFinished(pending *pendingReports) (hasFinished bool) {
	q.detached.forgetFinished()
	for _, extent := range q.listExtents() {
		f := q.fetches[extent]
		if len(f.result) == 0 {
			continue
		}
		f.cancel()
		switch result := <-f.result; {
		case result.digest != nil:
			pending.digests = append(pending.digests, *result.digest)
		case result.err == nil && f.kind == verificationWork:
			pending.verifications = append(pending.verifications, CopyVerification{Extent: extent, VerifySince: f.VerifySince})
		case result.err == nil:
			pending.copies = append(pending.copies, CopyReport{Extent: extent, IsComplete: true, IncompleteSince: f.IncompleteSince})
		case f.kind != repairWork && errcode.Get(result.err) == errcode.ShardUnavailable:
			pending.copies = append(pending.copies, CopyReport{Extent: extent})
		default:
			f.result, f.delay = nil, min(max(2*f.delay, retryInterval), maxFetchDelay)
			f.notBefore = time.Now().Add(f.delay)
			continue
		}
		delete(q.fetches, extent)
		hasFinished = true
	}
	return hasFinished
}
