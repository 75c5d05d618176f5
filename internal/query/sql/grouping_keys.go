package sql

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// A grouping set makes the keys that it lacks NULL, so there two expressions with one value can still be different keys.
// As in PostgreSQL 18, each expression is matched with the keys once, as it is written, and from the outside in.
// A match becomes the key's stand-in, which no later folding or inlining can confuse with another key.
//
// A stand-in is an Input node whose number is a 1-based index into keyMatcher.definitions. Each column of the source has one too.

// setKey is one distinct key of grouping sets.
type setKey struct {
	// written is the key's select item if it has one, and otherwise its item of GROUP BY.
	written *syntax.Node
	// outputIndex is the index of that select item, or -1.
	outputIndex int
	// GROUP BY has the key as an expression if isSpelled, and by its position or its alias if isNamed.
	isSpelled, isNamed bool
	// value reads the stand-ins of columns. It is also the standIn of the first key that is a plain column.
	value, standIn *expression.Node
	// isInSet has an element for each grouping set.
	isInSet []bool
}

// keyMatcher matches the expressions of one SELECT with the keys of its grouping sets.
type keyMatcher struct {
	// definitions has the value of each stand-in on the rows of the grouping's source.
	definitions []*expression.Node
	// values has each expression outside the aggregates as it is bound before any key is known.
	values map[*syntax.Node]*expression.Node
	// keys is in the order of GROUP BY, and nil while values is being collected.
	keys []*setKey
	// canSourceBeCollated is false if every column of the source has the default collation.
	canSourceBeCollated bool
	// hasNegation is set if isNegation holds for one of values.
	hasNegation bool
}

func (m *keyMatcher) addStandIn(definition *expression.Node) *expression.Node {
	m.definitions = append(m.definitions, definition)
	return expression.NewInput(definition.Type, len(m.definitions))
}

// replaceColumns gives each of columns a stand-in. A column that USING has merged shares that of the side whose value it is.
func (m *keyMatcher) replaceColumns(columns []namedColumn) []namedColumn {
	replaced := mapSlice(columns, func(column namedColumn) namedColumn {
		column.node = m.addStandIn(column.node)
		return column
	})
	for index, merged := range columns {
		isSide := func(side namedColumn) bool {
			return side.needsQualifier && side.qualifier == merged.sideQualifier && side.name == merged.name
		}
		if side := slices.IndexFunc(columns, isSide); side >= 0 && merged.sideQualifier != "" {
			replaced[index].node = replaced[side].node
		}
	}
	return replaced
}

// resolveStandIns returns node as an expression on the rows of the grouping's source.
func (m *keyMatcher) resolveStandIns(node *expression.Node) *expression.Node {
	return node.ReplaceInputs(func(input *expression.Node) *expression.Node { return m.definitions[input.Input-1] })
}

// expandKeys returns node with the value of each key in the place of its stand-in.
func (m *keyMatcher) expandKeys(node *expression.Node) *expression.Node {
	return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		if key := m.findStandIn(input); key != nil {
			return key.value
		}
		return input
	})
}

// findStandIn returns the key whose stand-in is input, or nil.
func (m *keyMatcher) findStandIn(input *expression.Node) *setKey {
	if index := slices.IndexFunc(m.keys, func(key *setKey) bool { return key.standIn.Equal(input) }); index >= 0 {
		return m.keys[index]
	}
	return nil
}

// bindClausesWithSets is bindClauses for a query with grouping sets. It returns the key of each item of GROUP BY.
// The keys can name select items, so those are bound twice: first for their values, and then on the keys.
func (s *selection) bindClausesWithSets(query *Select) []*setKey {
	m := &keyMatcher{values: map[*syntax.Node]*expression.Node{}, canSourceBeCollated: s.hasCollation}
	s.clause, s.grouping.source, s.matcher = "a query with grouping sets", new(*s.source), m
	s.source.columns = m.replaceColumns(s.source.columns) // Aggregates still read the columns themselves.
	if s.bindClauses(query); s.Err != nil {
		return nil
	}
	m.hasNegation = slices.ContainsFunc(slices.Collect(maps.Keys(m.values)), m.isNegation)
	itemKeys := s.collectKeys(query)
	s.outputs, s.outputItems, s.grouping.calls, s.windowing = nil, nil, nil, &windowing{definitions: query.Windows}
	s.bindOutputs(query.Items)
	for _, key := range m.keys {
		if key.outputIndex >= 0 && s.Err == nil {
			s.outputs[key.outputIndex].node = key.standIn
		}
	}
	s.bindHavingAndOrder(query)
	s.checkSortKeys(query.IsDistinct)
	return itemKeys
}

// collectKeys sets the keys of the matcher, and returns that of each item of GROUP BY.
func (s *selection) collectKeys(query *Select) []*setKey {
	m := s.matcher
	outputItems := slices.Clone(s.outputItems)
	for index, item := range outputItems {
		if item.Kind == syntax.Star {
			outputItems[index] = &syntax.Node{Kind: syntax.ColumnReference, Name: s.outputs[index].name, Location: item.Location}
			m.values[outputItems[index]] = s.outputs[index].node
		}
	}
	var keys []*setKey
	itemKeys := mapSlice(query.GroupBy, func(item *syntax.Node) *setKey {
		outputIndex := s.findGroupOutput(item)
		isSpelled := outputIndex < 0
		if isSpelled {
			outputIndex = slices.IndexFunc(outputItems, func(output *syntax.Node) bool { return s.isSameExpression(item, output) })
		}
		index := slices.IndexFunc(keys, func(key *setKey) bool {
			return key.outputIndex == outputIndex && (outputIndex >= 0 || s.isSameExpression(item, key.written))
		})
		if index < 0 {
			if outputIndex >= 0 {
				item = outputItems[outputIndex]
			}
			key := &setKey{written: item, outputIndex: outputIndex, value: s.resolveUnknown(m.values[item]), isInSet: make([]bool, len(query.GroupingSets))}
			isPlainColumn := s.trimNoOpCasts(item).Kind == syntax.ColumnReference && key.value.Input > 0 && !containsCollation(item)
			if key.standIn = key.value; !isPlainColumn || slices.ContainsFunc(keys, func(other *setKey) bool { return other.standIn.Equal(key.value) }) {
				key.standIn = m.addStandIn(m.resolveStandIns(key.value))
			}
			index, keys = len(keys), append(keys, key)
		}
		keys[index].isSpelled, keys[index].isNamed = keys[index].isSpelled || isSpelled, keys[index].isNamed || !isSpelled
		return keys[index]
	})
	for setIndex, set := range query.GroupingSets {
		for _, itemIndex := range set {
			itemKeys[itemIndex].isInSet[setIndex] = true
		}
	}
	m.keys = append([]*setKey{}, keys...) // GROUP BY () has no key.
	s.checkDistinctKeys()
	return itemKeys
}

// bindOnKeys returns the stand-in of the key of grouping sets that node is, and otherwise the result of bind.
func (s *scope) bindOnKeys(node *syntax.Node, bind func(*syntax.Node) *expression.Node) (bound *expression.Node) {
	m := s.matcher
	if m != nil && m.keys == nil {
		m.values[node] = bind(node)
		return m.values[node]
	} else if m == nil || m.values[node] == nil {
		return bind(node)
	}
	if index := slices.IndexFunc(m.keys, func(key *setKey) bool { return key.written == node }); index >= 0 {
		return m.keys[index].standIn
	}
	switch key := s.findKey(node); {
	case key != nil && readsRow(key.value):
		bound = key.standIn
	case key != nil && !isLiteral(s.trimNoOpCasts(node)): // A literal is never NULL. For another constant, that depends on PostgreSQL's version and plan.
		return s.Fail(newUnsupportedError("repeating %s, a constant key of grouping sets, is not supported: select it in a subquery, and group by that column", node))
	case node.Collation != "":
		operand := new(*node)
		operand.Collation, m.values[operand] = "", m.values[node]
		bound = s.bindOnKeys(operand, bind)
	default:
		bound = bind(node)
	}
	s.checkReadKeys(node, bound)
	return bound
}

// findKey returns the first key that node is certain to be, or nil.
func (s *scope) findKey(node *syntax.Node) *setKey {
	for _, key := range s.matcher.keys {
		if s.isSameExpression(node, key.written) {
			return key
		}
	}
	return nil
}

// isSameExpression is true only if PostgreSQL's parser builds one tree for a and b. Their keywords and operators must be equal,
// because this parser gives one tree to some notations that differ there, such as x IS NOT NULL and NOT (x IS NULL).
func (s *scope) isSameExpression(a, b *syntax.Node) bool {
	values := s.matcher.values
	a, b = s.trimNoOpCasts(a), s.trimNoOpCasts(b)
	switch {
	case a.Collation != b.Collation, s.hasUntypedGroupingArgument(a), s.hasUntypedGroupingArgument(b):
		return false
	case values[a] != nil && values[b] != nil && (isLiteral(a) && isLiteral(b) || a.Kind == syntax.ColumnReference && b.Kind == syntax.ColumnReference):
		return (a.Kind == syntax.Parameter) == (b.Kind == syntax.Parameter) && s.resolveUnknown(values[a]).Equal(s.resolveUnknown(values[b]))
	case a.Kind == syntax.Subquery:
		return b.Kind == syntax.Subquery && a.Location.GetText() == b.Location.GetText()
	}
	a, b = normalizeCast(a), normalizeCast(b)
	return a.Kind == b.Kind && a.Name == b.Name && reflect.DeepEqual(a.CastType, b.CastType) && slices.EqualFunc(a.Operands, b.Operands, s.isSameExpression) &&
		(a.Kind == syntax.Cast || slices.Equal(syntax.ListOwnTokens(a), syntax.ListOwnTokens(b)))
}

// trimNoOpCasts removes the outer casts to the type and the modifiers that their operand has, as PostgreSQL's parser does.
func (s *scope) trimNoOpCasts(node *syntax.Node) *syntax.Node {
	if node.Kind != syntax.Cast || containsCollation(node) || !s.haveSameType(node, node.Operands[0]) {
		return node
	}
	return s.trimNoOpCasts(node.Operands[0])
}

func (s *scope) haveSameType(a, b *syntax.Node) bool {
	first, second := s.matcher.values[a], s.matcher.values[b]
	return first != nil && second != nil && first.Type == second.Type &&
		(first.Type != value.Varchar && first.Type != value.Numeric || s.findTypeModifiers(a, first.Type) == s.findTypeModifiers(b, first.Type))
}

// normalizeCast returns a call such as date(ts) as the cast that it is, and any other node unchanged.
func normalizeCast(node *syntax.Node) *syntax.Node {
	if node.Kind != syntax.Call || len(node.Operands) != 1 || findValueType(node.Name) == expression.Unknown {
		return node
	}
	return &syntax.Node{Kind: syntax.Cast, CastType: &syntax.TypeName{Name: node.Name}, Operands: node.Operands}
}

// isLiteral includes a parameter, and a typed literal such as date '2026-01-01'.
func isLiteral(node *syntax.Node) bool {
	if node.Kind == syntax.Cast {
		return node.Operands[0].Kind == syntax.StringLiteral || node.Operands[0].Kind == syntax.NullLiteral
	}
	return slices.Contains([]syntax.Kind{syntax.StringLiteral, syntax.NumberLiteral, syntax.BooleanLiteral, syntax.NullLiteral, syntax.Parameter}, node.Kind)
}

func containsCollation(node *syntax.Node) bool {
	return containsWrittenNode(node, func(part *syntax.Node) bool { return part.Collation != "" })
}
