package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindCorrelatedExists binds an EXISTS whose WHERE clause reads the current row as a probe of a lookup.
func (s *scope) bindCorrelatedExists(node *syntax.Node, reference *syntax.Node) *expression.Node {
	query := node.Query
	if node.Name != "exists" || !hasRowForEachMatch(query) {
		return s.Fail(newUnsupportedError("a subquery that refers to the outer column %s is not supported, except in the WHERE clause of an EXISTS "+
			"without aggregates, GROUP BY and OFFSET: use a JOIN", reference))
	}
	source := s.newInnerBinder(func(reference *syntax.Node) *expression.Node {
		if s.findVisibleColumn(reference) == nil {
			return nil
		}
		return s.Fail(newUnsupportedError("the FROM clause of a subquery that refers to the outer column %s is not supported", reference))
	}).bindFrom(query.From, whereClause{})
	inner := s.newInnerBinder(s.findVisibleColumn)
	m, slots := inner.newMatcher(source), &relation{columns: slices.Clone(source.columns)}
	// If both queries read a table, each conjunct is part of a plan. Otherwise the coordinator may evaluate it, and accepts more forms of a nested EXISTS.
	slots.mayJoinRecords = (s.source.table != nil || s.source.mayJoinRecords) && (source.table != nil || s.avoidError(errcode.Unsupported))
	for index := range slots.columns {
		slots.columns[index].node = m.newColumnSlot(index)
	}
	condition := expression.NewBoolean(true)
	if query.Where != nil {
		condition = (&scope{binder: inner, source: slots, clause: "WHERE"}).bindCondition(query.Where)
	}
	if s.readsTable = true; s.Err != nil {
		return expression.NewNull(value.Boolean)
	}
	m.divideCondition(condition)
	m.keepDistinctKeys(condition)
	tests := mapSlice(m.guards, func(guard *expression.Node) *expression.Node {
		return s.Call(expression.Coalesce, guard, expression.NewBoolean(false))
	})
	return s.Call(expression.And, append(tests, m.testAnyRow(m.findSlot()))...)
}

// hasRowForEachMatch reports whether query has a row exactly if a row of its FROM clause satisfies its WHERE clause.
func hasRowForEachMatch(query *Select) bool {
	changesRowCount := func(node *syntax.Node) bool {
		return node.Kind == syntax.Subquery || isSetReturning(node) ||
			node.Kind == syntax.Call && (isAggregateFunction(node.Name) || node.Modifiers.WithinGroup != nil || node.Modifiers.Window != nil || node.Name == "regexp_matches")
	}
	for _, clause := range query.WindowClauses { // An aggregate groups the query even in a window that is not used.
		keys := append(mapSlice(clause.Order, func(item syntax.OrderItem) *syntax.Node { return item.Node }), clause.Partition...)
		if slices.ContainsFunc(keys, func(key *syntax.Node) bool { return containsWrittenNode(key, changesRowCount) }) {
			return false
		}
	}
	return query.GroupBy == nil && query.GroupingSets == nil && query.Having == nil && query.Offset == nil && query.OrderBy == nil && query.DistinctOn == nil &&
		(query.Limit == nil || query.Limit.Kind == syntax.NumberLiteral && query.Limit.Name == "1") &&
		!slices.ContainsFunc(query.Items, func(item syntax.SelectItem) bool { return containsWrittenNode(item.Node, changesRowCount) })
}

// keepDistinctKeys replaces the columns of m.source that the keys and the residuals do not read by NULL. It removes duplicates if
// those could be many, so that EXISTS can read a table of any size.
func (m *matcher) keepDistinctKeys(condition *expression.Node) {
	isRead := make([]bool, len(m.source.columns))
	for _, conjunct := range listConjuncts(condition) {
		if !m.isSourceFilter(conjunct) {
			m.replaceSlots(conjunct, func(index int) *expression.Node {
				isRead[index] = true
				return conjunct
			})
		}
	}
	for index, column := range m.source.columns {
		if !isRead[index] {
			m.source.columns[index].node = expression.NewNull(column.node.Type)
		}
	}
	if m.source.isRecords() && (m.estimateRowCount(m.source, newSingleRow()) > plan.MaxResultRows || choice.Force(choice.DistinctKeys)) {
		m.removeIdenticalRows(m.source)
	}
}

// removeIdenticalRows is addDistinct, but keeps apart equal values that an expression can distinguish, such as 2 and 2.0, or 1 day and 24 hours.
func (b *binder) removeIdenticalRows(r *relation) {
	columnCount := len(r.columns)
	for _, node := range r.listNodes() {
		if !hasOneKeyPerValue(node) {
			r.columns = append(slices.Clip(r.columns), namedColumn{node: b.Cast(node, value.Text)})
		}
	}
	b.addDistinct(r)
	r.columns = r.columns[:columnCount]
}

// maybeRemoveDuplicates is for a result that is only used as a set. Groups have no limit on their number, whereas records do.
func (b *binder) maybeRemoveDuplicates(r *relation) {
	if r.isRecords() && !slices.ContainsFunc(r.steps, func(step plan.Step) bool { return step.Window != nil }) && choice.Allow(choice.RemoveSetDuplicates) {
		b.addDistinct(r)
	}
}

// maybeUseLookup returns condition, the result of IN (SELECT ...), as a probe of a lookup if its set is too large to travel in each request.
func (b *binder) maybeUseLookup(condition *expression.Node) *expression.Node {
	if !condition.IsCall(expression.In) || !condition.Operands[1].IsConstant() {
		return condition
	}
	subject, elements := condition.Operands[0], condition.Operands[1].Constant.Key.ListElements()
	if len(elements) == 0 || len(elements) <= maxKeySetIntervals && !choice.Force(choice.SetLookup) {
		return condition
	}
	builder := &lookupBuilder{
		binder: b, keys: &lookupKeys{Equal: []*expression.Node{expression.NewInput(subject.Type, 1)}},
		rows: slices.Collect(slices.Chunk(elements, 1)), allowance: memory.NewAllowance(b.ctx),
	}
	isFound := b.newNotNullTest(expression.NewLookup(expression.FindKey, value.Bigint, builder.buildLookup(0).keys, subject))
	isUnknown := b.Call(expression.Or, b.Call(expression.IsNull, subject), expression.NewBoolean(slices.Contains(elements, value.Value{})))
	return b.Call(expression.Case, isFound, expression.NewBoolean(true), isUnknown, expression.NewNull(value.Boolean), expression.NewBoolean(false))
}
