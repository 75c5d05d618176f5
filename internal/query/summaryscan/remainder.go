package summaryscan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// newCutFilter returns the filter of the selected records of cutPeriods.
func (s *selection) newCutFilter() *plan.Predicate {
	var times []summary.TimeRange
	for index, period := range s.Periods {
		if s.cutPeriods.Contains(index) {
			times = append(times, period.Times)
		}
	}
	return s.newRemainderFilter(times)
}

// newRemainderFilter returns the filter of the selected records within times, which are ascending and not NULL. It has
// one condition on the time column, because a segment can evaluate only such a filter on its list of late rows.
func (s *selection) newRemainderFilter(times []summary.TimeRange) *plan.Predicate {
	bounds := appendBounds(nil, &s.window)
	slices.Sort(bounds)
	condition := plan.Predicate{Operator: plan.InIntervals, Column: plan.Column{ID: s.TimeColumn, Type: value.Timestamp}}
	// The window has one result from each bound up to the next.
	appendIfSelected := func(first, last int64) {
		if s.matchTimes(summary.TimeRange{First: first, Last: first}) == matchesAll {
			condition.Intervals = appendTimes(condition.Intervals, summary.TimeRange{First: first, Last: last})
		}
	}
	for _, remaining := range times {
		index, _ := slices.BinarySearch(bounds, remaining.First)
		for ; index < len(bounds) && bounds[index] <= remaining.Last; index++ {
			if bounds[index] > remaining.First {
				appendIfSelected(remaining.First, bounds[index]-1)
				remaining.First = bounds[index]
			}
		}
		appendIfSelected(remaining.First, remaining.Last)
	}
	return &plan.Predicate{Operator: plan.And, Children: append([]plan.Predicate{condition}, s.clusterFilter.Children...)}
}

// appendBounds appends the times at which the result of window can change.
func appendBounds(bounds []int64, window *plan.Predicate) []int64 {
	for _, interval := range window.Intervals {
		for _, key := range []value.Key{interval.Start, interval.End} {
			if key != "" {
				bounds = append(bounds, key.Int())
			}
		}
	}
	for index := range window.Children {
		bounds = appendBounds(bounds, &window.Children[index])
	}
	return bounds
}

// appendTimes appends times, which are not NULL and follow the ascending intervals.
func appendTimes(intervals []plan.Interval, times summary.TimeRange) []plan.Interval {
	added := plan.Interval{Start: value.NewIntKey(times.First)}
	if times.Last < math.MaxInt64 {
		added.End = value.NewIntKey(times.Last + 1)
	}
	if last := len(intervals) - 1; last >= 0 && intervals[last].End == added.Start {
		added.Start, intervals = intervals[last].Start, intervals[:last]
	}
	return append(intervals, added)
}
