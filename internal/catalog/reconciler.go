package catalog

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// fullListInterval bounds how long a missing or an orphaned copy stays undetected.
	fullListInterval = time.Hour
	// maxReportCount keeps one request within the size limit of a log entry.
	maxReportCount = 4_000
	// reportInterval is how long a series of fetches runs between two reports. No fetch starts
	// during a report, so one for each would limit repair to a few copies per catalog commit.
	reportInterval = time.Second
)

// reconciler makes a worker's extents match its assignments.
//
// One goroutine applies assignment lists in the order of their revisions, and stops the fetch
// of an extent before it deletes the extent. A delete therefore never hits a copy of a later
// generation. A copy of an extent that still exists is deleted only on the reply to an offer.
type reconciler struct {
	session *Session
	wakeups wakeup.Signal
	// verifiedRevision is the last revision whose assignments were all checked, and the incomplete copies reported.
	verifiedRevision atomic.Uint64

	mu             sync.Mutex
	latestRevision Revision
	damaged        map[snapshot.ExtentID]bool
	// hasChanges means that the last heartbeat's reply announced changed assignments, and synchronize has not yet acted on that.
	hasChanges bool
	// lastChange is what heartbeats report. The leader relies on the worker's copies if it knows that change. So
	// it is set before a list can delete a copy, but after the missing copies of a full list are reported.
	lastChange ChangeID
	// unverifiedEnd is the last argument of ReportVerification.
	unverifiedEnd snapshot.ExtentID

	// The remaining fields belong to the goroutine of run.
	appliedRevision  Revision
	appliedChange    ChangeID
	needsFullList    bool
	unsent           pendingReports
	fetches          fetchQueue
	detached         *detachedCalls
	lastVerification verificationReport
	// unoffered holds the copies that no assignment has accounted for, until the catalog has decided on them.
	unoffered     []snapshot.ExtentIdentity
	nextOfferTime time.Time
}

func newReconciler(session *Session) *reconciler {
	wakeups := wakeup.NewSignal()
	detached := newDetachedCalls(wakeups)
	return &reconciler{
		session: session, wakeups: wakeups, damaged: map[snapshot.ExtentID]bool{}, unverifiedEnd: math.MaxUint64, detached: detached,
		fetches: fetchQueue{storage: session.storage, wakeups: wakeups, fetches: map[snapshot.ExtentID]*fetch{}, detached: detached},
	}
}

func (r *reconciler) observeChanges(revision Revision, hasChanges bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latestRevision, r.hasChanges = max(r.latestRevision, revision), hasChanges
	r.wakeups.Notify() // Every heartbeat also retries what failed.
}

func (r *reconciler) getLatestRevision() Revision {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latestRevision
}

func (r *reconciler) getLastChange() ChangeID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastChange
}

func (r *reconciler) publishLastChange() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastChange = r.appliedChange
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
	defer r.fetches.removeAll()
	var nextReportTime time.Time
	for {
		hasFinished := r.fetches.collectFinished(&r.unsent)
		hasBacklog := r.fetches.startDue(ctx)
		if !hasBacklog || !hasFinished || !time.Now().Before(nextReportTime) {
			r.synchronize(ctx)
			r.fetches.startDue(ctx)
			nextReportTime = time.Now().Add(reportInterval)
		}
		select {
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
	var isStale bool
	unverifiedEnd := panics.CallLocked(&r.mu, func() snapshot.ExtentID {
		isStale = r.needsFullList || r.hasChanges || max(r.latestRevision, incarnation.Revision) > r.appliedRevision
		r.hasChanges = false
		r.unsent.copies = append(r.unsent.copies, r.listDamageLocked()...)
		clear(r.damaged)
		return r.unverifiedEnd
	})

	client := r.session.client.leader
	for ; isStale || !r.unsent.isEmpty(); isStale = false {
		if r.sendReports(ctx, incarnation, &r.unsent); !r.unsent.isEmpty() {
			return
		}
		request := &AssignmentRequest{Incarnation: incarnation, LastChange: r.appliedChange}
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
		r.queueOffers(list)
	}
	r.publishLastChange()
	r.offerCopies(ctx, incarnation)
	if r.fetches.hasComparisons() { // The catalog must not rely on a copy that may turn out to be of another history.
		return
	}
	r.verifiedRevision.Store(uint64(r.appliedRevision))
	r.maybeReportVerification(ctx, incarnation, unverifiedEnd)
}

// pendingReports holds what the catalog has yet to confirm.
type pendingReports struct {
	copies        []CopyReport
	digests       []DigestReport
	verifications []CopyVerification
}

func (p *pendingReports) isEmpty() bool {
	return len(p.copies)+len(p.digests)+len(p.verifications) == 0
}

// sendReports removes the reports that the catalog confirms from pending. Those of copies come first, so no verification overtakes later damage.
func (r *reconciler) sendReports(ctx context.Context, incarnation Incarnation, pending *pendingReports) {
	for !pending.isEmpty() {
		request, rest := &ReportRequest{Incarnation: incarnation}, *pending
		switch {
		case len(rest.copies) > 0:
			request.Copies, rest.copies = splitReports(rest.copies)
		case len(rest.digests) > 0:
			request.Digests, rest.digests = splitReports(rest.digests)
		default:
			request.Verifications, rest.verifications = splitReports(rest.verifications)
		}
		if _, err := ReportCopiesProcedure.Call(ctx, r.session.client.leader, request); err != nil {
			return
		}
		*pending = rest
	}
}

func splitReports[Report any](reports []Report) (first, rest []Report) {
	count := min(len(reports), maxReportCount)
	return reports[:count], reports[count:]
}

func (r *reconciler) applyList(list *AssignmentList) {
	r.appliedRevision, r.appliedChange, r.needsFullList = list.Revision, list.LastChange, false
	// Coordinators that were rolled back have lost the last reports.
	r.lastVerification.unverifiedEnd = max(r.lastVerification.unverifiedEnd, list.UnverifiedEnd)
	if list.IsFull {
		r.reportMissingOpenCopies(list.Assignments)
	} else {
		r.publishLastChange()
	}
	r.mu.Lock()
	r.latestRevision = max(r.latestRevision, list.Revision)
	r.mu.Unlock()
	for _, assignment := range list.Assignments {
		r.applyAssignment(assignment)
	}
}

// reportMissingOpenCopies covers the copies that applyAssignment cannot check, because they are not sealed.
// The worker may have deleted one, or started to fetch it again, on commands that the catalog has lost.
func (r *reconciler) reportMissingOpenCopies(assignments []Assignment) {
	stored := r.session.storage.ListCopies()
	for _, assignment := range assignments {
		isChanging := r.fetches.fetches[assignment.Extent] != nil || r.detached.isRunning(assignment.Extent)
		if assignment.State == CopyOpen && assignment.BatchCount > 0 && (isChanging || !slices.Contains(stored, assignment.GetBatches().GetIdentity())) {
			r.unsent.copies = append(r.unsent.copies, CopyReport{Extent: assignment.Extent})
		}
	}
}

func (r *reconciler) applyAssignment(assignment Assignment) {
	if assignment.State == CopyIncomplete {
		r.fetches.assign(repairWork, assignment)
		return
	}
	if assignment.VerifySince != 0 && r.fetches.isVerifying(&assignment) {
		_ = r.session.storage.SealExtent(assignment.GetBatches(), assignment.Retracted) // The verification reports a failure.
		return
	}
	r.fetches.remove(assignment.Extent)
	switch storage := r.session.storage; assignment.State {
	case CopyComplete:
		isUnconfirmed := assignment.Comparison != nil && assignment.Comparison.Digest == nil
		switch {
		case r.detached.isRunning(assignment.Extent):
			r.unsent.copies = append(r.unsent.copies, CopyReport{Extent: assignment.Extent})
		case !isUnconfirmed && storage.SealExtent(assignment.GetBatches(), assignment.Retracted) == nil:
			if assignment.VerifySince != 0 {
				r.fetches.assign(verificationWork, assignment)
			}
		case assignment.Comparison != nil:
			r.fetches.assign(comparisonWork, assignment)
		default:
			r.unsent.copies = append(r.unsent.copies, CopyReport{Extent: assignment.Extent})
		}
	case CopyRemoved:
		r.detached.deleteCopy(storage, assignment.GetBatches().GetIdentity())
	}
}
