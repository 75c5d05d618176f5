package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// subqueriesPerKey is the number of subqueries that findRecordKeys needs for one sort key.
const subqueriesPerKey = 3

// maybeReplaceLargeLimit turns a leading WITH TIES or nested LIMIT above plan.GetMaxPageRows into a filter, so that an export can divide its records.
// It keeps a LIMIT that starts or ends between identical records, which no filter separates.
func (p *planner) maybeReplaceLargeLimit(steps []plan.Step, tieBreakers []int) {
	if bound := p.findUnreadRankBound(steps); bound > plan.GetMaxPageRows() {
		order := p.planColumnOrder(steps[0].Window.Order)
		if cells, isLast := p.findRecordKeys(order, bound); isLast || len(cells) == len(order) {
			p.query.Filter = appendConjunct(p.query.Filter, matchRecordsUpTo(order, cells))
			p.maybeOmitRank(steps, tieBreakers)
		}
		return
	}
	index := slices.IndexFunc(steps, func(step plan.Step) bool { return step.Sort == nil })
	limit := steps[index].Limit
	if limit == nil || limit.Count <= plan.GetMaxPageRows() || steps[index+1].Project != nil || !p.isRecordEnding(steps) {
		return
	}
	order := removeRepeatedColumns(p.listRecordOrder(steps[0].Sort), nil)
	if limit.Offset > 0 && !p.exceedsResultLimit() { // One query suffices, as it may for an OFFSET without a LIMIT.
		return
	}
	cells, isLast := p.findRecordKeys(order, limit.Offset+limit.Count)
	filter := appendConjunct(p.query.Filter, matchRecordsUpTo(order, cells))
	if isLast && limit.Offset > 0 {
		cells, isLast = p.findRecordKeys(order, limit.Offset)
		filter = appendConjunct(filter, matchRecordsAfter(order, cells))
	}
	if isLast {
		p.query.Filter = filter
		p.planRecords(mergeSorts(slices.Concat(steps[:index], steps[index+1:])), tieBreakers)
	}
}

// exceedsResultLimit reports whether more than plan.GetMaxPageRows records match the filter. It is false if MaxSubqueries prevents counting them.
func (p *planner) exceedsResultLimit() bool {
	if len(p.subqueries) >= MaxSubqueries {
		return false
	}
	counts := p.aggregateRecords(p.query.Filter, plan.Aggregate{Function: plan.Count})
	return counts != nil && int(counts[0].Key.Int()) > plan.GetMaxPageRows()
}

// matchRecordsAfter is the complement of matchRecordsUpTo.
func matchRecordsAfter(order []plan.ColumnOrder, cells []value.Value) plan.Predicate {
	restriction := newTruth(false)
	for index, cell := range slices.Backward(cells) {
		key := order[index]
		follows, equals := compareColumn(plan.ColumnOrder{Column: key.Column, Descending: !key.Descending, NullsFirst: !key.NullsFirst}, cell)
		restriction = combine(plan.Or, []plan.Predicate{follows, combine(plan.And, []plan.Predicate{equals, restriction})})
	}
	return restriction
}

// findRecordKeys returns the values of the leading keys of order in the record at position, which counts from 1. isLast states that no later
// record has those values, which also holds for no values if no record follows. Otherwise it returns all keys that MaxSubqueries permits.
func (p *planner) findRecordKeys(order []plan.ColumnOrder, position int) (cells []value.Value, isLast bool) {
	filter := p.query.Filter
	for len(p.subqueries)+subqueriesPerKey <= MaxSubqueries {
		var key plan.ColumnOrder
		if len(cells) < len(order) {
			key = order[len(cells)]
		}
		counts := p.aggregateRecords(filter, plan.Aggregate{Function: plan.Count}, plan.Aggregate{Function: plan.Count, Column: key.Column})
		if counts == nil {
			break
		}
		recordCount, valueCount := int(counts[0].Key.Int()), int(counts[1].Key.Int())
		if recordCount <= position || len(cells) == len(order) {
			return cells, recordCount <= position
		}
		valueRank, row := position, []value.Value{{}}
		if key.NullsFirst {
			valueRank -= recordCount - valueCount
		}
		if key.Descending {
			valueRank = valueCount + 1 - valueRank
		}
		if valueRank >= 1 && valueRank <= valueCount {
			fraction := plan.Fraction{Numerator: uint64(valueRank), Denominator: uint64(valueCount)}
			row = p.aggregateRecords(filter, plan.Aggregate{Function: plan.Percentile, Column: key.Column, Fraction: fraction})
		}
		if row == nil {
			break
		}
		precedes, equals := compareColumn(key, row[0])
		if counts = p.aggregateRecords(appendConjunct(filter, precedes), plan.Aggregate{Function: plan.Count}); counts == nil {
			break
		}
		cells, filter, position = append(cells, row[0]), appendConjunct(filter, equals), position-int(counts[0].Key.Int())
	}
	return cells, false
}

// aggregateRecords runs a subquery on the records that match filter. It returns nil after an error, and in a dry run.
func (p *planner) aggregateRecords(filter *plan.Predicate, aggregates ...plan.Aggregate) []value.Value {
	rows := p.runSubquery(&plan.Query{Table: p.query.Table, Window: p.query.Window, Derived: p.query.Derived, Filter: filter, Aggregates: aggregates})
	if len(rows) == 0 {
		return nil
	}
	return rows[0]
}
