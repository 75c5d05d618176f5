package sql

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// The inference of parameter types also analyzes WITH queries that never run, and those may use unsupported features. An expression
// without an untyped parameter affects the inference only by its result type, so it can be skipped if the syntax determines that type.

// containsUntypedParameter reports whether the text of node has a parameter whose type is not inferred yet.
func (b *binder) containsUntypedParameter(node *syntax.Node) bool {
	uses := b.inference.parameterUses
	index := sort.Search(len(uses), func(index int) bool { return uses[index].Offset >= node.Location.Start })
	for ; index < len(uses) && uses[index].Offset < node.Location.End; index++ {
		if number := uses[index].Number; number > len(b.inferredTypes) || b.inferredTypes[number-1] == expression.Unknown {
			return true
		}
	}
	return false
}

// maybeSkipExpression makes a placeholder of resultType the analysis of node, unless node can imply a parameter's type.
// It does nothing if node is nil, resultType is Unknown, or the pass skips no expressions.
func (b *binder) maybeSkipExpression(node *syntax.Node, resultType value.Type) {
	if node == nil || resultType == expression.Unknown || b.inference.parameterUses == nil || b.inference.expressions[node] != nil {
		return
	}
	// The text of a comparison in CASE x WHEN y lacks its operand x.
	if !b.containsUntypedParameter(node) && !slices.ContainsFunc(node.Operands, b.containsUntypedParameter) {
		b.inference.expressions[node] = expression.NewPlaceholder(node.String(), &resultType)
	}
}

// maybeSkipKey is maybeSkipExpression for a key of ORDER BY, GROUP BY or DISTINCT ON, whose type implies no other. It returns node.
func (b *binder) maybeSkipKey(node *syntax.Node) *syntax.Node {
	b.maybeSkipExpression(node, value.Text)
	return node
}

// findSyntacticType returns the type of node if that does not depend on its operands, and otherwise Unknown.
func findSyntacticType(node *syntax.Node) value.Type {
	switch {
	case node.Kind == syntax.Cast && !node.CastType.IsArray:
		return findValueType(node.CastType.Name)
	case node.IsCall("count"):
		return value.Bigint
	case isPredicate(node) || node.Kind == syntax.Subquery && node.Name == "exists":
		return value.Boolean
	}
	return expression.Unknown
}

// isPredicate reports whether node is a logical operator, a comparison or a test.
func isPredicate(node *syntax.Node) bool {
	return node.Kind == syntax.ValueList || node.Kind == syntax.Quantified || node.IsCall(expression.And, expression.Or, expression.Not,
		expression.IsNull, "is distinct from", "=", "<>", "<", "<=", ">", ">=", expression.Like, "~~*")
}
