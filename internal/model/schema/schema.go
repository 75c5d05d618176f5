// Package schema describes tables and their columns.
package schema

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
)

// TableID identifies a table. IDs start at 1 and are never reused.
type TableID uint32

// MinRandomTableID exceeds the ID of every table that a release before 0.5.0 has created, and of no other.
const MinRandomTableID = 1_000_000_000

// ColumnID identifies a column within its table. IDs start at 1 and are never reused.
type ColumnID uint16

// FirstComputedID is the first ID that no table column has. A query gives such IDs to the columns that it computes.
const FirstComputedID ColumnID = 1 << 15

// IsTableColumn is false for a computed column, and for the hidden ones that only batches and segments have: line hashes and reject IDs.
func (id ColumnID) IsTableColumn() bool { return id < RejectIDColumn }

// EvaluatorVersion increases with each release that corrects the value of a function. Releases before 0.3.0 have version 0.
// The catalog gives a generated column of an earlier version a new ID, so that queries compute it again.
const EvaluatorVersion = 1

// Column is a named, typed, nullable column.
type Column struct {
	ID   ColumnID   `cbor:"1,keyasint"`
	Name string     `cbor:"2,keyasint"`
	Type value.Type `cbor:"3,keyasint"`
	// MaxLength is the n of varchar(n), in characters, or 0 if the length is unlimited.
	MaxLength int `cbor:"4,keyasint,omitempty"`
	// Precision and Scale are the p and the s of numeric(p, s). Precision is 0 if the column accepts any numeric.
	Precision int `cbor:"160,keyasint,omitempty" json:",omitempty"`
	Scale     int `cbor:"161,keyasint,omitempty" json:",omitempty"`
	// GeneratedAs is the SQL expression of a stored generated column, or empty for a column that writers supply.
	GeneratedAs string `cbor:"5,keyasint,omitempty"`
	// HasOlderRecords marks a generated column that some records do not store, because it was added or migrated after them.
	HasOlderRecords bool `cbor:"6,keyasint,omitempty"`
	// EvaluatorVersion is the version of the functions that have computed the stored values of a generated column.
	EvaluatorVersion uint8 `cbor:"7,keyasint,omitempty" json:",omitempty"`
	// AcceptsFixedOffsets marks a generated column that was defined while a zone such as GMT+02:00 was a valid argument.
	AcceptsFixedOffsets bool `cbor:"90,keyasint,omitempty" json:",omitempty"`
}

// FormatType returns the column's type as it is declared, such as "character varying(64)".
func (c Column) FormatType() string {
	if c.MaxLength > 0 {
		return fmt.Sprintf("%s(%d)", c.Type, c.MaxLength)
	}
	if c.Precision > 0 {
		return fmt.Sprintf("%s(%d,%d)", c.Type, c.Precision, c.Scale)
	}
	return c.Type.String()
}

// Table is one version of a table's definition. It is immutable once published.
type Table struct {
	ID      TableID  `cbor:"1,keyasint"`
	Name    string   `cbor:"2,keyasint"`
	Columns []Column `cbor:"3,keyasint"`
	Layout  Layout   `cbor:"8,keyasint,omitzero"`
	// ColumnChecks has at most MaxColumnCheckCount elements, oldest first.
	ColumnChecks []ColumnCheck `cbor:"9,keyasint,omitempty" json:",omitempty"`
	// ViewQuery is set only in the result of View.Describe.
	ViewQuery string `cbor:"160,keyasint,omitempty" json:",omitempty"`
	// LegacyRetractionsRevision changes with catalog.Table.LegacyRetractions, so that the digest of the definition covers that list.
	LegacyRetractionsRevision uint64 `cbor:"90,keyasint,omitempty" json:",omitempty"`
}

// FindColumn returns the column with the given name.
func (t *Table) FindColumn(name string) (Column, bool) {
	return t.findFirst(func(column Column) bool { return column.Name == name })
}

// FindTimeColumn returns the table's time column: its first timestamptz column.
func (t *Table) FindTimeColumn() (Column, bool) {
	return t.findFirst(func(column Column) bool { return column.Type == value.Timestamp })
}

// GetMaxColumnID returns the highest ID of a column. It need not be that of the last column.
func (t *Table) GetMaxColumnID() (maxID ColumnID) {
	for _, column := range t.Columns {
		maxID = max(maxID, column.ID)
	}
	return maxID
}

// OmitGeneratedColumns returns the table as writers see it. That is t itself if it has no generated column.
func (t *Table) OmitGeneratedColumns() *Table {
	isGenerated := func(column Column) bool { return column.GeneratedAs != "" }
	if !slices.ContainsFunc(t.Columns, isGenerated) {
		return t
	}
	written := *t
	written.Columns = slices.DeleteFunc(slices.Clone(t.Columns), isGenerated)
	return &written
}

func (t *Table) findFirst(matches func(Column) bool) (Column, bool) {
	if index := slices.IndexFunc(t.Columns, matches); index >= 0 {
		return t.Columns[index], true
	}
	return Column{}, false
}
