package sql

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// keySet is a set of non-NULL keys as ascending intervals that neither overlap nor touch.
type keySet []plan.Interval

func newSetFrom(start value.Key) keySet { return keySet{{Start: start}} }

// computeUnion returns the union of any intervals, which it reorders.
func computeUnion(intervals []plan.Interval) keySet {
	slices.SortFunc(intervals, func(a, b plan.Interval) int { return cmp.Compare(a.Start, b.Start) })
	var union keySet
	for _, next := range intervals {
		if len(union) == 0 {
			union = append(union, next)
		}
		switch last := &union[len(union)-1]; {
		case last.End == "":
		case last.End < next.Start:
			union = append(union, next)
		case next.End == "" || last.End < next.End:
			last.End = next.End
		}
	}
	return union
}

func (s keySet) complement() keySet {
	var gaps keySet
	var start value.Key
	for _, interval := range s {
		if interval.Start != "" {
			gaps = append(gaps, plan.Interval{Start: start, End: interval.Start})
		}
		if start = interval.End; start == "" {
			return gaps
		}
	}
	return append(gaps, plan.Interval{Start: start})
}

// split holds the keys that are at least some constant, and those that are above it.
type split struct{ atLeast, above keySet }

// selectKeys returns the keys for which "key operator constant" is true.
func (s split) selectKeys(operator string) keySet {
	switch operator {
	case ">=":
		return s.atLeast
	case ">":
		return s.above
	case "<>":
		return computeUnion(append(s.atLeast.complement(), s.above...))
	}
	return s.selectKeys(syntax.NegateOperator(operator)).complement()
}

// splitter splits the keys of a column by comparing a function of each with the constant that has the given key.
type splitter func(constant value.Key) split

// findSplitter returns the input of subject and its splitter, or nil if subject is neither an input nor an invertible.
func findSplitter(subject *expression.Node) (*expression.Node, splitter) {
	if input := subject.TrimRelabeling(); input.Input > 0 {
		return input, func(constant value.Key) split {
			if input.Type == value.Numeric { // Equal numbers differ in their scale, which follows the rest of the key and starts with a small byte.
				constant = input.Type.TrimDisplaySuffix(constant)
				return split{newSetFrom(constant), newSetFrom(constant + "\xff")}
			}
			point := plan.NewPointInterval(input.Type.GetStorageType(), constant)
			if point.End == "" {
				return split{atLeast: newSetFrom(constant)}
			}
			return split{newSetFrom(constant), newSetFrom(point.End)}
		}
	}
	function, found := findInvertible(subject)
	if !found {
		return nil, nil
	}
	program, _ := expression.Compile(subject) // The Builder made it from this node's own functions and zones.
	row := make([]expression.Datum, function.input.Input)
	return function.input, func(constant value.Key) split {
		constant = subject.Type.TrimDisplaySuffix(constant)
		compare := func(number int64) int {
			if function.input.Type == value.Date { // The function is monotonic only on whole days.
				number -= (number%calendar.Day + calendar.Day) % calendar.Day
			}
			row[len(row)-1] = expression.Datum{Number: number, Valid: true}
			result, _ := program.Evaluate(row) // An invertible never fails.
			return cmp.Compare(subject.Type.TrimDisplaySuffix(result.ToValue(subject.Type).Key), constant)
		}
		return split{
			function.findPreimage(func(number int64) bool { return compare(number) >= 0 }),
			function.findPreimage(func(number int64) bool { return compare(number) > 0 }),
		}
	}
}

// findPreimage returns the inputs for which the function reaches some bound, as hasReached reports.
func (f invertible) findPreimage(hasReached func(int64) bool) keySet {
	low, high := int64(math.MinInt64), int64(math.MaxInt64)
	switch f.input.Type {
	case value.Timestamp, value.Date:
		low, high = expression.MinTime, expression.MaxTime
	case value.Integer:
		low, high = math.MinInt32, math.MaxInt32
	case value.Smallint:
		low, high = math.MinInt16, math.MaxInt16
	case value.Boolean:
		low, high = 0, 1
	}
	switch {
	case hasReached(low):
		return newSetFrom("")
	case !hasReached(high):
		return nil
	}
	first := findFirst(low, high, hasReached)
	if f.zone == (calendar.Zone{}) {
		return newSetFrom(value.NewIntKey(first))
	}
	transition, found := f.zone.FindTransition(first-calendar.Day, first+calendar.Day)
	if !found {
		return newSetFrom(value.NewIntKey(first))
	}
	instants := newSetFrom(value.NewIntKey(findFirst(transition, first+2*calendar.Day, hasReached)))
	if start := findFirst(first-2*calendar.Day, transition, hasReached); start < transition {
		instants = append(instants, plan.Interval{Start: value.NewIntKey(start), End: value.NewIntKey(transition)})
	}
	return computeUnion(instants)
}

// findFirst is sort.Search on [start, end), which may be wider than an int.
func findFirst(start, end int64, hasReached func(int64) bool) int64 {
	for start < end {
		if middle := start + int64(uint64(end-start)/2); hasReached(middle) {
			end = middle
		} else {
			start = middle + 1
		}
	}
	return start
}
