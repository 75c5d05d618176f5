package sql

import (
	"context"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Catalog resolves the names of a statement, all in one snapshot.
type Catalog interface {
	// FindRelation returns either the table or the view with the given name, or an error.
	FindRelation(ctx context.Context, name string) (*Table, *schema.View, error)
}

// Table is a table as one snapshot has it.
type Table struct {
	Schema    *schema.Table
	Retention Retention
	// Manifest has the table's records. If it is nil, the table counts as empty in the choice of a plan, and is not cached.
	Manifest *snapshot.Manifest
	// IsPartial states that retention has deleted a part of the table since the snapshot, so only RunSubquery can tell whether a plan is complete.
	IsPartial bool
	// RowCondition is nil if the statement may see every record.
	RowCondition *RowCondition
}

func (t *Table) countRecords() (recordCount uint64) {
	if t.Manifest != nil {
		for _, extent := range t.Manifest.Extents {
			recordCount += extent.RecordCount
		}
	}
	return recordCount
}

// findRelation is Catalog.FindRelation for the whole environment. It records the table in b.tables.
func (b *binder) findRelation(name string) (table *Table, view *schema.View) {
	switch {
	case b.Table != nil && b.Table.Name == name:
		table = &Table{Schema: b.Table, Retention: b.Retention}
	case b.Catalog != nil:
		var err error
		if table, view, err = b.Catalog.FindRelation(b.ctx, name); err != nil {
			b.Fail(err)
			return nil, nil
		}
	default:
		b.Fail(errcode.New(errcode.NotFound, "table %q does not exist", name))
	}
	if table != nil {
		if b.ignoresRetention {
			table = new(*table)
			table.Retention = Retention{}
		}
		b.tables[table.Schema.ID] = table
	}
	return table, view
}

// bindNamedRelation binds a table or a view. Every record that a statement can read comes from the relation that it returns.
func (b *binder) bindNamedRelation(name string, bindConditions conditionBinder) (source *relation) {
	table, view := b.findRelation(name)
	switch {
	case view != nil:
		source = b.bindView(view, bindConditions)
		b.maybeRecordSource(name, view.ID, source, false)
	case table != nil:
		source, b.readsTable = newTableRelation(table.Schema), true
		b.hideColumnsFromView(source)
		b.maybeRecordSource(name, table.Schema.ID, source, true)
	default:
		return newSingleRow()
	}
	return source
}

// hasExpiredRecords reports whether a table that was bound so far lacks the records of some period.
func (b *binder) hasExpiredRecords() bool {
	return slices.ContainsFunc(b.listTables(), func(table *Table) bool { return table.Retention.CompleteSince != nil })
}

func (b *binder) listTables() []*Table { return slices.Collect(maps.Values(b.tables)) }
