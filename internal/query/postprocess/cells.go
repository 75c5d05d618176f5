package postprocess

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// cellEvaluator computes the cells of one list of expressions, within maxComputedBytes and the reservation of ctx.
type cellEvaluator struct {
	ctx                      context.Context
	allowance                *memory.Allowance
	cellCount, computedBytes int
}

func newCellEvaluator(ctx context.Context) cellEvaluator {
	return cellEvaluator{ctx: ctx, allowance: memory.NewAllowance(ctx)}
}

func (e *cellEvaluator) evaluateCell(program *expression.Program, source row) (value.Value, error) {
	const fixedKeyBytes = 32 // A shorter key costs about as much as its cell, which the caller has accounted for.
	cell, err := program.EvaluateRow(source)
	if e.computedBytes += max(0, len(cell.Key)-fixedKeyBytes); e.computedBytes > maxComputedBytes {
		err = errTooMuchText
	} else if err == nil {
		err = e.allowance.Cover(int64(e.computedBytes))
	}
	if e.cellCount%cancellationInterval == 0 && err == nil {
		err = cpu.Yield(e.ctx)
	}
	e.cellCount++
	return cell, err
}

// lazyCells computes each cell of a projection at its first use, so a cell that is never used cannot fail.
type lazyCells struct {
	evaluator  cellEvaluator
	nodes      []*expression.Node
	programs   []*expression.Program
	rows       []row
	cells      []value.Value
	isComputed []bool
}

func newLazyCells(ctx context.Context, nodes []*expression.Node, rows []row) *lazyCells {
	return &lazyCells{
		evaluator: newCellEvaluator(ctx), nodes: nodes, programs: make([]*expression.Program, len(nodes)), rows: rows,
		cells: make([]value.Value, len(rows)*len(nodes)), isComputed: make([]bool, len(rows)*len(nodes)),
	}
}

func (l *lazyCells) computeCell(rowIndex, column int) (_ value.Value, err error) {
	node, index := l.nodes[column].TrimRelabeling(), rowIndex*len(l.nodes)+column
	if node.Input > 0 {
		return l.rows[rowIndex][node.Input-1], nil
	}
	if l.programs[column] == nil {
		l.programs[column], err = expression.CompileContext(l.evaluator.ctx, node)
	}
	if err == nil && !l.isComputed[index] {
		l.cells[index], err = l.evaluator.evaluateCell(l.programs[column], l.rows[rowIndex])
		l.isComputed[index] = err == nil
	}
	return l.cells[index], err
}
