package scan

import (
	"cmp"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/rank"
)

func TestValuesEqualSortedRows(t *testing.T) {
	runScanCases(t, func(t *testing.T, c scanCase) {
		column := drawColumn(c.random)
		var sorted []value.Key
		for _, row := range c.rows {
			if cell := row[column.ID-1]; cell.Valid {
				sorted = append(sorted, cell.Key)
			}
		}
		slices.Sort(sorted)
		values, err := NewValues(t.Context(), c.input, column)
		require.NoError(t, err)
		defer values.Close()
		values.budget.limitBytes = []int{0, defaultCacheBytes}[c.random.IntN(2)]
		require.EqualValues(t, len(sorted), values.CountValues())

		for range 4 {
			var bracket rank.Bracket
			if bounds := drawKeys(c.random, c.rows, column, 2); len(bounds) > 0 {
				bracket.Low = value.Value{Key: bounds[0], Valid: c.random.IntN(4) > 0}
				bracket.High = value.Value{Key: bounds[len(bounds)-1], Valid: c.random.IntN(4) > 0}
			}
			checkBracket(t, c, values, sorted, bracket)
		}
		pivots := drawKeys(c.random, c.rows, column, 5)
		for index, position := range values.CountAround(pivots) {
			require.Equal(t, findPosition(sorted, pivots[index]), position)
		}
		require.True(t, slices.Equal(sorted, expandSamples(t, values.SampleAll(len(sorted), c.random.Uint64()))))

		const sampleSize = 50
		estimate := expandSamples(t, values.SampleAll(sampleSize, c.random.Uint64()))
		checkRanks(t, sorted, estimate, len(sorted)/8+(len(sorted)/sampleSize+1)*len(c.input.Slices))
	})
}

func checkBracket(t *testing.T, c scanCase, values *Values, sorted []value.Key, bracket rank.Bracket) {
	expectedLow, expectedHigh := rank.Position{}, rank.Position{Below: uint64(len(sorted))}
	if bracket.Low.Valid {
		expectedLow = findPosition(sorted, bracket.Low.Key)
	}
	if bracket.High.Valid {
		expectedHigh = findPosition(sorted, bracket.High.Key)
	}
	between := sorted[min(expectedLow.Below+expectedLow.Equal, expectedHigh.Below):expectedHigh.Below]
	for _, stride := range []int{2 + c.random.IntN(50), 1} {
		low, high, samples := values.SampleBetween(bracket, uint64(stride), c.random.Uint64())
		require.Equal(t, expectedLow, low)
		require.Equal(t, expectedHigh, high)
		estimate := expandSamples(t, samples)
		checkRanks(t, between, estimate, (stride-1)*len(c.input.Slices))
		if stride == 1 {
			require.True(t, slices.Equal(between, estimate))
		}
	}
}

// checkRanks checks that estimate has only values of expected, at ranks that are off by at most maxError.
func checkRanks(t *testing.T, expected, estimate []value.Key, maxError int) {
	require.InDelta(t, len(expected), len(estimate), float64(maxError))
	for index := 0; index < len(estimate); index += 1 + len(estimate)/20 {
		position := findPosition(expected, estimate[index])
		require.Positive(t, position.Equal)
		require.InDelta(t, position.Below, findPosition(estimate, estimate[index]).Below, float64(maxError))
	}
}

func findPosition(sorted []value.Key, pivot value.Key) rank.Position {
	below := sort.Search(len(sorted), func(index int) bool { return sorted[index] >= pivot })
	end := sort.Search(len(sorted), func(index int) bool { return sorted[index] > pivot })
	return rank.Position{Below: uint64(below), Equal: uint64(end - below)}
}

func expandSamples(t *testing.T, samples []rank.Sample) []value.Key {
	require.True(t, slices.IsSortedFunc(samples, func(a, b rank.Sample) int { return cmp.Compare(a.Key, b.Key) }))
	var keys []value.Key
	for _, sample := range samples {
		for range sample.Weight {
			keys = append(keys, sample.Key)
		}
	}
	return keys
}
