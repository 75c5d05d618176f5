package coordinator

import (
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// The result columns of the statements that are not queries.
var (
	explainColumns     = []sql.Column{{Name: "QUERY PLAN", Type: value.Text}}
	showTablesColumns  = []sql.Column{{Name: "table_name", Type: value.Text}}
	showColumnsColumns = []sql.Column{{Name: "column_name", Type: value.Text}, {Name: "data_type", Type: value.Text}}
)

// ListTables returns the current definition of every table and view that restriction allows, sorted by name.
func (c *Coordinator) ListTables(ctx context.Context, restriction auth.Restriction) ([]*schema.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	ctx, resume := cpu.Suspend(ctx)
	defer resume()
	tables, err := c.catalog.ListTables(ctx)
	schemas := make([]*schema.Table, len(tables))
	for index, table := range tables {
		schemas[index] = table.Schema
	}
	if err != nil {
		return nil, err
	}
	views, err := c.catalog.ListSQLViews(ctx)
	for _, view := range views {
		schemas = append(schemas, view.Describe())
	}
	schemas = slices.DeleteFunc(schemas, func(table *schema.Table) bool { return restriction.CheckTable(table) != nil })
	slices.SortFunc(schemas, func(a, b *schema.Table) int { return strings.Compare(a.Name, b.Name) })
	return schemas, err
}

func (c *Coordinator) showTables(ctx context.Context, request *Request) (*Result, error) {
	tables, err := c.ListTables(ctx, request.User.Restriction)
	result := &Result{Command: "SHOW", Columns: showTablesColumns}
	for _, table := range tables {
		result.Rows = append(result.Rows, newTextRow(table.Name))
	}
	return result, err
}

func (c *Coordinator) showColumns(ctx context.Context, request *Request, tableName string) (*Result, error) {
	table, view, err := c.getCurrentCatalog(request).FindRelation(ctx, tableName)
	if err != nil {
		return nil, err
	} else if view != nil {
		table = &sql.Table{Schema: view.Describe()}
	}
	result := &Result{Command: "SHOW", Columns: showColumnsColumns}
	for _, column := range table.Schema.Columns {
		result.Rows = append(result.Rows, newTextRow(column.Name, column.FormatType()))
	}
	return result, nil
}

func newTextRow(texts ...string) []value.Value {
	row := make([]value.Value, len(texts))
	for index, text := range texts {
		row[index] = value.NewText(text)
	}
	return row
}
