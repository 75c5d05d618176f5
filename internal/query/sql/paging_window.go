package sql

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// planWindowPaging adds the keys that divide one partition to paging, if each window function among windowSteps is a total, a running
// aggregate, a rank, lag or lead. order is the sort order of the result, and every window is partitioned by paging.Keys.
func (p *partitionPager) planWindowPaging(paging *plan.GroupPaging, order []plan.SortKey) {
	steps, conditions := p.separateFilters()
	readsWindow := func(condition *expression.Node) bool { return condition != nil && p.readsWindowResult(condition) }
	if len(steps) == 0 || slices.ContainsFunc(conditions, readsWindow) || slices.ContainsFunc(steps, func(step plan.Step) bool { return !p.canCarry(step, order) }) {
		return
	}
	for index, step := range steps {
		if step.Window.GetNeighborOffset() != 0 && conditions[index] != nil { // The query for the neighbors applies only the scan's filter.
			return
		}
	}
	outerKeys, innerKeyCount := paging.Keys, slices.Max(mapSlice(steps, func(step plan.Step) int { return len(listPartitionOrder(step.Window, order)) }))
	keys := p.planResultOrder(order, steps)
	if innerKeyCount < len(order) && !order[innerKeyCount].Descending { // An ascending rank or row number has the order of its window.
		if index := order[innerKeyCount].Expression.Input - newTableRelation(p.Table).width - 1; index >= 0 && isRowNumbering(steps[index].Window) {
			keys = slices.Concat(p.planPageOrder(order[:innerKeyCount]), p.planWindowOrder(steps[index].Window), p.planResultOrder(order[innerKeyCount+1:], steps))
		}
	}
	keys = removeRepeatedColumns(keys, outerKeys)
	for _, step := range steps {
		if !isTotal(step.Window) { // The pages must follow the window's order.
			windowKeys, commonCount := p.planWindowKeys(step.Window, order, outerKeys), 0
			for commonCount < min(len(keys), len(windowKeys)) && keys[commonCount] == windowKeys[commonCount] {
				commonCount++
			}
			if commonCount < len(windowKeys) || dependsOnPeerOrder(step.Window) {
				keys = keys[:commonCount]
			}
		}
	}
	paging.Keys, paging.WindowKeyCount = append(paging.Keys, mapSlice(keys, newPageKey)...), len(keys)
	for index, step := range steps {
		paging.Windows = append(paging.Windows, p.planWindowCarry(step.Window, conditions[index], order, outerKeys, len(keys)))
	}
	paging.DividesIdenticalRecords = removeRepeatedColumns(p.listRecordOrder(nil), paging.Keys) == nil && p.hasAscendingRowNumbers(steps, order) &&
		!slices.ContainsFunc(steps, func(step plan.Step) bool {
			return step.Window.Function == "" && !isTotal(step.Window) && dependsOnPeerOrder(step.Window)
		})
}

// separateFilters returns windowSteps without the filters, and for each of those steps the condition that its input rows have passed, or nil.
func (p *partitionPager) separateFilters() (steps []plan.Step, conditions []*expression.Node) {
	var condition *expression.Node
	for _, step := range p.windowSteps {
		if step.Filter != nil {
			condition = p.chainConditions(condition, step.Filter)
		} else {
			steps, conditions = append(steps, step), append(conditions, condition)
		}
	}
	return steps, conditions
}

// chainConditions returns the conjunction of two conditions, either of which may be nil. Unlike AND, it does not evaluate second if first is NULL.
func (p *partitionPager) chainConditions(first, second *expression.Node) *expression.Node {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return p.Call(expression.Case, first, second, expression.NewBoolean(false))
}

// planWindowCarry describes window, on the records that match condition, for an export with windowKeyCount keys after outerKeys. Records that
// are equal in all of those are divided only if they are identical, and then they are peers in one partition.
func (p *partitionPager) planWindowCarry(window *plan.WindowCall, condition *expression.Node, order []plan.SortKey, outerKeys []plan.PageKey, windowKeyCount int) plan.WindowPaging {
	call := plan.Call{Aggregate: plan.Aggregate{Function: plan.Count}}
	if window.Function == "" {
		call = window.Call
	}
	call.Filter = p.chainConditions(condition, call.Filter)
	paging := plan.WindowPaging{Aggregate: p.planAggregate(call), IsTotal: isTotal(window)}
	paging.NestedKeyCount = min(len(removeRepeatedColumns(p.planPageOrder(listPartitionOrder(window, order)), outerKeys)), windowKeyCount)
	if !paging.IsTotal && !dependsOnPeerOrder(window) {
		paging.PeerKeyCount = new(min(len(p.planWindowKeys(window, order, outerKeys)), windowKeyCount))
	}
	if window.GetNeighborOffset() != 0 {
		paging.RecordOrder = removeRepeatedColumns(p.planWindowOrder(window), nil)
	}
	return paging
}

// planWindowKeys returns the keys of the partition of window other than outerKeys, as order has them, and then those of planWindowOrder.
func (p *partitionPager) planWindowKeys(window *plan.WindowCall, order []plan.SortKey, outerKeys []plan.PageKey) []plan.ColumnOrder {
	return removeRepeatedColumns(append(p.planPageOrder(listPartitionOrder(window, order)), p.planWindowOrder(window)...), outerKeys)
}

func dependsOnPeerOrder(window *plan.WindowCall) bool {
	return window.Function == "row_number" || window.GetNeighborOffset() != 0 || window.Function == "" && !window.Frame.CountsPeers
}

func isRowNumbering(window *plan.WindowCall) bool {
	return window.Function == "row_number" || window.Function == "rank"
}

// hasAscendingRowNumbers reports whether each key of order that reads a row_number among windows is that number itself, ascending, and none reads lag or lead.
func (p *planner) hasAscendingRowNumbers(windows []plan.Step, order []plan.SortKey) bool {
	width := newTableRelation(p.Table).width
	isRowNumber := func(node *expression.Node) bool {
		return node.Input > width && windows[node.Input-width-1].Window.Function == "row_number"
	}
	isNeighbor := func(node *expression.Node) bool {
		return node.Input > width && windows[node.Input-width-1].Window.GetNeighborOffset() != 0
	}
	return !slices.ContainsFunc(order, func(key plan.SortKey) bool {
		return key.Expression.Contains(isNeighbor) || key.Expression.Contains(isRowNumber) && (key.Descending || !isRowNumber(key.Expression))
	})
}

// planWindowOrder returns the order of the records in one partition of window. It includes the order of peers if the result depends on that.
func (p *partitionPager) planWindowOrder(window *plan.WindowCall) []plan.ColumnOrder {
	isPartitionKey := func(key plan.SortKey) bool { return slices.ContainsFunc(window.Partition, key.Expression.Equal) }
	order := slices.DeleteFunc(slices.Clone(window.Order), isPartitionKey)
	if dependsOnPeerOrder(window) {
		return append(p.planPageOrder(order), p.listRecordOrder(nil)...)
	}
	return p.planPageOrder(order)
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

// listPartitionOrder returns the leading keys of order by which window is partitioned.
func listPartitionOrder(window *plan.WindowCall, order []plan.SortKey) []plan.SortKey {
	if index := slices.IndexFunc(order, func(key plan.SortKey) bool { return !slices.ContainsFunc(window.Partition, key.Expression.Equal) }); index >= 0 {
		return order[:index]
	}
	return order
}

// planResultOrder returns the leading keys of order that a record and the totals among windows determine and, if that is all of them,
// the columns that break its ties. Each window must satisfy canCarry, so that its total is constant where the earlier keys are equal.
func (p *partitionPager) planResultOrder(order []plan.SortKey, windows []plan.Step) []plan.ColumnOrder {
	width := newTableRelation(p.Table).width
	var recordKeys []plan.SortKey
	for _, key := range order {
		inputs := key.Expression.ListInputs()
		if slices.ContainsFunc(inputs, func(input *expression.Node) bool {
			return input.Input > width && !isTotal(windows[input.Input-width-1].Window)
		}) {
			return p.planPageOrder(recordKeys)
		}
		if slices.ContainsFunc(inputs, func(input *expression.Node) bool { return input.Input <= width }) {
			recordKeys = append(recordKeys, key)
		}
	}
	return append(p.planPageOrder(recordKeys), p.listRecordOrder(nil)...)
}

// listRecordOrder returns the keys of order, and then the columns that break its ties.
func (p *planner) listRecordOrder(order []plan.SortKey) []plan.ColumnOrder {
	return append(p.planColumnOrder(order), mapSlice(p.query.Records.Columns, func(column plan.Column) plan.ColumnOrder { return plan.ColumnOrder{Column: column} })...)
}

func (p *planner) readsWindowResult(node *expression.Node) bool {
	width := newTableRelation(p.Table).width
	return node.Contains(func(part *expression.Node) bool { return part.Input > width })
}

// maxNeighborDistance bounds the records that the plan of a page contains for one call of lag or lead.
const maxNeighborDistance = 100

// canCarry reports whether step is a window function of the records, partitioned only by leading keys of order, to which other pages add one aggregate or neighbors.
func (p *planner) canCarry(step plan.Step, order []plan.SortKey) bool {
	window := step.Window
	isOtherKey := func(node *expression.Node) bool {
		return !slices.ContainsFunc(listPartitionOrder(window, order), func(key plan.SortKey) bool { return node.Equal(key.Expression) })
	}
	switch {
	case window == nil || slices.ContainsFunc(step.ListExpressions(), p.readsWindowResult) || slices.ContainsFunc(window.Partition, isOtherKey):
		return false
	case window.Function != "":
		offset := window.GetNeighborOffset()
		return isRowNumbering(window) || offset != 0 && max(offset, -offset) <= maxNeighborDistance
	}
	isRunning := window.Frame.Start == -plan.Unlimited && window.Frame.End == 0
	return hasPartialResults(window.Call) && window.Range == nil && (isRunning || isTotal(window))
}

// isTotal reports whether window aggregates the whole partition for each row.
func isTotal(window *plan.WindowCall) bool {
	frame := window.Frame
	return window.Function == "" && frame.Start == -plan.Unlimited && (frame.End == plan.Unlimited || frame.End == 0 && frame.CountsPeers && window.Order == nil)
}
