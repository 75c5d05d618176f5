package sql

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// canBeInfinite is false only if no row makes the number node an infinity. An overflow is an error, so
// an infinity comes from a constant, a lookup, a cell, or a text or an array from which a function takes it.
func canBeInfinite(node *expression.Node) bool {
	switch {
	case node.Type.IsInteger() || node.Type == value.WideInteger || node.Type == value.Boolean:
		return false
	case !expression.IsNumberType(node.Type) || node.Input > 0:
		return true
	case node.IsConstant():
		return math.IsInf(parseConstant(node), 0)
	case node.IsCall(expression.GetElement):
		return containsInfinity(node.Type, expression.NewList(node.GetList()))
	}
	return slices.ContainsFunc(node.Operands, canBeInfinite)
}

// containsInfinity reports whether an element of list, which has the floating-point or numeric elementType, is an infinity.
func containsInfinity(elementType value.Type, list expression.List) bool {
	positive, negative := newInfinity(elementType, "Infinity").Constant, newInfinity(elementType, "-Infinity").Constant
	for index := range list.CountElements() {
		if element := list.GetElement(index); element == positive || element == negative {
			return true
		}
	}
	return false
}

// newInfinity returns the constant of the floating-point or numeric numberType for text, which is "Infinity" or "-Infinity".
func newInfinity(numberType value.Type, text string) *expression.Node {
	var builder expression.Builder
	return builder.Cast(expression.NewConstant(expression.Unknown, value.NewText(text)), numberType)
}
