package sql

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// An expression that reads some keys of grouping sets can be another key in a different spelling. Whether PostgreSQL then reads that key
// depends on its parser's normal forms and on its planner's simplifications. This file predicts neither: it refuses an expression that
// resembles a key which it does not read, unless the sets make the choice irrelevant.

// comparisonFamilies gives one name to a comparison, its negation and its other notations.
var comparisonFamilies = map[string]string{
	"=": "=", "<>": "=", expression.In: "=", "<": "<", ">=": "<", ">": ">", "<=": ">", expression.IsNull: expression.IsNull, "is distinct from": expression.IsNull,
}

// defaultArguments has the constants that the shorter form of a function implies.
var defaultArguments = map[string]string{"round": "0", "trunc": "0", "log": "10", "lpad": "' '", "rpad": "' '"}

// listInvariants returns the sorted set of the columns, constants, comparisons and calls in node. Respelling or simplifying
// an expression does not change it, because it omits casts, Boolean logic and the order of operands.
func listInvariants(node *expression.Node) []string {
	operands, name := slices.DeleteFunc(slices.Clone(node.Operands), isNullConstant), ""
	switch {
	case node.Input > 0:
		return []string{"$" + strconv.Itoa(node.Input)}
	case node.IsConstant() && node.Type.IsArray():
		operands = mapSlice(node.Constant.Key.ListElements(), func(element value.Value) *expression.Node {
			return expression.NewConstant(node.Type.GetElementType(), element)
		})
	case node.IsConstant() && node.Constant.Valid && node.Type != value.Boolean:
		return []string{node.Describe(nil)}
	case node.Type == value.Varchar && node.IsCall(expression.Cast) && node.Operands[0].IsCall("left"): // It is a cast to varchar(n).
		operands = node.Operands[0].Operands[:1]
	case node.IsCall(expression.FitNumeric):
		operands = node.Operands[:1]
	case node.IsConstant(), node.IsCall(expression.Cast, expression.And, expression.Or, expression.Not):
	case node.IsCall(expression.Coalesce) && len(operands) == 1, node.IsCall("=", "<>", expression.In) && node.Operands[0].Type == value.Boolean:
	case node.IsCall("log10"):
		name = "log"
	default:
		name = strings.TrimPrefix(node.Function, "!")
	}
	invariants := slices.Concat(mapSlice(operands, listInvariants)...)
	invariants = slices.DeleteFunc(invariants, func(invariant string) bool { return invariant == defaultArguments[name] })
	if family := comparisonFamilies[name]; family != "" {
		invariants, name = append(invariants, family), ""
	}
	if slices.Sort(invariants); name == "" {
		return slices.Compact(invariants)
	}
	return []string{name + "(" + strings.Join(slices.Compact(invariants), ", ") + ")"}
}

func haveSameInvariants(a, b *expression.Node) bool {
	return slices.Equal(listInvariants(a), listInvariants(b))
}

// isNegation reports whether PostgreSQL's planner may replace a test within node by its opposite. It does so below NOT and in x = false.
func (m *keyMatcher) isNegation(node *syntax.Node) bool {
	if node.IsCall(expression.Not) { // IS NOT NULL is a test of its own, and starts where its operand does.
		return !node.Operands[0].IsCall(expression.IsNull) || node.Location.Start != node.Operands[0].Location.Start
	}
	return (node.IsCall("=", "<>", expression.In) || node.Kind == syntax.ValueList) && slices.ContainsFunc(node.Operands, func(operand *syntax.Node) bool {
		return m.values[operand] != nil && m.values[operand].Type == value.Boolean
	})
}

// describeTest returns the operator of a single comparison or NULL test, or "" for any other node. It adds the first operand of an inequality.
func describeTest(node *expression.Node) string {
	switch {
	case node.IsCall(expression.Not) && node.Operands[0].IsCall(expression.IsNull):
		return "is not null"
	case node.IsCall(expression.IsNull, "=", "<>"):
		return node.Function
	case node.IsCall("<", "<=", ">", ">="):
		return fmt.Sprint(listInvariants(node.Operands[0]), node.Function)
	}
	return ""
}

// areLookalikes is haveSameInvariants, except that two different tests, such as x < 1 and x >= 1, stay different unless the query has a negation.
func (m *keyMatcher) areLookalikes(a, b *expression.Node) bool {
	first, second := describeTest(a), describeTest(b)
	return haveSameInvariants(a, b) && (m.hasNegation || first == "" || second == "" || first == second)
}

func isNullConstant(node *expression.Node) bool { return node.IsConstant() && !node.Constant.Valid }

// listCollations returns the collations within node that are not the default.
func listCollations(node *syntax.Node) map[string]bool {
	collations := map[string]bool{}
	for _, part := range listDescendants(node) {
		if part.Collation != "" && !strings.HasSuffix(part.Collation, "default") {
			collations[part.Collation] = true
		}
	}
	return collations
}

// resemblesKey is false only if PostgreSQL is certain not to take node for key.
func (s *scope) resemblesKey(node *syntax.Node, key *setKey) bool {
	m := s.matcher
	nodeValue := m.values[node]
	if nodeValue.Type == value.Varchar && key.value.IsCall(expression.Cast) && !key.value.Operands[0].IsCall("left") && key.value.TrimRelabeling() != key.value {
		return haveSameInvariants(nodeValue, key.value) // PostgreSQL has implicit casts to text in operators, and to varchar in a cast to varchar(n).
	}
	if node.Kind == syntax.ValueList && slices.ContainsFunc(node.Operands[1:], containsColumnReference) {
		// PostgreSQL divides such a list into comparisons, of which the key may be one.
		return slices.Contains(listInvariants(key.value), "=") &&
			slices.ContainsFunc(nodeValue.ListInputs(), func(input *expression.Node) bool { return key.value.Contains(input.Equal) })
	}
	return s.haveSameType(node, key.written) && (m.canSourceBeCollated || maps.Equal(listCollations(node), listCollations(key.written))) &&
		m.areLookalikes(nodeValue, key.value)
}

func (k *setKey) isInAllSets() bool { return !slices.Contains(k.isInSet, false) }

func (k *setKey) isInSameSets(other *setKey) bool { return slices.Equal(k.isInSet, other.isInSet) }

// listRivalKeys returns the keys that could give bound another value if PostgreSQL read one of them in its place.
func (m *keyMatcher) listRivalKeys(bound *expression.Node) (rivals []*setKey) {
	inputs := bound.ListInputs()
	if slices.ContainsFunc(inputs, isSlot) {
		return nil
	}
	for _, rival := range m.keys {
		if slices.ContainsFunc(inputs, func(input *expression.Node) bool {
			read := m.findStandIn(input)
			return read != nil && read != rival && (!read.isInSameSets(rival) || !read.isInAllSets() && bound.Input == 0)
		}) {
			rivals = append(rivals, rival)
		}
	}
	return rivals
}

// checkReadKeys refuses node, which has been bound to bound, if it may mean a key that would give it another value.
func (s *scope) checkReadKeys(node *syntax.Node, bound *expression.Node) {
	// The parser makes a comparison of CASE x WHEN y, which is no expression in PostgreSQL.
	if node.IsCall("=") && node.Location.Start == node.Operands[1].Location.Start || node.IsCall(groupingFunction) {
		return
	}
	for _, rival := range s.matcher.listRivalKeys(bound) {
		if s.resemblesKey(node, rival) {
			s.failAmbiguousKey(node, rival)
		}
	}
}

// checkSortKeys refuses a key of a sort, of DISTINCT or of a window that has the values of a key in other sets. PostgreSQL may sort by that one.
func (s *selection) checkSortKeys(isDistinct bool) {
	sortKeys := s.listSortItems()
	for _, step := range s.windowing.steps {
		sortKeys = slices.Concat(sortKeys, step.Window.Partition, plan.Step{Sort: step.Window.Order}.ListExpressions())
	}
	for index := 0; isDistinct && index < len(s.outputs); index++ {
		sortKeys = append(sortKeys, s.outputs[index].node)
	}
	for _, sortKey := range sortKeys {
		sorted := s.matcher.expandKeys(sortKey)
		for _, rival := range s.matcher.listRivalKeys(sortKey) {
			isBoolean := sorted.Type == value.Boolean && rival.value.Type == value.Boolean
			if readsRow(sorted) && (trimBinaryCoercions(sorted).Equal(trimBinaryCoercions(rival.value)) || isBoolean && s.matcher.areLookalikes(sorted, rival.value)) {
				s.Fail(newUnsupportedError("ORDER BY, DISTINCT or a window on an expression with the value of %s, another key of grouping sets, "+
					"is not supported: move it to an outer query", describeCollated(rival.written)))
			}
		}
	}
}

// checkDistinctKeys refuses two spellings that PostgreSQL's parser may make one key.
func (s *selection) checkDistinctKeys() {
	keys := s.matcher.keys
	for _, key := range keys {
		if key.isSpelled && s.matcher.values[key.written].Type == expression.Unknown { // The other clauses decide whether that select item has a type yet.
			s.Fail(newUnsupportedError("a key of grouping sets is not supported beside the equal select item %s: group by its position", key.written))
		}
		for _, item := range s.outputItems[:max(0, key.outputIndex)] { // The spelling may mean an earlier select item than the position does.
			if key.isSpelled && key.isNamed && item.Kind != syntax.Star && s.mayBeSpellingOf(item, key) {
				s.failAmbiguousKey(item, key)
			}
		}
		for _, other := range keys {
			if key.isSpelled && !key.isInSameSets(other) && s.mayBeSpellingOf(key.written, other) {
				s.failAmbiguousKey(key.written, other)
			}
		}
	}
}

// mayBeSpellingOf reports whether it is unknown if PostgreSQL's parser builds the tree of key for node.
func (s *scope) mayBeSpellingOf(node *syntax.Node, key *setKey) bool {
	nodeValue := s.resolveUnknown(s.matcher.values[node])
	return (nodeValue.Equal(key.value) || nodeValue.Type == value.Boolean && len(nodeValue.ListInputs()) == 1 && s.resemblesKey(node, key)) &&
		newSyntaxSignature(node).canMatch(newSyntaxSignature(key.written)) && !s.isSameExpression(node, key.written)
}

func (s *scope) failAmbiguousKey(node *syntax.Node, key *setKey) {
	s.Fail(node.Location.WrapError(newUnsupportedError("%s is not supported beside the similar key %s of grouping sets: "+
		"spell both alike, or select the keys in a subquery and group by its columns", describeCollated(node), describeCollated(key.written))))
}

// describeCollated adds the COLLATE that the location of node omits.
func describeCollated(node *syntax.Node) string {
	if node.Collation != "" {
		return fmt.Sprintf("%s COLLATE %q", node, node.Collation)
	}
	return node.String()
}

// findKeyByValue returns the key that a part of root stands for although it is not written like one, or nil. An implicit cast is such a part.
// If the part reads a column that is no key, it can mean only an equal key. Otherwise it is ambiguous.
func (s *selection) findKeyByValue(root, part *expression.Node) (found *setKey) {
	m := s.matcher
	partValue := m.expandKeys(part)
	isGrouped := !slices.ContainsFunc(part.ListInputs(), func(input *expression.Node) bool { return m.findStandIn(input) == nil })
	// PostgreSQL has operators for each pair of integer types, and so needs no cast.
	isIntegerOperator := func(parent *expression.Node) bool {
		return parent.IsCall("+", "-", "*", "/", "=", "<>", "<", "<=", ">", ">=") && part.Type.IsInteger() && slices.Contains(parent.Operands, part)
	}
	for _, key := range m.keys {
		switch {
		case !key.value.Equal(partValue) || !readsRow(part):
		case !isGrouped && found == nil:
			found = key
		case !isGrouped && !key.isInSameSets(found), isGrouped && part.IsCall(expression.Cast) && !root.Contains(isIntegerOperator):
			s.Fail(newUnsupportedError("an expression that implies the key %s of grouping sets without spelling it is not supported: "+
				"select the keys in a subquery and group by its columns", key.written))
		}
	}
	return found
}

// trimBinaryCoercions is TrimRelabeling, and also removes the casts between integers and OIDs, which keep the bits in PostgreSQL.
func trimBinaryCoercions(node *expression.Node) *expression.Node {
	node = node.TrimRelabeling()
	if node.IsCall(expression.Cast) && (node.Type == value.OID && node.Operands[0].Type.IsInteger() || node.Type.IsInteger() && node.Operands[0].Type == value.OID) {
		return trimBinaryCoercions(node.Operands[0])
	}
	return node
}
