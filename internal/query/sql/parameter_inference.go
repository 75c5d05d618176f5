package sql

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// parameterInference is the state of the pass that infers the types of undeclared parameters.
//
// The first use that implies a type fixes it for all others, so the pass has to visit the uses in the order of PostgreSQL's
// parse analysis, which is not the order in which a plan is built. It binds expressions only for their types, and builds no plan.
type parameterInference struct {
	// commonTables has the columns of each WITH query that was analyzed.
	commonTables map[*Select][]namedColumn
	// expressions has each result of bindExpression that has a type, so that analyzeExpressions does not double the work at each level.
	expressions map[*syntax.Node]*expression.Node
	// comparedRows is Select.comparedRows of the statement.
	comparedRows map[*syntax.Node][]*syntax.Node
	// parameterUses is in the order of the text. It is nil unless the pass applies maybeSkipExpression.
	parameterUses []syntax.ParameterUse
}

// inferParameterTypes replaces each Unknown in b.inferredTypes for which query implies a type. b cannot bind a plan afterwards.
func (b *binder) inferParameterTypes(query *Select) error {
	declaredTypes := slices.Clone(b.inferredTypes)
	err := b.analyzeStatement(query, nil)
	if errcode.Get(err) != errcode.Unsupported {
		return err
	}
	// The pass that builds the plan still reports the unsupported expressions that would run.
	copy(b.inferredTypes, declaredTypes)
	if newPlaceholderBinder(b.ctx, b.Environment, b.inferredTypes).analyzeStatement(query, syntax.ListParameterUses(query.Items[0].Node.Location.Source)) == nil {
		return nil
	}
	return cmp.Or(b.ctx.Err(), err)
}

// analyzeStatement is one pass of inferParameterTypes.
func (b *binder) analyzeStatement(query *Select, parameterUses []syntax.ParameterUse) error {
	defer b.ReleaseConstants()
	b.inference = &parameterInference{
		commonTables: map[*Select][]namedColumn{}, expressions: map[*syntax.Node]*expression.Node{}, comparedRows: query.ComparedRows,
		parameterUses: parameterUses,
	}
	b.resolveUnknownColumns(b.analyzeQuery(query))
	return b.Err
}

// analyzeQuery replaces bindQuery during the inference. It has the order of PostgreSQL's transformSelectStmt.
func (b *binder) analyzeQuery(query *Select) *relation {
	for _, table := range query.CommonTables {
		if table.HasParameter {
			b.bindCommonTable(table.Query, nil)
		}
	}
	source := b.bindFrom(query.From, whereClause{})
	s := &selection{scope: scope{binder: b, source: source, windowing: &windowing{definitions: query.Windows}, matches: &matchCalls{}}}
	s.grouping = &grouping{hasKeys: query.GroupBy != nil, hasSets: query.GroupingSets != nil, source: source}
	s.bindOutputs(query.Items)
	if b.maybeSkipExpression(query.Where, value.Boolean); query.Where != nil {
		(&scope{binder: b, source: source, clause: "WHERE"}).bindCondition(query.Where)
	}
	b.maybeSkipExpression(query.Having, value.Boolean)
	s.bindHaving(query.Having)
	analyzeSortItem := func(node *syntax.Node) *expression.Node { return s.bindSortItem(b.maybeSkipKey(node)) }
	bindOrder(query.OrderBy, analyzeSortItem)
	mapSlice(query.GroupBy, func(node *syntax.Node) *expression.Node { return s.bindGroupItem(b.maybeSkipKey(node)) })
	mapSlice(query.DistinctOn, analyzeSortItem)
	result := newAnalyzedRelation(s.outputs)
	if query.IsDistinct {
		b.resolveUnknownColumns(result)
	}
	b.evaluateRowCount(query.Offset, "OFFSET", 0)
	b.evaluateRowCount(query.Limit, "LIMIT", 0)
	for _, clause := range slices.Concat(query.WindowClauses, s.windowing.deferredClauses) {
		inner, resolved := s.newWindowScope(), s.windowing.resolveClause(b, clause, 0)
		bindOrder(resolved.Order, inner.bindValue) // It precedes PARTITION BY.
		inner.bindWindow(resolved)
	}
	return result
}

// analyzeCommonTable analyzes a WITH query once, and returns its columns for each use.
func (b *binder) analyzeCommonTable(query *Select) *relation {
	if _, found := b.inference.commonTables[query]; !found {
		result := b.analyzeQuery(omitUnreferencedItems(query))
		b.resolveUnknownColumns(result)
		b.inference.commonTables[query] = result.columns
	}
	return newAnalyzedRelation(b.inference.commonTables[query])
}

// omitUnreferencedItems returns a WITH query with NULL for each select item that can imply no type, because
// the item has no parameter and query has no reference. Such an item may use an unsupported feature.
func omitUnreferencedItems(query *Select) *Select {
	if query.ReferenceCount > 0 {
		return query
	}
	reduced := *query
	reduced.Items = mapSlice(query.Items, func(item syntax.SelectItem) syntax.SelectItem {
		if item.HasParameter || item.Node.Kind == syntax.Star {
			return item
		}
		return syntax.SelectItem{Node: &syntax.Node{Kind: syntax.NullLiteral, Location: item.Node.Location}, Alias: item.GetColumnName()}
	})
	return &reduced
}

// newAnalyzedRelation returns a relation without rows. It keeps the outputs that read no row, such as a parameter that a UNION will convert.
func newAnalyzedRelation(outputs []namedColumn) *relation {
	result := newRowRelation((&relation{columns: outputs}).listColumns(), nil)
	for index, output := range outputs {
		if len(output.node.ListInputs()) == 0 {
			result.columns[index].node = output.node
		}
	}
	return result
}

// analyzeExpressions binds nodes ahead of their use during the inference, and otherwise does nothing. It converts none of them.
func (s *scope) analyzeExpressions(nodes ...*syntax.Node) {
	if s.inference != nil {
		mapSlice(nodes, s.bindExpression)
	}
}

// analyzeAggregateArguments analyzes the parts of an aggregate function call that precede FILTER.
func (s *scope) analyzeAggregateArguments(node *syntax.Node) {
	for _, operand := range node.Operands {
		if operand.IsCall(syntax.RowConstructor) {
			s.analyzeExpressions(operand.Operands...)
		} else if operand.Kind != syntax.Star {
			s.analyzeExpressions(operand)
		}
	}
	if order := node.Modifiers.WithinGroup; order != nil {
		s.analyzeExpressions(order.Node)
	}
}

// analyzeValueList infers the types in an IN list: first those of the elements that findListType selects, and then that of each comparison.
func (s *scope) analyzeValueList(node *syntax.Node) {
	s.analyzeExpressions(node.Operands...)
	subject, elements, operands := node.Operands[0], node.Operands[1:], mapSlice(node.Operands, s.bindExpression)
	if common, indexes := s.findListType(node, operands); indexes != nil {
		for _, index := range append(indexes, 0) {
			s.Cast(operands[index], common)
		}
	}
	for _, element := range elements {
		if left, right := s.bindExpression(subject), s.bindExpression(element); isUntypedParameter(left) || isUntypedParameter(right) {
			s.Call("=", left, right)
		}
	}
}

func isUntypedParameter(node *expression.Node) bool {
	return node.Type == expression.Unknown && node.HasPlaceholder()
}

// analyzeByKind replaces bindByKind during the inference.
func (s *scope) analyzeByKind(node *syntax.Node) *expression.Node {
	s.maybeSkipExpression(node, findSyntacticType(node))
	if bound, found := s.inference.expressions[node]; found {
		return bound
	}
	for _, row := range s.inference.comparedRows[node] {
		s.analyzeExpressions(row.Operands...)
	}
	if node.IsSubqueryComparison && !node.Operands[0].IsCall(syntax.RowConstructor) {
		s.analyzeExpressions(node.Operands[1])
	}
	if node.Kind == syntax.ValueList {
		s.analyzeValueList(node)
	}
	if s.inference.parameterUses != nil && node.IsCall(expression.And, expression.Or, expression.Not) {
		for _, operand := range node.Operands {
			s.maybeSkipExpression(operand, value.Boolean)
			s.bindExpression(operand)
		}
	}
	bound := s.bindByKind(node)
	if bound.Type != expression.Unknown {
		s.inference.expressions[node] = bound
	}
	return bound
}
