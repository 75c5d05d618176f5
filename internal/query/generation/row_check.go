// Package generation computes the generated columns of single records, so that a parser can quarantine those for which one fails.
package generation

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// checkedColumn is a generated column with the state of its check.
type checkedColumn struct {
	name    string
	program *expression.Program
	inputs  []*batch.Vector
	// result has one row of the column, in a batch that can be validated.
	result batch.Batch
}

// NewRowCheck returns a function that computes the generated columns of table for the last row of vectors. Its badValue says why a worker
// would refuse that row, and its err is that of ctx or of its reservation. It omits a column whose expression is invalid, which is no fault of a record.
func NewRowCheck(ctx context.Context, table *schema.Table, vectors []*batch.Vector) func() (badValue, err error) {
	var columns []*checkedColumn
	for _, column := range table.Columns {
		if checked := compileColumn(ctx, table, column, vectors); checked != nil {
			columns = append(columns, checked)
		}
	}
	if ctx.Err() != nil { // It may have interrupted the compilation of a column.
		return func() (badValue, err error) { return nil, ctx.Err() }
	}
	row := make([]expression.Datum, table.GetMaxColumnID())
	return func() (badValue, err error) {
		for _, column := range columns {
			if cause := column.checkLastRow(table, row); cause != nil && ctx.Err() != nil {
				return nil, ctx.Err()
			} else if expression.IsMemoryError(cause) {
				return nil, cause
			} else if cause != nil {
				return fmt.Errorf("generated column %q: %w", column.name, cause), nil
			}
		}
		return nil, nil
	}
}

// compileColumn returns nil unless column has a valid expression.
func compileColumn(ctx context.Context, table *schema.Table, column schema.Column, vectors []*batch.Vector) *checkedColumn {
	if column.GeneratedAs == "" {
		return nil
	}
	node, err := sql.BindGeneration(ctx, table, column)
	if err != nil {
		return nil
	}
	checked := &checkedColumn{name: column.Name}
	checked.result = batch.Batch{RowCount: 1, Vectors: []batch.Vector{{Column: column.ID, Type: column.Type.GetStorageType()}}}
	if checked.program, err = expression.CompileContext(ctx, node); err != nil {
		return nil
	}
	for _, vector := range vectors {
		if node.Contains(func(part *expression.Node) bool { return part.Input == int(vector.Column) }) {
			checked.inputs = append(checked.inputs, vector)
		}
	}
	return checked
}

// checkLastRow uses row as a buffer for the inputs.
func (c *checkedColumn) checkLastRow(table *schema.Table, row []expression.Datum) error {
	for _, input := range c.inputs {
		lastRow := input.Len() - 1
		isNull := len(input.NullRows) > 0 && int(input.NullRows[len(input.NullRows)-1]) == lastRow
		row[input.Column-1] = ReadDatum(input, lastRow, isNull)
	}
	result, err := c.program.Evaluate(row)
	if err != nil {
		return err
	}
	vector := &c.result.Vectors[0]
	vector.Numbers, vector.NullRows = vector.Numbers[:0], vector.NullRows[:0]
	vector.TextEnds, vector.TextBytes = vector.TextEnds[:0], vector.TextBytes[:0]
	result.AppendTo(vector)
	return c.result.Validate(table)
}

// ReadDatum returns the value of vector in row, of which the caller knows whether it is NULL.
func ReadDatum(vector *batch.Vector, row int, isNull bool) expression.Datum {
	switch {
	case isNull:
		return expression.Datum{}
	case expression.IsNumber(vector.Type):
		return expression.Datum{Number: vector.Numbers[row], Valid: true}
	}
	return expression.Datum{Text: string(vector.GetText(row)), Valid: true}
}
