package sql

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// DescribePlan returns the lines of EXPLAIN for a query on table; query may be nil.
func DescribePlan(query *plan.Query, table *schema.Table) []string {
	if query == nil {
		return []string{"Constants"}
	}
	describer := planDescriber{table}
	lines := []string{"Scan: " + table.Name}
	if window := query.Window; window != nil {
		lines = append(lines, fmt.Sprintf("Window: %s to %s", describeBound(window.Min), describeBound(window.Max)))
	}
	if query.Filter != nil {
		lines = append(lines, "Filter: "+describer.describePredicate(*query.Filter))
	}
	if len(query.GroupBy) > 0 {
		lines = append(lines, "Group by: "+joinDescriptions(query.GroupBy, describer.describeGroupKey, ", "))
	}
	if len(query.Aggregates) > 0 {
		lines = append(lines, "Aggregates: "+joinDescriptions(query.Aggregates, describer.describeAggregate, ", "))
	}
	if topK := query.TopK; topK != nil {
		lines = append(lines, fmt.Sprintf("Top-k: %d by %s", topK.K, describer.describeAggregate(query.Aggregates[topK.Aggregate])))
	}
	for outer := query.Finish.Outer; outer != nil; outer = outer.Finish.Outer {
		line := "Outer query on the driver"
		if outer.Series != nil {
			line += fmt.Sprintf(", over a series of %d timestamps from %s", outer.Series.Count, describeBound(outer.Series.Start))
		}
		lines = append(lines, line)
	}
	return lines
}

func describeBound(instant int64) string {
	switch instant {
	case math.MinInt64:
		return "-infinity"
	case math.MaxInt64:
		return "infinity"
	}
	return value.Timestamp.Format(value.NewIntKey(instant))
}

// joinDescriptions describes the first elements, and counts the others.
func joinDescriptions[T any](elements []T, describe func(T) string, separator string) string {
	const maxDescribed = 16
	var descriptions []string
	for _, element := range elements[:min(len(elements), maxDescribed)] {
		descriptions = append(descriptions, describe(element))
	}
	if len(elements) > maxDescribed {
		descriptions = append(descriptions, fmt.Sprintf("%d more", len(elements)-maxDescribed))
	}
	return strings.Join(descriptions, separator)
}

type planDescriber struct{ table *schema.Table }

func (d planDescriber) describeColumn(column plan.Column) string {
	for _, candidate := range d.table.Columns {
		if candidate.ID == column.ID {
			return candidate.Name
		}
	}
	return "*"
}

func (d planDescriber) describeGroupKey(key plan.GroupKey) string {
	description, bucket := d.describeColumn(key.Column), key.Bucket
	switch {
	case bucket == nil:
		return description
	case bucket.Months > 0:
		description += fmt.Sprintf(" in buckets of %d months", bucket.Months)
	default:
		description += fmt.Sprintf(" in buckets of %g s", float64(bucket.Stride)/1e6)
	}
	if bucket.Zone.Name != "" {
		description += " in " + bucket.Zone.Name
	}
	return description
}

func (d planDescriber) describeAggregate(aggregate plan.Aggregate) string {
	argument := d.describeColumn(aggregate.Column)
	if aggregate.Descending {
		argument += " DESC"
	}
	if aggregate.Function == plan.Percentile {
		argument += fmt.Sprintf(", %d/%d", aggregate.Fraction.Numerator, aggregate.Fraction.Denominator)
	}
	names := [...]string{
		plan.Count:      "count",
		plan.Sum:        "sum",
		plan.Min:        "min",
		plan.Max:        "max",
		plan.Mode:       "mode",
		plan.Percentile: "percentile",
	}
	return names[aggregate.Function] + "(" + argument + ")"
}

func (d planDescriber) describePredicate(predicate plan.Predicate) string {
	switch column := d.describeColumn(predicate.Column); {
	case isTruth(predicate):
		return fmt.Sprint(predicate.Operator == plan.And)
	case predicate.Operator == plan.And:
		return "(" + joinDescriptions(predicate.Children, d.describePredicate, " AND ") + ")"
	case predicate.Operator == plan.Or:
		return "(" + joinDescriptions(predicate.Children, d.describePredicate, " OR ") + ")"
	case predicate.Operator == plan.IsNull:
		return column + " IS NULL"
	case predicate.Operator == plan.Like:
		return fmt.Sprintf("%s LIKE %q", column, predicate.Pattern)
	case predicate.Operator == plan.NotLike:
		return fmt.Sprintf("%s NOT LIKE %q", column, predicate.Pattern)
	default:
		describe := func(interval plan.Interval) string { return describeInterval(interval, predicate.Column.Type) }
		return column + " IN {" + joinDescriptions(predicate.Intervals, describe, ", ") + "}"
	}
}

func describeInterval(interval plan.Interval, columnType value.Type) string {
	describeKey := func(key value.Key) string {
		switch {
		case key == "":
			return ""
		case columnType == value.Text:
			return fmt.Sprintf("%q", key)
		}
		return columnType.Format(key)
	}
	hasBounds := columnType == value.Text || interval.Start != "" && interval.End != ""
	if hasBounds && interval == plan.NewPointInterval(columnType, interval.Start) {
		return cmp.Or(describeKey(interval.Start), `""`)
	}
	return "[" + describeKey(interval.Start) + ".." + describeKey(interval.End) + ")"
}
