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
// the last of their reports removes the copies from the extent. Their workers then offer them, and checkOfferedCopy alone allows the
// deletion of the files. Any change of the extent's copies voids the decision, and so does an outage of a worker that it relies on. See journal/copy-removal.md.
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

// isUpSince reports whether w has been up without interruption since revision, and no coordinator has started an epoch since.
// After an interruption, which can have any duration, what w has read or been allowed to delete before it is out of date.
func (m *Machine) isUpSince(w *worker, revision catalog.Revision) bool {
	return !w.IsDown && max(w.Incarnation, w.LivenessChangedAt, m.LastEpoch) <= revision
}

// canRemoveCopies reports whether the catalog believes that the table's number of complete copies remain without removed, on
// workers that have been up since verifiedAt. That only justifies beginRemoval.
func (m *Machine) canRemoveCopies(e *extent, removed []snapshot.WorkerID, verifiedAt catalog.Revision) bool {
	if e.isUnconfirmed() {
		return false
	}
	remainingCount := 0
	for _, held := range e.Copies {
		w := m.workers[held.Worker]
		if held.IncompleteSince == 0 && w.hasVerified(e) && m.isUpSince(w, verifiedAt) && !slices.Contains(removed, w.ID) {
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
func (m *Machine) getVerifySince(w *worker, e *extent) catalog.Revision {
	if e.Removal == nil || !m.isUpSince(w, e.Removal.DecidedAt) || !slices.Contains(e.Removal.Unverified, w.ID) {
		return 0
	}
	return e.Removal.DecidedAt
}

// recordVerification completes the extent's removal if report is the last one that it needs.
func (m *Machine) recordVerification(w *worker, report catalog.CopyVerification) {
	e := w.held[report.Extent]
	if e == nil || report.VerifySince == 0 || report.VerifySince != m.getVerifySince(w, e) {
		return
	}
	decision := e.Removal
	decision.Unverified = slices.DeleteFunc(decision.Unverified, func(id snapshot.WorkerID) bool { return id == w.ID })
	m.saveExtent(e)
	if m.isRemovalVerified(e) {
		m.removeCopies(e, decision.Surplus)
		// The offer of a worker that stays up needs no second verification.
		e.Removal = decision
		decision.addUnlisted(decision.Surplus...)
	}
}

// checkOfferedCopy reports whether w may delete a copy that e does not list. If not, it starts the verification that allows that.
func (tx *transaction) checkOfferedCopy(w *worker, e *extent) (isReleased bool) {
	if tx.version < version4 || e.Totals.BatchCount == 0 {
		return true
	}
	if tx.isRemovalVerified(e) && slices.Contains(e.Removal.Unlisted, w.ID) && tx.isUpSince(w, e.Removal.DecidedAt) {
		return true
	}
	if !w.IsDown && !tx.isRemovalPending(e) {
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
