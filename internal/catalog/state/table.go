package state

import (
	"maps"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
)

type table struct {
	Definition *catalog.Table   `cbor:"1,keyasint"`
	CreatedAt  catalog.Revision `cbor:"2,keyasint"`
	IsDropped  bool             `cbor:"3,keyasint,omitempty"`
	Expiry     expiry           `cbor:"4,keyasint"`

	// entries has one element per extent, sorted by ID.
	entries []entry
	// changedAt is the highest changedAt that any entry has had.
	changedAt catalog.Revision
	cache     manifestCache
	writeLoad placement.WriteLoad
}

func (t *table) getID() schema.TableID { return t.Definition.Schema.ID }

func (t *table) getName() string { return t.Definition.Schema.Name }

func (m *Machine) addTable(t *table) {
	m.tables[t.getID()] = t
	if !t.IsDropped {
		m.tablesByName[t.getName()] = t
	}
}

// saveTable schedules the table's record for Flush. A dropped table ends with its last extent.
func (m *Machine) saveTable(t *table) {
	key := string(newKey(tablePrefix, uint64(t.getID())))
	if t.IsDropped && len(t.entries) == 0 {
		delete(m.tables, t.getID())
		m.unflushed[key] = nil
	} else {
		m.unflushed[key] = t
	}
}

func (m *Machine) findTable(name string) (*table, error) {
	if t := m.tablesByName[name]; t != nil {
		return t, nil
	}
	return nil, errcode.New(errcode.NotFound, "table %q does not exist", name)
}

func (m *Machine) findTableByID(id schema.TableID) (*table, error) {
	if t := m.tables[id]; t != nil && !t.IsDropped {
		return t, nil
	}
	return nil, errcode.New(errcode.NotFound, "table with ID %d was dropped", id)
}

// listTables returns the tables that are not dropped, sorted by name.
func (m *Machine) listTables() []*table {
	tables := make([]*table, 0, len(m.tablesByName))
	for _, name := range slices.Sorted(maps.Keys(m.tablesByName)) {
		tables = append(tables, m.tablesByName[name])
	}
	return tables
}

// ListTables returns the table with the given name, or every table if name is empty.
func (m *Machine) ListTables(name string) (*catalog.TableList, error) {
	list := &catalog.TableList{SchemaRevision: m.SchemaRevision}
	if name != "" {
		t, err := m.findTable(name)
		if err != nil {
			return nil, err
		}
		list.Tables = append(list.Tables, t.Definition)
		return list, nil
	}
	for _, t := range m.listTables() {
		list.Tables = append(list.Tables, t.Definition)
	}
	return list, nil
}

func (tx *transaction) redefineTable(t *table, definition *catalog.Table) *catalog.Table {
	t.Definition, tx.SchemaRevision = definition, tx.Revision
	tx.saveTable(t)
	return definition
}

// appendColumns returns a copy of base with more columns, whose IDs it assigns.
func appendColumns(base *schema.Table, columns []schema.Column) (*schema.Table, error) {
	if columnCount := len(base.Columns) + len(columns); columnCount == 0 || columnCount > catalog.MaxColumnCount {
		return nil, errcode.New(errcode.InvalidInput, "table %q would have %d columns; expected 1 to %d",
			base.Name, columnCount, catalog.MaxColumnCount)
	}
	extended := &schema.Table{ID: base.ID, Name: base.Name, Columns: slices.Clone(base.Columns)}
	for _, column := range columns {
		if err := catalog.CheckName("column", column.Name); err != nil {
			return nil, err
		}
		if _, exists := extended.FindColumn(column.Name); exists {
			return nil, errcode.New(errcode.Conflict, "table %q already has a column %q", base.Name, column.Name)
		}
		column.ID = schema.ColumnID(len(extended.Columns) + 1)
		extended.Columns = append(extended.Columns, column)
	}
	return extended, nil
}

// CreateTable returns a *catalog.Table.
type CreateTable struct {
	Name        string          `cbor:"1,keyasint"`
	Columns     []schema.Column `cbor:"2,keyasint"`
	IfNotExists bool            `cbor:"3,keyasint,omitempty"`
}

func (c *CreateTable) apply(tx *transaction) (any, error) {
	if existing := tx.tablesByName[c.Name]; existing != nil {
		if c.IfNotExists {
			return existing.Definition, nil
		}
		return nil, errcode.New(errcode.Conflict, "table %q already exists", c.Name)
	}
	if err := catalog.CheckName("table", c.Name); err != nil {
		return nil, err
	}
	if len(tx.tablesByName) >= catalog.MaxTableCount {
		return nil, errcode.New(errcode.InvalidInput, "cannot create table %q: the limit is %d tables", c.Name, catalog.MaxTableCount)
	}
	tableSchema, err := appendColumns(&schema.Table{ID: tx.NextTable, Name: c.Name}, c.Columns)
	if err != nil {
		return nil, err
	}
	tx.NextTable++
	t := &table{CreatedAt: tx.Revision, Expiry: expiry{Horizon: noHorizon}}
	tx.redefineTable(t, &catalog.Table{Schema: tableSchema})
	tx.addTable(t)
	return t.Definition, nil
}

// AddColumn returns a *catalog.Table.
type AddColumn struct {
	Table       string        `cbor:"1,keyasint"`
	Column      schema.Column `cbor:"2,keyasint"`
	IfNotExists bool          `cbor:"3,keyasint,omitempty"`
}

func (c *AddColumn) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	if _, exists := t.Definition.Schema.FindColumn(c.Column.Name); exists && c.IfNotExists {
		return t.Definition, nil
	}
	tableSchema, err := appendColumns(t.Definition.Schema, []schema.Column{c.Column})
	if err != nil {
		return nil, err
	}
	return tx.redefineTable(t, &catalog.Table{Schema: tableSchema, Retention: t.Definition.Retention}), nil
}

// SetRetention sets how long a table keeps its records; 0 keeps them indefinitely.
type SetRetention struct {
	Table     string        `cbor:"1,keyasint"`
	Retention time.Duration `cbor:"2,keyasint"`
}

func (c *SetRetention) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	if c.Retention < 0 {
		return nil, errcode.New(errcode.InvalidInput, "retention %s of table %q is negative", c.Retention, c.Table)
	}
	tx.redefineTable(t, &catalog.Table{Schema: t.Definition.Schema, Retention: c.Retention})
	return nil, nil
}

// DropTable expires all extents of a table and frees its name. It fails while a pin holds data of the table.
type DropTable struct {
	Name     string `cbor:"1,keyasint"`
	IfExists bool   `cbor:"2,keyasint,omitempty"`
}

func (c *DropTable) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Name)
	if err != nil {
		if c.IfExists {
			return nil, nil
		}
		return nil, err
	}
	for _, listed := range t.entries {
		if holder := tx.findHoldingPin(listed.extent); holder != nil {
			return nil, errcode.New(errcode.Conflict, "cannot drop table %q: pin %q holds its data; unpin it first",
				c.Name, holder.Name)
		}
	}
	for _, listed := range t.entries {
		tx.expireExtent(listed.extent)
	}
	t.IsDropped, tx.SchemaRevision = true, tx.Revision
	delete(tx.tablesByName, c.Name)
	tx.saveTable(t)
	return nil, nil
}
