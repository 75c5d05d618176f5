package overlap

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// totals are equal for equal rows, and workers compute them without sending a row.
type totals struct {
	rowCount uint64
	// sums has the sum of each integer column that has a value, modulo 2^64.
	sums map[schema.ColumnID]uint64
	// columnsWithNull have a NULL in a stored record.
	columnsWithNull []schema.ColumnID
}

func newTotals() totals { return totals{sums: map[schema.ColumnID]uint64{}} }

func isIntegerColumn(column schema.Column) bool {
	return column.Type == value.Bigint || column.Type == value.Integer || column.Type == value.Smallint
}

func listIntegerColumns(columns []schema.Column) []schema.Column {
	return slices.DeleteFunc(slices.Clone(columns), func(column schema.Column) bool { return !isIntegerColumn(column) })
}

// addRows adds the given rows of records. A NULL is stored as 0, so it adds nothing.
func (t *totals) addRows(records *batch.Batch, rows []int, columns []schema.Column) {
	t.rowCount += uint64(len(rows))
	for _, column := range columns {
		sum := t.sums[column.ID]
		if vector := records.FindVector(column.ID); vector != nil {
			for _, row := range rows {
				sum += uint64(vector.Numbers[row])
			}
		}
		t.sums[column.ID] = sum
	}
}

// addStored adds the selected records.
func (t *totals) addStored(ctx context.Context, stored *storedReader, selected selection, columns []schema.Column) error {
	aggregates := []string{"count(*)"}
	for _, column := range columns {
		aggregates = append(aggregates, "sum("+remotetable.QuoteIdentifier(column.Name)+")", "count("+remotetable.QuoteIdentifier(column.Name)+")")
	}
	cells, err := stored.aggregate(ctx, selected, aggregates...)
	if err != nil {
		return err
	}
	for index, column := range columns {
		cell, valueCount := cells[1+2*index], cells[2+2*index]
		if valueCount != cells[0] {
			t.columnsWithNull = append(t.columnsWithNull, column.ID)
		}
		if cell == "" {
			continue
		}
		sum, isValid := new(big.Int).SetString(cell, 10)
		if !isValid {
			return fmt.Errorf("the sum of column %q is %q; expected an integer", column.Name, cell)
		}
		t.sums[column.ID] += sum.And(sum, new(big.Int).SetUint64(math.MaxUint64)).Uint64()
	}
	rowCount, err := strconv.ParseUint(cells[0], 10, 64)
	t.rowCount += rowCount
	return err
}

// hasSumsOf reports whether t has each sum of other. With mayLackValues it omits the columnsWithNull of both.
func (t *totals) hasSumsOf(other totals, mayLackValues bool) bool {
	for column, sum := range other.sums {
		isOmitted := mayLackValues && (slices.Contains(t.columnsWithNull, column) || slices.Contains(other.columnsWithNull, column))
		if t.sums[column] != sum && !isOmitted {
			return false
		}
	}
	return true
}
