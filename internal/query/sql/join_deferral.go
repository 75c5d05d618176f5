package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// deferFailingColumns moves the columns of both sides that can fail into the columns of joined, so that a row which the join drops
// causes no error. It is only for a pass of bindWithoutUnreadColumns, which omits the original columns because nothing reads them.
func (b *binder) deferFailingColumns(join *postprocess.Join, left, right, joined *relation) {
	nodes := b.deferColumnsOfSide(left, join.LeftKeys, 0, join.KeepsRight)
	nodes = append(nodes, b.deferColumnsOfSide(right, join.RightKeys, len(left.columns), join.KeepsLeft)...)
	replace := func(input *expression.Node) *expression.Node { return b.chargeExpansion(nodes[input.Input-1]) }
	join.LeftWidth, join.RightWidth, join.Condition = len(left.columns), len(right.columns), join.Condition.ReplaceInputs(replace)
	b.checkComplexity(join.Condition, 0)
	joined.width = join.LeftWidth + join.RightWidth
	for index, column := range joined.columns {
		joined.columns[index].node = column.node.ReplaceInputs(replace)
	}
}

// deferColumnsOfSide returns each column of side as an expression on a joined row, in which offset cells precede those of side.
// It appends the cells that the deferred ones read to the columns of side. A column that keys read is needed for every row.
func (b *binder) deferColumnsOfSide(side *relation, keys []*expression.Node, offset int, isNullable bool) []*expression.Node {
	nodes := side.listNodes()
	side.columns = slices.Clone(side.columns)
	addCell := func(cell *expression.Node) *expression.Node {
		index := slices.IndexFunc(side.columns[len(nodes):], func(column namedColumn) bool { return column.node.Equal(cell) })
		if index < 0 {
			index, side.columns = len(side.columns)-len(nodes), append(side.columns, namedColumn{node: cell})
		}
		return expression.NewInput(cell.Type, offset+len(nodes)+index+1)
	}
	for index, node := range nodes {
		readsColumn := func(key *expression.Node) bool { return key.Contains(expression.NewInput(node.Type, index+1).Equal) }
		switch {
		case !node.CanFail() || slices.ContainsFunc(keys, readsColumn):
			nodes[index] = expression.NewInput(node.Type, offset+index+1)
		case isNullable: // The added TRUE is NULL in a joined row without a row of side.
			nodes[index] = b.Call(expression.Case, addCell(expression.NewBoolean(true)), node.ReplaceInputs(addCell), expression.NewNull(node.Type))
		default:
			nodes[index] = node.ReplaceInputs(addCell)
		}
	}
	return nodes
}
