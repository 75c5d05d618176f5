package sql

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// canCallFail reports whether the value of a row can make call an error.
func canCallFail(call plan.Call) bool {
	canOverflow := call.Aggregate.Function == plan.Sum && call.Argument.Type.GetStorageType() == value.Double
	return canOverflow || call.GetFilteredArgument().CanFail()
}

// disableUnreadCalls returns a copy of steps in which an aggregate or a window function that can fail evaluates no row unless a
// later step reads its result. PostgreSQL does not compute such a column of a subquery. The first step receives width cells.
func disableUnreadCalls(steps []plan.Step, width int) []plan.Step {
	steps, _ = reduceSteps(steps, width)
	return steps
}

// reduceSteps is disableUnreadCalls, and also returns the positions of the cells that the result depends on. Those above width are no inputs.
func reduceSteps(steps []plan.Step, width int) ([]plan.Step, []int) {
	steps = slices.Clone(steps)
	inputWidths := make([]int, len(steps))
	for index, step := range steps {
		inputWidths[index], width = width, countOutputCells(step, width)
	}
	// readPositions has the cells of the current step's output that the later steps read.
	readPositions := map[int]bool{}
	for index, step := range slices.Backward(steps) {
		readPart := step
		switch {
		case step.Group != nil:
			steps[index].Group, readPart.Group = disableGroupCalls(step.Group, readPositions)
		case step.Window != nil && !readPositions[inputWidths[index]+1]:
			steps[index].Window = disableWindow(*step.Window)
			readPart.Window = &plan.WindowCall{Partition: step.Window.Partition, Order: step.Window.Order, Range: step.Window.Range}
		case step.Project != nil && index+1 < len(steps) && steps[index+1].Series != nil:
			steps[index].Project = disableSeriesColumns(step.Project, steps[index+1].Series, readPositions)
			readPart = steps[index]
		}
		if replacesCells(step) {
			readPositions = map[int]bool{}
		}
		for _, input := range slices.Concat(mapSlice(readPart.ListExpressions(), (*expression.Node).ListInputs)...) {
			readPositions[input.Input] = true
		}
	}
	return steps, slices.Collect(maps.Keys(readPositions))
}

// disableSeriesColumns returns columns, which series joins, with NULL for each whose cell in the joined row is not among readPositions.
func disableSeriesColumns(columns []*expression.Node, series *plan.Series, readPositions map[int]bool) []*expression.Node {
	columns = slices.Clone(columns)
	for index, column := range columns {
		if position := index + 1; position != series.JoinPosition && !readPositions[position+1] {
			columns[index] = expression.NewNull(column.Type)
		}
	}
	return columns
}

// countOutputCells returns the width of the rows that step makes of rows with inputWidth cells.
func countOutputCells(step plan.Step, inputWidth int) int {
	switch {
	case step.Project != nil:
		return len(step.Project)
	case step.Group != nil:
		return len(step.Group.Keys) + len(step.Group.Calls)
	case step.Window != nil:
		return inputWidth + 1
	case step.Expand != nil:
		return inputWidth + len(step.Expand.Arrays)
	case step.Series != nil:
		return 1 + step.Series.ColumnCount
	}
	return inputWidth
}

// disableGroupCalls returns the replacement of grouping, and a grouping with only the calls whose cells are among readPositions.
// A key that only passes the argument of an unread call becomes NULL if it can fail.
func disableGroupCalls(grouping *plan.Grouping, readPositions map[int]bool) (replacement, readPart *plan.Grouping) {
	replacement = new(*grouping)
	replacement.Keys, replacement.Calls = slices.Clone(grouping.Keys), slices.Clone(grouping.Calls)
	for index := len(grouping.Keys) - len(grouping.KeyCalls); index < len(grouping.Keys); index++ {
		if key := grouping.Keys[index]; !readPositions[index+1] && key.CanFail() {
			replacement.Keys[index] = expression.NewNull(key.Type)
		}
	}
	readPart = &plan.Grouping{Keys: replacement.Keys}
	for index, call := range grouping.Calls {
		if readPositions[len(grouping.Keys)+index+1] {
			readPart.Calls = append(readPart.Calls, call)
		} else {
			replacement.Calls[index] = disableCall(call)
		}
	}
	return replacement, readPart
}

func disableCall(call plan.Call) plan.Call {
	if canCallFail(call) || slices.ContainsFunc(call.Order, func(key plan.SortKey) bool { return key.Expression.CanFail() }) {
		call.Filter = expression.NewBoolean(false)
	}
	return call
}

// disableWindow keeps the partition and the order of window, which the rest of the plan may rely on, and PostgreSQL evaluates too.
func disableWindow(window plan.WindowCall) *plan.WindowCall {
	window.Call = disableCall(window.Call)
	window.Arguments = mapSlice(window.Arguments, func(argument *expression.Node) *expression.Node {
		if argument.CanFail() {
			return expression.NewNull(argument.Type)
		}
		return argument
	})
	return &window
}
