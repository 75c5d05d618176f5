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
	keys = removeRepeatedColumns(keys, paging.Keys)
	for _, step := range steps {
		if !isTotal(step.Window) { // The pages must follow the window's order, and keep its peers together.
			windowKeys, commonCount := removeRepeatedColumns(p.planWindowOrder(step.Window), paging.Keys), 0
			for commonCount < min(len(keys), len(windowKeys)) && keys[commonCount] == windowKeys[commonCount] {
				commonCount++
			}
			keys = keys[:commonCount]
		}
	}
	paging.Keys, paging.WindowKeyCount = append(paging.Keys, mapSlice(keys, newPageKey)...), len(keys)
	paging.Windows = mapSlice(steps, func(step plan.Step) plan.WindowPaging {
		if step.Window.Function != "" {
			return plan.WindowPaging{Aggregate: plan.Aggregate{Function: plan.Count}}
		}
		return plan.WindowPaging{Aggregate: p.planAggregate(step.Window.Call), IsTotal: isTotal(step.Window)}
	})
	paging.DividesIdenticalRecords = removeRepeatedColumns(p.listRecordOrder(nil), paging.Keys) == nil && p.hasAscendingRowNumbers(steps, order) &&
		!slices.ContainsFunc(steps, func(step plan.Step) bool { return step.Window.Function == "" && !isTotal(step.Window) })
}

// hasAscendingRowNumbers reports whether each key of order that reads a row_number among windows is that number itself, ascending.
func (p *planner) hasAscendingRowNumbers(windows []plan.Step, order []plan.SortKey) bool {
	width := newTableRelation(p.Table).width
	isRowNumber := func(node *expression.Node) bool {
		return node.Input > width && windows[node.Input-width-1].Window.Function == "row_number"
	}
	return !slices.ContainsFunc(order, func(key plan.SortKey) bool {
		return key.Expression.Contains(isRowNumber) && (key.Descending || !isRowNumber(key.Expression))
	})
}

// planWindowOrder returns the order of the records in one partition of window. It includes the order of peers if the result depends on that.
func (p *planner) planWindowOrder(window *plan.WindowCall) []plan.ColumnOrder {
	isPartitionKey := func(key plan.SortKey) bool { return slices.ContainsFunc(window.Partition, key.Expression.Equal) }
	order := slices.DeleteFunc(slices.Clone(window.Order), isPartitionKey)
	if window.Function == "row_number" || window.Function == "" && !window.Frame.CountsPeers {
		return p.listRecordOrder(order)
	}
	return p.planColumnOrder(order)
}

// removeRepeatedColumns returns order without the keys whose column is in partitionKeys or in an earlier key.
func removeRepeatedColumns(order []plan.ColumnOrder, partitionKeys []plan.PageKey) (kept []plan.ColumnOrder) {
	isUsed := map[plan.Column]bool{}
	for _, key := range partitionKeys {
		isUsed[key.Key.Column] = true
	}
	for _, key := range order {
		if !isUsed[key.Column] {
			kept, isUsed[key.Column] = append(kept, key), true
		}
	}
	return kept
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
