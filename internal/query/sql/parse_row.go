package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
)

// rowConstructor is the call that (a, b, ...) parses to. It is no value: comparisons, IN, GROUP BY and count(DISTINCT ...) take it apart.
const rowConstructor = "row"

// newRowComparison returns the comparison of two rows, and adds it to Select.comparedRows if it has a parameter.
func (p *parser) newRowComparison(start int, operator string, left, right *syntaxNode) *syntaxNode {
	comparison := p.expandRowComparison(start, operator, left, right)
	if p.lastParameterEnd > start {
		if p.comparedRows == nil {
			p.comparedRows = map[*syntaxNode][]*syntaxNode{}
		}
		p.comparedRows[comparison] = []*syntaxNode{left, right}
	}
	return comparison
}

// expandRowComparison expresses a comparison of two rows by comparisons of their fields.
func (p *parser) expandRowComparison(start int, operator string, left, right *syntaxNode) *syntaxNode {
	if !right.isCall(rowConstructor) || len(left.operands) != len(right.operands) {
		p.fail(p.getLocationSince(start).wrapError(newInvalidError("the row %s must be compared with a row of %d fields", left, len(left.operands))))
		return left
	}
	compareField := func(operator string, index int) *syntaxNode {
		return p.newNode(start, call, operator, left.operands[index], right.operands[index])
	}
	if operator == "=" || operator == "<>" {
		equalities := make([]*syntaxNode, len(left.operands))
		for index := range equalities {
			equalities[index] = compareField("=", index)
		}
		return p.negateIf(operator == "<>", start, p.newNode(start, call, expression.And, equalities...))
	}
	// The first pair of fields that is not equal decides.
	lastIndex := len(left.operands) - 1
	result := compareField(operator, lastIndex)
	for index := range slices.Backward(left.operands[:lastIndex]) {
		result = p.newNode(start, call, expression.Or, compareField(operator[:1], index), p.newNode(start, call, expression.And, compareField("=", index), result))
	}
	return result
}

// newValueList returns "subject IN (elements)".
func (p *parser) newValueList(start int, subject *syntaxNode, elements []*syntaxNode) *syntaxNode {
	if !subject.isCall(rowConstructor) {
		return p.newNode(start, valueList, "", append([]*syntaxNode{subject}, elements...)...)
	}
	return p.newNode(start, call, expression.Or, mapSlice(elements, func(element *syntaxNode) *syntaxNode {
		return p.newRowComparison(start, "=", subject, element)
	})...)
}
