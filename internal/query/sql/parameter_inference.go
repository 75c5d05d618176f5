package sql

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// parameterInference is the state of the pass that infers the types of undeclared parameters.
//
// The first use that implies a type fixes it for all others, so the pass has to visit the uses in the order of PostgreSQL's
// parse analysis, which is not the order in which a plan is built. It binds expressions only for their types, and builds no plan.
type parameterInference struct {
	// commonTables has the columns of each WITH query that was analyzed.
	commonTables map[*Select][]namedColumn
	// expressions has each result of bindExpression that has a type, so that analyzeExpressions does not double the work at each level.
	expressions map[*syntaxNode]*expression.Node
	// comparedRows is Select.comparedRows of the statement.
	comparedRows map[*syntaxNode][]*syntaxNode
	// parameterUses is in the order of the text. It is nil unless the pass applies maybeSkipExpression.
	parameterUses []parameterUse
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
	if newPlaceholderBinder(b.ctx, b.Environment, b.inferredTypes).analyzeStatement(query, listParameterUses(query.items[0].node.location.source)) == nil {
		return nil
	}
	return cmp.Or(b.ctx.Err(), err)
}

// analyzeStatement is one pass of inferParameterTypes.
func (b *binder) analyzeStatement(query *Select, parameterUses []parameterUse) error {
	defer b.ReleaseConstants()
	b.inference = &parameterInference{
		commonTables: map[*Select][]namedColumn{}, expressions: map[*syntaxNode]*expression.Node{}, comparedRows: query.comparedRows,
		parameterUses: parameterUses,
	}
	b.resolveUnknownColumns(b.analyzeQuery(query))
	return b.Err
}

// analyzeQuery replaces bindQuery during the inference. It has the order of PostgreSQL's transformSelectStmt.
func (b *binder) analyzeQuery(query *Select) *relation {
	for _, table := range query.commonTables {
		if table.hasParameter {
			b.bindCommonTable(table.query)
		}
	}
	source := b.bindFrom(query.from)
	s := &selection{scope: scope{binder: b, source: source, windowing: &windowing{definitions: query.windows}, matches: &matchCalls{}}}
	s.grouping = &grouping{hasKeys: query.groupBy != nil, hasSets: query.groupingSets != nil, source: source}
	s.bindOutputs(query.items)
	if b.maybeSkipExpression(query.where, value.Boolean); query.where != nil {
		(&scope{binder: b, source: source, clause: "WHERE"}).bindCondition(query.where)
	}
	b.maybeSkipExpression(query.having, value.Boolean)
	s.bindHaving(query.having)
	analyzeSortItem := func(node *syntaxNode) *expression.Node { return s.bindSortItem(b.maybeSkipKey(node)) }
	bindOrder(query.orderBy, analyzeSortItem)
	mapSlice(query.groupBy, func(node *syntaxNode) *expression.Node { return s.bindGroupItem(b.maybeSkipKey(node)) })
	mapSlice(query.distinctOn, analyzeSortItem)
	result := newAnalyzedRelation(s.outputs)
	if query.isDistinct {
		b.resolveUnknownColumns(result)
	}
	b.evaluateRowCount(query.offset, "OFFSET", 0)
	b.evaluateRowCount(query.limit, "LIMIT", 0)
	for _, clause := range slices.Concat(query.windowClauses, s.windowing.deferredClauses) {
		inner, resolved := s.newWindowScope(), s.windowing.resolveClause(b, clause, 0)
		bindOrder(resolved.order, inner.bindValue) // It precedes PARTITION BY.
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
	if query.referenceCount > 0 {
		return query
	}
	reduced := *query
	reduced.items = mapSlice(query.items, func(item selectItem) selectItem {
		if item.hasParameter || item.node.kind == star {
			return item
		}
		return selectItem{node: &syntaxNode{kind: nullLiteral, location: item.node.location}, alias: item.getColumnName()}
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
func (s *scope) analyzeExpressions(nodes ...*syntaxNode) {
	if s.inference != nil {
		mapSlice(nodes, s.bindExpression)
	}
}

// analyzeAggregateArguments analyzes the parts of an aggregate function call that precede FILTER.
func (s *scope) analyzeAggregateArguments(node *syntaxNode) {
	for _, operand := range node.operands {
		if operand.isCall(rowConstructor) {
			s.analyzeExpressions(operand.operands...)
		} else if operand.kind != star {
			s.analyzeExpressions(operand)
		}
	}
	if order := node.modifiers.withinGroup; order != nil {
		s.analyzeExpressions(order.node)
	}
}

// analyzeValueList infers the types in an IN list: first those of the elements that findListType selects, and then that of each comparison.
func (s *scope) analyzeValueList(node *syntaxNode) {
	s.analyzeExpressions(node.operands...)
	subject, elements, operands := node.operands[0], node.operands[1:], mapSlice(node.operands, s.bindExpression)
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
func (s *scope) analyzeByKind(node *syntaxNode) *expression.Node {
	s.maybeSkipExpression(node, findSyntacticType(node))
	if bound, found := s.inference.expressions[node]; found {
		return bound
	}
	for _, row := range s.inference.comparedRows[node] {
		s.analyzeExpressions(row.operands...)
	}
	if node.isSubqueryComparison && !node.operands[0].isCall(rowConstructor) {
		s.analyzeExpressions(node.operands[1])
	}
	if node.kind == valueList {
		s.analyzeValueList(node)
	}
	if s.inference.parameterUses != nil && node.isCall(expression.And, expression.Or, expression.Not) {
		for _, operand := range node.operands {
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
