package sql

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// DescribePlans returns the lines of EXPLAIN.
func (b *Bound) DescribePlans() (lines []string) {
	for index, query := range b.Subqueries {
		lines = append(lines, fmt.Sprintf("Subquery %d", index+1))
		for _, line := range (planDescriber{b.tables[query.Table].Schema, query}).describeQuery() {
			lines = append(lines, "  "+line)
		}
	}
	if b.Query == nil {
		return append(lines, "Result computed on the coordinator")
	}
	return append(lines, planDescriber{b.tables[b.Query.Table].Schema, b.Query}.describeQuery()...)
}

type planDescriber struct {
	table *schema.Table
	query *plan.Query
}

func (d planDescriber) describeQuery() []string {
	query, lines := d.query, []string{"Scan: " + d.table.Name}
	if window := query.Window; window != nil {
		lines = append(lines, fmt.Sprintf("Window: %s to %s", describeBound(window.Min), describeBound(window.Max)))
	}
	if query.Filter != nil {
		lines = append(lines, "Filter: "+d.describePredicate(*query.Filter))
	}
	if len(query.GroupBy) > 0 {
		lines = append(lines, "Group by: "+joinDescriptions(query.GroupBy, d.describeGroupKey, ", "))
	}
	if len(query.Aggregates) > 0 {
		lines = append(lines, "Aggregates: "+joinDescriptions(query.Aggregates, d.describeAggregate, ", "))
	}
	if query.TopK != nil {
		lines = append(lines, "Top-k: "+d.describeTopK(query.TopK))
	}
	if query.Records != nil {
		lines = append(lines, "Records: "+d.describeRecords(query.Records))
	}
	if steps := query.Steps[:len(query.Steps)-1]; len(steps) > 0 {
		lines = append(lines, "Then: "+joinDescriptions(steps, describeStep, ", "))
	}
	return lines
}

func (d planDescriber) describeTopK(topK *plan.TopK) string {
	description := "all"
	if topK.K > 0 {
		description = strconv.Itoa(topK.K)
	}
	description += " by " + d.describeAggregate(d.query.Aggregates[topK.Aggregate])
	if topK.MinTotal != nil {
		description += " from " + topK.MinTotal.String()
	}
	if topK.PartitionKeys != nil {
		description += " for each " + joinDescriptions(topK.PartitionKeys, func(index int) string { return d.describeGroupKey(d.query.GroupBy[index]) }, ", ")
	}
	if topK.KeepsTies {
		description += " with ties"
	}
	return description
}

func (d planDescriber) describeRecords(records *plan.Records) string {
	description := joinDescriptions(records.Columns, d.describeColumn, ", ")
	if records.Order != nil {
		description += " ORDER BY " + joinDescriptions(records.Order, func(key plan.ColumnOrder) string {
			return d.describeColumn(key.Column) + map[bool]string{true: " DESC"}[key.Descending]
		}, ", ")
	}
	if records.Limit > 0 {
		description += " LIMIT " + strconv.Itoa(records.Limit)
	}
	if records.PartitionKeyCount > 0 {
		description += " PER " + joinDescriptions(records.Order[:records.PartitionKeyCount], func(key plan.ColumnOrder) string { return d.describeColumn(key.Column) }, ", ")
	}
	return description
}

func describeStep(step plan.Step) string {
	switch {
	case step.Filter != nil:
		return "filter"
	case step.Group != nil:
		return "group"
	case step.Window != nil:
		return "window " + cmp.Or(step.Window.Function, step.Window.Call.Aggregate.Function.String())
	case step.Sort != nil:
		return "sort"
	case step.Limit != nil:
		return "limit"
	case step.Expand != nil:
		return "expand arrays"
	case step.Series != nil:
		return fmt.Sprintf("join a series of %d timestamps from %s", step.Series.Count, describeBound(step.Series.Start))
	}
	return "project"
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

func (d planDescriber) describeColumn(column plan.Column) string {
	for _, candidate := range d.table.Columns {
		if candidate.ID == column.ID {
			return candidate.Name
		}
	}
	for _, derived := range d.query.Derived {
		if derived.Column == column && derived.StoredID != 0 {
			return d.describeColumn(plan.Column{ID: derived.StoredID})
		} else if derived.Column == column {
			description := derived.Expression.Describe(func(position int) string { return d.describeColumn(derived.Inputs[position-1]) })
			if derived.Filter != nil {
				description += " where " + d.describePredicate(*derived.Filter)
			}
			return description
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
	argument += map[plan.RankRule]string{plan.LowerContinuousRank: " rounded down", plan.UpperContinuousRank: " rounded up"}[aggregate.RankRule]
	return aggregate.Function.String() + "(" + argument + ")"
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
	case predicate.IsRegexp && predicate.Operator == plan.Like:
		return fmt.Sprintf("%s ~ %q", column, predicate.Pattern)
	case predicate.IsRegexp:
		return fmt.Sprintf("%s !~ %q", column, predicate.Pattern)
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
