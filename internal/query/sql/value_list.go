package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindValueList binds "node.operands[0] IN (node.operands[1:])".
func (s *scope) bindValueList(node *syntax.Node) *expression.Node {
	operands := mapSlice(node.Operands, s.bindExpression)
	subject, elements := operands[0], operands[1:]
	common, indexes := s.findListType(node, operands)
	for _, index := range indexes {
		operands[index] = s.Cast(operands[index], common)
	}
	if len(indexes) == len(elements) && !slices.ContainsFunc(elements, readsRow) {
		return s.Call(expression.In, subject, s.Call(expression.Array, elements...))
	}
	return s.Call(expression.Or, mapSlice(elements, func(element *expression.Node) *expression.Node { return s.Call("=", subject, element) })...)
}

// findListType follows PostgreSQL's transformAExprIn: if several elements of an IN list are written without a column, they get their
// common type with the left side, and each other element is compared by itself. indexes refers to operands, which are those of node after binding.
func (s *scope) findListType(node *syntax.Node, operands []*expression.Node) (common value.Type, indexes []int) {
	unified := []*expression.Node{operands[0]}
	for index := 1; index < len(operands); index++ {
		if !s.containsSourceColumn(node.Operands[index]) {
			unified, indexes = append(unified, operands[index]), append(indexes, index)
		}
	}
	if common, found := expression.FindCommonType(unified...); found && len(indexes) > 1 && !common.IsArray() {
		return common, indexes
	}
	return expression.Unknown, nil
}

func readsRow(node *expression.Node) bool { return len(node.ListInputs()) > 0 }

// containsSourceColumn reports whether node, which has been bound or is nil, refers to a column of s.source outside of an OVER clause.
func (s *scope) containsSourceColumn(node *syntax.Node) bool {
	switch {
	case node == nil || s.Err != nil:
		return false
	case node.Kind == syntax.ColumnReference:
		return s.findColumn(s.source, node) != nil
	case node.Kind == syntax.Subquery:
		if s.inference != nil && s.inference.parameterUses != nil { // A skipped subquery may be correlated.
			s.Fail(newUnsupportedError("the subquery %s in an IN list is not supported beside an unsupported expression", node))
		}
		return s.correlatedSubqueries[node]
	}
	isInSortKey := func(item syntax.OrderItem) bool { return s.containsSourceColumn(item.Node) }
	modifiers := node.Modifiers
	return slices.ContainsFunc(node.Operands, s.containsSourceColumn) || s.containsSourceColumn(modifiers.Filter) ||
		slices.ContainsFunc(modifiers.Order, isInSortKey) || modifiers.WithinGroup != nil && isInSortKey(*modifiers.WithinGroup)
}
