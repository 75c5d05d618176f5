package sql

import (
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// booleanTest is IS NOT TRUE or IS NOT FALSE in a result of simplifyLogic. Unlike IS DISTINCT FROM, it has a negated form.
const booleanTest = "is not"

// simplifyLogic transforms node as PostgreSQL's planner does before it matches the keys of grouping sets. It moves NOT into
// its operand, flattens AND and OR, and removes comparisons with TRUE and FALSE. The result is fit only for comparisons.
func (g *grouping) simplifyLogic(node *expression.Node) *expression.Node {
	if len(node.Operands) == 0 {
		return node
	}
	operands := mapSlice(node.Operands, g.simplifyLogic)
	switch {
	case node.IsCall("is distinct from") && operands[1].Type == value.Boolean && operands[1].IsConstant():
		return &expression.Node{Type: node.Type, Function: booleanTest, Operands: operands}
	case node.IsCall(expression.Not):
		return negateCondition(operands[0])
	case node.IsCall(expression.Or) && g.isResultOf(node, func(written *syntaxNode) bool { return written.kind == quantified }):
		return &expression.Node{Type: node.Type, Function: expression.In, Operands: operands} // In PostgreSQL, ANY is one operator.
	case node.IsCall(expression.And, expression.Or):
		var flattened []*expression.Node
		for _, operand := range operands {
			if operand.IsCall(node.Function) {
				flattened = append(flattened, operand.Operands...)
			} else {
				flattened = append(flattened, operand)
			}
		}
		operands = flattened
	case node.IsCall("=", "<>") && operands[0].Type == value.Boolean && !g.isResultOf(node, isCaseComparison):
		for index, operand := range operands {
			if operand.Equal(expression.NewBoolean(node.IsCall("="))) {
				return operands[1-index]
			} else if operand.Equal(expression.NewBoolean(node.IsCall("<>"))) {
				return negateCondition(operands[1-index])
			}
		}
	}
	return node.WithOperands(operands...)
}

// isResultOf reports whether node equals the result of binding a syntax node that satisfies matches.
func (g *grouping) isResultOf(node *expression.Node, matches func(*syntaxNode) bool) bool {
	for index, written := range g.boundNodes {
		if matches(written) && g.boundResults[index].Equal(node) {
			return true
		}
	}
	return false
}

// isCaseComparison reports whether node is the x = y that the parser makes of CASE x WHEN y.
func isCaseComparison(node *syntaxNode) bool {
	return node.isCall("=") && node.location.start == node.operands[1].location.start
}

// negateCondition returns the negation of a result of simplifyLogic, in the same form.
func negateCondition(condition *expression.Node) *expression.Node {
	negated := *condition
	switch strings.TrimPrefix(condition.Function, "!") {
	case expression.Not:
		return condition.Operands[0]
	case expression.And:
		negated.Function, negated.Operands = expression.Or, mapSlice(condition.Operands, negateCondition)
	case expression.Or:
		negated.Function, negated.Operands = expression.And, mapSlice(condition.Operands, negateCondition)
	case "=", "<>", "<", "<=", ">", ">=", "~", "~*", "~~*", expression.Like, expression.In, expression.IsNull, booleanTest:
		negated.Function = negateOperator(condition.Function)
	default:
		return &expression.Node{Type: condition.Type, Function: expression.Not, Operands: []*expression.Node{condition}}
	}
	return &negated
}
