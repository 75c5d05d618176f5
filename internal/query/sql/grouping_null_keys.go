package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// evaluateForNullKeys returns the constant value of node if the keys at nullIndexes are NULL, or nil if that is unknown.
// node may be a result of simplifyLogic, which no evaluator accepts.
func evaluateForNullKeys(node *expression.Node, keys []*expression.Node, nullIndexes []int) *expression.Node {
	if slices.ContainsFunc(keys, node.Equal) {
		for index, key := range keys {
			if key.Equal(node) && (!slices.Contains(nullIndexes, index) || len(key.ListInputs()) == 0) {
				return nil
			}
		}
		return expression.NewNull(node.Type)
	}
	operands := mapSlice(node.Operands, func(operand *expression.Node) *expression.Node {
		return evaluateForNullKeys(operand, keys, nullIndexes)
	})
	switch {
	case node.IsConstant():
		return node
	case slices.Contains(operands, nil):
		return nil
	case node.IsCall(expression.IsNull, syntax.NegateOperator(expression.IsNull)):
		return expression.NewBoolean(isNullConstant(operands[0]) == node.IsCall(expression.IsNull))
	case node.IsCall(expression.And, expression.Or) && slices.ContainsFunc(operands, expression.NewBoolean(node.IsCall(expression.Or)).Equal):
		return expression.NewBoolean(node.IsCall(expression.Or))
	case node.IsCall(expression.And, expression.Or, expression.Not, "=", "<>", "<", "<=", ">", ">=") && slices.ContainsFunc(operands, isNullConstant):
		return expression.NewNull(value.Boolean)
	}
	return nil
}
