package state

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The records and the rejects of one request or one range of a file are two batches in two tables, and a process
// may be killed between their commits. The rejects are therefore committed first and hidden, and the
// commit that makes the records visible reveals them. Rejects that no committed batch names stay hidden.

func (c *identityCheck) addRejects(batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	rejects := earlyRange{Range: *batch.Identity.Load, Batch: id, Size: batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}}
	c.visibilityChanges = append(c.visibilityChanges, visibilityChange{rejects, batchHidden})
	return catalog.IdentityCheckResult{Outcome: catalog.New}
}

// hasHiddenRejects reports whether next.Rejects is zero, or a hidden batch of rejects of the same load in a table that is not dropped.
func (c *identityCheck) hasHiddenRejects(next *catalog.LoadRange) bool {
	if next.Rejects == (catalog.BatchID{}) {
		return true
	}
	rejectsID := catalog.GetRejectsLoadID(c.table, next.ID)
	return !c.isDropped(next.Rejects) && slices.ContainsFunc(c.extents[next.Rejects.Extent].HiddenBatches, func(hidden hiddenBatch) bool {
		return hidden.Sequence == next.Rejects.Sequence && hidden.Load == rejectsID && hidden.RevealedAt == 0
	})
}

// isDropped reports whether no later snapshot would have a committed batch, because its table is dropped or its extent deleted.
func (c *identityCheck) isDropped(id catalog.BatchID) bool {
	e := c.extents[id.Extent]
	return e == nil || c.tables[e.Table].IsDropped
}

func newMissingRejectsConflict(next *catalog.LoadRange) catalog.IdentityCheckResult {
	return newConflict("batch %s is not a hidden batch of rejects of load %q", next.Rejects, next.ID)
}

// attachRejects follows the advance of the load over next. It lists the extent of the rejects with those of the load, for its retraction.
func (c *identityCheck) attachRejects(record *loadRecord, next *catalog.LoadRange) {
	if next.Rejects != (catalog.BatchID{}) {
		record.HiddenRejects = append(record.HiddenRejects, next.Rejects)
		c.pending.Put(newLoadExtentKey(c.table, next.ID, next.Rejects.Extent), nil)
	}
	if record.Load.Attributes.Replaces != "" {
		return
	}
	for _, id := range record.HiddenRejects {
		c.countRejects(&record.Load, id)
		c.visibilityChanges = append(c.visibilityChanges, visibilityChange{earlyRange{Batch: id}, batchRevealed})
	}
	record.HiddenRejects = nil
}

// findRejectsOwner returns the table whose rejects c.table holds, or nil.
func (c *identityCheck) findRejectsOwner() *table {
	if t := c.tables[c.table]; t != nil {
		if ownerName, hasSuffix := strings.CutSuffix(t.getName(), schema.GetRejectsTableName("")); hasSuffix {
			return c.tablesByName[ownerName]
		}
	}
	return nil
}

// mayRepeatAttachedRejects reports whether c.table is a table of rejects, and has rejects that are attached to the load id of its owner.
// The loaders of releases 0.1.0 and 0.2.0 commit rejects visibly under that ID, before they learn that the range has been stored.
func (c *identityCheck) mayRepeatAttachedRejects(id string) bool {
	owner := c.findRejectsOwner()
	if owner == nil {
		return false
	}
	for key := range kv.ScanPrefix(&c.pending, newLoadExtentPrefix(owner.getID(), id)) {
		if e := c.extents[snapshot.ExtentID(getLastNumber(key))]; e != nil && e.Table == c.table {
			return true
		}
	}
	return false
}

// retractPendingRejects follows a batch for which mayRepeatAttachedRejects is false. It retracts the hidden rejects of the load id of
// the owner, which may repeat those of the batch. The commit that names them is then refused, and its loader searches again.
func (c *identityCheck) retractPendingRejects(id string) {
	owner := c.findRejectsOwner()
	if owner == nil {
		return
	}
	rejectsID := catalog.GetRejectsLoadID(owner.getID(), id)
	if c.pending.Get(newLoadKey(c.table, rejectsID)) != nil { // A client's load may have an ID of the same form.
		return
	}
	var batches []earlyRange
	for _, listed := range c.tables[c.table].entries {
		for _, hidden := range listed.extent.HiddenBatches {
			if hidden.Load == rejectsID && hidden.RevealedAt == 0 {
				batches = append(batches, earlyRange{Batch: catalog.BatchID{Extent: listed.id, Sequence: hidden.Sequence}, Size: hidden.Size})
			}
		}
	}
	for _, change := range c.visibilityChanges {
		if change.visibility == batchHidden && change.early.Range.ID == rejectsID {
			batches = append(batches, change.early)
		} else if change.visibility == batchRetracted {
			batches = slices.DeleteFunc(batches, func(early earlyRange) bool { return early.Batch == change.early.Batch })
		}
	}
	for _, early := range batches {
		c.visibilityChanges = append(c.visibilityChanges, visibilityChange{early, batchRetracted})
	}
}

func newBatchRejectsKey(id catalog.BatchID) []byte {
	return newKey(batchRejectsPrefix, uint64(id.Extent), uint64(id.Sequence))
}

// attachBatchRejects is attachRejects for a new batch that belongs to no load.
func (c *identityCheck) attachBatchRejects(id, rejects catalog.BatchID) {
	if rejects != (catalog.BatchID{}) {
		c.pending.Put(newBatchRejectsKey(id), wire.Marshal(rejects))
		c.visibilityChanges = append(c.visibilityChanges, visibilityChange{earlyRange{Batch: rejects}, batchRevealed})
	}
}

// hasDroppedRejects reports whether a batch of group that belongs to no load names rejects that are retracted, lost
// in a recovery or in a dropped table. Its worker must repeat the attempt, as for a stale definition, and thereby stores them again.
func (m *Machine) hasDroppedRejects(group *catalog.Group) bool {
	return slices.ContainsFunc(group.Batches, func(batch catalog.BatchSummary) bool {
		rejects := batch.Identity.Rejects
		if rejects == (catalog.BatchID{}) {
			return false
		}
		e := m.extents[rejects.Extent]
		return e == nil || rejects.Sequence >= e.Totals.BatchCount || m.tables[e.Table].IsDropped || e.findRetraction(rejects.Sequence) != nil
	})
}

// retractUnattachedRejects retracts the hidden rejects in t that no committed batch names. Most are
// those of failed attempts. An attempt that is still running finds its commit refused, and is repeated.
func (tx *transaction) retractUnattachedRejects(t *table) {
	for _, listed := range t.entries {
		var unattached []sizedBatch
		for _, hidden := range listed.extent.HiddenBatches {
			if hidden.RevealedAt == 0 && tx.isUnattachedRejects(t, hidden.Load, catalog.BatchID{Extent: listed.id, Sequence: hidden.Sequence}) {
				unattached = append(unattached, sizedBatch{sequence: hidden.Sequence, size: hidden.Size})
			}
		}
		tx.retractBatches(listed.extent, slices.Values(unattached), new(catalog.Retraction))
	}
}

func (tx *transaction) isUnattachedRejects(t *table, hiddenLoad string, id catalog.BatchID) bool {
	table, load, isRejects := catalog.ParseRejectsLoadID(hiddenLoad)
	if !isRejects || tx.store.Get(newLoadKey(t.getID(), hiddenLoad)) != nil { // A client's load may have an ID of the same form.
		return false
	}
	record := getRecord[loadRecord](tx.store, newLoadKey(table, load))
	return record == nil || !slices.Contains(record.HiddenRejects, id) &&
		!slices.ContainsFunc(record.EarlyRanges, func(early earlyRange) bool { return early.Range.Rejects == id })
}
