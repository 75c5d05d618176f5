package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// fullListInterval bounds how long a missing or an orphaned copy stays undetected.
	fullListInterval = time.Hour
	// maxFetchDelay bounds the exponential backoff after failed fetches.
	maxFetchDelay = 30 * time.Second
	// maxReportCount keeps one request within the size limit of a log entry.
	maxReportCount = 4_000
)

// reconciler makes a worker's extents match its assignments.
//
// One goroutine applies assignment lists in the order of their revisions, and stops the fetch
// of an extent before it deletes the extent. A delete therefore never hits a copy of a later
// generation. The catalog removes a copy only after it has committed the replacement.
type reconciler struct {
	session *Session
	wakeups wakeup.Signal
	// verifiedRevision is the last revision whose assignments were all checked, and the incomplete copies reported.
	verifiedRevision atomic.Uint64

	mu             sync.Mutex
	latestRevision Revision
	damaged        map[snapshot.ExtentID]bool

	// The remaining fields belong to the goroutine of run.
	appliedRevision Revision
	needsFullList   bool
	reports         []CopyReport
	// queue holds the copies to fetch, except the one in running. One fetch at a time bounds the rate of repair.
	queue   []*fetch
	running *fetch
}

// fetch is the work of completing one copy.
type fetch struct {
	Assignment
	delay     time.Duration
	notBefore time.Time
	cancel    context.CancelFunc
	// err is set when done is closed.
	done chan struct{}
	err  error
}

func newReconciler(session *Session) *reconciler {
	return &reconciler{session: session, wakeups: wakeup.NewSignal(), damaged: map[snapshot.ExtentID]bool{}}
}

func (r *reconciler) observeRevision(revision Revision) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latestRevision = max(r.latestRevision, revision)
	r.wakeups.Notify() // Every heartbeat also retries what failed.
}

func (r *reconciler) addDamage(extent snapshot.ExtentID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.damaged[extent] = true
	r.wakeups.Notify()
}

func (r *reconciler) run(ctx context.Context) error {
	fullListTicker := time.NewTicker(fullListInterval)
	defer fullListTicker.Stop()
	defer r.stopRunningFetch()
	for {
		r.synchronize(ctx)
		r.maybeStartFetch(ctx)
		var fetchDone chan struct{}
		if r.running != nil {
			fetchDone = r.running.done
		}
		select {
		case <-fetchDone:
			r.finishFetch()
		case <-r.wakeups:
		case <-fullListTicker.C:
			r.needsFullList = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// synchronize exchanges reports and assignments with the leader until neither side has a change, or a call fails.
func (r *reconciler) synchronize(ctx context.Context) {
	incarnation := *r.session.incarnation.Load()
	r.mu.Lock()
	isStale := r.needsFullList || max(r.latestRevision, incarnation.Revision) > r.appliedRevision
	for _, extent := range slices.Sorted(maps.Keys(r.damaged)) {
		r.reports = append(r.reports, CopyReport{Extent: extent})
	}
	clear(r.damaged)
	r.mu.Unlock()

	client := r.session.client.leader
	for ; isStale || len(r.reports) > 0; isStale = false {
		for chunk := range slices.Chunk(r.reports, maxReportCount) {
			if _, err := ReportCopiesProcedure.Call(ctx, client, &ReportRequest{Incarnation: incarnation, Copies: chunk}); err != nil {
				return
			}
			r.reports = r.reports[len(chunk):]
		}
		request := &AssignmentRequest{Incarnation: incarnation}
		if !r.needsFullList {
			request.Since = r.appliedRevision
		}
		list, err := ListAssignmentsProcedure.Call(ctx, client, request)
		// A deposed leader's list could delete a copy that this worker has been assigned since.
		// A coordinator that is behind the registration itself refuses the request.
		if err != nil || list.Revision < r.appliedRevision {
			return
		}
		r.applyList(list)
	}
	r.verifiedRevision.Store(uint64(r.appliedRevision))
}

func (r *reconciler) applyList(list *AssignmentList) {
	r.appliedRevision, r.needsFullList = list.Revision, false
	for _, assignment := range list.Assignments {
		r.applyAssignment(assignment)
	}
	if !list.IsFull {
		return
	}
	extents := slices.Clone(r.session.storage.ListExtents())
	for _, queued := range r.queue {
		extents = append(extents, queued.Extent)
	}
	if r.running != nil {
		extents = append(extents, r.running.Extent)
	}
	for _, extent := range extents {
		_, isListed := slices.BinarySearchFunc(list.Assignments, extent, func(assignment Assignment, extent snapshot.ExtentID) int {
			return cmp.Compare(assignment.Extent, extent)
		})
		if !isListed && list.MinExtent <= extent && extent < list.NextExtent {
			r.applyAssignment(Assignment{Extent: extent, State: CopyRemoved})
		}
	}
}

func (r *reconciler) applyAssignment(assignment Assignment) {
	if running := r.running; running != nil && running.Extent == assignment.Extent {
		if assignment.State == CopyIncomplete && assignment.Generation == running.Generation {
			running.Sources = assignment.Sources
			return
		}
		r.stopRunningFetch()
	}
	r.queue = slices.DeleteFunc(r.queue, func(queued *fetch) bool { return queued.Extent == assignment.Extent })

	storage := r.session.storage
	switch assignment.State {
	case CopyComplete:
		if storage.SealExtent(assignment.Extent, assignment.BatchCount) != nil {
			r.reports = append(r.reports, CopyReport{Extent: assignment.Extent})
		}
	case CopyIncomplete:
		r.queue = append(r.queue, &fetch{Assignment: assignment})
	case CopyRemoved:
		// After a failure, the next full list finds the copy again.
		_ = storage.DeleteExtent(assignment.Extent)
	}
}

func (r *reconciler) maybeStartFetch(ctx context.Context) {
	if r.running != nil {
		return
	}
	now := time.Now()
	index := slices.IndexFunc(r.queue, func(queued *fetch) bool { return !queued.notBefore.After(now) })
	if index < 0 {
		return
	}
	started, assignment := r.queue[index], r.queue[index].Assignment
	r.running, r.queue = started, slices.Delete(r.queue, index, index+1)
	ctx, started.cancel = context.WithCancel(ctx)
	started.done = make(chan struct{})
	go func() {
		defer close(started.done)
		started.err = r.session.storage.FetchExtent(ctx, assignment.Extent, assignment.BatchCount, assignment.Sources)
	}()
}

func (r *reconciler) finishFetch() {
	finished := r.running
	finished.cancel()
	r.running = nil
	if finished.err == nil {
		r.reports = append(r.reports, CopyReport{Extent: finished.Extent, IsComplete: true, Generation: finished.Generation})
		return
	}
	finished.delay = min(max(2*finished.delay, retryInterval), maxFetchDelay)
	finished.notBefore = time.Now().Add(finished.delay)
	r.queue = append(r.queue, finished)
}

func (r *reconciler) stopRunningFetch() {
	if r.running != nil {
		r.running.cancel()
		<-r.running.done
		r.running = nil
	}
}
