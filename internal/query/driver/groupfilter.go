package driver

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// restrictToGroups returns filter, restricted to a superset of the groups with which rows begin. It tests each
// key on its own, and no time bucket, whose instants need not be contiguous. The caller drops the other groups.
func restrictToGroups(filter *plan.Predicate, groupBy []plan.GroupKey, rows [][]value.Value) *plan.Predicate {
	for index, key := range groupBy {
		if key.Bucket == nil {
			filter = intersect(filter, matchValues(key.Column, listCells(rows, index)))
		}
	}
	return filter
}

// excludeGroups returns filter, restricted to exactly the records that restrictToGroups leaves out.
func excludeGroups(filter *plan.Predicate, groupBy []plan.GroupKey, rows [][]value.Value) *plan.Predicate {
	differs := plan.Predicate{Operator: plan.Or}
	for index, key := range groupBy {
		if key.Bucket == nil {
			differs.Children = append(differs.Children, matchOtherValues(key.Column, listCells(rows, index))...)
		}
	}
	return intersect(filter, differs)
}

func listCells(rows [][]value.Value, index int) []value.Value {
	cells := make([]value.Value, len(rows))
	for rowIndex, row := range rows {
		cells[rowIndex] = row[index]
	}
	return cells
}

// matchOtherValues returns the alternatives of the predicate that column is none of cells, which may include NULL. It reorders cells.
func matchOtherValues(column plan.Column, cells []value.Value) (alternatives []plan.Predicate) {
	gaps, next, hasNext, matchesNull := []plan.Interval(nil), value.Key(""), true, true
	slices.SortFunc(cells, value.Compare)
	for _, cell := range slices.Compact(cells) {
		if !cell.Valid {
			matchesNull = false
			continue
		}
		if next < cell.Key {
			gaps = append(gaps, plan.Interval{Start: next, End: cell.Key})
		}
		next = plan.NewPointInterval(column.Type, cell.Key).End
		hasNext = next != ""
	}
	if hasNext {
		gaps = append(gaps, plan.Interval{Start: next})
	}
	alternatives = append(alternatives, plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: gaps})
	if matchesNull {
		alternatives = append(alternatives, plan.Predicate{Operator: plan.IsNull, Column: column})
	}
	return alternatives
}

// intersect keeps the conditions of a conjunction in the root and in their order, on which it depends whether their errors count.
func intersect(filter *plan.Predicate, restriction plan.Predicate) *plan.Predicate {
	switch {
	case filter == nil:
		return &restriction
	case filter.Operator == plan.And:
		return &plan.Predicate{Operator: plan.And, Children: append(slices.Clone(filter.Children), restriction)}
	}
	return &plan.Predicate{Operator: plan.And, Children: []plan.Predicate{*filter, restriction}}
}

// matchValues returns the predicate that column is one of cells, which may include NULL. It reorders cells.
func matchValues(column plan.Column, cells []value.Value) plan.Predicate {
	either := plan.Predicate{Operator: plan.Or}
	listed := plan.Predicate{Operator: plan.InIntervals, Column: column}
	slices.SortFunc(cells, value.Compare)
	for _, cell := range slices.Compact(cells) {
		if cell.Valid {
			listed.Intervals = append(listed.Intervals, plan.NewPointInterval(column.Type, cell.Key))
		} else {
			either.Children = append(either.Children, plan.Predicate{Operator: plan.IsNull, Column: column})
		}
	}
	if len(either.Children) == 0 {
		return listed
	}
	either.Children = append(either.Children, listed)
	return either
}

func matchNotNull(column plan.Column) plan.Predicate {
	return plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: []plan.Interval{{}}}
}
