package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// maybeDeferConstantError returns bound, the result of binding node, unless that is a failing call on a constant column of a subquery that
// does more than filter. PostgreSQL does not fold such a column, so the call becomes an expression.Failure, which fails only if a row evaluates it.
func (s *scope) maybeDeferConstantError(node *syntaxNode, bound *expression.Node) *expression.Node {
	if len(bound.Operands) == 0 || !isUnfoldedCall(bound) || bound.IsLocal() || bound.IsCall(groupingFunction) || isExpansion(bound) ||
		!slices.ContainsFunc(s.source.steps, func(step plan.Step) bool { return step.Filter == nil }) ||
		!slices.ContainsFunc(node.operands, containsColumnReference) {
		return bound
	}
	if _, err := expression.EvaluateConstantContext(s.ctx, bound); errcode.Get(err) == errcode.InvalidInput {
		return expression.NewFailure(bound.Type, err.Error())
	}
	return bound
}

// isUnfoldedCall reports whether node is a call, other than a deferred error, whose operands are all constants.
func isUnfoldedCall(node *expression.Node) bool {
	return !node.IsCall("", expression.Failure) && !slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return !operand.IsConstant() })
}

func containsColumnReference(node *syntaxNode) bool {
	return node.kind == columnReference || slices.ContainsFunc(node.operands, containsColumnReference)
}
