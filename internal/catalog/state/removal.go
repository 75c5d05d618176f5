package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// removal is the decision to delete copies of a sealed extent that has enough others.
//
// The catalog's list of complete copies does not justify a deletion: a disk may be lost or damaged long before a heartbeat
// or a read shows it. So the workers of the remaining copies first read them from their disks, and the command that records
// the last of their reports removes the copies. Any change of the extent's copies voids the decision. See journal/copy-removal.md.
type removal struct {
	_         struct{} `cbor:",toarray"`
	DecidedAt catalog.Revision
	// Surplus lists the workers whose copies leave the extent.
	Surplus []snapshot.WorkerID
	// Unlisted lists the workers that may delete a copy that the extent does not list: one that they have offered, or that has left it.
	Unlisted []snapshot.WorkerID
	// Unverified lists the other workers of the extent that have not read their copies since DecidedAt.
	Unverified []snapshot.WorkerID
}

func (r *removal) addUnlisted(workers ...snapshot.WorkerID) {
	r.Unlisted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Unlisted, workers))))
}

// canRemoveCopies reports whether the catalog believes that the table's number of complete copies remain without removed, on
// workers that are up and have not restarted, perhaps with an empty disk, since verifiedAt. That only justifies beginRemoval.
func (m *Machine) canRemoveCopies(e *extent, removed []snapshot.WorkerID, verifiedAt catalog.Revision) bool {
	if e.isUnconfirmed() {
		return false
	}
	remainingCount := 0
	for _, held := range e.Copies {
		w := m.workers[held.Worker]
		if held.IncompleteSince == 0 && w.hasVerified(e) && !w.IsDown && w.Incarnation <= verifiedAt && !slices.Contains(removed, w.ID) {
			remainingCount++
		}
	}
	return remainingCount >= m.getReplicaCount(e)
}

// beginRemoval replaces e.Removal. It keeps the unlisted workers of the previous one, so that two offers cannot displace each other forever.
func (m *Machine) beginRemoval(e *extent, workers []snapshot.WorkerID) {
	decision := &removal{DecidedAt: m.Revision, Surplus: workers}
	if e.Removal != nil {
		decision.Unlisted = e.Removal.Unlisted
	}
	for _, held := range e.Copies {
		if !slices.Contains(workers, held.Worker) {
			decision.Unverified = append(decision.Unverified, held.Worker)
		}
	}
	e.Removal = decision
	m.announceExtent(e)
	m.saveExtent(e)
}

// isRemovalVerified reports whether the table's number of copies of e have been read since e.Removal was decided.
func (m *Machine) isRemovalVerified(e *extent) bool {
	return e.Removal != nil && m.canRemoveCopies(e, slices.Concat(e.Removal.Surplus, e.Removal.Unverified), e.Removal.DecidedAt)
}

// isRemovalPending reports whether e.Removal awaits reports that can still complete it.
func (m *Machine) isRemovalPending(e *extent) bool {
	return e.Removal != nil && m.canRemoveCopies(e, e.Removal.Surplus, e.Removal.DecidedAt) && !m.isRemovalVerified(e)
}

// getVerifySince returns catalog.Assignment.VerifySince.
func (e *extent) getVerifySince(w *worker) catalog.Revision {
	if e.Removal == nil || w.Incarnation > e.Removal.DecidedAt || !slices.Contains(e.Removal.Unverified, w.ID) {
		return 0
	}
	return e.Removal.DecidedAt
}

// recordVerification completes the extent's removal if report is the last one that it needs.
func (m *Machine) recordVerification(w *worker, report catalog.CopyVerification) {
	e := w.held[report.Extent]
	if e == nil || report.VerifySince == 0 || report.VerifySince != e.getVerifySince(w) {
		return
	}
	decision := e.Removal
	decision.Unverified = slices.DeleteFunc(decision.Unverified, func(id snapshot.WorkerID) bool { return id == w.ID })
	m.saveExtent(e)
	if m.isRemovalVerified(e) {
		m.removeCopies(e, decision.Surplus)
		// A worker that misses the change offers its copy, which then needs no second verification.
		e.Removal = decision
		decision.addUnlisted(decision.Surplus...)
	}
}

// checkOfferedCopy reports whether w may delete a copy that e does not list. If not, it starts the verification that allows that.
func (tx *transaction) checkOfferedCopy(w *worker, e *extent) (isReleased bool) {
	if tx.version < version4 || e.Totals.BatchCount == 0 {
		return true
	}
	if tx.isRemovalVerified(e) && slices.Contains(e.Removal.Unlisted, w.ID) && w.Incarnation <= e.Removal.DecidedAt {
		return true
	}
	if !tx.isRemovalPending(e) {
		tx.sealExtent(e)
		tx.beginRemoval(e, nil)
		e.Removal.addUnlisted(w.ID)
	}
	return false
}

func (m *Machine) removeCopies(e *extent, removed []snapshot.WorkerID) {
	m.changeCopies(e, func() {
		e.Copies = slices.DeleteFunc(e.Copies, func(held extentCopy) bool { return slices.Contains(removed, held.Worker) })
		// The first copy is the primary, so a move must restore the order of the copyset too.
		slices.SortStableFunc(e.Copies, func(a, b extentCopy) int { return e.Copyset.GetRank(a.Worker) - e.Copyset.GetRank(b.Worker) })
	})
}
