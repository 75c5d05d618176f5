package sql

import (
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// selection is the expressions of one SELECT that are evaluated after WHERE. They are bound on the rows of
// the source, with a slot for each aggregate and window function, and rewritten as those steps are added.
type selection struct {
	scope
	outputs    []namedColumn
	having     *expression.Node
	order      []plan.SortKey
	distinctOn []*expression.Node
}

const ungroupedProblem = "must appear in the GROUP BY clause or be used in an aggregate function"

// bindQuery returns the relation of query. The type of a literal among its columns is still Unknown.
func (b *binder) bindQuery(query *Select) *relation {
	b.workCount += queryWorkCount
	source := b.bindFrom(query.from)
	b.readsTable = b.readsTable || source.table != nil
	if query.where != nil {
		source.addFilter((&scope{binder: b, source: source, clause: "WHERE"}).bindCondition(query.where))
	}
	s := &selection{scope: scope{binder: b, source: source, grouping: &grouping{hasSets: query.groupingSets != nil}, windowing: &windowing{definitions: query.windows}}}
	if s.clause = "a query with grouping sets"; query.groupingSets == nil {
		s.matches = &matchCalls{}
	}
	s.bindOutputs(query.items)
	keys := mapSlice(query.groupBy, s.bindGroupItem)
	s.addMatchFilter(func(call *expression.Node) bool {
		return slices.ContainsFunc(keys, func(key *expression.Node) bool { return key.Contains(call.Equal) })
	})
	if s.having = expression.NewBoolean(true); query.having != nil {
		s.having = (&scope{binder: b, source: source, clause: "HAVING", grouping: s.grouping}).bindCondition(query.having)
	}
	s.order = bindOrder(query.orderBy, s.bindSortItem)
	s.distinctOn = mapSlice(query.distinctOn, s.bindSortItem)
	if b.Err == nil && query.groupingSets != nil {
		s.addGroupingSets(keys, query.groupingSets)
		source.addFilter(s.having)
	} else if b.Err == nil && (keys != nil || query.having != nil || s.grouping.calls != nil) {
		s.rewrite(b.addGrouping(source, keys, s.grouping.calls, ungroupedProblem))
		source.addFilter(s.having)
	}
	if b.Err != nil {
		return newSingleRow()
	}
	s.rewrite(b.addWindows(source, s.windowing.steps))
	s.addMatchFilter(func(*expression.Node) bool { return true })
	s.addDistinctAndOrder(query.isDistinct)
	s.addLimit(query)
	return source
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

func (s *selection) bindOutputs(items []selectItem) {
	for _, item := range items {
		if item.node.kind != star {
			s.outputs = append(s.outputs, namedColumn{name: item.getColumnName(), node: s.bindExpression(item.node)})
			continue
		}
		countBefore := len(s.outputs)
		for _, column := range s.source.columns {
			if s.checkComplexity(column.node, 0); column.isVisibleAs(item.node.qualifier) {
				s.outputs = append(s.outputs, namedColumn{name: column.name, node: column.node})
			}
		}
		if len(s.outputs) == countBefore {
			s.Fail(item.node.location.wrapError(newInvalidError("%s matches no column", item.node)))
		}
		if len(s.outputs) > maxOutputCount {
			s.Fail(newTooLargeError("the select list has more than %d columns", maxOutputCount))
			return
		}
	}
}

// maxOutputCount is PostgreSQL's limit on a select list. It admits SELECT * on the widest table.
const maxOutputCount = 1664

// findOutput returns the select item that node names by its position or its name, or nil.
func (s *selection) findOutput(node *syntaxNode, clause string) (found *expression.Node) {
	position, _ := strconv.Atoi(node.name)
	switch {
	case s.Err != nil:
	case node.kind == stringLiteral || node.kind == nullLiteral || node.kind == numberLiteral && (position < 1 || position > len(s.outputs)):
		s.Fail(node.location.wrapError(newInvalidError("%s %s is not a position in the select list of %d columns", clause, node, len(s.outputs))))
	case node.kind == numberLiteral:
		found = s.outputs[position-1].node
	case node.isBareName():
		for _, output := range s.outputs {
			if output.name == node.name && found != nil && !found.Equal(output.node) {
				s.Fail(node.location.wrapError(newInvalidError("%s %q is ambiguous", clause, node.name)))
			} else if output.name == node.name {
				found = output.node
			}
		}
	}
	return found
}

// bindGroupItem prefers an input column to an output of the same name.
func (s *selection) bindGroupItem(node *syntaxNode) *expression.Node {
	if !node.isBareName() || s.findColumn(s.source, node) == nil {
		if output := s.findOutput(node, "GROUP BY"); output != nil {
			if output.Contains(isSlot) {
				s.Fail(node.location.wrapError(newInvalidError("an aggregate or window function is not allowed in GROUP BY")))
			}
			return s.resolveUnknown(output)
		}
	}
	return (&scope{binder: s.binder, source: s.source, clause: "GROUP BY", matches: s.matches}).bindValue(node)
}

// bindSortItem prefers an output to an input column of the same name.
func (s *selection) bindSortItem(node *syntaxNode) *expression.Node {
	if output := s.findOutput(node, "ORDER BY"); output != nil {
		return s.resolveUnknown(output)
	}
	return s.bindValue(node)
}

func bindOrder(items []orderItem, bindItem func(*syntaxNode) *expression.Node) []plan.SortKey {
	return mapSlice(items, func(item orderItem) plan.SortKey {
		return plan.SortKey{Expression: bindItem(item.node), Descending: item.descending, NullsFirst: item.nullsFirst}
	})
}

// addDistinctAndOrder also makes the outputs the columns of the source.
func (s *selection) addDistinctAndOrder(isDistinct bool) {
	source := s.source
	if s.distinctOn != nil {
		// The first row of each partition is kept, so that the planner can recognize a top-1 for each group.
		leadingCount := min(len(s.distinctOn), len(s.order))
		if slices.ContainsFunc(s.order[:leadingCount], func(key plan.SortKey) bool { return !slices.ContainsFunc(s.distinctOn, key.Expression.Equal) }) {
			s.Fail(newInvalidError("the expressions of DISTINCT ON must match the first expressions of ORDER BY"))
		}
		rowNumber := source.addWindow(plan.Step{Window: &plan.WindowCall{Function: "row_number", Partition: s.distinctOn, Order: s.order}}, value.Bigint)
		source.addFilter(s.Call("=", rowNumber, expression.NewInteger(value.Bigint, 1)))
	}
	if isDistinct {
		keys := mapSlice(s.outputs, func(output namedColumn) *expression.Node { return s.resolveUnknown(output.node) })
		replace := s.addGrouping(source, keys, nil, "must appear in the select list of SELECT DISTINCT to be used in ORDER BY")
		s.having, s.windowing.steps = expression.NewBoolean(true), nil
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
	limit := plan.Limit{Offset: s.evaluateRowCount(query.offset, "OFFSET", 0), Count: s.evaluateRowCount(query.limit, "LIMIT", plan.Unlimited)}
	if query.keepsTies && limit.Count > 0 {
		r.steps = r.steps[:len(r.steps)-1] // The sort follows the filter.
		rank := r.addWindow(plan.Step{Window: &plan.WindowCall{Function: "rank", Order: s.order}}, value.Bigint)
		r.addFilter(s.Call("<=", rank, expression.NewInteger(value.Bigint, int64(limit.Offset+limit.Count))))
		r.steps, limit.Count = append(r.steps, plan.Step{Sort: s.order}), plan.Unlimited
	}
	if limit.Count == 0 { // Clients send this to learn the columns, and it need not read any record.
		r.steps = slices.Insert(r.steps, 0, plan.Step{Filter: expression.NewBoolean(false)})
	}
	if limit != (plan.Limit{Count: plan.Unlimited}) || query.limit != nil && s.isDryRun {
		r.steps = append(r.steps, plan.Step{Limit: &limit})
	}
}

// evaluateRowCount returns fallback for a count that is absent, NULL or not known.
func (b *binder) evaluateRowCount(node *syntaxNode, clause string, fallback int) int {
	if node == nil {
		return fallback
	}
	switch count := b.evaluateConstant(b.Cast(b.bindConstant(node, clause), value.Bigint), clause); {
	case !count.Valid:
		return fallback
	case count.Key.Int() < 0:
		b.Fail(newInvalidError("%s %s must not be negative", clause, node))
		return fallback
	default:
		return int(min(count.Key.Int(), plan.Unlimited))
	}
}
