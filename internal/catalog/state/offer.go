package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// OfferCopies assigns the offered copies that an extent needs to their worker, which then verifies them like a damaged copy.
// It returns a catalog.OfferReply. A copy that lost commands have written is neither assigned nor in the reply.
type OfferCopies struct {
	Request catalog.OfferRequest `cbor:"1,keyasint"`
	// Unconfirmed lists the workers that are up, and have not compared their disks with the assignments of this leader.
	Unconfirmed []snapshot.WorkerID `cbor:"2,keyasint,omitempty"`
}

func (c *OfferCopies) apply(tx *transaction) (any, error) {
	w, err := tx.findIncarnation(c.Request.Incarnation)
	if err != nil {
		return nil, err
	}
	offered := c.Request.Copies
	for _, id := range c.Request.Version3Extents {
		offered = append(offered, snapshot.ExtentIdentity{Extent: id})
	}
	var reply catalog.OfferReply
	for _, identity := range offered {
		id := identity.Extent
		// A worker that kept running while the coordinators were rolled back has not reported its lost extents in a registration.
		if tx.extents[id] == nil && tx.RestoredExtentEnd <= id && id < tx.NextExtent {
			tx.keepLostExtents(id)
		}
		switch e := tx.extents[id]; {
		case id >= tx.NextExtent || !tx.isKnownToken(identity.Token):
		case e == nil:
			if id >= tx.MinExtent || tx.hasIssuedExtent(id) {
				reply.Obsolete = append(reply.Obsolete, identity)
			}
		case e.mayHaveCopy(identity.Token):
			c.decideOnCopy(tx, w, e, identity, &reply)
		// The copy is of a history that a restore has replaced. The copies that a comparison has rejected stay until the extent is purged.
		case e.Comparison == nil && tx.canRemoveCopies(e, nil, tx.Revision):
			c.releaseCopy(tx, w, e, identity, &reply)
		}
	}
	return reply, nil
}

// mayHaveCopy reports whether a copy with token is one of e, or only needs a comparison of its digest to become one.
func (e *extent) mayHaveCopy(token snapshot.Token) bool {
	return token == e.Token || token == snapshot.NoToken && e.Comparison != nil && !e.Comparison.IsChosen
}

// decideOnCopy assigns a copy of e to w if e needs it.
func (c *OfferCopies) decideOnCopy(tx *transaction, w *worker, e *extent, identity snapshot.ExtentIdentity, reply *catalog.OfferReply) {
	switch {
	case w.held[e.ID] != nil || tx.hasVersion3Leftovers(w, e.ID):
	// A copy without a token may contradict the only witness, from which all other copies were repaired.
	case tx.canRemoveCopies(e, nil, tx.Revision) && (identity.Token == e.Token || e.Comparison.isFinal()):
		c.releaseCopy(tx, w, e, identity, reply)
	case e.Totals.BatchCount > 0 && !w.IsRemoved:
		tx.sealExtent(e)
		tx.changeCopies(e, func() { e.Copies = append(e.Copies, extentCopy{Worker: w.ID, IncompleteSince: tx.Revision}) })
	}
}

// releaseCopy has the worker delete a copy that the other copies of e make unnecessary, once those have been verified.
func (c *OfferCopies) releaseCopy(tx *transaction, w *worker, e *extent, identity snapshot.ExtentIdentity, reply *catalog.OfferReply) {
	// The catalog records no outages of a removed worker, so that keeps the copy until its next process registers.
	if w.IsRemoved && tx.version >= version4 {
		return
	}
	// An unconfirmed worker may have deleted its own copy on a command that the catalog has lost. It soon confirms
	// its copies, reports the missing ones, or goes down. To assign the copy until then would undo a large drain.
	if slices.ContainsFunc(e.Copies, func(held extentCopy) bool { return slices.Contains(c.Unconfirmed, held.Worker) }) || !tx.checkOfferedCopy(w, e) {
		reply.Deferred = append(reply.Deferred, identity)
	} else {
		reply.Obsolete = append(reply.Obsolete, identity)
	}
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
			t := tx.tables[e.Table]
			if t.SkippedExtents == nil {
				t.SkippedExtents = map[snapshot.ExtentID]int64{}
			}
			t.SkippedExtents[id] = tx.Time
			tx.saveTable(t)
		}
	}
}

// releaseSkippedExtents has the workers delete the extents of t that were skipped before cutoff. They may hold
// uncommitted copies of its records, which a purge must not leave behind. A full list makes a worker offer them again.
func (tx *transaction) releaseSkippedExtents(t *table, cutoff int64) {
	previousCount := len(t.SkippedExtents)
	for id, skipTime := range t.SkippedExtents {
		if skipTime < cutoff {
			tx.store.Delete(newKey(skippedExtentsPrefix, uint64(id+1)))
			delete(t.SkippedExtents, id)
		}
	}
	if len(t.SkippedExtents) < previousCount {
		tx.saveTable(t)
		for _, w := range tx.workers {
			tx.announceAllExtents(w)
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
