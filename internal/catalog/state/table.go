package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

type table struct {
	Definition *catalog.Table   `cbor:"1,keyasint"`
	CreatedAt  catalog.Revision `cbor:"2,keyasint"`
	IsDropped  bool             `cbor:"3,keyasint,omitempty"`
	Expiry     purgeSummary     `cbor:"4,keyasint"`
	// Cutoffs is the history of the cutoff, oldest first. It is empty until the table has a retention.
	Cutoffs []cutoffPeriod `cbor:"20,keyasint,omitempty"`
	// PurgedBefore is the time before which records may be deleted, so the cutoff never goes back below it.
	// What release 0.1.0 deleted does not count: it may have accepted older records afterwards.
	PurgedBefore *int64 `cbor:"21,keyasint,omitempty"`
	// Drop is set while the table IsDropped and can be restored.
	Drop *restorableDrop `cbor:"22,keyasint,omitempty"`
	// The remaining stored fields describe only the commands from format version 3 on.

	// DroppedSpans has the revisions at which the table was dropped, apart from those since Drop.
	DroppedSpans []revisionSpan `cbor:"40,keyasint,omitempty"`
	// PurgedAt is the revision at which the dropped table was purged.
	PurgedAt catalog.Revision `cbor:"41,keyasint,omitempty"`
	// ColumnsAddedAt has the revisions at which AddColumn appended the last columns, in their order.
	ColumnsAddedAt []catalog.Revision `cbor:"42,keyasint,omitempty"`
	// Purges is nil until an extent is purged.
	Purges *purgeHistory `cbor:"43,keyasint,omitempty"`
	// LegacyIdentitiesEnd is the time by which the identities that releases before 0.3.0 stored have
	// expired, or 0 if there were none. It is nil until the table's first commit of version 3.
	LegacyIdentitiesEnd *int64 `cbor:"50,keyasint,omitempty"`
	// Release 0.3.0 used key 52.

	// MinColumnID is the lowest ID of a new column. Commands that the catalog has lost may have issued those below it.
	MinColumnID schema.ColumnID `cbor:"51,keyasint,omitempty"`
	// FailedChecks has at most one element per schema.ColumnCheck.
	FailedChecks []failedCheck `cbor:"53,keyasint,omitempty"`
	// HasRetractedRequests is set once the table has a key with retractedRequestPrefix. Until then, no commit looks for one.
	HasRetractedRequests bool `cbor:"54,keyasint,omitempty"`
	// FollowsRetention is set for a table of rejects that release 0.4.0 or a later one created, until it gets a retention of its own.
	FollowsRetention bool `cbor:"110,keyasint,omitempty"`
	// RejectsOwners lists the tables whose rejects such a table may hold: each that had the matching name while both existed.
	RejectsOwners []schema.TableID `cbor:"111,keyasint,omitempty"`
	// DroppedColumns is in the order of the drops.
	DroppedColumns []droppedColumn `cbor:"160,keyasint,omitempty"`
	// Legacy is set by the first command of version 4.
	Legacy legacyBatches `cbor:"90,keyasint,omitzero"`
	// ReplicaCount is 0 until a statement sets it; see getReplicaCount.
	ReplicaCount int `cbor:"120,keyasint,omitempty"`
	// SkippedExtents has the catalog time of the recovery for each extent of the table that skipEmptyExtents has left on the workers.
	SkippedExtents map[snapshot.ExtentID]int64 `cbor:"420,keyasint,omitempty"`

	// entries has one element per extent, sorted by ID.
	entries []entry
	// changedAt is the highest changedAt that any entry has had.
	changedAt catalog.Revision
	cache     manifestCache
	writeLoad placement.WriteLoad
}

func (t *table) getID() schema.TableID { return t.Definition.Schema.ID }

func (t *table) getName() string { return t.Definition.Schema.Name }

// isPurged reports whether the table is dropped for good.
func (t *table) isPurged() bool { return t.IsDropped && t.Drop == nil }

func (m *Machine) addTable(t *table) {
	m.tables[t.getID()] = t
	if !t.IsDropped {
		m.tablesByName[t.getName()] = t
	}
}

// saveTable schedules the table's record for Flush. A purged table ends with its last extent and pin.
func (m *Machine) saveTable(t *table) {
	key := string(newKey(tablePrefix, uint64(t.getID())))
	if t.isPurged() && len(t.entries) == 0 && !slices.ContainsFunc(m.pins, t.isHeldBy) {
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

// ListTables returns the table with the given name, or every table if name is empty, with its cutoff at time now.
func (m *Machine) ListTables(name string, now int64) (*catalog.TableList, error) {
	list := &catalog.TableList{SchemaRevision: m.SchemaRevision, Time: now}
	if name != "" {
		t, err := m.findTable(name)
		if err != nil {
			return nil, err
		}
		list.Tables = append(list.Tables, m.describeTable(t, now))
		return list, nil
	}
	for _, t := range m.listTables() {
		list.Tables = append(list.Tables, m.describeTable(t, now))
	}
	return list, nil
}

func (m *Machine) describeTable(t *table, now int64) *catalog.Table {
	description := *t.Definition
	description.ReplicaCount, description.Epoch, description.Restores = t.ReplicaCount, m.LastEpoch, m.Restores
	description.LegacyRetractions = m.listLegacyRetractions(t)
	description.HasLegacyIdentities = t.hasLegacyIdentities(m.getLifetimeClock(now))
	if cutoff := t.getCutoff(now); cutoff != noCutoff {
		description.RetainedSince = &cutoff
	}
	return &description
}

func (tx *transaction) redefineTable(t *table, definition *catalog.Table) *catalog.Table {
	t.Definition, tx.SchemaRevision = definition, tx.Revision
	tx.saveTable(t)
	return definition
}

// appendColumns returns a copy of base with more columns, whose IDs it assigns from firstID on.
func appendColumns(base *schema.Table, columns []schema.Column, firstID schema.ColumnID) (*schema.Table, error) {
	if columnCount := len(base.Columns) + len(columns); columnCount == 0 || columnCount > catalog.MaxColumnCount {
		return nil, errcode.New(errcode.InvalidInput, "table %q would have %d columns; expected 1 to %d",
			base.Name, columnCount, catalog.MaxColumnCount)
	}
	extended := &schema.Table{ID: base.ID, Name: base.Name, Columns: slices.Clone(base.Columns), Layout: base.Layout}
	for index, column := range columns {
		if err := catalog.CheckName("column", column.Name); err != nil {
			return nil, err
		}
		if _, exists := extended.FindColumn(column.Name); exists {
			return nil, errcode.New(errcode.Conflict, "table %q already has a column %q", base.Name, column.Name)
		}
		column.ID = firstID + schema.ColumnID(index)
		extended.Columns = append(extended.Columns, column)
	}
	return extended, nil
}

func (m *Machine) checkNewTable(name string) error {
	if len(m.tablesByName) >= catalog.MaxTableCount {
		return errcode.New(errcode.InvalidInput, "cannot create table %q: the limit is %d tables", name, catalog.MaxTableCount)
	}
	return catalog.CheckName("table", name)
}

// CreateTable returns a *catalog.Table.
type CreateTable struct {
	Name        string          `cbor:"1,keyasint"`
	Columns     []schema.Column `cbor:"2,keyasint"`
	IfNotExists bool            `cbor:"3,keyasint,omitempty"`
	// Layout names columns by their 1-based positions, which become their IDs.
	Layout schema.Layout `cbor:"4,keyasint,omitzero"`
	// ReplicaCount is 0 for the default.
	ReplicaCount int `cbor:"120,keyasint,omitempty"`
	// Nonce is the random number for the ID.
	Nonce uint64 `cbor:"180,keyasint,omitempty"`
}

func (c *CreateTable) apply(tx *transaction) (any, error) {
	if existing := tx.tablesByName[c.Name]; existing != nil {
		if c.IfNotExists {
			return existing.Definition, nil
		}
		return nil, errcode.New(errcode.Conflict, "table %q already exists", c.Name)
	}
	if err := cmp.Or(tx.checkNewTable(c.Name), tx.checkNoView(c.Name)); err != nil {
		return nil, err
	}
	tableSchema, err := appendColumns(&schema.Table{Name: c.Name, Layout: c.Layout}, c.Columns, 1)
	if err != nil {
		return nil, err
	}
	tableSchema.ID = tx.issueTableID(c.Nonce)
	t := &table{CreatedAt: tx.Revision, Expiry: purgeSummary{Horizon: noHorizon}, ReplicaCount: c.ReplicaCount}
	tx.redefineTable(t, &catalog.Table{Schema: tableSchema})
	t.FollowsRetention = tx.version >= version4 && t.isRejectsTable()
	tx.addTable(t)
	tx.linkRetention(t)
	tx.linkReplicaCount(t)
	return t.Definition, nil
}

// AddColumn returns a *catalog.Table.
type AddColumn struct {
	Table       string        `cbor:"1,keyasint"`
	Column      schema.Column `cbor:"2,keyasint"`
	IfNotExists bool          `cbor:"3,keyasint,omitempty"`
	// CheckedTable, if nonzero, is the table for which the proposer has checked the column's expression.
	CheckedTable schema.TableID `cbor:"4,keyasint,omitempty"`
	// Check, if nonzero, covers the batches that were committed after the snapshot that the proposer has checked.
	Check schema.ColumnCheckID `cbor:"5,keyasint,omitempty"`
}

func (c *AddColumn) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	if _, exists := t.Definition.Schema.FindColumn(c.Column.Name); exists && c.IfNotExists {
		return t.Definition, nil
	}
	if c.CheckedTable != 0 && c.CheckedTable != t.getID() {
		return nil, errcode.New(errcode.Conflict, "table %q was replaced while column %q was checked", c.Table, c.Column.Name)
	}
	tableSchema, err := appendColumns(t.Definition.Schema, []schema.Column{c.Column}, t.getNextColumnID())
	if err == nil && c.Check != 0 {
		err = t.confirmColumnCheck(c.Check, c.Column.Name)
	}
	if err != nil {
		return nil, err
	}
	if tx.version >= version3 {
		t.ColumnsAddedAt = append(t.ColumnsAddedAt, tx.Revision)
	}
	checks := t.omitColumnChecks(func(check schema.ColumnCheck) bool { return check.Column.Name == c.Column.Name })
	return tx.setColumnChecks(t, tableSchema, checks), nil
}
