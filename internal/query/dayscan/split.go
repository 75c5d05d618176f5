package dayscan

import (
	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// GetTask returns the task that d is a part of.
func (d *Day) GetTask() *Task { return d.task }

// ListPunctualTimes returns a superset of the non-NULL times of the records that are not among the outlying rows.
func (d *Day) ListPunctualTimes() RangeSet {
	ranges := make([]Range, len(d.RowSpans))
	for index, span := range d.RowSpans {
		ranges[index] = Range{Min: span.PunctualStart, Max: span.PunctualEnd}
	}
	return NewRangeSet(ranges)
}

// SplitTimes returns the day of the matching records whose time is NULL or in times, and the rows of the other matching records.
func (d *Day) SplitTimes(times RangeSet) (_ *Day, others Rows) {
	time, narrowed, task := d.FindRole(dayfile.TimeRole), *d, *d.task
	column := plan.Column{ID: time.ID, Type: time.Type}
	task.Filter = restrictToTimesOrNull(task.Filter, column, times)
	narrowed.task, narrowed.Filter = &task, d.Filter.And(NewRangeFilter(time, times, true))
	return &narrowed, Rows{Ranges: appendBatchRanges(nil, d.extent, d.includedBatches), Filter: restrictTimes(d.task.Filter, column, times.Invert())}
}

func restrictToTimesOrNull(filter *plan.Predicate, column plan.Column, times RangeSet) *plan.Predicate {
	alternatives := []plan.Predicate{times.toPredicate(column), {Operator: plan.IsNull, Column: column}}
	return &plan.Predicate{Operator: plan.And, Children: append(plan.ListConjuncts(filter), plan.Predicate{Operator: plan.Or, Children: alternatives})}
}

// SplitBuckets divides the cells with a non-NULL value of a measure. cut has those in the buckets of grid whose values the
// filter separates, and whole has the others, so that a histogram can express it. The Remainder of both is empty.
func (c *Cover) SplitBuckets(measure *dayfile.Source, grid logbucket.Grid) (whole, cut *Cover) {
	cutValues := c.Cells.findCutCells(measure, newBucketGrid(grid))
	whole, cut = c.Restrict(NewRangeFilter(measure, cutValues.Invert(), false)), c.Restrict(NewRangeFilter(measure, cutValues, false))
	whole.Cells = whole.Cells.removeValues(measure, cutValues)
	return whole, cut
}

// findCutCells returns the codes or values of source in those cells of grid that a leaf of f divides.
func (f Filter) findCutCells(source *dayfile.Source, grid Grid) RangeSet {
	var boundaries []int64
	f.mapLeaves(source, func(leaf Filter) Filter {
		for _, values := range leaf.values {
			if boundaries = append(boundaries, values.Min); values.Max < source.Max {
				boundaries = append(boundaries, values.Max+1)
			}
		}
		return leaf
	})
	return grid.findCutCells(source, boundaries)
}

// findCutCells returns the values of source in the cells that have values both below and at one of boundaries.
func (g Grid) findCutCells(source *dayfile.Source, boundaries []int64) RangeSet {
	var cut []Range
	for _, boundary := range boundaries {
		if cell := g.GetBounds(g.FindCell(boundary)); boundary > max(cell.Min, source.Min) {
			cut = append(cut, cell)
		}
	}
	return NewRangeSet(cut)
}

// removeValues returns f with leaves on source that match none of values.
func (f Filter) removeValues(source *dayfile.Source, values RangeSet) Filter {
	return f.mapLeaves(source, func(leaf Filter) Filter {
		return NewRangeFilter(source, leaf.values.Subtract(values), leaf.matchesNull)
	})
}
