package plan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

// matchTime evaluates a predicate on a record in which every column has the value cell.
func matchTime(predicate *Predicate, cell value.Value) bool {
	switch {
	case predicate == nil:
		return true
	case predicate.Operator == And:
		return !slices.ContainsFunc(predicate.Children, func(child Predicate) bool { return !matchTime(&child, cell) })
	case predicate.Operator == Or:
		return slices.ContainsFunc(predicate.Children, func(child Predicate) bool { return matchTime(&child, cell) })
	case predicate.Operator == IsNull:
		return !cell.Valid
	}
	return cell.Valid && slices.ContainsFunc(predicate.Intervals, func(interval Interval) bool {
		return interval.Start <= cell.Key && (interval.End == "" || cell.Key < interval.End)
	})
}

func TestFilterWithItsOwnWindowMatchesTheSameRecords(t *testing.T) {
	random, timeColumn := rand.New(rand.NewPCG(1, 2)), Column{ID: 1, Type: value.Timestamp}
	cells := []value.Value{{}}
	for _, time := range []int64{math.MinInt64, math.MinInt64 + 1, -1, 0, 1, 2, math.MaxInt64 - 1, math.MaxInt64} {
		cells = append(cells, value.NewInt(time))
	}
	drawBound := func() Predicate {
		interval := Interval{Start: cells[random.IntN(len(cells))].Key, End: cells[random.IntN(len(cells))].Key}
		return Predicate{Operator: InIntervals, Column: timeColumn, Intervals: []Interval{interval}}
	}
	for range 5000 {
		filter := Predicate{Operator: And}
		for range random.IntN(4) {
			conjunct := drawBound()
			switch random.IntN(4) {
			case 0:
				conjunct = Predicate{Operator: Or, Children: []Predicate{conjunct, {Operator: IsNull, Column: timeColumn}}}
			case 1:
				conjunct.Column.ID++
			}
			filter.Children = append(filter.Children, conjunct)
		}
		separated := SeparateWindow(&filter, timeColumn.ID)
		for _, cell := range cells {
			isMatch := separated.Window.Min <= separated.Window.Max && matchTime(separated.WithWindows(separated.Window), cell)
			require.Equal(t, matchTime(&filter, cell), isMatch, "%+v at %v", filter, cell)
		}
	}
}

func TestExpiryCutoffBecomesPartOfTheWindow(t *testing.T) {
	timeColumn := Column{ID: 1, Type: value.Timestamp}
	newBound := func(start int64) Predicate {
		return Predicate{Operator: InIntervals, Column: timeColumn, Intervals: []Interval{{Start: value.NewIntKey(start)}}}
	}
	cutoff := Predicate{Operator: Or, Children: []Predicate{newBound(7), {Operator: IsNull, Column: timeColumn}}}
	separated := SeparateWindow(&Predicate{Operator: And, Children: []Predicate{cutoff, newBound(5)}}, timeColumn.ID)
	require.Equal(t, Window{Min: 7, Max: math.MaxInt64}, separated.Window)
	require.Empty(t, separated.Others)
}
