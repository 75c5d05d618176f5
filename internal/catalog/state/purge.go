package state

import (
	"math"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// getPurgedBefore returns the lowest cutoff that the table can have from now on, or noCutoff.
func (t *table) getPurgedBefore() int64 {
	if t.PurgedBefore == nil {
		return noCutoff
	}
	return *t.PurgedBefore
}

// purgeExtent removes e from later snapshots for good, and counts it in result. Its copies remain until DeleteExtents.
func (tx *transaction) purgeExtent(e *extent, result *catalog.Purge) {
	tx.sealExtent(e)
	if e.Totals.BatchCount == 0 || e.ExpiredAt != 0 {
		return
	}
	t := tx.tables[e.Table]
	result.ExtentCount++
	result.RecordCount += t.findEntry(e.ID).published.RecordCount
	e.ExpiredAt, e.PurgeTime = tx.Revision, tx.now
	if tx.findHoldingPin(e) != nil {
		result.PinnedExtentCount++
	}
	if tx.version >= version3 {
		t.Purges = tx.getPurgeHistory(t)
		t.Purges.addExtent(e)
	}
	t.Expiry.addExtent(e)
	tx.saveTable(t)
	tx.finishChange(e)
}

// purgeExpiredExtents purges the extents of t that cutoff excludes as a whole.
func (tx *transaction) purgeExpiredExtents(t *table, cutoff int64, result *catalog.Purge) {
	for _, listed := range t.entries {
		if e := listed.extent; e.ExpiredAt == 0 && e.isExpired(cutoff) {
			tx.purgeExtent(e, result)
			t.PurgedBefore = new(max(t.getPurgedBefore(), e.getNewestTime()+1))
		}
	}
	tx.releaseSkippedExtents(t, cutoff)
}

func (tx *transaction) purgeDroppedTable(t *table, result *catalog.Purge) {
	if tx.endDrop(t, math.MaxUint64); tx.version >= version3 {
		t.PurgedAt = tx.Revision
	}
	for _, listed := range t.entries {
		tx.purgeExtent(listed.extent, result)
	}
	tx.releaseSkippedExtents(t, math.MaxInt64)
	tx.saveTable(t)
	tx.propagateRetention(t)
}

// PurgeTable makes the expiry of a table's records final, or with IsDropped the drop
// of every table of that name, which it also erases (erasure.go). It returns a catalog.Purge.
type PurgeTable struct {
	Name      string `cbor:"1,keyasint"`
	IsDropped bool   `cbor:"2,keyasint,omitempty"`
}

func (c *PurgeTable) apply(tx *transaction) (any, error) {
	var result catalog.Purge
	if c.IsDropped {
		dropped, err := tx.findRestorableTables(c.Name)
		for _, t := range dropped {
			tx.purgeDroppedTable(t, &result)
		}
		if tx.version >= version4 && tx.eraseTables(c.Name, &result) {
			return result, nil
		}
		return result, err
	}
	t, err := tx.findTable(c.Name)
	if err != nil {
		return nil, err
	}
	tx.purgeExpiredRecords(t, &result)
	var purged catalog.Purge
	for _, rejects := range tx.listFollowingRejectsTables(t) {
		tx.purgeExpiredRecords(rejects, &purged)
	}
	result.RejectCount, result.PinnedRejectsExtentCount = purged.RecordCount, purged.PinnedExtentCount
	return result, nil
}

func (tx *transaction) purgeExpiredRecords(t *table, result *catalog.Purge) {
	if cutoff := t.getCutoff(tx.now); t.getOldestTime() < cutoff {
		tx.purgeExpiredExtents(t, cutoff, result)
		// The expired records of the remaining extents stay on disk, but they too must never be restored.
		t.PurgedBefore = &cutoff
		tx.saveTable(t)
	}
}

// PurgeDueData purges the data of one table whose undo period has ended, or with IsEarly all
// that is expired or dropped. It returns a catalog.Purge.
type PurgeDueData struct {
	Table   schema.TableID `cbor:"1,keyasint"`
	IsEarly bool           `cbor:"2,keyasint,omitempty"`
	// PlannedAt, if nonzero, is the revision that the proposer saw. A leader that was paused since
	// must not purge what a later drop or change of the retention has removed.
	PlannedAt catalog.Revision `cbor:"3,keyasint,omitempty"`
}

func (c *PurgeDueData) apply(tx *transaction) (any, error) {
	var result catalog.Purge
	switch t := tx.tables[c.Table]; {
	case t == nil:
		return nil, errcode.New(errcode.NotFound, "table with ID %d was purged", c.Table)
	case c.PlannedAt != 0 && c.PlannedAt < tx.SchemaRevision:
		return nil, errcode.New(errcode.Conflict, "the purge was planned at revision %d, before the change of a table at %d", c.PlannedAt, tx.SchemaRevision)
	case t.Drop != nil && (c.IsEarly || tx.isDropFinal(t, tx.now)):
		tx.purgeDroppedTable(t, &result)
	case c.IsEarly:
		tx.purgeExpiredExtents(t, t.getCutoff(tx.now), &result)
	case tx.HasConfirmedTime:
		tx.purgeExpiredExtents(t, t.getFinalCutoff(tx.getUndoStart(tx.now)), &result)
	}
	return result, nil
}

// DeleteExtents deletes those of Extents that are purged and that no pin holds.
// The proposer makes sure that no running query needs them.
type DeleteExtents struct {
	Extents []snapshot.ExtentID `cbor:"1,keyasint"`
}

func (c *DeleteExtents) apply(tx *transaction) (any, error) {
	for _, id := range c.Extents {
		if e := tx.extents[id]; e != nil && tx.isDeletable(e) {
			tx.keepRetractions(e)
			tx.recordIssuedExtent(id)
			tx.removeExtent(e)
		}
	}
	return nil, nil
}

func (m *Machine) isDeletable(e *extent) bool { return e.ExpiredAt != 0 && m.findHoldingPin(e) == nil }

// version1ExpireExtents purges those of Extents that are older than their table's retention.
// Only release 0.1.0 proposed it, and its log may remain to be applied.
type version1ExpireExtents struct {
	Extents []snapshot.ExtentID `cbor:"1,keyasint"`
}

func (c *version1ExpireExtents) apply(tx *transaction) (any, error) {
	for _, id := range c.Extents {
		if e := tx.extents[id]; e != nil && e.Totals.BatchCount > 0 {
			if retention := tx.tables[e.Table].Definition.Retention; retention > 0 && hasElapsed(retention, e.getNewestTime(), tx.now) {
				tx.purgeExtent(e, new(catalog.Purge))
			}
		}
	}
	return nil, nil
}
