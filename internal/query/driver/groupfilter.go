package driver

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// listBucketExtremes returns the minimum and the maximum of each time bucket's column.
func listBucketExtremes(groupBy []plan.GroupKey) []plan.Aggregate {
	var extremes []plan.Aggregate
	for _, key := range groupBy {
		if key.Bucket != nil {
			extremes = append(extremes,
				plan.Aggregate{Function: plan.Min, Column: key.Column},
				plan.Aggregate{Function: plan.Max, Column: key.Column})
		}
	}
	return extremes
}

// restrictToGroup returns filter, restricted to the group with the given keys and listBucketExtremes cells.
func restrictToGroup(filter *plan.Predicate, groupBy []plan.GroupKey, keys, extremes []value.Value) (*plan.Predicate, error) {
	for index, key := range groupBy {
		restriction := matchValues(key.Column, keys[index:index+1])
		if key.Bucket != nil {
			if keys[index].Valid {
				bucketer, err := calendar.NewBucketer(*key.Bucket)
				if err != nil {
					return nil, err
				}
				restriction.Intervals = listBucketIntervals(bucketer, keys[index].Key.Int(), extremes[0].Key.Int(), extremes[1].Key.Int())
			}
			extremes = extremes[2:]
		}
		filter = intersect(filter, restriction)
	}
	return filter, nil
}

// listBucketIntervals returns the instants from first to last whose bucket begins
// at start. Around a change of UTC offset they are not contiguous.
func listBucketIntervals(bucketer calendar.Bucketer, start, first, last int64) []plan.Interval {
	var intervals []plan.Interval
	for first <= last {
		span := bucketer.FindSpan(first)
		end := min(span.Last, last) + 1
		if span.Start == start {
			intervals = append(intervals, plan.Interval{Start: value.NewIntKey(first), End: value.NewIntKey(end)})
		}
		first = end
	}
	return intervals
}

func intersect(filter *plan.Predicate, restriction plan.Predicate) *plan.Predicate {
	if filter == nil {
		return &restriction
	}
	return &plan.Predicate{Operator: plan.And, Children: []plan.Predicate{*filter, restriction}}
}

// matchValues returns the predicate that column is one of cells, which may include NULL.
func matchValues(column plan.Column, cells []value.Value) plan.Predicate {
	either := plan.Predicate{Operator: plan.Or}
	listed := plan.Predicate{Operator: plan.InIntervals, Column: column}
	for _, cell := range slices.SortedFunc(slices.Values(cells), value.Compare) {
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
