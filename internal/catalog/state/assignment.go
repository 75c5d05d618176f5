package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// maxChangeCount bounds worker.changes. A worker that falls further behind gets a full list.
const maxChangeCount = 256

type assignmentChange struct {
	id     catalog.ChangeID
	extent snapshot.ExtentIdentity
}

func (w *worker) getLastChange() catalog.ChangeID {
	return catalog.ChangeID{Revision: w.AssignmentRevision, Time: w.AssignmentTime}
}

// hasChange reports whether w.changes leads from the change id to the current assignments.
func (w *worker) hasChange(id catalog.ChangeID) bool {
	return id == w.changesStart || slices.ContainsFunc(w.changes, func(change assignmentChange) bool { return change.id == id })
}

// IsKnownChange reports whether change is a recent one of the worker id in this catalog. If not, the worker may
// have deleted copies on commands that the catalog has lost, and its next list is a full one.
func (m *Machine) IsKnownChange(id snapshot.WorkerID, change catalog.ChangeID) bool {
	return int(id) < len(m.workers) && m.workers[id].hasChange(change)
}

// announceAllExtents makes the next list of w a full one.
func (m *Machine) announceAllExtents(w *worker) {
	w.AssignmentRevision, w.AssignmentTime = m.Revision, m.Time
	w.changes, w.changesStart = nil, w.getLastChange()
	m.saveWorker(w)
}

// announceExtent records that the assignments of e change at the current revision.
func (m *Machine) announceExtent(e *extent) {
	change := assignmentChange{id: catalog.ChangeID{Revision: m.Revision, Time: m.Time}, extent: snapshot.ExtentIdentity{Extent: e.ID, Token: e.getToken()}}
	for _, held := range e.Copies {
		w := m.workers[held.Worker]
		if len(w.changes) > 0 && w.changes[len(w.changes)-1] == change {
			continue
		}
		if len(w.changes) == maxChangeCount {
			w.changesStart = w.changes[maxChangeCount/2-1].id
			w.changes = slices.Delete(w.changes, 0, maxChangeCount/2)
		}
		w.changes, w.AssignmentRevision, w.AssignmentTime = append(w.changes, change), m.Revision, m.Time
		m.saveWorker(w)
	}
}

// announceSource gives the workers that fetch from w its current address, and makes them try again at once.
func (m *Machine) announceSource(w *worker) {
	for _, id := range slices.Sorted(maps.Keys(w.held)) {
		if e := w.held[id]; slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return held.IncompleteSince != 0 }) {
			m.announceExtent(e)
		}
	}
}

// AnswerHeartbeat returns the replicated part of the reply to a heartbeat.
func (m *Machine) AnswerHeartbeat(incarnation catalog.Incarnation, lastChange catalog.ChangeID) (*catalog.HeartbeatReply, error) {
	w, err := m.findIncarnation(incarnation)
	switch {
	case err == nil:
		hasChanges := lastChange != w.getLastChange()
		return &catalog.HeartbeatReply{AssignmentRevision: w.AssignmentRevision, SchemaRevision: m.SchemaRevision, HasChanges: hasChanges}, nil
	case errcode.Get(err) == errcode.CatalogUnavailable:
		return nil, err
	}
	var successor rpc.Peer
	if int(incarnation.Worker) < len(m.workers) && m.workers[incarnation.Worker].Incarnation != 0 {
		successor = m.workers[incarnation.Worker].Peer
	}
	return &catalog.HeartbeatReply{Successor: &successor}, nil
}

// ListAssignments answers request.
func (m *Machine) ListAssignments(request *catalog.AssignmentRequest) (*catalog.AssignmentList, error) {
	w, err := m.findIncarnation(request.Incarnation)
	if err != nil {
		return nil, err
	}
	list := &catalog.AssignmentList{Revision: m.Revision, LastChange: w.getLastChange(), UnverifiedEnd: w.UnverifiedEnd}
	// An extent that is no longer assigned has the token of its last change, so that no copy of another history is deleted for it.
	tokens := map[snapshot.ExtentID]snapshot.Token{}
	if request.Since < w.Incarnation || !w.hasChange(request.LastChange) {
		list.IsFull, list.MinExtent, list.NextExtent = true, m.MinExtent, m.NextExtent
		if m.RestoreAttempt != 0 {
			list.NextExtent = list.MinExtent // The worker keeps the copies that it has fetched from the backup.
		}
		for id, e := range w.held {
			tokens[id] = e.getToken()
		}
	} else {
		for _, change := range w.changes {
			if change.id.Revision > request.LastChange.Revision {
				tokens[change.extent.Extent] = change.extent.Token
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(tokens)) {
		assignment := catalog.Assignment{Extent: id, Token: tokens[id], State: catalog.CopyRemoved}
		if e := w.held[id]; e != nil {
			assignment = m.getAssignment(w, e)
		} else if m.extents[id] != nil {
			assignment.State = catalog.CopyUnlisted
		}
		list.Assignments = append(list.Assignments, assignment)
	}
	return list, nil
}

func (m *Machine) getAssignment(w *worker, e *extent) catalog.Assignment {
	assignment := catalog.Assignment{
		Extent: e.ID, Token: e.getToken(), BatchCount: e.Totals.BatchCount, IncompleteSince: e.findCopy(w.ID).IncompleteSince, Comparison: m.newComparison(e),
	}
	if e.IsOpen {
		assignment.State = catalog.CopyOpen
		return assignment
	}
	for _, retracted := range e.Retractions {
		assignment.Retracted = append(assignment.Retracted, retracted.Span)
	}
	if assignment.State = catalog.CopyComplete; assignment.IncompleteSince != 0 {
		assignment.State, assignment.Sources = catalog.CopyIncomplete, m.listSources(e, w.ID)
		assignment.IsLastCopy, assignment.NewestTime = m.countLiveCopies(e) < snapshot.MinReplicaCount, e.getRecencyTime()
	} else {
		assignment.VerifySince = m.getVerifySince(w, e)
	}
	return assignment
}

// countLiveCopies counts the complete copies of e on workers that are up.
func (m *Machine) countLiveCopies(e *extent) (count int) {
	for _, held := range e.Copies {
		if held.IncompleteSince == 0 && !m.workers[held.Worker].IsDown {
			count++
		}
	}
	return count
}

// listSources returns the copies of e apart from that of target: up before down, then complete before incomplete.
func (m *Machine) listSources(e *extent, target snapshot.WorkerID) (sources []rpc.Peer) {
	// A repair would spread an unconfirmed copy, which would then confirm itself. Only if no copy is complete can none be confirmed without one.
	if e.isUnconfirmed() && slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return held.IncompleteSince == 0 }) {
		return nil
	}
	getRank := func(held extentCopy) (rank int) {
		if m.workers[held.Worker].IsDown {
			rank += 2
		}
		return rank + int(min(held.IncompleteSince, 1))
	}
	compareRanks := func(a, b extentCopy) int { return cmp.Compare(getRank(a), getRank(b)) }
	for _, held := range slices.SortedStableFunc(slices.Values(e.Copies), compareRanks) {
		if held.Worker != target {
			sources = append(sources, m.workers[held.Worker].Peer)
		}
	}
	return sources
}

// ReportCopies records which of a worker's copies are complete and verified. It ignores copies that
// are no longer assigned, and completions of an earlier generation.
type ReportCopies struct {
	Request catalog.ReportRequest `cbor:"1,keyasint"`
}

func (c *ReportCopies) apply(tx *transaction) (any, error) {
	w, err := tx.findIncarnation(c.Request.Incarnation)
	if err != nil {
		return nil, err
	}
	for _, report := range c.Request.Copies {
		if !report.IsComplete {
			tx.sealExtent(w.held[report.Extent])
		}
		e := w.held[report.Extent]
		if e == nil {
			continue
		}
		switch held := e.findCopy(w.ID); {
		case !report.IsComplete && held.IncompleteSince == 0:
			tx.changeCopies(e, func() { held.IncompleteSince = tx.Revision })
		case report.IsComplete && held.IncompleteSince != 0 && held.IncompleteSince == report.IncompleteSince:
			tx.changeCopies(e, func() { held.IncompleteSince = 0 })
		}
	}
	if end := c.Request.UnverifiedEnd; end != nil && *end < w.UnverifiedEnd {
		w.UnverifiedEnd = *end
		tx.saveWorker(w)
	}
	for _, reported := range c.Request.Digests {
		tx.recordDigest(w, reported)
	}
	for _, report := range c.Request.Verifications {
		tx.recordVerification(w, report)
	}
	if w.Version3LeftoverEnd != 0 && w.Version3LeftoverEnd == c.Request.Version3LeftoverEnd {
		w.Version3LeftoverEnd = 0
		tx.saveWorker(w)
	}
	return nil, nil
}
