package state

import (
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The table TABLE_rejects holds whole input lines, so it must not keep them longer than the operator expects of TABLE.
// It belongs to a name, not to a table ID: after a drop, it also receives the rejects of the next table with that name.
// Each batch of rejects records the ID of its table in its load ID (catalog.GetRejectsLoadID).

// isRejectsTable reports whether the table can receive rejects. A user's own table may have only the name of one.
func (t *table) isRejectsTable() bool {
	return strings.HasSuffix(t.getName(), schema.GetRejectsTableName("")) && t.hasRejectsColumns()
}

func (t *table) hasRejectsColumns() bool {
	_, isMissing := t.Definition.Schema.FindMissingRejectsColumn()
	return !isMissing
}

// listFollowingRejectsTables returns the tables of rejects that follow the retention of owner.
func (m *Machine) listFollowingRejectsTables(owner *table) (following []*table) {
	for _, t := range m.listTables() {
		if t.FollowsRetention && slices.Contains(t.RejectsOwners, owner.getID()) {
			following = append(following, t)
		}
	}
	return following
}

// linkRetention follows the creation or the undrop of t, which may be a table of rejects or have one.
func (tx *transaction) linkRetention(t *table) {
	t.FollowsRetention = t.FollowsRetention && t.isRejectsTable() // An undrop may have renamed it.
	tx.addRejectsOwner(tx.tablesByName[schema.GetRejectsTableName(t.getName())], t)
	if ownerName, hasSuffix := strings.CutSuffix(t.getName(), schema.GetRejectsTableName("")); hasSuffix {
		tx.addRejectsOwner(t, tx.tablesByName[ownerName])
	}
	tx.followRetention(t)
}

// addRejectsOwner does nothing if either table is nil.
func (tx *transaction) addRejectsOwner(rejects, owner *table) {
	if rejects != nil && owner != nil && rejects.FollowsRetention && !slices.Contains(rejects.RejectsOwners, owner.getID()) {
		rejects.RejectsOwners = append(rejects.RejectsOwners, owner.getID())
		tx.followRetention(rejects)
	}
}

// propagateRetention follows a change of the retention of owner, or its purge.
func (tx *transaction) propagateRetention(owner *table) {
	for _, rejects := range tx.listFollowingRejectsTables(owner) {
		tx.followRetention(rejects)
	}
}

// followRetention gives a following table the longest retention of its owners, so that no table expires the rejects
// of another. A purged owner no longer counts. Without an owner, the table keeps its last retention.
func (tx *transaction) followRetention(rejects *table) {
	if !rejects.FollowsRetention {
		return
	}
	rejects.RejectsOwners = slices.DeleteFunc(rejects.RejectsOwners, func(id schema.TableID) bool { return tx.tables[id] == nil || tx.tables[id].isPurged() })
	tx.saveTable(rejects)
	var retentions []time.Duration
	for _, id := range rejects.RejectsOwners {
		retentions = append(retentions, tx.tables[id].Definition.Retention)
	}
	if len(retentions) == 0 {
		return
	}
	longest := slices.Max(retentions)
	if slices.Contains(retentions, 0) { // That is an unlimited retention.
		longest = 0
	}
	if longest != rejects.Definition.Retention {
		tx.defineRetention(rejects, longest)
		tx.startCutoffPeriod(rejects, rejects.getCutoff(tx.now))
	}
}

func (tx *transaction) defineRetention(t *table, retention time.Duration) {
	tx.redefineTable(t, &catalog.Table{Schema: t.Definition.Schema, Retention: retention})
}

// sealRejectsExtents follows the drop of owner. It keeps the rejects of the next table
// with that name out of the extents that hold those of owner, which can then be deleted whole.
func (tx *transaction) sealRejectsExtents(owner *table) {
	if rejects := tx.tablesByName[schema.GetRejectsTableName(owner.getName())]; rejects != nil && tx.version >= version4 {
		tx.sealExtentsOfTable(rejects)
	}
}

// purgeRejects removes the rejects of the table owner from the table rejects, and reports whether there were any.
// It purges each extent that has no other visible batch. In the other extents it can only retract them.
func (tx *transaction) purgeRejects(rejects *table, owner schema.TableID, result *catalog.Purge) (hasRejects bool) {
	for _, listed := range rejects.entries {
		e := listed.extent
		if e.ExpiredAt != 0 {
			continue
		}
		var ownBatches []sizedBatch
		isShared := false
		for batch := range tx.listBatches(e) {
			if table, _, isRejects := catalog.ParseRejectsLoadID(batch.load); isRejects && table == owner {
				ownBatches = append(ownBatches, batch)
			} else if e.findRetraction(batch.sequence) == nil {
				isShared = true
			}
		}
		if len(ownBatches) == 0 {
			continue
		}
		var retracted catalog.Retraction
		tx.retractBatches(e, slices.Values(ownBatches), &retracted)
		hasRejects, result.RejectCount = true, result.RejectCount+retracted.RecordCount
		if !isShared {
			var purged catalog.Purge
			tx.purgeExtent(e, &purged)
			result.PinnedRejectsExtentCount += purged.PinnedExtentCount
		}
	}
	return hasRejects
}
