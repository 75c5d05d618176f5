package sql

import (
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// selection is the expressions of one SELECT that are evaluated after WHERE. They are bound on the rows of
// the source, with a slot for each aggregate and window function, and rewritten as those steps are added.
type selection struct {
	scope
	outputs []namedColumn
	// outputItems has the select item of each of outputs.
	outputItems []*syntax.Node
	having      *expression.Node
	order       []plan.SortKey
	distinctOn  []*expression.Node
}

const (
	ungroupedProblem  = "must appear in the GROUP BY clause or be used in an aggregate function"
	unselectedProblem = "must appear in the select list of SELECT DISTINCT to be used in ORDER BY"
)

// bindQuery returns the relation of query. The type of a literal among its columns is still Unknown.
func (b *binder) bindQuery(query *Select) *relation { return b.bindEnclosedQuery(query, nil) }

// bindEnclosedQuery is bindQuery for an item of FROM. bindConditions may be nil.
func (b *binder) bindEnclosedQuery(query *Select, bindConditions conditionBinder) *relation {
	if b.workCount += queryWorkCount; b.inference != nil {
		return b.analyzeQuery(query)
	}
	where := newWhereClause(query.Where)
	where.enclosing = newEnclosingWhere(query, bindConditions)
	source := b.bindFrom(query.From, where)
	b.currentQuery, b.readsTable = query, b.readsTable || source.table != nil
	if query.Where != nil {
		b.addFilter(source, (&scope{binder: b, source: source, clause: "WHERE"}).bindRemaining(where, query.Where))
	}
	s := &selection{scope: scope{binder: b, source: source, windowing: &windowing{definitions: query.Windows}}}
	s.grouping = &grouping{hasKeys: query.GroupBy != nil, hasSets: query.GroupingSets != nil, source: source}
	var keys []*expression.Node
	var setKeys []*setKey
	if s.grouping.hasSets {
		setKeys = s.bindClausesWithSets(query)
	} else {
		s.matches = &matchCalls{}
		keys = s.bindClauses(query)
	}
	// PostgreSQL evaluates set-returning calls after a sort and its DISTINCT ON, unless one of them is a key.
	expandsLast := s.distinctOn != nil && s.order != nil && !s.hasSetReturningCall(append(s.listSortItems(), keys...))
	if b.Err == nil && s.grouping.hasSets {
		s.addGroupingSets(setKeys, query.GroupingSets)
		s.addFilter(source, s.having)
	} else if b.Err == nil {
		s.addGroups(query, keys)
	}
	if b.Err != nil {
		return newSingleRow()
	}
	windows := s.windowing.steps
	s.having, s.windowing.steps = expression.NewBoolean(true), nil
	if s.rewrite(b.addWindows(source, windows)); !expandsLast && !s.maybeExpandExportedRecords(query) {
		s.expandOutputs()
	}
	if s.addDistinctOn(); expandsLast {
		s.expandOutputs()
	}
	s.maybeOrderExport(query)
	s.addDistinctAndOrder(query.IsDistinct)
	s.addLimit(query)
	return source
}

// bindClauses binds the expressions of the selection, and returns the keys of GROUP BY.
func (s *selection) bindClauses(query *Select) []*expression.Node {
	s.bindOutputs(query.Items)
	keys := mapSlice(query.GroupBy, s.bindGroupItem)
	s.bindHavingAndOrder(query)
	s.checkGroupingCalls(query)
	if s.grouping.calls != nil && query.From.ReadsWorkingTable() {
		s.Fail(newInvalidError("an aggregate function is not allowed on the reference of a recursive query to itself"))
	}
	return keys
}

func (s *selection) bindHavingAndOrder(query *Select) {
	s.bindHaving(query.Having)
	s.order = bindOrder(query.OrderBy, s.bindSortItem)
	s.distinctOn = mapSlice(query.DistinctOn, s.bindSortItem)
}

// bindHaving binds the condition of HAVING, which may be nil.
func (s *selection) bindHaving(condition *syntax.Node) {
	if s.having = expression.NewBoolean(true); condition != nil {
		s.having = (&scope{binder: s.binder, source: s.source, clause: "HAVING", grouping: s.grouping, matcher: s.matcher}).bindCondition(condition)
	}
}

// addGroups adds GROUP BY and HAVING, if the query is grouped. It has no grouping sets.
func (s *selection) addGroups(query *Select, keys []*expression.Node) {
	if keys != nil || query.Having != nil || s.grouping.calls != nil {
		s.replaceGroupingCalls(keys)
		s.addMatchFilter(keys, func(call *expression.Node) bool {
			return slices.ContainsFunc(keys, func(key *expression.Node) bool { return key.Contains(call.Equal) })
		})
		if slices.ContainsFunc(keys, isExpansion) {
			s.addExpandedGrouping(keys, ungroupedProblem)
		} else {
			s.rewrite(s.addGrouping(s.source, keys, s.grouping.calls, ungroupedProblem))
		}
	} else if distinctKeys := s.listDistinctKeys(query); distinctKeys != nil {
		s.addExpandedGrouping(distinctKeys, unselectedProblem)
	}
	s.addFilter(s.source, s.having)
}

// rewrite replaces every expression that is yet to be evaluated.
func (s *selection) rewrite(replace plan.Mapper) {
	for index := range s.outputs {
		s.outputs[index].node = replace(s.outputs[index].node)
	}
	for index, step := range s.windowing.steps {
		s.windowing.steps[index] = step.MapExpressions(replace)
	}
	if s.matches != nil {
		s.matches.calls = replace.MapList(s.matches.calls)
	}
	s.having, s.order, s.distinctOn = replace(s.having), replace.MapOrder(s.order), replace.MapList(s.distinctOn)
}

func (s *selection) bindOutputs(items []syntax.SelectItem) {
	for _, item := range items {
		if item.Node.Kind != syntax.Star {
			bound := s.bindItem(item.Node)
			s.outputs = append(s.outputs, namedColumn{name: item.GetColumnName(), node: bound, modifiers: s.findTypeModifiers(item.Node, bound.Type)})
			s.outputItems = append(s.outputItems, item.Node)
			continue
		}
		countBefore := len(s.outputs)
		for _, column := range s.source.columns {
			if s.checkComplexity(column.node, 0); column.isVisibleAs(item.Node.Qualifier) {
				column.markUsed()
				s.outputs = append(s.outputs, namedColumn{name: column.name, node: s.chargeExpansion(column.node), modifiers: column.modifiers})
				s.outputItems = append(s.outputItems, item.Node)
			}
		}
		if len(s.outputs) == countBefore {
			s.Fail(item.Node.Location.WrapError(newInvalidError("%s matches no column", item.Node)))
		}
		if len(s.outputs) > maxOutputCount {
			s.Fail(newTooLargeError("the select list has more than %d columns", maxOutputCount))
			return
		}
	}
}

// maxOutputCount is PostgreSQL's limit on a select list. It admits SELECT * on the widest table.
const maxOutputCount = 1664

// findOutput returns the index of the select item that node names by its position or its name, or -1.
func (s *selection) findOutput(node *syntax.Node, clause string) int {
	position, _ := strconv.Atoi(node.Name)
	foundIndex := -1
	switch {
	case s.Err != nil || node.Collation != "" && node.Kind != syntax.NumberLiteral:
	case node.Collation != "":
		s.Fail(node.Location.WrapError(newInvalidError("collations are not supported by a position in %s", clause)))
	case node.Kind == syntax.StringLiteral || node.Kind == syntax.NullLiteral || node.Kind == syntax.NumberLiteral && (position < 1 || position > len(s.outputs)):
		s.Fail(node.Location.WrapError(newInvalidError("%s %s %w of %d columns", clause, node, ErrUndefinedPosition, len(s.outputs))))
	case node.Kind == syntax.NumberLiteral:
		foundIndex = position - 1
	case node.IsBareName():
		for index, output := range slices.Backward(s.outputs) {
			if output.name == node.Name && foundIndex >= 0 && !s.outputs[foundIndex].node.Equal(output.node) {
				s.Fail(node.Location.WrapError(newInvalidError("%s %q is ambiguous", clause, node.Name)))
			} else if output.name == node.Name {
				foundIndex = index
			}
		}
		if node.IsKeyword && foundIndex >= 0 && !s.outputItems[foundIndex].IsKeyword {
			s.bindKeyword(node, s.outputs[foundIndex].node)
		}
	}
	return foundIndex
}

// findGroupOutput is findOutput for GROUP BY, which prefers an input column to an output of the same name.
func (s *selection) findGroupOutput(node *syntax.Node) int {
	if node.IsBareName() && s.findColumn(s.source, node) != nil {
		return -1
	}
	return s.findOutput(node, "GROUP BY")
}

func (s *selection) bindGroupItem(node *syntax.Node) *expression.Node {
	index := s.findGroupOutput(node)
	if index < 0 {
		return s.resolveUnknown((&scope{binder: s.binder, source: s.source, clause: "GROUP BY", matches: s.matches, matcher: s.matcher}).bindItem(node))
	}
	if s.outputs[index].node.Contains(isSlot) {
		s.Fail(node.Location.WrapError(newInvalidError("an aggregate or window function is not allowed in GROUP BY")))
	}
	return s.resolveUnknown(s.outputs[index].node)
}

// bindSortItem prefers an output to an input column of the same name.
func (s *selection) bindSortItem(node *syntax.Node) *expression.Node {
	if index := s.findOutput(node, "ORDER BY"); index >= 0 {
		return s.resolveUnknown(s.outputs[index].node)
	}
	if s.matcher != nil && s.matcher.keys != nil { // Of several equal select items, only the first is the sort key.
		if index := slices.IndexFunc(s.outputItems, func(item *syntax.Node) bool { return s.isSameExpression(node, item) }); index >= 0 && !s.outputs[index].node.Contains(isSlot) {
			return s.resolveUnknown(s.outputs[index].node)
		}
	}
	return s.resolveUnknown(s.bindItem(node))
}

func bindOrder(items []syntax.OrderItem, bindItem func(*syntax.Node) *expression.Node) []plan.SortKey {
	return mapSlice(items, func(item syntax.OrderItem) plan.SortKey {
		return plan.SortKey{Expression: bindItem(item.Node), Descending: item.Descending, NullsFirst: item.NullsFirst}
	})
}

// addDistinctOn keeps the first row of each partition, so that the planner can recognize a top-1 for each group.
func (s *selection) addDistinctOn() {
	if s.distinctOn == nil {
		return
	}
	leadingCount := min(len(s.distinctOn), len(s.order))
	if slices.ContainsFunc(s.order[:leadingCount], func(key plan.SortKey) bool { return !slices.ContainsFunc(s.distinctOn, key.Expression.Equal) }) {
		s.Fail(newInvalidError("the expressions of DISTINCT ON must match the first expressions of ORDER BY"))
	}
	rowNumber := s.source.addWindow(plan.Step{Window: &plan.WindowCall{Function: "row_number", Partition: s.distinctOn, Order: s.order}}, value.Bigint)
	s.addFilter(s.source, s.Call("=", rowNumber, expression.NewInteger(value.Bigint, 1)))
}

// maybeOrderExport orders the records of an outermost DISTINCT ON by its keys, so that each page of an export has whole partitions.
// The query leaves that order open. With a LIMIT or an OFFSET, it would select other rows.
func (s *selection) maybeOrderExport(query *Select) {
	if s.IsExport && query.Table != nil && s.order == nil && query.Limit == nil && query.Offset == nil && s.source.isRecords() {
		s.order = mapSlice(s.distinctOn, func(key *expression.Node) plan.SortKey { return plan.SortKey{Expression: key} })
	}
}

// addDistinctAndOrder also makes the outputs the columns of the source.
func (s *selection) addDistinctAndOrder(isDistinct bool) {
	source := s.source
	if isDistinct {
		keys := mapSlice(s.outputs, func(output namedColumn) *expression.Node { return s.resolveUnknown(output.node) })
		replace := s.addGrouping(source, keys, nil, unselectedProblem)
		s.rewrite(replace)
	}
	if source.columns = s.outputs; s.order != nil {
		source.steps = append(source.steps, plan.Step{Sort: s.order})
	}
}

// addDistinct removes the duplicates among the rows of r.
func (b *binder) addDistinct(r *relation) {
	replace := b.addGrouping(r, r.listNodes(), nil, "")
	for index := range r.columns {
		r.columns[index].node = replace(r.columns[index].node)
	}
}

func (s *selection) addLimit(query *Select) {
	r := s.source
	limit := plan.Limit{Offset: s.evaluateRowCount(query.Offset, "OFFSET", 0), Count: s.evaluateRowCount(query.Limit, "LIMIT", plan.Unlimited)}
	if query.KeepsTies && limit.Count > 0 {
		r.steps = r.steps[:len(r.steps)-1] // The sort follows the filter.
		rank := r.addWindow(plan.Step{Window: &plan.WindowCall{Function: "rank", Order: s.order}}, value.Bigint)
		s.addFilter(r, s.Call("<=", rank, expression.NewInteger(value.Bigint, int64(limit.Offset+limit.Count))))
		r.steps, limit.Count = append(r.steps, plan.Step{Sort: s.order}), plan.Unlimited
	}
	if limit.Count == 0 { // Clients send this to learn the columns, and it need not read any record.
		r.steps = slices.Insert(r.steps, 0, plan.Step{Filter: expression.NewBoolean(false)})
	}
	if limit != (plan.Limit{Count: plan.Unlimited}) || query.Limit != nil && s.isDryRun || query.Offset != nil && s.inferredTypes != nil {
		r.steps = append(r.steps, plan.Step{Limit: &limit})
	}
}

// evaluateRowCount returns fallback for a count that is absent, NULL or not known.
func (b *binder) evaluateRowCount(node *syntax.Node, clause string, fallback int) int {
	if node == nil {
		return fallback
	}
	switch count := b.evaluateRowBound(b.Cast(b.bindConstant(node, clause), value.Bigint), clause); {
	case !count.Valid:
		return fallback
	case count.Key.Int() < 0:
		b.Fail(newInvalidError("%s %s must not be negative", clause, node))
		return fallback
	default:
		return int(min(count.Key.Int(), plan.Unlimited))
	}
}
