package narrowing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func countMatching(values []int, matches func(int) bool) (count uint64) {
	for _, value := range values {
		if matches(value) {
			count++
		}
	}
	return count
}

// The pivots are random, so they repeat, lie outside the bracket, are absent from the values, and follow the answer.
func TestTargetEqualsSortedValues(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		limit, values := 1<<random.IntN(7), make([]int, 1+random.IntN(60))
		for index := range values {
			values[index] = random.IntN(2*limit) - limit
		}
		slices.Sort(values)
		rank := 1 + random.IntN(len(values))
		target, expected := NewTarget[int](uint64(rank), uint64(len(values))), values[rank-1]
		for range 40 {
			pivot, previous := random.IntN(2*limit+2)-limit-1, target.GetBracket()
			belowCount := countMatching(values, func(value int) bool { return value < pivot })
			equalCount := countMatching(values, func(value int) bool { return value == pivot })
			var isExcluded bool
			switch random.IntN(3) {
			case 0:
				target.ApplyCountBelow(pivot, belowCount)
				isExcluded = pivot > expected
			case 1:
				target.ApplyCountAtMost(pivot, belowCount+equalCount)
				isExcluded = pivot < expected
			default:
				target.ApplyPivot(pivot, belowCount, equalCount)
				isExcluded = true
				require.True(t, pivot != expected || target.HasAnswer(), "seed %d", seed)
			}
			bracket := target.GetBracket()
			require.Equal(t, previous.Contains(pivot) && !isExcluded, bracket.Contains(pivot), "seed %d", seed)
			require.Zero(t, countMatching(values, func(value int) bool { return bracket.Contains(value) && !previous.Contains(value) }), "seed %d", seed)
			if target.HasAnswer() {
				require.Equal(t, expected, target.GetAnswer(), "seed %d", seed)
				require.Zero(t, countMatching(values, bracket.Contains), "seed %d", seed)
				continue
			}
			require.True(t, bracket.Contains(expected), "seed %d", seed)
			require.Equal(t, countMatching(values, bracket.Contains), target.CountCandidates(), "seed %d", seed)
			isExcludedBelow := func(value int) bool { return value < expected && !bracket.Contains(value) }
			require.Equal(t, countMatching(values, isExcludedBelow), target.CountExcludedBelow(), "seed %d", seed)
		}
	}
}
