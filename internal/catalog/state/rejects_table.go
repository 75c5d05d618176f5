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

// isRejectsTable reports whether the table has the name and the first column of a table of rejects.
func (t *table) isRejectsTable() bool {
	return strings.HasSuffix(t.getName(), schema.GetRejectsTableName("")) && t.Definition.Schema.Columns[0].Name == schema.RejectionTimeColumn
}

// findFollowingRejectsTable returns the table of rejects that follows the retention of owner, or nil.
func (m *Machine) findFollowingRejectsTable(owner *table) *table {
	if rejects := m.tablesByName[schema.GetRejectsTableName(owner.getName())]; rejects != nil && rejects.FollowsRetention {
		return rejects
	}
	return nil
}

// linkRetention follows the creation or the undrop of t, which may be a table of rejects or have one.
func (tx *transaction) linkRetention(t *table) {
	tx.propagateRetention(t)
	if owner := tx.tablesByName[strings.TrimSuffix(t.getName(), schema.GetRejectsTableName(""))]; owner != nil && owner != t {
		tx.propagateRetention(owner)
	}
}

// propagateRetention gives the retention of owner to the table of rejects that follows it, if there is one.
func (tx *transaction) propagateRetention(owner *table) {
	if rejects := tx.findFollowingRejectsTable(owner); rejects != nil && rejects.Definition.Retention != owner.Definition.Retention {
		tx.defineRetention(rejects, owner.Definition.Retention)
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
