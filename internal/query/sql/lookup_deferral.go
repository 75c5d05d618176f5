package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// listJoinedColumns returns each column of m.source as an expression on its slots. In a pass of bindWithoutUnreadColumns,
// the lookup stores only the operands of a column that can fail, so that only a joined row which reads the column evaluates it.
func (m *matcher) listJoinedColumns(isNullable bool) []*expression.Node {
	nodes := m.source.listNodes()
	m.source.columns = slices.Clone(m.source.columns)
	var deferredIndexes []int
	for index, node := range nodes {
		if !isDeferrable(node) || m.readColumns == nil && !choice.Force(choice.DeferLookupColumn) {
			nodes[index] = m.newColumnSlot(index)
		} else {
			m.source.columns[index].node = expression.NewNull(node.Type)
			deferredIndexes = append(deferredIndexes, index)
		}
	}
	// An operand can equal a deferred column, so no slot is chosen before all of those are NULL.
	for _, index := range deferredIndexes {
		node := nodes[index]
		nodes[index] = replaceCells(node, m.ensureColumnSlot)
		if isNullable { // The stored TRUE is NULL in a joined row without a match.
			isMatched := m.ensureColumnSlot(expression.NewBoolean(true))
			nodes[index] = m.Call(expression.Case, isMatched, nodes[index], expression.NewNull(node.Type))
		}
	}
	return nodes
}

// isDeferrable reports whether node can fail, and a worker can evaluate it from the columns of a lookup, which has no WideInteger.
func isDeferrable(node *expression.Node) bool {
	if !node.CanFail() || node.IsLocal() {
		return false
	}
	remainder := replaceCells(node, func(cell *expression.Node) *expression.Node { return expression.NewNull(cell.Type) })
	return !remainder.Contains(func(part *expression.Node) bool { return part.Type == value.WideInteger })
}

// replaceCells is ReplaceInputs, except that a sum of integers is replaced together with its cast.
func replaceCells(node *expression.Node, replace func(cell *expression.Node) *expression.Node) *expression.Node {
	return node.Rewrite(func(part *expression.Node) *expression.Node {
		if part.Input > 0 || part.IsCall(expression.Cast) && part.Operands[0].Type == value.WideInteger && part.Operands[0].Input > 0 {
			return replace(part)
		}
		return nil
	})
}

// ensureColumnSlot returns the slot of the column of m.source that equals node, and adds that column if necessary.
func (m *matcher) ensureColumnSlot(node *expression.Node) *expression.Node {
	index := slices.IndexFunc(m.source.columns, func(column namedColumn) bool { return column.node.Equal(node) })
	if index < 0 {
		index = len(m.source.columns)
		m.source.columns = append(m.source.columns, namedColumn{node: node})
	}
	return m.newColumnSlot(index)
}
