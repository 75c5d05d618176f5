package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// planWindowPaging adds the keys that divide one partition to paging, if each window function among steps is a total, a running
// aggregate or a rank. order is that of the result, and every window is partitioned by its first partitionKeyCount keys.
func (p *planner) planWindowPaging(paging *plan.GroupPaging, steps []plan.Step, order []plan.SortKey, partitionKeyCount int) {
	for len(steps) > 0 && steps[len(steps)-1].Filter != nil {
		steps = steps[:len(steps)-1]
	}
	if len(steps) == 0 || slices.ContainsFunc(steps, func(step plan.Step) bool { return !p.canCarry(step, order[:partitionKeyCount]) }) {
		return
	}
	keys := p.listRecordOrder(order[partitionKeyCount:])
	if partitionKeyCount < len(order) && !order[partitionKeyCount].Descending { // An ascending rank or row number has the order of its window.
		if index := order[partitionKeyCount].Expression.Input - newTableRelation(p.Table).width - 1; index >= 0 && steps[index].Window.Function != "" {
			keys = p.planWindowOrder(steps[index].Window)
		}
	}
	for _, step := range steps {
		if !isTotal(step.Window) { // The pages must follow the window's order, and keep its peers together.
			windowKeys, commonCount := p.planWindowOrder(step.Window), 0
			for commonCount < min(len(keys), len(windowKeys)) && keys[commonCount] == windowKeys[commonCount] {
				commonCount++
			}
			keys = keys[:commonCount]
		}
	}
	if len(keys) == 0 {
		return
	}
	paging.Keys, paging.WindowKeyCount = append(paging.Keys, mapSlice(keys, newPageKey)...), len(keys)
	paging.Windows = mapSlice(steps, func(step plan.Step) plan.WindowPaging {
		if step.Window.Function != "" {
			return plan.WindowPaging{Aggregate: plan.Aggregate{Function: plan.Count}}
		}
		return plan.WindowPaging{Aggregate: p.planAggregate(step.Window.Call), IsTotal: isTotal(step.Window)}
	})
}

// planWindowOrder returns the order of the records in one partition of window.
func (p *planner) planWindowOrder(window *plan.WindowCall) []plan.ColumnOrder {
	isPartitionKey := func(key plan.SortKey) bool { return slices.ContainsFunc(window.Partition, key.Expression.Equal) }
	return p.planColumnOrder(slices.DeleteFunc(slices.Clone(window.Order), isPartitionKey))
}

// listRecordOrder returns the leading keys of order that a record determines and, if that is all of them, the columns that break its ties.
func (p *planner) listRecordOrder(order []plan.SortKey) []plan.ColumnOrder {
	if index := slices.IndexFunc(order, func(key plan.SortKey) bool { return p.readsWindowResult(key.Expression) }); index >= 0 {
		return p.planColumnOrder(order[:index])
	}
	return append(p.planColumnOrder(order), mapSlice(p.query.Records.Columns, func(column plan.Column) plan.ColumnOrder { return plan.ColumnOrder{Column: column} })...)
}

func (p *planner) readsWindowResult(node *expression.Node) bool {
	width := newTableRelation(p.Table).width
	return node.Contains(func(part *expression.Node) bool { return part.Input > width })
}

// canCarry reports whether step is a window function of the records, partitioned only by partitionKeys, to which other pages add one aggregate.
func (p *planner) canCarry(step plan.Step, partitionKeys []plan.SortKey) bool {
	window := step.Window
	isOtherKey := func(node *expression.Node) bool {
		return !slices.ContainsFunc(partitionKeys, func(key plan.SortKey) bool { return node.Equal(key.Expression) })
	}
	switch {
	case window == nil || slices.ContainsFunc(step.ListExpressions(), p.readsWindowResult) || slices.ContainsFunc(window.Partition, isOtherKey):
		return false
	case window.Function != "":
		return window.Function == "row_number" || window.Function == "rank"
	}
	isRunning := window.Frame.Start == -plan.Unlimited && window.Frame.End == 0
	return hasPartialResults(window.Call) && window.Range == nil && (isRunning || isTotal(window))
}

// isTotal reports whether window aggregates the whole partition for each row.
func isTotal(window *plan.WindowCall) bool {
	frame := window.Frame
	return window.Function == "" && frame.Start == -plan.Unlimited && (frame.End == plan.Unlimited || frame.End == 0 && frame.CountsPeers && window.Order == nil)
}
