package expression

import (
	"fmt"
	"strings"
)

// Describe returns n as EXPLAIN prints it. describeInput names the cell at a position.
func (n *Node) Describe(describeInput func(position int) string) string {
	operands := make([]string, len(n.Operands))
	for index, operand := range n.Operands {
		operands[index] = operand.Describe(describeInput)
	}
	switch {
	case n.Input > 0:
		return describeInput(n.Input)
	case n.Function == placeholder:
		return string(n.Constant.Key)
	case n.IsConstant() && !n.Constant.Valid:
		return "NULL"
	case n.IsConstant() && IsNumberType(n.Type):
		return n.Type.Format(n.Constant.Key)
	case n.IsConstant():
		return fmt.Sprintf("'%.80s'", n.Type.Format(n.Constant.Key))
	case n.IsCall(GetElement) && n.Operands[0].IsLookup():
		return operands[0]
	case n.IsLookup():
		return "lookup(" + strings.Join(operands, ", ") + ")"
	case n.Function == Cast:
		return operands[0] + "::" + n.Type.String()
	case len(operands) > 1 && (isOperator(n.Function) || n.IsCall(And, Or, In)):
		return "(" + strings.Join(operands, " "+toUpper(n.Function)+" ") + ")"
	}
	return n.Function + "(" + strings.Join(operands, ", ") + ")"
}
