// Package postprocess applies the Steps of a plan to rows in memory: HAVING, window
// functions, ORDER BY, LIMIT, the select list, and any outer query. It also joins results.
package postprocess

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

const (
	// MaxCells bounds the rows times the columns of what a series, an expansion or a recursion generates.
	MaxCells = 40 * plan.MaxResultRows
	// maxResultCells bounds a projection and a join even if the context has no reservation. A node's memory is normally the lower limit.
	maxResultCells = 64 * plan.MaxLookupRows
	// maxComputedBytes bounds the text that the expressions of one list add to what the rows already hold.
	maxComputedBytes = 256 << 20
	// cellBytes is the memory of a cell apart from its key.
	cellBytes = int64(unsafe.Sizeof(value.Value{}))
	// cancellationInterval is the number of rows between two checks of the context.
	cancellationInterval = 256
)

var errTooMuchText = errcode.New(errcode.TooLarge, "the query computes more than %d bytes of text", maxComputedBytes)

type row = []value.Value

// Apply returns the result rows of query. sourceRows may be in any order, and are not modified.
func Apply(ctx context.Context, query *plan.Query, sourceRows [][]value.Value) ([][]value.Value, error) {
	return ApplyToSourceRows(ctx, query.Steps, sourceRows)
}

// ApplyToSourceRows is ApplySteps on SortSourceRows(rows), but sorts only the rows whose order can matter:
// those that pass the leading filters, and none if a grouping follows them.
func ApplyToSourceRows(ctx context.Context, steps []plan.Step, rows [][]value.Value) (_ [][]value.Value, err error) {
	for ; len(steps) > 0 && steps[0].Filter != nil; steps = steps[1:] {
		if rows, err = filterRows(ctx, steps[0].Filter, rows); err != nil {
			return nil, err
		}
	}
	isCollect := func(call plan.Call) bool { return call.Aggregate.Function == plan.Collect }
	if len(steps) == 0 || steps[0].Group == nil || slices.ContainsFunc(steps[0].Group.Calls, isCollect) {
		if rows, err = sortSourceRows(ctx, rows); err != nil {
			return nil, err
		}
		if len(steps) > 0 && isSourceOrder(steps[0].Sort) {
			steps = steps[1:]
		}
	}
	return ApplySteps(ctx, steps, rows)
}

// isSourceOrder reports whether order is not empty, and SortSourceRows has already established it.
func isSourceOrder(order []plan.SortKey) bool {
	for index, key := range order {
		// Numerics and intervals that sort as equal can have different cells, so the next key would decide otherwise.
		node := key.Expression.TrimRelabeling()
		if node.Input != index+1 || key.Descending || key.NullsFirst || node.Type.HasDisplaySuffix() {
			return false
		}
	}
	return len(order) > 0
}

func compareRows(a, b row) int { return slices.CompareFunc(a, b, value.Compare) }

// SortSourceRows returns a copy of rows in the order that the first step of a plan expects.
func SortSourceRows(rows [][]value.Value) [][]value.Value {
	sorted, _ := sortSourceRows(context.Background(), rows) // The context never ends.
	return sorted
}

// sortSourceRows sorts by the first bytes of the first cell, and compares only the rows that are equal in those.
func sortSourceRows(ctx context.Context, rows []row) ([]row, error) {
	if slices.IsSortedFunc(rows, compareRows) {
		return slices.Clone(rows), nil
	}
	items, sorted := make([]radix.Item, 2*len(rows)), make([]row, len(rows))
	for index, cells := range rows {
		items[index] = radix.Item{Key: readSortPrefix(cells), Index: uint32(index)}
	}
	radix.Sort(items[:len(rows)], items[len(rows):])
	pacer := cpu.NewPacer(ctx)
	for start, end := 0, 0; start < len(rows); start = end {
		for ; end < len(rows) && items[end].Key == items[start].Key; end++ {
			sorted[end] = rows[items[end].Index]
		}
		if err := cmp.Or(cpu.SortFunc(ctx, sorted[start:end], compareRows), pacer.AddSteps(end-start)); err != nil {
			return nil, err
		}
	}
	return sorted, nil
}

// readSortPrefix returns a number that does not decrease in the order of compareRows.
func readSortPrefix(cells row) uint64 {
	if len(cells) == 0 || !cells[0].Valid {
		return math.MaxUint64
	}
	var padded [8]byte
	copy(padded[:], cells[0].Key)
	return binary.BigEndian.Uint64(padded[:])
}

// ApplySteps applies steps to rows, which it does not modify. A Series is limited to plan.MaxResultRows rows and MaxCells cells.
// The reservation of ctx grows by the cells and texts that the steps compute, which the result may refer to.
func ApplySteps(ctx context.Context, steps []plan.Step, rows [][]value.Value) (_ [][]value.Value, err error) {
	allowance, pacer := memory.NewAllowance(ctx), cpu.NewPacer(ctx)
	for index, step := range steps {
		if err := cmp.Or(pacer.AddSteps(len(rows)), allowance.Cover(countNewCells(step, rows)*cellBytes)); err != nil {
			return nil, err
		}
		switch {
		case step.Filter != nil:
			rows, err = filterRows(ctx, step.Filter, rows)
		case step.Project != nil:
			if err = CheckCellCount(len(rows), len(step.Project)); err == nil && !isIdentity(step.Project, rows) {
				rows, err = projectRows(ctx, step.Project, rows)
			}
		case step.Group != nil:
			rows, err = groupRows(ctx, step.Group, rows)
		case step.Window != nil:
			rows, err = appendWindow(ctx, step.Window, rows)
		case step.Sort != nil:
			rows, err = sortRows(ctx, step.Sort, rows, steps[index+1:])
		case step.Limit != nil:
			rows = rows[min(step.Limit.Offset, len(rows)):]
			rows = rows[:min(step.Limit.Count, len(rows))]
		case step.Expand != nil:
			rows, err = expandRows(ctx, step.Expand, rows)
		case step.Series != nil:
			rows, err = joinSeries(step.Series, rows)
		}
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// isIdentity reports whether projecting rows on nodes would only copy them.
func isIdentity(nodes []*expression.Node, rows []row) bool {
	for index, node := range nodes {
		if node.TrimRelabeling().Input != index+1 {
			return false
		}
	}
	return len(rows) > 0 && len(rows[0]) == len(nodes)
}

// countNewCells returns the number of cells that a step which widens rows needs at once. Those of a Project that is too large count as none.
func countNewCells(step plan.Step, rows []row) int64 {
	switch {
	case step.Project != nil && CheckCellCount(len(rows), len(step.Project)) == nil:
		return int64(len(rows) * len(step.Project))
	case step.Window != nil && len(rows) > 0:
		return int64(2 * len(rows) * (len(rows[0]) + 1)) // The rows that it copies may be those of the preceding window.
	}
	return 0
}

// CheckCellCount returns an error if a result of this size is too large for any node.
func CheckCellCount(rowCount, columnCount int) error {
	if rowCount*columnCount > maxResultCells {
		return errcode.New(errcode.TooLarge, "the query produces at least %d rows of %d columns; the limit is %d cells", rowCount, columnCount, maxResultCells)
	}
	return nil
}

// CheckSize returns an error if generated rows exceed the limits.
func CheckSize(rowCount, columnCount int) error {
	return checkSize(rowCount, columnCount, plan.MaxResultRows)
}

// CheckPageSize is CheckSize for a page of an export.
func CheckPageSize(rowCount, columnCount int) error {
	return checkSize(rowCount, columnCount, plan.GetMaxPageRows())
}

func checkSize(rowCount, columnCount, maxRowCount int) error {
	if rowCount > maxRowCount || rowCount*columnCount > MaxCells {
		return errcode.New(errcode.TooLarge, "the query produces at least %d rows of %d columns; the limits are %d rows and %d cells",
			rowCount, columnCount, maxRowCount, MaxCells)
	}
	return nil
}

// projectRows returns, for each of rows, the values of nodes.
func projectRows(ctx context.Context, nodes []*expression.Node, rows []row) ([]row, error) {
	cells, err := computeCells(ctx, nodes, rows)
	if err != nil {
		return nil, err
	}
	projected := make([]row, len(rows))
	for index := range projected {
		projected[index] = cells[index*len(nodes):][:len(nodes):len(nodes)]
	}
	return projected, nil
}

// computeCells returns the rows of projectRows, concatenated.
func computeCells(ctx context.Context, nodes []*expression.Node, rows []row) ([]value.Value, error) {
	cells, evaluator := make([]value.Value, len(rows)*len(nodes)), newCellEvaluator(ctx)
	pacer := cpu.NewPacer(ctx)
	for column, node := range nodes {
		if node = node.TrimRelabeling(); node.Input > 0 {
			if err := pacer.AddSteps(len(rows)); err != nil {
				return nil, err
			}
			for index, source := range rows {
				cells[index*len(nodes)+column] = source[node.Input-1]
			}
			continue
		}
		program, err := expression.CompileContext(ctx, node)
		for index := 0; index < len(rows) && err == nil; index++ {
			cells[index*len(nodes)+column], err = evaluator.evaluateCell(program, rows[index])
		}
		program.Release()
		if err != nil {
			return nil, err
		}
	}
	return cells, nil
}

func isTrue(cell value.Value) bool { return cell.Valid && cell.Key.Int() != 0 }

func filterRows(ctx context.Context, condition *expression.Node, rows []row) (kept []row, _ error) {
	truths, err := computeCells(ctx, []*expression.Node{condition}, rows)
	for index, truth := range truths {
		if isTrue(truth) {
			kept = append(kept, rows[index])
		}
	}
	return kept, err
}
