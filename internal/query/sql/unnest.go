package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// isSetReturning reports whether n returns a row for each element of its first argument, an array.
func isSetReturning(n *syntax.Node) bool {
	return n.IsCall("unnest") && len(n.Operands) == 1 || n.IsCall("generate_subscripts") && len(n.Operands) == 2
}

// isExpansion reports whether node is a bound set-returning call, which addExpansion replaces before any evaluation.
func isExpansion(node *expression.Node) bool { return node.IsCall("unnest", "generate_subscripts") }

// bindItem binds a whole item of the select list, GROUP BY, ORDER BY or DISTINCT ON, which may be set-returning.
func (s *scope) bindItem(node *syntax.Node) *expression.Node {
	if !isSetReturning(node) {
		return s.bindExpression(node)
	}
	return s.bindOnKeys(node, s.bindSetReturningCall)
}

func (s *scope) bindSetReturningCall(node *syntax.Node) *expression.Node {
	defer func() { s.Err = node.Location.WrapError(s.Err) }()
	array := s.bindValue(node.Operands[0])
	if !array.Type.IsArray() {
		return s.Fail(newInvalidError("the argument of %s must be an array, not %s", node.Name, array.Type))
	}
	expansion := &expression.Node{Type: array.Type.GetElementType(), Function: node.Name, Operands: []*expression.Node{array}}
	if node.Name != "unnest" {
		expansion.Type = value.Integer
		const role = "the dimension of generate_subscripts"
		if dimension := s.evaluateConstant(s.Cast(s.bindConstant(node.Operands[1], role), value.Integer), role); dimension.Valid && dimension.Key.Int() != 1 {
			s.Fail(newUnsupportedError("%s is not supported: an array has one dimension", node))
		}
	}
	return expansion
}

// addExpansion gives each row of r a row for each element of the set-returning calls among items, in lockstep.
// rewrite must apply its argument to every expression that is yet to be evaluated on the rows of r. role distinguishes the intermediate results of one query; see intermediateID.
func (b *binder) addExpansion(r *relation, role string, items []*expression.Node, rewrite func(plan.Mapper)) {
	expansions := slices.DeleteFunc(slices.Clone(items), func(item *expression.Node) bool { return !isExpansion(item) })
	if len(expansions) == 0 || b.Err != nil {
		return
	}
	// A row has the arrays, and then the cells that other expressions read.
	columns := mapSlice(expansions, func(expansion *expression.Node) namedColumn { return namedColumn{node: expansion.Operands[0]} })
	terms := slices.Clone(expansions)
	rewrite(func(node *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			if part.Input > 0 && !isSlot(part) && !slices.ContainsFunc(terms, part.Equal) {
				terms, columns = append(terms, part), append(columns, namedColumn{name: findColumnName(r.columns, part), node: part})
			}
			if index := slices.IndexFunc(terms, part.Equal); index >= 0 {
				return expression.NewInput(part.Type, index+1)
			}
			return nil
		})
	})
	r.columns = columns
	b.checkArrayInputs(*r, expansions)
	arrays := b.computeIntermediate(intermediateID{query: b.currentQuery, role: role, expressionCount: len(expansions)}, r)
	for index, expansion := range expansions {
		b.recordReads(arrays, index+1)
		if arrays.origins[index] != unrelatedToTime && !hasIndependentLength(expansion.Operands[0]) {
			b.failExpired() // The length of the array selects rows, as a condition does.
		}
	}
	*r = *arrays
	r.rows = nil
	subscriptFlags := mapSlice(expansions, returnsSubscripts)
	for index := 0; index < len(arrays.rows) && b.Err == nil; index++ {
		row := arrays.rows[index]
		for _, elements := range postprocess.ZipArrays(row[:len(expansions)], subscriptFlags) {
			r.rows = append(r.rows, slices.Concat(elements, row[len(expansions):]))
		}
		b.Fail(postprocess.CheckSize(len(r.rows), r.width))
	}
}

func returnsSubscripts(expansion *expression.Node) bool {
	return expansion.IsCall("generate_subscripts")
}

// hasSetReturningCall reports whether one of nodes is set-returning, or contains a call of regexp_matches.
func (s *selection) hasSetReturningCall(nodes []*expression.Node) bool {
	return slices.ContainsFunc(nodes, func(node *expression.Node) bool {
		return isExpansion(node) || s.matches != nil && slices.ContainsFunc(s.matches.calls, func(call *expression.Node) bool { return node.Contains(call.Equal) })
	})
}

// expandOutputs evaluates the set-returning calls that are no keys of GROUP BY.
func (s *selection) expandOutputs() {
	outputs := mapSlice(s.outputs, func(output namedColumn) *expression.Node { return output.node })
	items := slices.Concat(outputs, s.listSortItems())
	s.addMatchFilter(items, func(*expression.Node) bool { return true })
	s.addExpansion(s.source, "expanded outputs", items, s.rewrite)
}

func (s *selection) listSortItems() []*expression.Node {
	return append(plan.Step{Sort: s.order}.ListExpressions(), s.distinctOn...)
}

// hasIndependentLength reports whether the length of array depends only on the lengths of its inputs, and on which of them are NULL.
func hasIndependentLength(array *expression.Node) bool {
	if array.IsCall(expression.Slice) {
		return hasIndependentLength(array.Operands[0]) && array.Operands[1].IsConstant() && array.Operands[2].IsConstant()
	}
	if array.IsCall(expression.Case, expression.Coalesce, expression.IsNull, expression.Not) {
		return !slices.ContainsFunc(array.Operands, func(operand *expression.Node) bool { return !hasIndependentLength(operand) })
	}
	return array.IsCall("", expression.Array)
}

// checkArrayInputs refuses an array that reads a cell which an earlier step has computed from a time of a partly expired table.
func (b *binder) checkArrayInputs(r relation, expansions []*expression.Node) {
	r.columns = nil
	for _, expansion := range expansions {
		if !expansion.Operands[0].IsCall(expression.Array) {
			for _, input := range expansion.ListInputs() {
				r.columns = append(r.columns, namedColumn{node: input})
			}
		}
	}
	if !b.hasExpiredRecords() || r.columns == nil || b.isDryRun {
		return
	}
	probe := *b
	probe.isDryRun = true
	if _, origins := probe.materialize(&r, 0); slices.Contains(origins, computedFromTime) {
		b.failExpired()
	}
}
