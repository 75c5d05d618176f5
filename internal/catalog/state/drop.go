package state

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// restorableDrop is the drop of a table whose data is not purged yet.
type restorableDrop struct {
	_        struct{} `cbor:",toarray"`
	Revision catalog.Revision
	Time     int64
}

// DropTable frees the name of a table, and keeps its data for UndropTable. It fails while a pin holds data of the table.
type DropTable struct {
	Name     string `cbor:"1,keyasint"`
	IfExists bool   `cbor:"2,keyasint,omitempty"`
}

func (c *DropTable) apply(tx *transaction) (any, error) {
	if FindCurrentSQLView(tx.store, c.Name) != nil {
		return nil, errcode.New(errcode.InvalidInput, "%q is not a table: use DROP VIEW", c.Name)
	}
	t, err := tx.findTable(c.Name)
	if err != nil {
		if c.IfExists {
			return nil, nil
		}
		return nil, err
	}
	if err := tx.checkNoDependentView(c.Name, ""); err != nil {
		return nil, err
	}
	for _, listed := range t.entries {
		if holder := tx.findHoldingPin(listed.extent); holder != nil {
			return nil, errcode.New(errcode.Conflict, "cannot drop table %q: pin %q holds its data; unpin it first",
				c.Name, holder.Name)
		}
	}
	tx.sealExtentsOfTable(t)
	tx.sealRejectsExtents(t)
	t.IsDropped, t.Drop, tx.SchemaRevision = true, &restorableDrop{Revision: tx.Revision, Time: tx.now}, tx.Revision
	delete(tx.tablesByName, c.Name)
	tx.saveTable(t)
	if tx.version == version1 {
		tx.purgeDroppedTable(t, new(catalog.Purge))
	}
	return nil, nil
}

// isDropFinal reports whether t is dropped, and its undo period has ended.
func (m *Machine) isDropFinal(t *table, now int64) bool {
	return t.Drop != nil && m.HasConfirmedTime && t.Drop.Time <= m.getUndoStart(now)
}

// listRestorableTables returns the dropped tables that are not purged, in the order of their drops.
func (m *Machine) listRestorableTables() (tables []*table) {
	for _, t := range m.tables {
		if t.Drop != nil {
			tables = append(tables, t)
		}
	}
	slices.SortFunc(tables, func(a, b *table) int { return cmp.Compare(a.Drop.Revision, b.Drop.Revision) })
	return tables
}

// findRestorableTables is listRestorableTables for one name. It returns at least one table, or an error.
func (m *Machine) findRestorableTables(name string) ([]*table, error) {
	tables := slices.DeleteFunc(m.listRestorableTables(), func(t *table) bool { return t.getName() != name })
	if len(tables) == 0 {
		return nil, errcode.New(errcode.NotFound, "no dropped table is named %q, or it has been purged", name)
	}
	return tables, nil
}

// ListDroppedTables returns the tables that UndropTable can restore, in the order of their drops.
func (m *Machine) ListDroppedTables() (dropped []catalog.DroppedTable) {
	for _, t := range m.listRestorableTables() {
		description := catalog.DroppedTable{Name: t.getName(), DropTime: t.Drop.Time, UndoEnd: m.getUndoEnd(t.Drop.Time)}
		for _, listed := range t.entries {
			if listed.published != nil {
				description.RecordCount += listed.published.RecordCount
			}
		}
		dropped = append(dropped, description)
	}
	return dropped
}

// UndropTable undoes the last drop of a table with the given name, and returns the *catalog.Table.
type UndropTable struct {
	Name string `cbor:"1,keyasint"`
	// NewName, if not empty, renames the table.
	NewName string `cbor:"2,keyasint,omitempty"`
}

func (c *UndropTable) apply(tx *transaction) (any, error) {
	dropped, err := tx.findRestorableTables(c.Name)
	if err != nil {
		return nil, err
	}
	t, name := dropped[len(dropped)-1], cmp.Or(c.NewName, c.Name)
	if tx.tablesByName[name] != nil {
		return nil, errcode.New(errcode.Conflict, "table %q already exists; restore the dropped table under another name", name)
	}
	if err := cmp.Or(tx.checkNewTable(name), tx.checkNoView(name), tx.checkNewName(t, name)); err != nil {
		return nil, err
	}
	t.IsDropped = false
	tx.endDrop(t, tx.Revision)
	previous := t.Definition.Schema
	renamed := &schema.Table{ID: t.getID(), Name: name, Columns: previous.Columns, LegacyRetractionsRevision: previous.LegacyRetractionsRevision}
	if tx.version >= version3 {
		renamed.Layout = previous.Layout
	}
	tx.redefineTable(t, &catalog.Table{Schema: renamed, Retention: t.Definition.Retention})
	tx.addTable(t)
	tx.linkRetention(t)
	if tx.version >= version5 {
		tx.relinkReplicaCounts(t)
	}
	return t.Definition, nil
}
