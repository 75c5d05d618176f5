package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Since release 0.2.0, extent IDs follow the time in microseconds, so an extent from then is identified without a token. Release 0.1.0
// counted from 1 in every cluster, so a copy of such an extent may be from another history. The extent is therefore
// unconfirmed, and serves no query, repair or backup, until its workers have reported equal digests of their rows.
// It then gets a token, which every copy with that digest takes. See journal/extent-tokens.md.

// comparison is the state of that process for one extent.
type comparison struct {
	// NeedsTwoCopies means that the catalog may have been restored, so that copies of another history are to be expected.
	NeedsTwoCopies bool `cbor:"1,keyasint,omitempty"`
	// Reports only grows. A worker has several if its directory was replaced.
	Reports []digestReport `cbor:"2,keyasint,omitempty"`
	// Digest is the row digest that a copy must have to take the extent's token. It is nil while the extent is unconfirmed.
	Digest *snapshot.RowDigest `cbor:"4,keyasint,omitempty"`
	// IsChosen means that an administrator has set Digest.
	IsChosen bool `cbor:"5,keyasint,omitempty"`
}

type digestReport struct {
	_          struct{} `cbor:",toarray"`
	Worker     snapshot.WorkerID
	WorkerName string
	Digest     snapshot.RowDigest
	// ContradictsCatalog means that the record count or the times cannot be those of the extent.
	ContradictsCatalog bool
	// HasOtherToken means that another catalog has confirmed the copy, so this one is from before that upgrade.
	HasOtherToken bool
}

// isFinal reports whether a copy with another digest is repaired. Until then, such a copy starts a dispute.
func (c *comparison) isFinal() bool { return c.Digest != nil && (c.IsChosen || len(c.Reports) > 1) }

func (c *comparison) isDisputed() bool {
	return c.Digest == nil && slices.ContainsFunc(c.Reports, func(report digestReport) bool {
		return !report.Digest.HasSameRows(c.Reports[0].Digest) || report.ContradictsCatalog || report.HasOtherToken
	})
}

// mayNeedChoice reports whether the unconfirmed extent e may stay so without an administrator.
func (m *Machine) mayNeedChoice(e *extent) bool {
	return e.Comparison.isDisputed() || e.Comparison.NeedsTwoCopies ||
		slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return e.awaitsDigest(held) && m.workers[held.Worker].IsDown })
}

// awaitsDigest reports whether held is a complete copy whose worker has not reported its digest.
func (e *extent) awaitsDigest(held extentCopy) bool {
	return held.IncompleteSince == 0 && e.Comparison.findReport(held.Worker) == nil
}

// findReport returns the latest report of worker, or nil.
func (c *comparison) findReport(worker snapshot.WorkerID) *digestReport {
	for index, report := range slices.Backward(c.Reports) {
		if report.Worker == worker {
			return &c.Reports[index]
		}
	}
	return nil
}

func (e *extent) isUnconfirmed() bool { return e.Comparison != nil && e.Comparison.Digest == nil }

// describeUnconfirmed returns snapshot.Extent.Unconfirmed.
func (e *extent) describeUnconfirmed() *snapshot.Unconfirmed {
	if !e.isUnconfirmed() {
		return nil
	}
	const advice = "an administrator must select the right copy with 'shardstat upgrade choose-copy WORKER'"
	subject, c := fmt.Sprintf("extent %d of shard %q, which release 0.1.0 wrote,", e.ID, e.Shard), e.Comparison
	var copies []string
	for _, report := range c.Reports {
		description := fmt.Sprintf("worker %s has %d records with digest %016x", report.WorkerName, report.Digest.RecordCount, report.Digest.Hash)
		if report.ContradictsCatalog {
			description += ", whose count or times contradict the catalog"
		} else if report.HasOtherToken {
			description += ", and was upgraded with a catalog that these coordinators do not have"
		}
		copies = append(copies, description)
	}
	switch {
	case c.isDisputed():
		return &snapshot.Unconfirmed{IsDisputed: true, Message: fmt.Sprintf("%s has a copy that may be from another cluster or history: %s; %s",
			subject, strings.Join(copies, "; "), advice)}
	case len(copies) > 0 && c.NeedsTwoCopies:
		return &snapshot.Unconfirmed{Message: fmt.Sprintf("%s needs two equal copies, because the cluster may have been restored: %s; start the other worker, or %s",
			subject, copies[0], advice)}
	case len(copies) > 0:
		return &snapshot.Unconfirmed{Message: fmt.Sprintf("%s waits for its workers to compare their copies: %s; if the other worker is down, start it, or %s",
			subject, copies[0], advice)}
	}
	return &snapshot.Unconfirmed{Message: subject + " waits for its workers to compare their copies"}
}

// maybeBeginComparisons marks the extents of release 0.1.0. It is part of the first command of version 4 instead of the
// migration, because it needs the state after the last command of an earlier release.
func (tx *transaction) maybeBeginComparisons() {
	if tx.version < version4 || tx.HasBegunComparisons {
		return
	}
	tx.HasBegunComparisons = true
	// A restore by release 0.2.0 left no record, but always a positive IDOffset.
	mayBeRestored := tx.RestoredExtentEnd != 0 || tx.IDOffset != 0 && !tx.HadNoLegacyIDOffset
	for _, e := range tx.listAllExtents() {
		if e.Totals.BatchCount > 0 && (tx.FirstEpoch == 0 || e.FirstCommit < tx.FirstEpoch) {
			tx.sealExtent(e)
			tx.changeComparison(e, func() { e.Comparison = &comparison{NeedsTwoCopies: mayBeRestored} })
		}
	}
}

// changeComparison runs change, which may modify e.Comparison and e.Token, and tells the workers.
func (tx *transaction) changeComparison(e *extent, change func()) {
	tx.changeCopies(e, change)
	tx.tables[e.Table].publishExtent(e)
}

func (m *Machine) newComparison(e *extent) *catalog.Comparison {
	if e.Comparison == nil {
		return nil
	}
	request := &catalog.Comparison{Digest: e.Comparison.Digest, IsFinal: e.Comparison.isFinal()}
	// The catalog's bounds of a generated column also cover the records that do not store it.
	if column, _ := m.tables[e.Table].Definition.Schema.FindTimeColumn(); column.GeneratedAs == "" && e.Totals.MinTime <= e.Totals.MaxTime {
		request.TimeColumn = column.ID
	}
	return request
}

func (tx *transaction) recordDigest(w *worker, reported catalog.DigestReport) {
	e := w.held[reported.Copy.Extent]
	if e == nil || e.Comparison == nil || e.findCopy(w.ID).IncompleteSince != 0 {
		return
	}
	c, digest := e.Comparison, reported.Digest
	if c.isFinal() {
		if !digest.HasSameRows(*c.Digest) {
			tx.changeCopies(e, func() { e.findCopy(w.ID).IncompleteSince = tx.Revision })
		}
		return
	}
	// A copy with the extent's own token may be the result of a repair, so it does not make a confirmation final.
	hasOwnToken := reported.Copy.Token == e.Token
	if previous := c.findReport(w.ID); previous != nil && previous.Digest.HasSameRows(digest) || c.Digest != nil && hasOwnToken {
		return
	}
	hasOtherTimes := digest.MinTime <= digest.MaxTime && (digest.MinTime < e.Totals.MinTime || digest.MaxTime > e.Totals.MaxTime)
	c.Reports = append(c.Reports, digestReport{
		Worker: w.ID, WorkerName: w.Peer.Name, Digest: digest, HasOtherToken: !hasOwnToken && reported.Copy.Token != snapshot.NoToken,
		ContradictsCatalog: digest.RecordCount != e.Totals.RecordCount || hasOtherTimes,
	})
	if c.Digest != nil && !digest.HasSameRows(*c.Digest) {
		tx.changeComparison(e, func() { c.Digest = nil })
	}
	tx.saveExtent(e)
	tx.tables[e.Table].publishExtent(e)
}

// canConfirm reports whether every complete copy of e has reported, and the reports agree.
// A worker that is down is awaited without a timeout, because it may have the only right copy.
func (e *extent) canConfirm() bool {
	c := e.Comparison
	if !e.isUnconfirmed() || len(c.Reports) == 0 || c.isDisputed() || c.NeedsTwoCopies && len(c.Reports) == 1 {
		return false
	}
	return !slices.ContainsFunc(e.Copies, e.awaitsDigest)
}

func (tx *transaction) confirmExtent(e *extent, token snapshot.Token, digest snapshot.RowDigest) {
	tx.recordToken(token)
	tx.changeComparison(e, func() { e.Token, e.Comparison.Digest, e.ConfirmedAt = token, &digest, tx.Revision })
}

// ConfirmExtents gives Token to those of Extents whose copies still agree.
type ConfirmExtents struct {
	Token   snapshot.Token      `cbor:"1,keyasint"`
	Extents []snapshot.ExtentID `cbor:"2,keyasint"`
}

// IsFull reports whether the size limit of a command may have left out further extents.
func (c *ConfirmExtents) IsFull() bool { return len(c.Extents) == maxPlannedCount }

// PlanConfirmations returns the next extents to confirm, or nil.
func (m *Machine) PlanConfirmations(token snapshot.Token) *ConfirmExtents {
	command := &ConfirmExtents{Token: token}
	for _, e := range m.listAllExtents() {
		if !command.IsFull() && e.canConfirm() {
			command.Extents = append(command.Extents, e.ID)
		}
	}
	if command.Extents == nil {
		return nil
	}
	return command
}

func (c *ConfirmExtents) apply(tx *transaction) (any, error) {
	for _, id := range c.Extents {
		if e := tx.extents[id]; e != nil && e.canConfirm() {
			tx.confirmExtent(e, c.Token, e.Comparison.Reports[0].Digest)
		}
	}
	return nil, nil
}

// ChooseCopies confirms the unconfirmed extents with the copies that Worker has reported, and returns them as a []snapshot.ExtentID.
type ChooseCopies struct {
	Worker string `cbor:"1,keyasint"`
	// Extent is 0 to select all those extents that the catalog cannot confirm by itself.
	Extent snapshot.ExtentID `cbor:"2,keyasint,omitempty"`
	// Token must be new, because a rejected copy may have the extent's earlier token.
	Token snapshot.Token `cbor:"3,keyasint"`
}

func (c *ChooseCopies) apply(tx *transaction) (any, error) {
	w, err := tx.findWorker(c.Worker)
	if err != nil {
		return nil, err
	}
	var chosen []snapshot.ExtentID
	contradictionCount := 0
	for _, id := range slices.Sorted(maps.Keys(w.held)) {
		e := w.held[id]
		if !e.isUnconfirmed() || c.Extent != id && (c.Extent != 0 || !tx.mayNeedChoice(e)) {
			continue
		}
		switch report := e.Comparison.findReport(w.ID); {
		case report == nil || e.findCopy(w.ID).IncompleteSince != 0:
		case report.ContradictsCatalog:
			contradictionCount++
		default:
			e.Comparison.IsChosen, chosen = true, append(chosen, id)
			tx.confirmExtent(e, c.Token, report.Digest)
		}
	}
	switch {
	case chosen != nil:
		return chosen, nil
	case contradictionCount > 0:
		return nil, errcode.New(errcode.Conflict, "the copies of %d extents on worker %q contradict the catalog's record counts or times; "+
			"choose another worker, or start the nodes on directories of the same time", contradictionCount, c.Worker)
	}
	return nil, errcode.New(errcode.NotFound, "worker %q has reported no copy that awaits a choice", c.Worker)
}

// FindUnconfirmed returns why an extent that a backup needs is unconfirmed, or nil. A dispute takes precedence.
func (m *Machine) FindUnconfirmed() *snapshot.Unconfirmed {
	var found *extent
	for _, e := range m.listAllExtents() {
		if e.isUnconfirmed() && !m.isDeletable(e) && (found == nil || e.Comparison.isDisputed()) {
			found = e
		}
	}
	if found == nil {
		return nil
	}
	return found.describeUnconfirmed()
}
