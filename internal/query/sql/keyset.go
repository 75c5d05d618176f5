package sql

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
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
	return s.selectKeys(negateOperator(operator)).complement()
}

// maxExactDouble is the largest magnitude below which every integer is a double.
const maxExactDouble = 1<<53 - 1

// splitColumn splits the keys of a column at c, which has their common type.
func splitColumn(columnType value.Type, c constant) (split, error) {
	switch columnType {
	case value.Text:
		point := plan.NewPointInterval(value.Text, value.Key(c.text))
		return split{newSetFrom(point.Start), newSetFrom(point.End)}, nil
	case value.Timestamp:
		return splitIntegers(columnType, new(big.Rat).SetInt64(c.time)), nil
	case value.Double:
		return splitIntegers(columnType, new(big.Rat).SetInt64(value.EncodeDouble(c.double))), nil
	}
	if c.dataType != Double {
		return splitIntegers(columnType, c.exact), nil
	}
	if math.IsNaN(c.double) || math.Abs(c.double) > maxExactDouble {
		return split{}, newUnsupportedError("comparing %s with the double %v is not supported: it would round the column",
			columnType, c.double)
	}
	return splitIntegers(columnType, new(big.Rat).SetFloat64(c.double)), nil
}

func splitIntegers(columnType value.Type, bound *big.Rat) split {
	floor := new(big.Int).Div(bound.Num(), bound.Denom())
	above := newIntegerSetFrom(columnType, new(big.Int).Add(floor, big.NewInt(1)))
	if !bound.IsInt() {
		return split{above, above}
	}
	return split{newIntegerSetFrom(columnType, floor), above}
}

// newIntegerSetFrom returns the keys from start upward; start may be outside the column's range.
func newIntegerSetFrom(columnType value.Type, start *big.Int) keySet {
	size := 8
	if columnType == value.WideInteger {
		size = 16
	}
	// A key is its number plus half of the range, as big-endian bytes.
	biased := new(big.Int).Lsh(big.NewInt(1), uint(8*size-1))
	switch biased.Add(biased, start); {
	case biased.Sign() <= 0:
		return newSetFrom("")
	case biased.BitLen() > 8*size:
		return nil
	}
	return newSetFrom(value.Key(biased.FillBytes(make([]byte, size))))
}

// findPreimage returns the instants t with apply(t) >= bound. apply is monotonic
// on each side of a transition of zone, and steps back by less than a day at one.
func findPreimage(apply func(int64) int64, zone calendar.Zone, bound int64) keySet {
	findFirst := func(start, end int64) int64 {
		return start + int64(sort.Search(int(end-start), func(distance int) bool { return apply(start+int64(distance)) >= bound }))
	}
	first := findFirst(minTime, maxTime)
	transition, found := zone.FindTransition(first-calendar.Day, first+calendar.Day)
	if !found {
		return newSetFrom(value.NewIntKey(first))
	}
	instants := newSetFrom(value.NewIntKey(findFirst(transition, first+2*calendar.Day)))
	if start := findFirst(first-2*calendar.Day, transition); start < transition {
		instants = append(instants, plan.Interval{Start: value.NewIntKey(start), End: value.NewIntKey(transition)})
	}
	return computeUnion(instants)
}
