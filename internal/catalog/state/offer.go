package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// OfferCopies assigns the offered copies that an extent needs to their worker, which then verifies them like a damaged copy.
// It returns those that the worker must delete as a []snapshot.ExtentID. An extent that lost commands have opened is in neither group.
type OfferCopies struct {
	Request catalog.OfferRequest `cbor:"1,keyasint"`
	// Unconfirmed lists the workers that have not compared their disks with the assignments of this leader.
	Unconfirmed []snapshot.WorkerID `cbor:"2,keyasint,omitempty"`
}

func (c *OfferCopies) apply(tx *transaction) (any, error) {
	w, err := tx.findIncarnation(c.Request.Incarnation)
	if err != nil {
		return nil, err
	}
	var obsolete []snapshot.ExtentID
	for _, id := range c.Request.Extents {
		// A worker that kept running while the coordinators were rolled back has not reported its lost extents in a registration.
		if tx.extents[id] == nil && tx.ImportedExtentEnd <= id && id < tx.NextExtent {
			tx.keepLostExtents(id)
		}
		switch e := tx.extents[id]; {
		case w.held[id] != nil || id >= tx.NextExtent:
		case e == nil && (id >= tx.MinExtent || tx.hasIssuedExtent(id)), e != nil && tx.hasConfirmedCopies(e, c.Unconfirmed):
			obsolete = append(obsolete, id)
		case e != nil && e.Totals.BatchCount > 0 && !w.IsRemoved:
			tx.sealExtent(e)
			tx.changeCopies(e, func() { e.Copies = append(e.Copies, extentCopy{Worker: w.ID, Generation: tx.Revision}) })
		}
	}
	return obsolete, nil
}

// hasConfirmedCopies reports whether e needs no further copy. An unconfirmed worker may have deleted its own on a command that the catalog has lost.
func (m *Machine) hasConfirmedCopies(e *extent, unconfirmed []snapshot.WorkerID) bool {
	isUnconfirmed := func(held extentCopy) bool { return slices.Contains(unconfirmed, held.Worker) }
	return m.canRemoveCopies(e, nil, m.Revision) && !slices.ContainsFunc(e.Copies, isUnconfirmed)
}

// hasIssuedExtent reports whether a command that this catalog has applied opened the extent id, which is below MinExtent.
func (tx *transaction) hasIssuedExtent(id snapshot.ExtentID) bool {
	_, isRecorded := tx.findExtentRange(issuedExtentsPrefix, id)
	_, isSkipped := tx.findExtentRange(skippedExtentsPrefix, id)
	return isRecorded && !isSkipped
}

// raiseMinExtent protects the unknown extents below end, and remembers which of those IDs this catalog has issued.
func (tx *transaction) raiseMinExtent(end snapshot.ExtentID) {
	if issuedEnd := min(end, tx.NextExtent); tx.version >= version3 && tx.MinExtent < issuedEnd {
		tx.putExtentRange(issuedExtentsPrefix, tx.MinExtent, issuedEnd)
	}
	tx.MinExtent = max(tx.MinExtent, end)
}

// recordIssuedExtent keeps a deleted extent from looking like a lost one. A recovery of a release before 0.3.0 has raised MinExtent without a record.
func (tx *transaction) recordIssuedExtent(id snapshot.ExtentID) {
	if tx.version < version3 || id >= tx.MinExtent {
		return
	}
	if _, isRecorded := tx.findExtentRange(issuedExtentsPrefix, id); !isRecorded {
		tx.putExtentRange(issuedExtentsPrefix, id, id+1)
	}
}

// skipEmptyExtents counts the empty open extents of w as skipped IDs, because lost commands may have committed batches to them.
func (tx *transaction) skipEmptyExtents(w *worker) {
	for id, e := range w.open {
		if e.Totals.BatchCount == 0 {
			tx.putExtentRange(skippedExtentsPrefix, id, id+1)
		}
	}
}

func (tx *transaction) putExtentRange(prefix keyPrefix, start, end snapshot.ExtentID) {
	tx.store.Put(newKey(prefix, uint64(end)), wire.Marshal(start))
}

// findExtentRange returns the end of the range under prefix that contains id.
func (tx *transaction) findExtentRange(prefix keyPrefix, id snapshot.ExtentID) (end snapshot.ExtentID, isFound bool) {
	for key, encodedStart := range tx.store.Scan(newKey(prefix, uint64(id+1)), newKey(prefix+1)) {
		return snapshot.ExtentID(getFirstNumber(key)), *decodeRecord[snapshot.ExtentID](encodedStart) <= id
	}
	return 0, false
}
