package syntax

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// RowConstructor is the call that (a, b, ...) parses to. It is no value: comparisons, IN, GROUP BY and count(DISTINCT ...) take it apart.
const RowConstructor = "row"

// newRowComparison returns the comparison of two rows, and adds it to Select.ComparedRows if it has a parameter.
func (p *parser) newRowComparison(start int, operator string, left, right *Node) *Node {
	comparison := p.expandRowComparison(start, operator, left, right)
	if p.lastParameterEnd > start {
		if p.comparedRows == nil {
			p.comparedRows = map[*Node][]*Node{}
		}
		p.comparedRows[comparison] = []*Node{left, right}
	}
	return comparison
}

// expandRowComparison expresses a comparison of two rows by comparisons of their fields.
func (p *parser) expandRowComparison(start int, operator string, left, right *Node) *Node {
	if !right.IsCall(RowConstructor) || len(left.Operands) != len(right.Operands) {
		p.fail(p.getLocationSince(start).WrapError(errcode.New(errcode.InvalidInput, "the row %s must be compared with a row of %d fields", left, len(left.Operands))))
		return left
	}
	compareField := func(operator string, index int) *Node {
		return p.newNode(start, Call, operator, left.Operands[index], right.Operands[index])
	}
	if operator == "=" || operator == "<>" {
		equalities := make([]*Node, len(left.Operands))
		for index := range equalities {
			equalities[index] = compareField("=", index)
		}
		return p.negateIf(operator == "<>", start, p.newNode(start, Call, expression.And, equalities...))
	}
	// The first pair of fields that is not equal decides.
	lastIndex := len(left.Operands) - 1
	result := compareField(operator, lastIndex)
	for index := range slices.Backward(left.Operands[:lastIndex]) {
		result = p.newNode(start, Call, expression.Or, compareField(operator[:1], index), p.newNode(start, Call, expression.And, compareField("=", index), result))
	}
	return result
}

// newValueList returns "subject IN (elements)".
func (p *parser) newValueList(start int, subject *Node, elements []*Node) *Node {
	if !subject.IsCall(RowConstructor) {
		return p.newNode(start, ValueList, "", append([]*Node{subject}, elements...)...)
	}
	var comparisons []*Node
	for _, element := range elements {
		comparisons = append(comparisons, p.newRowComparison(start, "=", subject, element))
	}
	return p.newNode(start, Call, expression.Or, comparisons...)
}
