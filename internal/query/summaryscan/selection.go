package summaryscan

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// match says which values of a range satisfy a predicate. And is the minimum of two, and Or the maximum.
type match uint8

const (
	matchesNone match = iota
	// matchesSome also stands for a range about which nothing is known.
	matchesSome
	matchesAll
)

// selection is what a filter selects of one summary: the records of some groups at some times.
type selection struct {
	*summary.Summary
	batches snapshot.BatchRange
	// window is the conditions on the time column, and clusterFilter those on the cluster column.
	window, clusterFilter plan.Predicate
	// groups is ascending. It is only summary.AllRecords without a condition on the cluster column.
	groups []summary.Group
	// periods are wholly in the window, and cutPeriods partly.
	periods, cutPeriods summary.PeriodSet
}

// selectPeriods returns a selection without batches and groups, and reads no page. It returns
// nil unless the filter is a conjunction of conditions on the time column and on the cluster column.
func selectPeriods(source *summary.Summary, filter *plan.Predicate) *selection {
	if source == nil {
		return nil
	}
	s := &selection{Summary: source, window: plan.Predicate{Operator: plan.And}, clusterFilter: plan.Predicate{Operator: plan.And}}
	for _, condition := range plan.ListConjuncts(filter) {
		switch {
		case comparesOnly(&condition, source.TimeColumn):
			s.window.Children = append(s.window.Children, condition)
		case comparesOnly(&condition, source.ClusterColumn):
			s.clusterFilter.Children = append(s.clusterFilter.Children, condition)
		default:
			return nil
		}
	}
	for index, period := range source.Periods {
		switch s.matchTimes(period.Times) {
		case matchesAll:
			s.periods |= 1 << index
		case matchesSome:
			s.cutPeriods |= 1 << index
		case matchesNone:
		}
	}
	return s
}

// newSelection returns nil if selectPeriods does.
func newSelection(batches snapshot.BatchRange, source *summary.Summary, filter *plan.Predicate) (*selection, error) {
	s := selectPeriods(source, filter)
	if s == nil {
		return nil, nil
	}
	// Without a period the groups do not matter, and most extents of a long history have none.
	if s.batches = batches; len(s.clusterFilter.Children) == 0 || s.periods|s.cutPeriods == 0 {
		s.groups = []summary.Group{summary.AllRecords}
		return s, nil
	}
	clusters, err := source.ReadClusters()
	if err != nil {
		return nil, err
	}
	s.groups = appendMatchingGroups(nil, &s.clusterFilter, clusters, 0, len(clusters))
	return s, nil
}

func (s *selection) isEmpty() bool { return len(s.groups) == 0 || s.periods|s.cutPeriods == 0 }

// countRecords returns the number of the records of all groups in periods.
func (s *selection) countRecords(periods summary.PeriodSet) (recordCount uint64) {
	for index, period := range s.Periods {
		if periods.Contains(index) {
			recordCount += period.RecordCount
		}
	}
	return recordCount
}

func (s *selection) matchTimes(times summary.TimeRange) match {
	if times.IsNull {
		return matchRange(&s.window, value.Value{}, value.Value{})
	}
	return matchRange(&s.window, value.NewInt(times.First), value.NewInt(times.Last))
}

// comparesOnly reports whether every leaf of predicate is a comparison of column, or its test for NULL.
func comparesOnly(predicate *plan.Predicate, column schema.ColumnID) bool {
	switch predicate.Operator {
	case plan.And, plan.Or:
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !comparesOnly(&child, column) })
	case plan.IsNull, plan.InIntervals:
		return predicate.Column.ID == column && column != 0
	default:
		return false
	}
}

// appendMatchingGroups bisects clusters[start:end], so a filter on one cluster takes logarithmic time.
func appendMatchingGroups(groups []summary.Group, filter *plan.Predicate, clusters []value.Value, start, end int) []summary.Group {
	if start == end {
		return groups
	}
	switch matchRange(filter, clusters[start], clusters[end-1]) {
	case matchesAll:
		for index := start; index < end; index++ {
			groups = append(groups, summary.Group(index+1))
		}
	case matchesSome:
		middle := (start + end) / 2
		return appendMatchingGroups(appendMatchingGroups(groups, filter, clusters, start, middle), filter, clusters, middle, end)
	case matchesNone:
	}
	return groups
}

// matchRange evaluates a predicate that comparesOnly accepts on the values from first to last, with NULL
// above all others. The result for a single value is never matchesSome.
func matchRange(predicate *plan.Predicate, first, last value.Value) (result match) {
	switch {
	case predicate.Operator == plan.And:
		result = matchesAll
		for index := range predicate.Children {
			result = min(result, matchRange(&predicate.Children[index], first, last))
		}
	case predicate.Operator == plan.Or:
		for index := range predicate.Children {
			result = max(result, matchRange(&predicate.Children[index], first, last))
		}
	case first.Valid != last.Valid:
		return matchesSome
	case predicate.Operator == plan.IsNull && !first.Valid:
		return matchesAll
	case predicate.Operator == plan.InIntervals && first.Valid:
		return matchIntervals(predicate.Intervals, first.Key, last.Key)
	}
	return result
}

func matchIntervals(intervals []plan.Interval, first, last value.Key) match {
	endsAfter := func(index int, key value.Key) bool { return intervals[index].End == "" || key < intervals[index].End }
	index := sort.Search(len(intervals), func(index int) bool { return endsAfter(index, first) })
	switch {
	case index == len(intervals) || last < intervals[index].Start:
		return matchesNone
	case intervals[index].Start <= first && endsAfter(index, last):
		return matchesAll
	}
	return matchesSome
}
