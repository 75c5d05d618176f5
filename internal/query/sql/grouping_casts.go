package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// PostgreSQL's planner merges consecutive casts between text and varchar, implicit ones included, before it matches expressions with
// the keys of grouping sets. So lower(x::varchar) reads the key x instead of the key x::varchar.

// checkTextCasts refuses node if it reads other keys once those casts are merged.
func (s *selection) checkTextCasts(node *expression.Node, keys []*expression.Node) {
	mergedNode, mergedKeys := s.grouping.mergeTextCasts(node), mapSlice(keys, s.grouping.mergeTextCasts)
	mergedIndexes, isGrouped := listReadKeys(mergedNode, mergedKeys)
	indexes, _ := listReadKeys(node, keys)
	// If the merged node has no key to read, PostgreSQL returns the value of an arbitrary record where the standard has NULL.
	isAmbiguous := isGrouped && !slices.Equal(indexes, mergedIndexes)
	// Within another expression, a key can get further casts: PostgreSQL computes x::varchar(2) from the key x::varchar.
	if !slices.ContainsFunc(keys, node.Equal) && !node.IsCall(groupingFunction) {
		mergedKeys = mapSlice(mergedKeys, s.grouping.removeTextCasts)
	}
	for _, index := range indexes {
		for otherIndex, other := range mergedKeys {
			isAmbiguous = isAmbiguous || other.Equal(mergedKeys[index]) && !keys[otherIndex].Equal(keys[index])
		}
	}
	if isAmbiguous {
		s.Fail(newUnsupportedError("an expression is not supported where a cast between text and varchar, or to the length or scale " +
			"that a value may already have, decides which key of grouping sets it reads: remove the cast"))
	}
}

// mergeWideningCasts returns node without the widening casts that are operands of a relabeling, with which PostgreSQL's planner merges them.
func (g *grouping) mergeWideningCasts(node *expression.Node) *expression.Node {
	if len(node.Operands) == 0 {
		return node
	}
	takesText := !node.IsCall(expression.IsNull, expression.Case, expression.Coalesce, expression.Array, groupingFunction)
	return node.WithOperands(mapSlice(node.Operands, func(operand *expression.Node) *expression.Node {
		isRelabeled := operand.Type == value.Varchar && takesText || g.isWideningCast(node)
		if operand = g.mergeWideningCasts(operand); isRelabeled && g.isWideningCast(operand) {
			return findModifiedOperand(operand)
		}
		return operand
	})...)
}

// isWideningCast reports whether node may be a cast to a greater length, or to a greater precision with the same scale.
func (g *grouping) isWideningCast(node *expression.Node) bool {
	operand := findModifiedOperand(node)
	return operand != nil && g.canMatchModifiers(operand, node, func(declared []*expression.Node) bool {
		target := listModifiers(node)
		oldSize, newSize := declared[0].Constant, target[0].Constant // The length of a written call of left may be no constant.
		return oldSize.Valid && newSize.Valid && oldSize.Key.Int() > 0 && oldSize.Key.Int() < newSize.Key.Int() &&
			slices.EqualFunc(declared[1:], target[1:], (*expression.Node).Equal)
	})
}

// listReadKeys returns the index in keys of each key that node reads. isGrouped states that it reads no column outside of them.
func listReadKeys(node *expression.Node, keys []*expression.Node) (indexes []int, isGrouped bool) {
	if index := slices.IndexFunc(keys, node.Equal); index >= 0 && len(node.ListInputs()) > 0 {
		return []int{index}, true
	}
	isGrouped = node.Input == 0 || isSlot(node)
	for _, operand := range node.Operands {
		operandIndexes, isOperandGrouped := listReadKeys(operand, keys)
		indexes, isGrouped = append(indexes, operandIndexes...), isGrouped && isOperandGrouped
	}
	return indexes, isGrouped
}

// mergeTextCasts returns node without the casts between text and varchar that cancel each other.
func (g *grouping) mergeTextCasts(node *expression.Node) *expression.Node {
	return node.Rewrite(func(part *expression.Node) *expression.Node {
		if g.isTextRelabeling(part) && g.isTextRelabeling(part.Operands[0]) {
			return g.mergeTextCasts(part.Operands[0].Operands[0])
		}
		if inner := part.TrimRelabeling(); part != inner && inner.IsCall("left") { // A cast to the varchar(n) that a value already is disappears.
			if repeated := inner.Operands[0].TrimRelabeling(); repeated.IsCall("left") && repeated.Operands[1].Equal(inner.Operands[1]) && part.Operands[0] == inner {
				return g.mergeTextCasts(part.WithOperands(repeated))
			}
		}
		if operand := findModifiedOperand(part); operand != nil && g.canHaveModifiers(operand, part) {
			return g.mergeTextCasts(operand)
		}
		if len(part.Operands) == 0 || part.IsCall(expression.IsNull, expression.Case, expression.Coalesce, expression.Array, groupingFunction) {
			return nil
		}
		// An operator such as = takes a varchar here, but only a text in PostgreSQL.
		return part.WithOperands(mapSlice(part.Operands, func(operand *expression.Node) *expression.Node {
			if operand = g.mergeTextCasts(operand); operand.Type == value.Varchar && g.isTextRelabeling(operand) {
				return operand.Operands[0]
			} else if operand.Type == value.Varchar && operand.IsConstant() {
				return expression.NewConstant(value.Text, operand.Constant)
			}
			return operand
		})...)
	})
}

// removeTextCasts returns node without any cast between text and varchar, and with text as the type of each varchar. It is fit only for comparisons.
func (g *grouping) removeTextCasts(node *expression.Node) *expression.Node {
	if g.isTextRelabeling(node) {
		return g.removeTextCasts(node.Operands[0])
	}
	plain := node.WithOperands(mapSlice(node.Operands, g.removeTextCasts)...)
	if plain.Type == value.Varchar {
		plain.Type = value.Text
	}
	return plain
}

// isTextRelabeling reports whether node is a cast between text and varchar, or between their arrays, that has no length.
func (g *grouping) isTextRelabeling(node *expression.Node) bool {
	isText := func(node *expression.Node) bool {
		return node.Type.GetElementType() == value.Text || node.Type.GetElementType() == value.Varchar
	}
	if !node.IsCall(expression.Cast) || !isText(node) || !isText(node.Operands[0]) || node.Type.IsArray() != node.Operands[0].Type.IsArray() {
		return false
	}
	return !g.isResultOf(node, func(written *syntax.Node) bool {
		return written.Kind == syntax.Cast && written.CastType.Modifiers != nil
	})
}

// findModifiedOperand returns x if node is a cast of x to varchar(n) or numeric(p, s), and otherwise nil.
func findModifiedOperand(node *expression.Node) *expression.Node {
	if node.IsCall(expression.FitNumeric) {
		return node.Operands[0]
	}
	if node.Type != value.Varchar || !node.IsCall(expression.Cast) || !node.Operands[0].IsCall("left") {
		return nil
	}
	operand := node.Operands[0].Operands[0]
	if operand.IsCall(expression.Cast) {
		return operand.Operands[0]
	}
	return operand
}

// listModifiers returns the length, or the precision and the scale, of a cast for which findModifiedOperand is not nil.
func listModifiers(node *expression.Node) []*expression.Node {
	return node.TrimRelabeling().Operands[1:]
}

// canHaveModifiers reports whether operand may be declared with the type and the modifiers of conversion, which PostgreSQL's parser then drops.
func (g *grouping) canHaveModifiers(operand, conversion *expression.Node) bool {
	return g.canMatchModifiers(operand, conversion, func(other []*expression.Node) bool {
		return slices.EqualFunc(other, listModifiers(conversion), (*expression.Node).Equal)
	})
}

// canMatchModifiers reports whether operand has the type of conversion, and may be declared with modifiers that satisfy matchesModifiers.
func (g *grouping) canMatchModifiers(operand, conversion *expression.Node, matchesModifiers func([]*expression.Node) bool) bool {
	return operand.Type == conversion.Type && !operand.Contains(isSlot) && !g.isCoalesceOfALiteral(operand) &&
		g.canDeclareModifiers(g.resolveStandIns(operand), matchesModifiers)
}

// isCoalesceOfALiteral reports whether every spelling of node is a call of coalesce with a quoted literal, which has no modifiers.
func (g *grouping) isCoalesceOfALiteral(node *expression.Node) bool {
	hasLiteral := func(written *syntax.Node) bool {
		return written.IsCall(expression.Coalesce) && slices.ContainsFunc(written.Operands, func(operand *syntax.Node) bool { return operand.Kind == syntax.StringLiteral })
	}
	return node.IsCall(expression.Coalesce) && g.isResultOf(node, hasLiteral) && !g.isResultOf(node, func(written *syntax.Node) bool { return !hasLiteral(written) })
}

// canDeclareModifiers reports whether PostgreSQL may derive modifiers that satisfy matchesModifiers for definition, an expression on the rows of the source.
// Those of a constant, an array element and a subquery's result are not known. The result of an ordinary function has none.
func (g *grouping) canDeclareModifiers(definition *expression.Node, matchesModifiers func([]*expression.Node) bool) bool {
	source := g.source
	hasLength := func(column schema.Column) bool {
		return matchesModifiers(GetColumnModifiers(column).listNodes(column.Type))
	}
	switch {
	case findModifiedOperand(definition) != nil:
		return matchesModifiers(listModifiers(definition))
	case definition.Input > 0 && source.table != nil && !slices.ContainsFunc(source.steps, replacesCells) && definition.Input <= newTableRelation(source.table).width:
		return slices.ContainsFunc(source.table.Columns, func(column schema.Column) bool { return int(column.ID) == definition.Input && hasLength(column) })
	case definition.Input > 0 || definition.IsLookup():
		return slices.ContainsFunc(g.sourceCastModifiers, matchesModifiers) ||
			slices.ContainsFunc(g.tables, func(table *Table) bool { return slices.ContainsFunc(table.Schema.Columns, hasLength) })
	case definition.IsCall(expression.Coalesce, "greatest", "least"):
		return !slices.ContainsFunc(definition.Operands, func(operand *expression.Node) bool { return !g.canDeclareModifiers(operand, matchesModifiers) })
	case definition.IsCall(expression.Cast, "+", "-", "*", "/"):
		return false
	}
	return len(definition.Operands) == 0 || definition.IsCall(expression.Case, "nullif", "subscript") || definition.IsLocal()
}

// isNoOpCast reports whether PostgreSQL's parser is certain to drop a cast of operandType to target. It keeps one that removes a length or a scale.
func isNoOpCast(target *syntax.TypeName, operandType value.Type) bool {
	targetType, found := value.FindType(target.Name)
	return found && !target.IsArray && targetType == operandType && targetType != value.Varchar && targetType != value.Numeric
}

// removeNoOpCasts returns a copy of node, which has been bound, without the casts for which isNoOpCast holds.
func (b *binder) removeNoOpCasts(node *syntax.Node) *syntax.Node {
	if b.noOpCasts[node] && !containsCollation(node) {
		return b.removeNoOpCasts(node.Operands[0])
	}
	plain := *node
	plain.Operands = mapSlice(node.Operands, b.removeNoOpCasts)
	return &plain
}
