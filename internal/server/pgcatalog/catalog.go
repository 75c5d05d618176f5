// Package pgcatalog describes the tables in the relations and functions of PostgreSQL's pg_catalog
// and information_schema, which drivers and tools query to find tables, columns and types.
package pgcatalog

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// The OIDs that PostgreSQL also uses. A table's OID is firstTableOID plus its ID.
const (
	ownerOID           = 10
	catalogSchemaOID   = 11
	publicSchemaOID    = 2200
	informationOID     = 13000
	accessMethodOID    = 2
	defaultCollation   = 100
	firstTableOID      = 16384
	databaseAndUser    = "shardstat"
	varlenaHeaderBytes = 4
)

// Catalog is the sql.System of one statement. All of its relations show the same tables.
type Catalog struct {
	listTables func() ([]*schema.Table, error)
	settings   map[string]string
	session    *Session
}

// New returns a Catalog that calls listTables at most once. settings holds the settings of session by name. Both are nil without a session.
func New(ctx context.Context, listTables func(context.Context) ([]*schema.Table, error), settings map[string]string, session *Session) *Catalog {
	return &Catalog{listTables: sync.OnceValues(func() ([]*schema.Table, error) { return listTables(ctx) }), settings: settings, session: session}
}

// row holds strings, ints, bools and nils by column name. A column that it lacks has its default.
type row map[string]any

// relation is one system table or view.
type relation struct {
	// columns lists name:type, separated by spaces. The type may be left out for text. A trailing "?" makes
	// the default NULL. Otherwise it is the empty text, 0 or false.
	columns string
	// listRows is nil for a relation that is always empty, because nothing here has what it describes.
	listRows func(c *Catalog, tables []*schema.Table) iter.Seq[row]
}

// FindRelation implements sql.System.
func (c *Catalog) FindRelation(_ context.Context, schemaName, name string) ([]sql.Column, iter.Seq[[]value.Value], error) {
	found, exists := map[string]map[string]relation{"pg_catalog": catalogRelations, "information_schema": informationRelations}[schemaName][name]
	if !exists {
		return nil, nil, nil
	}
	columns, defaults := parseColumns(found.columns)
	if found.listRows == nil {
		return columns, nil, nil
	}
	tables, err := c.listTables()
	if err != nil {
		return nil, nil, err
	}
	return columns, func(yield func([]value.Value) bool) {
		for source := range found.listRows(c, tables) {
			cells := slices.Clone(defaults)
			for index, column := range columns {
				if cell, isSet := source[column.Name]; isSet {
					cells[index] = convertCell(cell)
				}
			}
			if !yield(cells) {
				return
			}
		}
	}, nil
}

func parseColumns(declarations string) (columns []sql.Column, defaults []value.Value) {
	for declaration := range strings.FieldsSeq(declarations) {
		declaration, isNullable := strings.CutSuffix(declaration, "?")
		name, typeName, hasType := strings.Cut(declaration, ":")
		columnType, defaultValue := value.Text, value.NewText("")
		if hasType {
			elementName, isArray := strings.CutSuffix(typeName, "[]")
			if columnType, _ = value.FindType(elementName); isArray {
				columnType = columnType.GetArrayType()
			}
			defaultValue = value.NewInt(0)
		}
		if isNullable || columnType.IsArray() {
			defaultValue = value.Value{}
		}
		columns, defaults = append(columns, sql.Column{Name: name, Type: columnType}), append(defaults, defaultValue)
	}
	return columns, defaults
}

func convertCell(cell any) value.Value {
	switch cell := cell.(type) {
	case string:
		return value.NewText(cell)
	case int:
		return value.NewInt(int64(cell))
	case bool:
		return value.NewInt(value.EncodeBoolean(cell))
	}
	return value.Value{}
}

func getTableOID(table *schema.Table) int { return firstTableOID + int(table.ID) }

// listFixedRows returns the listRows of a relation whose rows never change.
func listFixedRows(rows ...row) func(*Catalog, []*schema.Table) iter.Seq[row] {
	return func(*Catalog, []*schema.Table) iter.Seq[row] { return slices.Values(rows) }
}

// listPerTable returns the listRows of a relation with one row per table.
func listPerTable(describe func(*schema.Table) row) func(*Catalog, []*schema.Table) iter.Seq[row] {
	return func(_ *Catalog, tables []*schema.Table) iter.Seq[row] {
		return func(yield func(row) bool) {
			for _, table := range tables {
				if described := describe(table); described != nil && !yield(described) {
					return
				}
			}
		}
	}
}

// listPerColumn returns the listRows of a relation with one row per column for which describe returns one. position counts from 1.
func listPerColumn(describe func(table *schema.Table, column schema.Column, position int) row) func(*Catalog, []*schema.Table) iter.Seq[row] {
	return func(_ *Catalog, tables []*schema.Table) iter.Seq[row] {
		return func(yield func(row) bool) {
			for _, table := range tables {
				for index, column := range table.Columns {
					if described := describe(table, column, index+1); described != nil && !yield(described) {
						return
					}
				}
			}
		}
	}
}
