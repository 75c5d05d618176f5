package dayscan

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// Range is the integers with Min <= number <= Max.
type Range = projection.Range

// RangeSet is a set of integers, as ascending ranges that are neither adjacent nor overlapping.
type RangeSet []Range

var allNumbers = RangeSet{{Min: math.MinInt64, Max: math.MaxInt64}}

// NewRangeSet returns the union of ranges, which it reorders and overwrites. It ignores the ranges with Min > Max.
func NewRangeSet(ranges []Range) RangeSet {
	// Without the empty ranges, most inputs are sorted already.
	ranges = slices.DeleteFunc(ranges, func(each Range) bool { return each.Min > each.Max })
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Min, b.Min) })
	set := RangeSet(ranges[:0])
	for _, added := range ranges {
		if last := len(set) - 1; last >= 0 && (added.Min <= set[last].Max || added.Min-1 == set[last].Max) {
			set[last].Max = max(set[last].Max, added.Max)
		} else {
			set = append(set, added)
		}
	}
	return set
}

// convertIntervals returns the numbers in the intervals of a predicate on a physical int64 column.
func convertIntervals(intervals []plan.Interval) RangeSet {
	ranges := make([]Range, 0, len(intervals))
	for _, interval := range intervals {
		numbers := allNumbers[0]
		if interval.Start != "" {
			numbers.Min = interval.Start.Int()
		}
		if interval.End != "" {
			if interval.End.Int() == math.MinInt64 {
				continue
			}
			numbers.Max = interval.End.Int() - 1
		}
		ranges = append(ranges, numbers)
	}
	return NewRangeSet(ranges)
}

// toPredicate is the inverse of convertIntervals.
func (s RangeSet) toPredicate(column plan.Column) plan.Predicate {
	predicate := plan.Predicate{Operator: plan.InIntervals, Column: column}
	for _, numbers := range s {
		interval := plan.Interval{Start: value.NewIntKey(numbers.Min)}
		if numbers.Max < math.MaxInt64 {
			interval.End = value.NewIntKey(numbers.Max + 1)
		}
		predicate.Intervals = append(predicate.Intervals, interval)
	}
	return predicate
}

// Invert returns all other integers.
func (s RangeSet) Invert() (others RangeSet) {
	next := int64(math.MinInt64)
	for _, numbers := range s {
		if numbers.Min > next {
			others = append(others, Range{Min: next, Max: numbers.Min - 1})
		}
		if numbers.Max == math.MaxInt64 {
			return others
		}
		next = numbers.Max + 1
	}
	return append(others, Range{Min: next, Max: math.MaxInt64})
}

// Intersect returns the integers that are in both sets.
func (s RangeSet) Intersect(other RangeSet) (common RangeSet) {
	for len(s) > 0 && len(other) > 0 {
		if overlap := (Range{Min: max(s[0].Min, other[0].Min), Max: min(s[0].Max, other[0].Max)}); overlap.Min <= overlap.Max {
			common = append(common, overlap)
		}
		if s[0].Max < other[0].Max {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return common
}

// Contains reports whether number is a member.
func (s RangeSet) Contains(number int64) bool {
	for len(s) > 1 {
		if half := len(s) / 2; number < s[half].Min {
			s = s[:half]
		} else {
			s = s[half:]
		}
	}
	return len(s) == 1 && uint64(number-s[0].Min) <= uint64(s[0].Max-s[0].Min)
}

// Unite returns the integers that are in either set.
func (s RangeSet) Unite(other RangeSet) RangeSet { return NewRangeSet(slices.Concat(s, other)) }

// Count returns the size of a set that has fewer than 2^63 members.
func (s RangeSet) Count() (count int64) {
	for _, numbers := range s {
		count += numbers.Max - numbers.Min + 1
	}
	return count
}

// Subtract returns the integers that are not in other.
func (s RangeSet) Subtract(other RangeSet) RangeSet { return s.Intersect(other.Invert()) }

// NewPointSet returns the set of numbers.
func NewPointSet(numbers []int64) RangeSet {
	ranges := make([]Range, len(numbers))
	for index, number := range numbers {
		ranges[index] = Range{Min: number, Max: number}
	}
	return NewRangeSet(ranges)
}
