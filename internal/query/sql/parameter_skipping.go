package sql

import (
	"slices"
	"sort"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// The inference of parameter types also analyzes WITH queries that never run, and those may use unsupported features. An expression
// without an untyped parameter affects the inference only by its result type, so it can be skipped if the syntax determines that type.

// parameterUse is one $n in the SQL text.
type parameterUse struct{ offset, number int }

func listParameterUses(source string) (uses []parameterUse) {
	l := lexer{source: source}
	for next, err := l.readToken(); err == nil && next.kind != endToken; next, err = l.readToken() {
		if next.kind == parameterToken {
			number, _ := strconv.Atoi(next.text) // The parser has checked it.
			uses = append(uses, parameterUse{offset: next.start, number: number})
		}
	}
	return uses
}

// containsUntypedParameter reports whether the text of node has a parameter whose type is not inferred yet.
func (b *binder) containsUntypedParameter(node *syntaxNode) bool {
	uses := b.inference.parameterUses
	index := sort.Search(len(uses), func(index int) bool { return uses[index].offset >= node.location.start })
	for ; index < len(uses) && uses[index].offset < node.location.end; index++ {
		if number := uses[index].number; number > len(b.inferredTypes) || b.inferredTypes[number-1] == expression.Unknown {
			return true
		}
	}
	return false
}

// maybeSkipExpression makes a placeholder of resultType the analysis of node, unless node can imply a parameter's type.
// It does nothing if node is nil, resultType is Unknown, or the pass skips no expressions.
func (b *binder) maybeSkipExpression(node *syntaxNode, resultType value.Type) {
	if node == nil || resultType == expression.Unknown || b.inference.parameterUses == nil || b.inference.expressions[node] != nil {
		return
	}
	// The text of a comparison in CASE x WHEN y lacks its operand x.
	if !b.containsUntypedParameter(node) && !slices.ContainsFunc(node.operands, b.containsUntypedParameter) {
		b.inference.expressions[node] = expression.NewPlaceholder(node.String(), &resultType)
	}
}

// maybeSkipKey is maybeSkipExpression for a key of ORDER BY, GROUP BY or DISTINCT ON, whose type implies no other. It returns node.
func (b *binder) maybeSkipKey(node *syntaxNode) *syntaxNode {
	b.maybeSkipExpression(node, value.Text)
	return node
}

// findSyntacticType returns the type of node if that does not depend on its operands, and otherwise Unknown.
func findSyntacticType(node *syntaxNode) value.Type {
	switch {
	case node.kind == cast && !node.castType.isArray:
		return findValueType(node.castType.name)
	case node.isCall("count"):
		return value.Bigint
	case isPredicate(node) || node.kind == subquery && node.name == "exists":
		return value.Boolean
	}
	return expression.Unknown
}

// isPredicate reports whether node is a logical operator, a comparison or a test.
func isPredicate(node *syntaxNode) bool {
	return node.kind == valueList || node.kind == quantified || node.isCall(expression.And, expression.Or, expression.Not,
		expression.IsNull, "is distinct from", "=", "<>", "<", "<=", ">", ">=", expression.Like, "~~*")
}
