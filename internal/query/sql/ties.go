package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// findRankLimit returns the bound that the filters after a leading window function put on its cell, which follows the first width cells, or 0.
func findRankLimit(steps []plan.Step, function string, width int) int {
	if window := steps[0].Window; window != nil && window.Function == function {
		for _, step := range steps[1:][:countLeadingFilters(steps[1:])] {
			if subject, bound := findIntegerBound(step.Filter, true); subject != nil && subject.Input == width+1 && bound.IsInt64() && bound.Int64() <= plan.MaxResultRows &&
				choice.Allow(choice.RankLimit) {
				return max(1, int(bound.Int64()))
			}
		}
	}
	return 0
}

// restrictToTiedRecords serves FETCH FIRST n ROWS WITH TIES on any number of records. A subquery finds the
// sort keys of the n-th record, and the filter then omits the records that follow those, which changes no rank.
// It reports whether it has restricted the filter.
func (p *planner) restrictToTiedRecords(steps []plan.Step) bool {
	limit := findRankLimit(steps, "rank", newTableRelation(p.Table).width)
	if limit == 0 || len(steps[0].Window.Partition) > 0 {
		return false
	}
	records := &plan.Records{Limit: limit, Order: p.planColumnOrder(steps[0].Window.Order)}
	if records.Order == nil {
		return false
	}
	var sortStep plan.Step
	for _, key := range records.Order {
		if !slices.Contains(records.Columns, key.Column) {
			records.Columns = append(records.Columns, key.Column)
			input := expression.NewInput(key.Column.Type, len(records.Columns))
			sortStep.Sort = append(sortStep.Sort, plan.SortKey{Expression: input, Descending: key.Descending, NullsFirst: key.NullsFirst})
		}
	}
	subquery := *p.query
	subquery.Records, subquery.Steps = records, []plan.Step{sortStep, {Limit: &plan.Limit{Offset: limit - 1, Count: 1}}, {Project: sortStep.ListExpressions()}}
	rows := p.runSubquery(&subquery)
	if len(rows) == 0 {
		return false
	}
	cells := mapSlice(records.Order, func(key plan.ColumnOrder) value.Value { return rows[0][slices.Index(records.Columns, key.Column)] })
	p.query.Filter = appendConjunct(p.query.Filter, matchRecordsUpTo(records.Order, cells))
	return true
}

// appendConjunct keeps restriction a conjunct of its own, so that those of filter still guard a sort key that can fail.
func appendConjunct(filter *plan.Predicate, restriction plan.Predicate) *plan.Predicate {
	return &plan.Predicate{Operator: plan.And, Children: append(plan.ListConjuncts(filter), restriction)}
}

// matchRecordsUpTo returns the records that the first len(cells) keys of order do not sort after cells.
func matchRecordsUpTo(order []plan.ColumnOrder, cells []value.Value) plan.Predicate {
	restriction := newTruth(true)
	for index, cell := range slices.Backward(cells) {
		precedes, equals := compareColumn(order[index], cell)
		restriction = combine(plan.Or, []plan.Predicate{precedes, combine(plan.And, []plan.Predicate{equals, restriction})})
	}
	return restriction
}

// findUnreadRankBound returns n if steps begin with a rank of all records and the filter rank <= n, and the others satisfy isRecordEnding. Otherwise it returns 0.
func (p *planner) findUnreadRankBound(steps []plan.Step) int {
	if window := steps[0].Window; window == nil || window.Function != "rank" || len(window.Partition) > 0 || steps[1].Filter == nil || !p.isRecordEnding(steps[2:]) {
		return 0
	}
	rank := expression.NewInput(value.Bigint, newTableRelation(p.Table).width+1)
	subject, bound := findIntegerBound(steps[1].Filter, true)
	if subject == nil || !bound.IsInt64() || !steps[1].Filter.Equal(p.Call("<=", rank, expression.NewInteger(value.Bigint, bound.Int64()))) {
		return 0
	}
	return max(0, int(bound.Int64()))
}

// isRecordEnding reports whether steps only sort, limit and project the records, without reading a window function.
func (p *planner) isRecordEnding(steps []plan.Step) bool {
	return !slices.ContainsFunc(steps, func(step plan.Step) bool {
		return step.Sort == nil && step.Limit == nil && step.Project == nil || slices.ContainsFunc(step.ListExpressions(), p.readsWindowResult)
	})
}

// maybeOmitRank follows a restriction of the filter to the records within the bound of a leading rank.
// It plans steps without the rank and its bound if nothing else reads the rank, so that an export can divide the records.
func (p *planner) maybeOmitRank(steps []plan.Step, tieBreakers []int) {
	if p.findUnreadRankBound(steps) == 0 {
		return
	}
	for _, input := range slices.Concat(mapSlice(steps[0].ListExpressions(), (*expression.Node).ListInputs)...) {
		tieBreakers = append(slices.Clip(tieBreakers), input.Input)
	}
	p.planRecords(steps[2:], tieBreakers)
}

// compareColumn returns the records that key sorts before cell, and those that tie with it.
func compareColumn(key plan.ColumnOrder, cell value.Value) (precedes, equals plan.Predicate) {
	isNull := plan.Predicate{Operator: plan.IsNull, Column: key.Column}
	switch {
	case !cell.Valid && key.NullsFirst:
		return newTruth(false), isNull
	case !cell.Valid:
		return newMembership(key.Column, newSetFrom("")), isNull
	}
	point, notPreceding := plan.NewPointInterval(key.Column.Type, cell.Key), newSetFrom(cell.Key)
	if key.Descending {
		notPreceding = keySet{{End: point.End}}
	}
	if precedes = newMembership(key.Column, notPreceding.complement()); key.NullsFirst {
		precedes = combine(plan.Or, []plan.Predicate{precedes, isNull})
	}
	return precedes, newMembership(key.Column, keySet{point})
}
