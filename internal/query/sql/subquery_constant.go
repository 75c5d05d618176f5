package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// maybeDeferConstantError returns bound, which was written with a column, unless that is a failing call on a constant column of a source that
// does more than filter. PostgreSQL does not fold such a column, so the call becomes an expression.Failure, which fails only if a row evaluates it.
func (b *binder) maybeDeferConstantError(source *relation, bound *expression.Node) *expression.Node {
	if len(bound.Operands) == 0 || !isUnfoldedCall(bound) || bound.IsLocal() || bound.IsCall(groupingFunction) || isExpansion(bound) ||
		!slices.ContainsFunc(source.steps, func(step plan.Step) bool { return step.Filter == nil }) {
		return bound
	}
	if _, err := expression.EvaluateConstantContext(b.ctx, bound); errcode.Get(err) == errcode.InvalidInput {
		return expression.NewFailure(bound.Type, err.Error())
	}
	return bound
}

// resolveSetKey returns a key of grouping sets as an expression on the rows of the grouping's source.
func (s *selection) resolveSetKey(key *setKey) *expression.Node {
	resolved := s.matcher.resolveStandIns(key.value)
	if key.value.Contains(isUnfoldedCall) || !resolved.Contains(isUnfoldedCall) {
		return resolved
	}
	return resolved.Rewrite(func(part *expression.Node) *expression.Node {
		if isUnfoldedCall(part) {
			return s.maybeDeferConstantError(s.grouping.source, part)
		}
		return nil
	})
}

// isUnfoldedCall reports whether node is a call, other than a deferred error, whose operands are all constants.
func isUnfoldedCall(node *expression.Node) bool {
	return !node.IsCall("", expression.Failure) && !slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return !operand.IsConstant() })
}

func containsColumnReference(node *syntax.Node) bool {
	return node.Kind == syntax.ColumnReference || slices.ContainsFunc(node.Operands, containsColumnReference)
}
