package dayscan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan"
)

// edgeNumbers has the neighbors of both limits of int64, and of 0.
var edgeNumbers = []int64{math.MinInt64, math.MinInt64 + 1, math.MinInt64 + 2, -7, -2, -1, 0, 1, 2, 7, math.MaxInt64 - 2, math.MaxInt64 - 1, math.MaxInt64}

func containsNumber(ranges []Range, number int64) bool {
	return slices.ContainsFunc(ranges, func(each Range) bool { return each.Min <= number && number <= each.Max })
}

func drawRanges(random *rand.Rand) []Range {
	ranges := make([]Range, random.IntN(5))
	for index := range ranges {
		ranges[index] = Range{Min: edgeNumbers[random.IntN(len(edgeNumbers))], Max: edgeNumbers[random.IntN(len(edgeNumbers))]}
	}
	return ranges
}

func TestRangeSetOperationsEqualTestsOfSingleNumbers(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		firstRanges, secondRanges := drawRanges(random), drawRanges(random)
		first, second := NewRangeSet(slices.Clone(firstRanges)), NewRangeSet(slices.Clone(secondRanges))
		results := []RangeSet{first.Invert(), first.Intersect(second), first.Unite(second), first.Subtract(second), convertIntervals(first.toPredicate(plan.Column{}).Intervals)}
		for _, number := range edgeNumbers {
			isInFirst, isInSecond := containsNumber(firstRanges, number), containsNumber(secondRanges, number)
			for index, expected := range []bool{!isInFirst, isInFirst && isInSecond, isInFirst || isInSecond, isInFirst && !isInSecond, isInFirst} {
				require.Equal(t, expected, containsNumber(results[index], number), "seed %d, operation %d, number %d", seed, index, number)
			}
		}
		for index, result := range results {
			require.True(t, slices.Equal(result, NewRangeSet(slices.Clone(result))), "seed %d, operation %d: %v is not normalized", seed, index, result)
		}
	}
}

func TestSlotGridContainsEachTimeInItsCell(t *testing.T) {
	for _, width := range []int64{1, 2, 7, 3_600_000_000} {
		grid := newSlotGrid(width)
		for _, time := range edgeNumbers {
			bounds := grid.GetBounds(grid.FindCell(time))
			require.True(t, containsNumber([]Range{bounds}, time), "width %d, time %d, bounds %v", width, time, bounds)
			require.Equal(t, grid.FindCell(bounds.Min), grid.FindCell(bounds.Max), "width %d, time %d", width, time)
			require.Less(t, uint64(bounds.Max-bounds.Min), uint64(width), "width %d, time %d", width, time)
		}
	}
}
