// Package postprocess turns a query's group rows into its result: HAVING, ORDER BY,
// LIMIT, the select list, and any outer query. It runs on one node, on at most
// plan.MaxResultRows rows.
package postprocess

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// MaxCells bounds rows times columns at every step.
const MaxCells = 40 * plan.MaxResultRows

type row = []value.Value

// Apply returns the result rows of query. groupRows may be in any order, and are not modified.
func Apply(query *plan.Query, groupRows [][]value.Value) ([][]value.Value, error) {
	return applyFinish(&query.Finish, sortByGroupKeys(groupRows))
}

// sortByGroupKeys returns a sorted copy of groupRows, which start with distinct keys.
func sortByGroupKeys(groupRows []row) []row {
	sorted := slices.Clone(groupRows)
	slices.SortFunc(sorted, func(a, b row) int { return slices.CompareFunc(a, b, value.Compare) })
	return sorted
}

// applyFinish keeps the order of rows wherever finish.Order leaves a tie.
func applyFinish(finish *plan.Finish, rows []row) ([]row, error) {
	if err := checkSize(len(rows), len(finish.Projection)); err != nil {
		return nil, err
	}
	if finish.Projection != nil {
		rows = projectRows(finish.Projection, rows)
	}
	rows = sortRows(finish.Order, filterRows(finish.Having, rows))
	rows = rows[min(finish.Offset, len(rows)):]
	if finish.Limit != nil {
		rows = rows[:min(*finish.Limit, len(rows))]
	}
	for index, cells := range rows {
		rows[index] = cells[:len(cells)-finish.HiddenCount]
	}
	if finish.Outer != nil {
		return applyOuter(finish.Outer, rows)
	}
	return rows, nil
}

func checkSize(rowCount, columnCount int) error {
	if rowCount > plan.MaxResultRows || rowCount*columnCount > MaxCells {
		return errcode.New(errcode.TooLarge, "the query produces %d rows of %d columns; the limits are %d rows and %d cells",
			rowCount, columnCount, plan.MaxResultRows, MaxCells)
	}
	return nil
}

func projectRows(projection []plan.Operand, rows []row) []row {
	projected := make([]row, len(rows))
	cells := make(row, len(rows)*len(projection))
	for rowIndex, source := range rows {
		target := cells[:len(projection):len(projection)]
		for index, operand := range projection {
			target[index] = operand.Default
			if operand.Position > 0 && source[operand.Position-1].Valid {
				target[index] = source[operand.Position-1]
			}
		}
		projected[rowIndex], cells = target, cells[len(projection):]
	}
	return projected
}

func filterRows(filter *plan.Predicate, rows []row) []row {
	if filter == nil {
		return rows
	}
	return slices.DeleteFunc(rows, func(cells row) bool { return !matchRow(filter, cells) })
}

// sortRows is a stable sort. It sorts indexes, which is O(n log n) where slices.SortStableFunc is not.
func sortRows(order []plan.SortKey, rows []row) []row {
	if len(order) == 0 {
		return rows
	}
	indexes := make([]int, len(rows))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int {
		for _, key := range order {
			if comparison := compareCells(key, rows[a][key.Position-1], rows[b][key.Position-1]); comparison != 0 {
				return comparison
			}
		}
		return a - b
	})
	sorted := make([]row, len(rows))
	for position, index := range indexes {
		sorted[position] = rows[index]
	}
	return sorted
}

func compareCells(key plan.SortKey, a, b value.Value) int {
	isReversed := key.Descending
	if a.Valid != b.Valid {
		isReversed = key.NullsFirst
	}
	if isReversed {
		return value.Compare(b, a)
	}
	return value.Compare(a, b)
}
