package state

import (
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func (t *table) getReplicaCount() int { return max(t.ReplicaCount, snapshot.MinReplicaCount) }

func (m *Machine) getReplicaCount(e *extent) int { return m.tables[e.Table].getReplicaCount() }

// SetReplicaCount sets the number of copies of a table, and of its table of rejects. Repair then adds or removes the copies of stored extents.
type SetReplicaCount struct {
	Table        string `cbor:"1,keyasint"`
	ReplicaCount int    `cbor:"2,keyasint"`
}

func (c *SetReplicaCount) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	if c.ReplicaCount < snapshot.MinReplicaCount || c.ReplicaCount > snapshot.MaxReplicaCount {
		return nil, errcode.New(errcode.InvalidInput, "table %q cannot have %d copies: expected %d to %d",
			c.Table, c.ReplicaCount, snapshot.MinReplicaCount, snapshot.MaxReplicaCount)
	}
	tx.setReplicaCount(t, c.ReplicaCount)
	if tx.version >= version5 {
		history := tx.readNameHistory(tx.store)
		for _, id := range tx.listRejectsTables(history, t.getID()) {
			tx.inheritReplicaCount(history, tx.tables[id], snapshot.MinReplicaCount)
		}
	} else if rejects := tx.findRejectsTable(t); rejects != nil {
		tx.setReplicaCount(rejects, c.ReplicaCount)
	}
	return nil, nil
}

// inheritReplicaCount gives rejects the most copies of any table whose rejects it may hold, and at least minCount.
// A purged owner no longer counts. It does nothing if rejects is nil or purged.
func (tx *transaction) inheritReplicaCount(history nameHistory, rejects *table, minCount int) {
	if rejects == nil || rejects.isPurged() {
		return
	}
	replicaCount := minCount
	for id, owner := range tx.tables {
		if !owner.isPurged() && history.isRejectsOwner(id, rejects.getID()) {
			replicaCount = max(replicaCount, owner.getReplicaCount())
		}
	}
	tx.setReplicaCount(rejects, replicaCount)
}

// relinkReplicaCounts follows the undrop of t, which may be a table of rejects or have some. It removes no copy.
func (tx *transaction) relinkReplicaCounts(t *table) {
	history := tx.readNameHistory(tx.store)
	if t.hasRejectsColumns() {
		tx.inheritReplicaCount(history, t, t.getReplicaCount())
	}
	for _, id := range tx.listRejectsTables(history, t.getID()) {
		if rejects := tx.tables[id]; rejects != nil {
			tx.inheritReplicaCount(history, rejects, rejects.getReplicaCount())
		}
	}
}

// setReplicaCount seals the open extents, so that every later batch is written with the new number of copies.
func (tx *transaction) setReplicaCount(t *table, replicaCount int) {
	if t.getReplicaCount() != replicaCount {
		t.ReplicaCount, tx.SchemaRevision = replicaCount, tx.Revision
		tx.saveTable(t)
		tx.sealExtentsOfTable(t)
	}
}

func (m *Machine) findRejectsTable(owner *table) *table {
	if rejects := m.tablesByName[schema.GetRejectsTableName(owner.getName())]; rejects != nil && rejects.isRejectsTable() {
		return rejects
	}
	return nil
}

// linkReplicaCount follows the creation of t. Quarantined lines are acknowledged like records, so they get as many copies.
func (tx *transaction) linkReplicaCount(t *table) {
	if rejects := tx.findRejectsTable(t); rejects != nil {
		tx.setReplicaCount(rejects, max(rejects.getReplicaCount(), t.getReplicaCount()))
	}
	if owner := tx.tablesByName[strings.TrimSuffix(t.getName(), schema.GetRejectsTableName(""))]; owner != nil && t.isRejectsTable() && t.ReplicaCount == 0 {
		tx.setReplicaCount(t, owner.getReplicaCount())
	}
}
