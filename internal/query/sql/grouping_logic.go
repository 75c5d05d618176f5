package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// booleanTest is IS NOT TRUE or IS NOT FALSE in a result of simplifyLogic. Unlike IS DISTINCT FROM, it has a negated form.
const booleanTest = "is not"

// simplifyLogic transforms node as PostgreSQL's planner does before it matches the keys of grouping sets. It moves NOT into
// its operand, flattens AND and OR, removes comparisons with TRUE and FALSE, and applies simplifyCall. The result is fit only for comparisons.
func (g *grouping) simplifyLogic(node *expression.Node) *expression.Node {
	if len(node.Operands) == 0 {
		return node
	}
	operands := mapSlice(node.Operands, g.simplifyLogic)
	switch nullIndex := slices.IndexFunc(operands, isNullConstant); {
	case node.IsCall("is distinct from") && nullIndex >= 0:
		return &expression.Node{Type: node.Type, Function: syntax.NegateOperator(expression.IsNull), Operands: []*expression.Node{operands[1-nullIndex]}}
	case node.IsCall("is distinct from") && operands[1].Type == value.Boolean && operands[1].IsConstant():
		return &expression.Node{Type: node.Type, Function: booleanTest, Operands: operands}
	case node.IsCall(expression.Not):
		return negateCondition(operands[0])
	case node.IsCall(expression.Or) && g.isResultOf(node, func(written *syntax.Node) bool { return written.Kind == syntax.Quantified }):
		return &expression.Node{Type: node.Type, Function: expression.In, Operands: operands} // In PostgreSQL, ANY is one operator.
	case node.IsCall(expression.Or) && g.isResultOf(node, func(written *syntax.Node) bool { return written.Kind == syntax.ValueList }):
		return newJunction(expression.Or, mapSlice(mergeConstantEqualities(node.Operands), g.simplifyLogic)...)
	case node.IsCall(expression.And, expression.Or):
		return newJunction(node.Function, operands...)
	case node.IsCall("=", "<>") && operands[0].Type == value.Boolean && !g.isResultOf(node, isCaseComparison):
		for index, operand := range operands {
			if operand.Equal(expression.NewBoolean(node.IsCall("="))) {
				return operands[1-index]
			} else if operand.Equal(expression.NewBoolean(node.IsCall("<>"))) {
				return negateCondition(operands[1-index])
			}
		}
	}
	return simplifyCall(node.WithOperands(operands...))
}

func (g *grouping) simplifyLogicAndCasts(node *expression.Node) *expression.Node {
	return g.simplifyLogic(g.mergeTextCasts(g.mergeWideningCasts(node)))
}

// mergeConstantEqualities returns the equalities of an IN list that reads a column. As in PostgreSQL, those with constants become one leading IN.
func mergeConstantEqualities(equalities []*expression.Node) []*expression.Node {
	var subject *expression.Node
	var constants, others []*expression.Node
	for _, equality := range equalities {
		switch {
		case isNullConstant(equality):
			constants = append(constants, expression.NewNull(expression.Unknown))
		case equality.IsCall("=") && equality.Operands[1].IsConstant():
			subject, constants = equality.Operands[0], append(constants, equality.Operands[1])
		default:
			others = append(others, equality)
		}
	}
	if subject != nil && len(constants) > 1 {
		var builder expression.Builder
		if membership := builder.Call(expression.In, subject, builder.Call(expression.Array, constants...)); builder.Err == nil {
			return slices.Insert(others, 0, membership)
		}
	}
	return equalities
}

func isNullConstant(node *expression.Node) bool { return node.IsConstant() && !node.Constant.Valid }

// simplifyCall removes the NULL arguments of coalesce, and inlines the functions that PostgreSQL defines in SQL by another one.
func simplifyCall(call *expression.Node) *expression.Node {
	switch operands := call.Operands; {
	case call.IsCall(expression.Coalesce):
		return call.WithOperands(slices.DeleteFunc(slices.Clone(operands), isNullConstant)...)
	case call.IsCall("round", "trunc") && call.Type == value.Numeric && len(operands) == 1:
		return call.WithOperands(operands[0], expression.NewInteger(value.Integer, 0))
	case call.IsCall("lpad", "rpad") && len(operands) == 2:
		return call.WithOperands(operands[0], operands[1], expression.NewText(" "))
	case call.IsCall("log", "log10") && call.Type == value.Numeric && len(operands) == 1:
		base := new(expression.Builder).Cast(expression.NewInteger(value.Integer, 10), value.Numeric)
		return &expression.Node{Type: call.Type, Function: "log", Operands: []*expression.Node{base, operands[0]}}
	case call.IsCall("+") && len(operands) == 2 && operands[0].Type != operands[1].Type && (operands[1].Type == value.Date || operands[1].Type == call.Type):
		return call.WithOperands(operands[1], operands[0])
	}
	return call
}

// splitCondition transforms a result of simplifyLogic as PostgreSQL's planner does with HAVING, whose conjuncts it matches with keys separately.
func splitCondition(condition *expression.Node) *expression.Node {
	return &expression.Node{Function: "conjuncts", Operands: listJunctionOperands(expression.And, factorCondition(condition))}
}

// factorCondition moves the conjuncts that all operands of an OR have out of it, and removes NULL from its operands.
func factorCondition(condition *expression.Node) *expression.Node {
	if !condition.IsCall(expression.And, expression.Or) {
		return condition
	}
	if condition = newJunction(condition.Function, mapSlice(condition.Operands, factorCondition)...); !condition.IsCall(expression.Or) {
		return condition
	}
	branches := mapSlice(slices.DeleteFunc(condition.Operands, isNullConstant), func(branch *expression.Node) []*expression.Node {
		return listJunctionOperands(expression.And, branch)
	})
	if len(branches) == 0 {
		return expression.NewBoolean(false)
	}
	var common []*expression.Node
	isCommon := func(conjunct *expression.Node) bool { return slices.ContainsFunc(common, conjunct.Equal) }
	for _, conjunct := range slices.MinFunc(branches, func(a, b []*expression.Node) int { return len(a) - len(b) }) {
		lacksConjunct := func(branch []*expression.Node) bool { return !slices.ContainsFunc(branch, conjunct.Equal) }
		if !isCommon(conjunct) && !slices.ContainsFunc(branches, lacksConjunct) {
			common = append(common, conjunct)
		}
	}
	var remainders []*expression.Node
	for _, branch := range branches {
		if branch = slices.DeleteFunc(branch, isCommon); len(branch) == 0 {
			return newJunction(expression.And, common...)
		}
		remainders = append(remainders, newJunction(expression.And, branch...))
	}
	return newJunction(expression.And, append(common, newJunction(expression.Or, remainders...))...)
}

// newJunction returns the flattened call of function, which is AND or OR, or its only operand.
func newJunction(function string, operands ...*expression.Node) *expression.Node {
	if len(operands) == 1 {
		return operands[0]
	}
	return &expression.Node{Type: value.Boolean, Function: function, Operands: listJunctionOperands(function, operands...)}
}

// listJunctionOperands returns a copy of nodes in which the operands of each call of function replace that call.
func listJunctionOperands(function string, nodes ...*expression.Node) (operands []*expression.Node) {
	for _, node := range nodes {
		if node.IsCall(function) {
			operands = append(operands, node.Operands...)
		} else {
			operands = append(operands, node)
		}
	}
	return operands
}

// isResultOf reports whether node equals the result of binding a syntax node that satisfies matches.
func (g *grouping) isResultOf(node *expression.Node, matches func(*syntax.Node) bool) bool {
	for index, written := range g.boundNodes {
		if matches(written) && g.boundResults[index].Equal(node) {
			return true
		}
	}
	return false
}

// isCaseComparison reports whether node is the x = y that the parser makes of CASE x WHEN y.
func isCaseComparison(node *syntax.Node) bool {
	return node.IsCall("=") && node.Location.Start == node.Operands[1].Location.Start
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
		negated.Function = syntax.NegateOperator(condition.Function)
	default:
		return &expression.Node{Type: condition.Type, Function: expression.Not, Operands: []*expression.Node{condition}}
	}
	return &negated
}
