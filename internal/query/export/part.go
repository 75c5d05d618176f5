package export

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// part is the records that match filter. They are equal in the keys before keyIndex.
type part struct {
	filter   *plan.Predicate
	window   *plan.Window
	keyIndex int
	// recordCount is an estimate, or unknownCount.
	recordCount int
	// isIdentical states that the part is identicalCount records that are equal in every column that the query reads.
	isIdentical    bool
	identicalCount int
	// cursor is set for groups that are equal in all keys, and too many for one page.
	cursor *cursor
	// carries has an element for each window function, which is nil if the part has whole partitions of it. It is nil if that holds for all.
	carries []*plan.WindowCarry
	// recordLimit, if positive, reduces the part to that many of its records, which are equal in every column that the query reads.
	recordLimit int
}

const unknownCount = math.MaxInt

// quantileCount is the most ranges that one split aims at.
const quantileCount = 64

func (p part) restrict(query *plan.Query) *plan.Query {
	restricted := *query
	restricted.Filter, restricted.Window = p.filter, p.window
	if p.carries != nil {
		restricted.Derived = substituteTotals(query.Derived, p.carries)
	}
	return &restricted
}

// aggregate returns aggregates of the records of p.
func (e *exporter) aggregate(ctx context.Context, p part, aggregates ...plan.Aggregate) ([]value.Value, error) {
	page, err := e.runSplitQuery(ctx, p.restrict(&plan.Query{Table: e.Query.Table, Derived: e.Query.Derived, Aggregates: aggregates}))
	if err != nil {
		return nil, err
	}
	defer page.Release()
	return page.Rows[0], nil
}

// splitPart returns smaller parts, in the order of the result. wasRefused states that p has proved too large for a page.
func (e *exporter) splitPart(ctx context.Context, p part, wasRefused bool) ([]part, error) {
	key := e.keys[p.keyIndex]
	counts, err := e.aggregate(ctx, p, plan.Aggregate{Function: plan.Count}, plan.Aggregate{Function: plan.Count, Column: key.Key.Column})
	if err != nil {
		return nil, err
	}
	recordCount, valueCount := int(counts[0].Key.Int()), int(counts[1].Key.Int())
	if p.recordCount = recordCount; !wasRefused && recordCount <= e.pageRecords {
		return []part{p}, nil
	}
	if p.window, err = e.narrowWindow(ctx, p); err != nil {
		return nil, err
	}
	var parts []part
	if valueCount > 0 {
		if parts, err = e.splitValues(ctx, p, valueCount); key.Descending {
			slices.Reverse(parts)
		}
	}
	if nullCount := recordCount - valueCount; nullCount > 0 {
		nulls := p.intersect(plan.Predicate{Operator: plan.IsNull, Column: key.Key.Column}, nullCount)
		if nulls.keyIndex++; key.NullsFirst {
			return slices.Insert(parts, 0, nulls), err
		}
		parts = append(parts, nulls)
	}
	return parts, err
}

// narrowWindow returns the span of time of the p.recordCount records of p. A range of a function of the time, such as
// its date, implies no window, so that each page would otherwise read all extents.
func (e *exporter) narrowWindow(ctx context.Context, p part) (*plan.Window, error) {
	column := plan.Column{ID: e.TimeColumn, Type: value.Timestamp}
	if p.filter == nil || !slices.ContainsFunc(e.Query.Derived, func(derived plan.DerivedColumn) bool {
		return slices.Contains(derived.Inputs, column) && p.filter.ReadsColumn(derived.Column.ID)
	}) {
		return p.window, nil
	}
	times, err := e.aggregate(ctx, p, plan.Aggregate{Function: plan.Count, Column: column},
		plan.Aggregate{Function: plan.Min, Column: column}, plan.Aggregate{Function: plan.Max, Column: column})
	if err != nil || p.recordCount == 0 || int(times[0].Key.Int()) < p.recordCount { // A window would exclude the records without a time.
		return p.window, err
	}
	return &plan.Window{Min: times[1].Key.Int(), Max: times[2].Key.Int()}, nil
}

// splitValues returns ascending parts that cover the valueCount records of p whose key is not NULL.
func (e *exporter) splitValues(ctx context.Context, p part, valueCount int) ([]part, error) {
	key := e.keys[p.keyIndex]
	// The ranges aim at two thirds of a page. If that needs too many, each gets enough pages to keep the requests overlapping.
	count := 3*valueCount/(2*e.pageRecords) + 1
	if count > quantileCount {
		count = count/(quantileCount*3/4) + 1
	}
	count = min(max(count, 4), quantileCount)
	if e.pageQuery.Records == nil {
		count = quantileCount / 4 // There may be far fewer groups than records.
	}
	percentiles := make([]plan.Aggregate, count-1)
	for index := range percentiles {
		percentiles[index] = plan.Aggregate{Function: plan.Percentile, Column: key.Key.Column, Fraction: plan.Fraction{Numerator: uint64(index + 1), Denominator: uint64(count)}}
	}
	quantiles, err := e.aggregate(ctx, p, percentiles...)
	if err != nil {
		return nil, err
	}
	var parts []part
	var start value.Key
	addRange := func(end value.Key, quantileCount int) {
		parts, start = append(parts, e.restrictToRange(p, plan.Interval{Start: start, End: end}, quantileCount*(valueCount/count+1))), end
	}
	// Each range ends with the value of a quantile. The last value, and one that has several quantiles, gets a
	// range of its own, in which the next key decides. So each range has fewer records than p, or more equal keys.
	for index := 0; index < len(quantiles); {
		point, repeatCount := findPoint(key.Key, quantiles[index].Key), 0
		for ; index < len(quantiles) && findPoint(key.Key, quantiles[index].Key) == point; index++ {
			repeatCount++
		}
		isIsolated := repeatCount > 1 || index == len(quantiles)
		if isIsolated && start != point.Start {
			addRange(point.Start, 1)
		}
		if addRange(point.End, repeatCount); isIsolated {
			parts[len(parts)-1].keyIndex++
		}
	}
	if start != "" {
		addRange("", 1)
	}
	return parts, nil
}

// findPoint returns the values of the key's column that are in the same group, or the same place of the order, as cell.
func findPoint(k plan.GroupKey, cell value.Key) plan.Interval {
	if k.Bucket == nil {
		return plan.NewPointInterval(k.Column.Type, cell)
	}
	bucketer, _ := calendar.NewBucketer(*k.Bucket) // It has no zone, and the planner has validated it.
	span := bucketer.FindSpan(cell.Int())
	return plan.Interval{Start: value.NewIntKey(span.First), End: value.NewIntKey(span.Last + 1)}
}

func (e *exporter) restrictToRange(p part, keys plan.Interval, recordCount int) part {
	column := e.keys[p.keyIndex].Key.Column
	restricted := p.intersect(plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: []plan.Interval{keys}}, recordCount)
	if column.ID == e.TimeColumn {
		restricted.window = &plan.Window{Min: math.MinInt64, Max: math.MaxInt64}
		if p.window != nil {
			*restricted.window = *p.window
		}
		if keys.Start != "" {
			restricted.window.Min = max(restricted.window.Min, keys.Start.Int())
		}
		if keys.End != "" {
			restricted.window.Max = min(restricted.window.Max, keys.End.Int()-1)
		}
	}
	return restricted
}

func (p part) intersect(restriction plan.Predicate, recordCount int) part {
	children := []plan.Predicate{restriction}
	if p.filter != nil {
		children = []plan.Predicate{*p.filter, restriction}
	}
	p.filter, p.recordCount = &plan.Predicate{Operator: plan.And, Children: children}, recordCount
	return p
}
