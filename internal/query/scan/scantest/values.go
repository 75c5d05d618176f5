package scantest

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
)

// valueSource is a rank.Source that holds memory until it is closed.
type valueSource interface {
	rank.Source
	Close()
}

// CheckValues compares the answers of the source that newValues returns for column with the sorted values of c.Rows.
func CheckValues[S valueSource](t *testing.T, c Case, newValues func(context.Context, scan.Input, plan.Column) (S, error), column plan.Column) {
	var sorted []value.Key
	for _, row := range c.Rows {
		if cell := row[column.ID-1]; cell.Valid {
			sorted = append(sorted, cell.Key)
		}
	}
	slices.Sort(sorted)
	c.Input.CacheMemory = drawCacheMemory(c.Random)
	values, err := newValues(t.Context(), c.Input, column)
	require.NoError(t, err)
	defer values.Close()

	for range 4 {
		var bracket rank.Bracket
		if bounds := drawKeys(c.Random, c.Rows, column, 2); len(bounds) > 0 {
			bracket.Low = value.Value{Key: bounds[0], Valid: c.Random.IntN(4) > 0}
			bracket.High = value.Value{Key: bounds[len(bounds)-1], Valid: c.Random.IntN(4) > 0}
		}
		checkBracket(t, c, values, sorted, bracket)
		if column.Type != value.Text {
			checkBuckets(t, c, values, sorted, bracket)
		}
	}
	pivots := drawKeys(c.Random, c.Rows, column, 5)
	for index, position := range values.CountAround(pivots) {
		require.Equal(t, findPosition(sorted, pivots[index]), position)
	}
	whole := values.SampleAll(len(sorted), c.Random.Uint64())
	require.EqualValues(t, len(sorted), whole.High.Below)
	require.True(t, slices.Equal(sorted, expandSamples(whole.Samples)))

	const sampleSize = 50
	estimate := expandSamples(values.SampleAll(sampleSize, c.Random.Uint64()).Samples)
	checkRanks(t, sorted, estimate, len(sorted)/8+(len(sorted)/sampleSize+1)*len(c.Input.Slices))
}

func checkBracket(t *testing.T, c Case, values rank.Source, sorted []value.Key, bracket rank.Bracket) {
	expectedLow, expectedHigh := rank.Position{}, rank.Position{Below: uint64(len(sorted))}
	if bracket.Low.Valid {
		expectedLow = findPosition(sorted, bracket.Low.Key)
	}
	if bracket.High.Valid {
		expectedHigh = findPosition(sorted, bracket.High.Key)
	}
	between := sorted[min(expectedLow.Below+expectedLow.Equal, expectedHigh.Below):expectedHigh.Below]
	requests := []rank.BracketRequest{{Bracket: bracket, Stride: 2 + c.Random.Uint64N(50)}, {Bracket: bracket, Stride: 1}}
	for index, section := range values.ReadBrackets(requests, c.Random.Uint64()) {
		require.Equal(t, []rank.Position{expectedLow, expectedHigh}, []rank.Position{section.Low, section.High})
		estimate := expandSamples(section.Samples)
		checkRanks(t, between, estimate, int(requests[index].Stride-1)*len(c.Input.Slices))
		for _, sample := range section.Samples {
			require.Positive(t, findPosition(between, sample.Key).Equal)
		}
		if requests[index].Stride == 1 || section.Variance == 0 {
			require.True(t, slices.Equal(between, estimate))
		}
	}
}

func checkBuckets(t *testing.T, c Case, values rank.Source, sorted []value.Key, bracket rank.Bracket) {
	first, last := bracket.GetNumberBounds()
	if first > last || bracket.Low == value.NewInt(math.MaxInt64) || bracket.High == value.NewInt(math.MinInt64) {
		return
	}
	request := rank.BracketRequest{Bracket: bracket, BucketWidth: uint64(last-first)/(2+c.Random.Uint64N(300)) + 1}
	expected := rank.Section{Buckets: make([]uint64, request.CountBuckets())}
	for _, key := range sorted {
		if key.Int() >= first && key.Int() <= last {
			expected.Buckets[uint64(key.Int()-first)/request.BucketWidth]++
		}
	}
	require.Equal(t, expected.Buckets, values.ReadBrackets([]rank.BracketRequest{request}, 0)[0].Buckets)
}

// drawCacheMemory returns a reservation that grants everything or nothing.
func drawCacheMemory(random *rand.Rand) *memory.Reservation {
	if random.IntN(3) > 0 {
		return nil
	}
	return memory.NewBudget(1).NewReservation(memory.Query, "the test")
}

// checkRanks checks that the ranks of estimate differ from those in expected by at most maxError.
func checkRanks(t *testing.T, expected, estimate []value.Key, maxError int) {
	require.InDelta(t, len(expected), len(estimate), float64(maxError))
	for index := 0; index < len(estimate); index += 1 + len(estimate)/20 {
		position := findPosition(expected, estimate[index])
		require.InDelta(t, position.Below, findPosition(estimate, estimate[index]).Below, float64(maxError))
	}
}

func findPosition(sorted []value.Key, pivot value.Key) rank.Position {
	below := sort.Search(len(sorted), func(index int) bool { return sorted[index] >= pivot })
	end := sort.Search(len(sorted), func(index int) bool { return sorted[index] > pivot })
	return rank.Position{Below: uint64(below), Equal: uint64(end - below)}
}

func expandSamples(samples []rank.Sample) []value.Key {
	var keys []value.Key
	for _, sample := range samples {
		for range sample.Weight {
			keys = append(keys, sample.Key)
		}
	}
	slices.Sort(keys)
	return keys
}
