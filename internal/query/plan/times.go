package plan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// AllTimes is the Window without bounds.
var AllTimes = Window{Min: math.MinInt64, Max: math.MaxInt64}

// WindowedFilter is a filter whose bounds on one timestamp column are separated from its other conditions.
type WindowedFilter struct {
	// Window is the intersection of the bounds. Min > Max if that is empty.
	Window Window
	// Others has the remaining conjuncts.
	Others []Predicate
	// column is zero if the filter has no bound. It can then match a NULL time, and Window is AllTimes.
	column Column
}

// SeparateWindow accepts a nil filter, and a timeColumn of 0.
func SeparateWindow(filter *Predicate, timeColumn schema.ColumnID) WindowedFilter {
	f := WindowedFilter{Window: AllTimes, Others: ListConjuncts(filter)}
	isBound := func(conjunct Predicate) bool {
		return conjunct.Operator == InIntervals && conjunct.Column.ID == timeColumn && len(conjunct.Intervals) == 1
	}
	if !slices.ContainsFunc(f.Others, isBound) {
		return f
	}
	f.Others = slices.DeleteFunc(f.Others, func(conjunct Predicate) bool {
		// The expiry cutoff also admits a NULL time, which the bound excludes.
		if operands := conjunct.Children; conjunct.Operator == Or && len(operands) == 2 && operands[1].Operator == IsNull && operands[1].Column.ID == timeColumn {
			conjunct = operands[0]
		}
		if isBound(conjunct) {
			f.column, f.Window = conjunct.Column, f.Window.intersect(conjunct.Intervals[0])
		}
		return isBound(conjunct)
	})
	return f
}

func (w Window) intersect(interval Interval) Window {
	if interval.Start != "" {
		w.Min = max(w.Min, interval.Start.Int())
	}
	if interval.End == value.NewIntKey(math.MinInt64) {
		return Window{Min: math.MaxInt64, Max: math.MinInt64}
	} else if interval.End != "" {
		w.Max = min(w.Max, interval.End.Int()-1)
	}
	return w
}

// WithWindows returns the filter that has windows in place of f.Window. They are ascending, disjoint and not empty.
// A filter without a bound accepts only AllTimes.
func (f *WindowedFilter) WithWindows(windows ...Window) *Predicate {
	conjuncts := f.Others
	if f.column.ID != 0 {
		bounds := Predicate{Operator: InIntervals, Column: f.column, Intervals: make([]Interval, len(windows))}
		for index, window := range windows {
			if window.Min > math.MinInt64 {
				bounds.Intervals[index].Start = value.NewIntKey(window.Min)
			}
			if window.Max < math.MaxInt64 {
				bounds.Intervals[index].End = value.NewIntKey(window.Max + 1)
			}
		}
		conjuncts = append([]Predicate{bounds}, f.Others...)
	}
	switch len(conjuncts) {
	case 0:
		return nil
	case 1:
		return &conjuncts[0]
	}
	return &Predicate{Operator: And, Children: conjuncts}
}
