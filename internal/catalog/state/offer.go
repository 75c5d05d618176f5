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
}

func (c *OfferCopies) apply(tx *transaction) (any, error) {
	w, err := tx.findIncarnation(c.Request.Incarnation)
	if err != nil {
		return nil, err
	}
	var obsolete []snapshot.ExtentID
	for _, id := range c.Request.Extents {
		switch e := tx.extents[id]; {
		case w.held[id] != nil || id >= tx.MinExtent:
		case e == nil && tx.hasIssuedExtent(id), e != nil && tx.hasConfirmedCopies(e):
			obsolete = append(obsolete, id)
		case e != nil && !e.IsOpen && !w.IsRemoved:
			tx.changeCopies(e, func() { e.Copies = append(e.Copies, extentCopy{Worker: w.ID, Generation: tx.Revision}) })
		}
	}
	return obsolete, nil
}

// hasConfirmedCopies reports whether e needs no further copy. A worker that has not registered since a recovery may have deleted its own.
func (m *Machine) hasConfirmedCopies(e *extent) bool {
	isUnregistered := func(held extentCopy) bool { return m.workers[held.Worker].Incarnation == 0 }
	return m.canRemoveCopies(e, nil, m.Revision) && !slices.ContainsFunc(e.Copies, isUnregistered)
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
