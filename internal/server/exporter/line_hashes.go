package exporter

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

var lineHashColumn = plan.Column{ID: schema.LineHashColumn.ID, Type: schema.LineHashColumn.Type}

// SelectLineHashes omits the records that have none of hashes, which it sorts. The condition
// is added here and not when the statement is bound, so that the hashes stay off the coordinator's link.
func (e *Export) SelectLineHashes(hashes []int64) {
	slices.Sort(hashes)
	condition := plan.Predicate{Operator: plan.InIntervals, Column: lineHashColumn}
	for _, hash := range slices.Compact(hashes) {
		condition.Intervals = append(condition.Intervals, plan.NewPointInterval(lineHashColumn.Type, value.NewIntKey(hash)))
	}
	e.addCondition(condition)
}

// SelectUnhashedRecords omits the records that have a line hash.
func (e *Export) SelectUnhashedRecords() {
	e.addCondition(plan.Predicate{Operator: plan.IsNull, Column: lineHashColumn})
}

func (e *Export) addCondition(condition plan.Predicate) {
	if e.Query != nil {
		e.Query.Filter = &plan.Predicate{Operator: plan.And, Children: append(plan.ListConjuncts(e.Query.Filter), condition)}
	}
}
