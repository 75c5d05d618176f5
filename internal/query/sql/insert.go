package sql

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// BindInsert returns the records of statement as one batch for table.
func BindInsert(ctx context.Context, statement *Insert, table *schema.Table, environment Environment) (*batch.Batch, error) {
	b, written := newBinder(ctx, environment), table.OmitGeneratedColumns()
	records := batch.New(written)
	columns := b.listInsertedColumns(statement, table)
	for index := 0; index < len(statement.Rows) && b.Err == nil; index++ {
		cells := b.bindInsertedRow(statement.Rows[index], columns)
		for _, column := range written.Columns {
			var cell value.Value
			if position := slices.Index(columns, column); position >= 0 && b.Err == nil {
				cell = b.evaluateConstant(cells[position], "VALUES")
			}
			expression.NewDatum(column.Type, cell).AppendTo(records.FindVector(column.ID))
		}
		records.RowCount++
	}
	if b.Err != nil {
		return nil, b.Err
	}
	return records, records.Validate(written)
}

// DescribeInsert is Describe for an INSERT, which has no result columns.
func DescribeInsert(ctx context.Context, statement *Insert, environment Environment) ([]Parameter, error) {
	parameters := slices.Clone(environment.Parameters)
	b := newPlaceholderBinder(ctx, environment, mapSlice(parameters, func(parameter Parameter) value.Type { return parameter.getValueType() }))
	table, _ := b.findRelation(statement.Table)
	if table == nil {
		return nil, cmp.Or(b.Err, newUnsupportedError("INSERT into the view %q is not supported", statement.Table))
	}
	columns := b.listInsertedColumns(statement, table.Schema)
	for _, row := range statement.Rows {
		b.bindInsertedRow(row, columns)
	}
	b.copyInferredTypes(parameters)
	return parameters, b.Err
}

// listInsertedColumns returns the column of each value of a row.
func (b *binder) listInsertedColumns(statement *Insert, table *schema.Table) (columns []schema.Column) {
	for _, name := range statement.ColumnNames {
		column, found := table.FindColumn(name)
		if !found {
			b.Fail(newInvalidError("column %q of table %q %w", name, table.Name, ErrUndefinedColumn))
		} else if slices.Contains(columns, column) {
			b.Fail(newInvalidError("column %q is specified more than once", name))
		}
		columns = append(columns, column)
	}
	if statement.ColumnNames == nil {
		columns = table.Columns[:min(len(statement.Rows[0]), len(table.Columns))]
	}
	for _, column := range columns {
		if column.GeneratedAs != "" {
			b.Fail(newInvalidError("cannot insert a value into the generated column %q", column.Name))
		}
	}
	return columns
}

// bindInsertedRow converts each of row to its column, as PostgreSQL's assignment does.
func (b *binder) bindInsertedRow(row []*syntax.Node, columns []schema.Column) (cells []*expression.Node) {
	if len(row) != len(columns) {
		b.Fail(row[0].Location.WrapError(newInvalidError("a row of INSERT has %d values for %d columns", len(row), len(columns))))
	}
	for index := 0; index < len(row) && b.Err == nil; index++ {
		cell, column := b.bindConstant(row[index], "VALUES"), columns[index]
		if !isAssignable(cell, column.Type) {
			b.Fail(newInvalidError("column %q has type %s, but its value has type %s", column.Name, column.Type, cell.Type))
		}
		if cell = b.Cast(cell, column.Type); column.Precision > 0 {
			cell = b.Call(expression.FitNumeric, append([]*expression.Node{cell}, GetColumnModifiers(column).listNodes(column.Type)...)...)
		}
		b.evaluateConstant(cell, "VALUES") // An error thus has the position of its value.
		cells, b.Err = append(cells, cell), row[index].Location.WrapError(b.Err)
	}
	return cells
}
