package sql

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// PostgreSQL's parser matches the arguments of GROUPING with the keys, before any subquery is inlined, constant is folded or
// unused expression is dropped. This file therefore compares their syntax. computeGroupingMask compares their values.

func (s *scope) bindGroupingCall(node *syntax.Node) *expression.Node {
	s.grouping.groupingCalls = append(s.grouping.groupingCalls, node)
	return &expression.Node{Type: value.Integer, Function: groupingFunction, Operands: mapSlice(node.Operands, s.bindGroupingArgument)}
}

// bindGroupingArgument returns the value of written or, once the keys of grouping sets are known, the stand-in of the first key that it spells.
func (s *scope) bindGroupingArgument(written *syntax.Node) *expression.Node {
	m := s.matcher
	if m == nil || m.keys == nil {
		return s.bindValue(written)
	}
	isUntyped := m.isUntyped(written) // PostgreSQL does not convert an untyped literal here, so it equals no key.
	var found *setKey
	for _, key := range m.keys {
		isCertain := !isUntyped && s.isSameExpression(written, key.written)
		switch {
		case !isCertain && (isUntyped || !s.mayBeSpellingOf(written, key)):
			continue
		case found != nil && !found.isInSameSets(key), !isCertain && !readsRow(key.value):
			s.failAmbiguousKey(written, key)
		}
		if found = key; isCertain {
			break
		}
	}
	if found == nil {
		return s.Fail(written.Location.WrapError(newInvalidError("the argument %s of GROUPING is not written like a key of GROUP BY", written)))
	}
	return found.standIn
}

func (m *keyMatcher) isUntyped(node *syntax.Node) bool {
	return m.values[node] != nil && m.values[node].Type == expression.Unknown
}

// hasUntypedGroupingArgument reports whether node is a call such as grouping('a'), which is not equal to grouping('a'::text).
func (s *scope) hasUntypedGroupingArgument(node *syntax.Node) bool {
	return node.IsCall(groupingFunction) && slices.ContainsFunc(node.Operands, s.matcher.isUntyped)
}

// checkGroupingCalls rejects the calls of groupingFunction that PostgreSQL is certain to reject, also if they are never evaluated.
func (s *selection) checkGroupingCalls(query *Select) {
	calls := slices.Clip(s.grouping.groupingCalls)
	for _, clause := range query.WindowClauses { // An unused window is never bound.
		for _, key := range append(mapSlice(clause.Order, func(item syntax.OrderItem) *syntax.Node { return item.Node }), clause.Partition...) {
			calls = append(calls, slices.DeleteFunc(listDescendants(key), func(node *syntax.Node) bool { return !node.IsCall(groupingFunction) })...)
		}
	}
	if len(calls) == 0 || s.Err != nil {
		return
	}
	keySignatures := mapSlice(query.GroupBy, func(item *syntax.Node) syntaxSignature {
		if index := s.findGroupOutput(item); index >= 0 {
			if item = s.outputItems[index]; item.Kind == syntax.Star {
				item = &syntax.Node{Kind: syntax.ColumnReference, Name: s.outputs[index].name}
			}
		}
		return newSyntaxSignature(item)
	})
	isOuterColumn := func(node *syntax.Node) bool {
		return node.Kind == syntax.ColumnReference && s.findColumn(s.source, node) == nil
	}
	// PostgreSQL replaces a column that USING has merged by its definition, such as coalesce(a.x, b.x).
	hasMergedColumns := slices.ContainsFunc(s.source.columns, func(column namedColumn) bool { return column.needsQualifier })
	for _, node := range calls {
		if !node.IsWrittenAsKeywordCall(groupingFunction) {
			s.Fail(node.Location.WrapError(newInvalidError("the function of %s does not exist: GROUPING is a keyword, and takes neither quotes nor a schema", node)))
		}
		for _, argument := range node.Operands {
			canBeOuterKey := s.getOuterResolver() != nil && slices.ContainsFunc(listDescendants(argument), isOuterColumn)
			if !canBeOuterKey && !hasMergedColumns && !slices.ContainsFunc(keySignatures, newSyntaxSignature(argument).canMatch) {
				s.Fail(argument.Location.WrapError(newInvalidError("the argument %s of GROUPING is not written like a key of GROUP BY", argument)))
			}
		}
	}
}

// listDescendants returns root and each node below it once, except for those of subqueries and of the modifiers of calls.
func listDescendants(root *syntax.Node) []*syntax.Node {
	nodes, isListed := []*syntax.Node{root}, map[*syntax.Node]bool{}
	for index := 0; index < len(nodes); index++ {
		for _, operand := range nodes[index].Operands {
			if !isListed[operand] {
				nodes, isListed[operand] = append(nodes, operand), true
			}
		}
	}
	return nodes
}

// syntaxSignature has the parts of an expression that are equal in all spellings for which PostgreSQL's parser builds one tree.
type syntaxSignature struct {
	columns, functions, collations map[string]bool
	// numbers has the absolute values of the number literals.
	numbers map[float64]bool
	// hasPredicate stands for all predicates, because they have several notations, such as x NOT IN (1) and x <> 1.
	hasPredicate bool
	// hasStringLiteral states that numbers may be incomplete: '1' can be the same constant as 1.
	hasStringLiteral bool
	// canDropCollation states that a conversion may remove one of collations.
	canDropCollation bool
}

func newSyntaxSignature(root *syntax.Node) syntaxSignature {
	signature := syntaxSignature{columns: map[string]bool{}, functions: map[string]bool{}, collations: map[string]bool{}, numbers: map[float64]bool{}}
	hasConversion := false
	for _, node := range listDescendants(root) {
		if node.Collation != "" {
			signature.collations[node.Collation] = true
		}
		isConversion := normalizeCast(node).Kind == syntax.Cast || node.Kind == syntax.Call && len(node.Operands) == 1 && isSystemTypeName(node.Name)
		hasConversion = hasConversion || isConversion || node.Collation != "" && (node.Kind == syntax.StringLiteral || node.Kind == syntax.NullLiteral || node.Kind == syntax.Parameter)
		switch {
		case node.Kind == syntax.ColumnReference:
			signature.columns[node.Name] = true
		case node.Kind == syntax.StringLiteral:
			signature.hasStringLiteral = true
		case node.Kind == syntax.NumberLiteral:
			number, _ := strconv.ParseFloat(node.Name, 64) // A number out of range becomes an infinity.
			signature.numbers[math.Abs(number)] = true
		case isPredicate(node):
			signature.hasPredicate = true
		// The parser folds the sign of a number, and makes an array of an IN list.
		case node.Kind == syntax.Call && !isConversion && !node.IsCall(expression.Array) && (node.Name != "-" || len(node.Operands) > 1):
			signature.functions[node.Name] = true
		}
	}
	signature.canDropCollation = hasConversion && len(signature.collations) > 0
	return signature
}

// isSystemTypeName reports whether name may be a type that only System.BindFunction knows.
func isSystemTypeName(name string) bool {
	return strings.HasPrefix(name, "reg") || name == "char" || name == "bpchar"
}

// canMatch is false only if the expressions of s and other are different ones in PostgreSQL.
func (s syntaxSignature) canMatch(other syntaxSignature) bool {
	return maps.Equal(s.columns, other.columns) && maps.Equal(s.functions, other.functions) && s.hasPredicate == other.hasPredicate &&
		(s.hasStringLiteral || other.hasStringLiteral || maps.Equal(s.numbers, other.numbers)) &&
		(s.canDropCollation || other.canDropCollation || maps.Equal(s.collations, other.collations))
}
