package sql

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// newTruth returns the predicate that matches every row, or none.
func newTruth(isTrue bool) plan.Predicate {
	if isTrue {
		return plan.Predicate{Operator: plan.And}
	}
	return plan.Predicate{Operator: plan.Or}
}

func isTruth(predicate plan.Predicate) bool {
	return len(predicate.Children) == 0 && (predicate.Operator == plan.And || predicate.Operator == plan.Or)
}

func newMembership(column plan.Column, keys keySet) plan.Predicate {
	if len(keys) == 0 {
		return newTruth(false)
	}
	return plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: keys}
}

// combine returns the And or the Or of operands, flattened, without constants, and
// with one InIntervals leaf per column, so that a scan reads each column once.
func combine(operator plan.Operator, operands []plan.Predicate) plan.Predicate {
	var flattened, children []plan.Predicate
	for _, operand := range operands {
		if operand.Operator == operator {
			flattened = append(flattened, operand.Children...)
		} else {
			flattened = append(flattened, operand)
		}
	}
	// An intersection is the complement of the union of the complements.
	complementForAnd := func(keys keySet) keySet {
		if operator == plan.And {
			return keys.complement()
		}
		return keys
	}
	leafIndexes := map[plan.Column]int{}
	for _, operand := range flattened {
		if operand.Operator != plan.InIntervals {
			children = append(children, operand)
			continue
		}
		index, found := leafIndexes[operand.Column]
		if !found {
			index, leafIndexes[operand.Column] = len(children), len(children)
			children = append(children, plan.Predicate{Operator: plan.InIntervals, Column: operand.Column})
		}
		children[index].Intervals = append(children[index].Intervals, complementForAnd(operand.Intervals)...)
	}
	for column, index := range leafIndexes {
		children[index] = newMembership(column, complementForAnd(computeUnion(children[index].Intervals)))
	}
	switch {
	case slices.ContainsFunc(children, isTruth): // Flattening removed the neutral constant.
		return newTruth(operator == plan.Or)
	case len(children) == 1:
		return children[0]
	}
	return plan.Predicate{Operator: operator, Children: children}
}

// findWindow returns the bounds that filter implies for the table's time column, or nil if there are none.
func findWindow(filter *plan.Predicate, table *schema.Table) *plan.Window {
	timeColumn, found := table.FindTimeColumn()
	if !found || filter == nil {
		return nil
	}
	window := computeBounds(filter, timeColumn.ID)
	if window == unboundedWindow || window.Min > window.Max {
		return nil
	}
	return &window
}

var unboundedWindow = plan.Window{Min: math.MinInt64, Max: math.MaxInt64}

func computeBounds(predicate *plan.Predicate, column schema.ColumnID) plan.Window {
	window := unboundedWindow
	if predicate.Operator == plan.InIntervals && predicate.Column.ID == column {
		if start := predicate.Intervals[0].Start; start != "" {
			window.Min = start.Int()
		}
		if end := predicate.Intervals[len(predicate.Intervals)-1].End; end != "" {
			window.Max = end.Int() - 1
		}
	}
	for index := range predicate.Children {
		child := computeBounds(&predicate.Children[index], column)
		if predicate.Operator == plan.And || index == 0 {
			window = plan.Window{Min: max(window.Min, child.Min), Max: min(window.Max, child.Max)}
		} else {
			window = plan.Window{Min: min(window.Min, child.Min), Max: max(window.Max, child.Max)}
		}
	}
	return window
}
