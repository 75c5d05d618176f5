package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestValuesEqualSortedRows(t *testing.T) {
	runScanCases(t, func(t *testing.T, c scanCase) { checkValues(t, c, drawColumn(c.random)) })
}

func TestValuesOfOneSegmentAreScannedInParallel(t *testing.T) {
	t.Parallel()
	random, column, percent := rand.New(rand.NewPCG(1, 7)), plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	source := &batch.Batch{RowCount: (minChunkPages+2)*segment.PageValues + 77}
	source.Vectors = []batch.Vector{{Column: column.ID, Type: column.Type}, {Column: percent.ID, Type: percent.Type}}
	cells := make([]value.Value, source.RowCount)
	for row := range cells {
		if source.Vectors[1].AppendNumber(random.Int64N(100)); random.IntN(50) == 0 {
			source.Vectors[0].AppendNull()
			continue
		}
		cells[row] = value.NewInt(random.Int64N(100_000) - 1000)
		source.Vectors[0].AppendNumber(cells[row].Key.Int())
	}
	inputSlices := []segment.Slice{segmenttest.Build(t, []*batch.Batch{source}, segment.Options{}).SliceAll()}
	for _, minPercent := range []int64{95, 50} {
		c := scanCase{random: random, input: Input{Slices: inputSlices, Parallelism: 4, Filter: new(newRangePredicate(percent, value.NewIntKey(minPercent), ""))}}
		for row, number := range source.Vectors[1].Numbers {
			if number >= minPercent {
				c.rows = append(c.rows, segmenttest.Row{cells[row]})
			}
		}
		values, err := NewValues(t.Context(), c.input, column)
		require.NoError(t, err)
		if part := values.parts[0]; len(c.rows) <= maxSortedRows {
			require.Len(t, part.index, part.valueCount)
		} else {
			require.Len(t, part.scanned.listScans(t.Context()), 2)
		}
		values.Close()
		checkValues(t, c, column)
		checkValues(t, c, column)
	}
}

func checkValues(t *testing.T, c scanCase, column plan.Column) {
	var sorted []value.Key
	for _, row := range c.rows {
		if cell := row[column.ID-1]; cell.Valid {
			sorted = append(sorted, cell.Key)
		}
	}
	slices.Sort(sorted)
	c.input.CacheMemory = drawCacheMemory(c.random)
	values, err := NewValues(t.Context(), c.input, column)
	require.NoError(t, err)
	defer values.Close()

	for range 4 {
		var bracket rank.Bracket
		if bounds := drawKeys(c.random, c.rows, column, 2); len(bounds) > 0 {
			bracket.Low = value.Value{Key: bounds[0], Valid: c.random.IntN(4) > 0}
			bracket.High = value.Value{Key: bounds[len(bounds)-1], Valid: c.random.IntN(4) > 0}
		}
		checkBracket(t, c, values, sorted, bracket)
		if column.Type != value.Text {
			checkBuckets(t, c, values, sorted, bracket)
		}
	}
	pivots := drawKeys(c.random, c.rows, column, 5)
	for index, position := range values.CountAround(pivots) {
		require.Equal(t, findPosition(sorted, pivots[index]), position)
	}
	whole := values.SampleAll(len(sorted), c.random.Uint64())
	require.EqualValues(t, len(sorted), whole.High.Below)
	require.True(t, slices.Equal(sorted, expandSamples(whole.Samples)))

	const sampleSize = 50
	estimate := expandSamples(values.SampleAll(sampleSize, c.random.Uint64()).Samples)
	checkRanks(t, sorted, estimate, len(sorted)/8+(len(sorted)/sampleSize+1)*len(c.input.Slices))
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
	probes := []rank.Probe{{Bracket: bracket, Stride: 2 + c.random.Uint64N(50)}, {Bracket: bracket, Stride: 1}}
	for index, section := range values.ReadProbes(probes, c.random.Uint64()) {
		require.Equal(t, []rank.Position{expectedLow, expectedHigh}, []rank.Position{section.Low, section.High})
		estimate := expandSamples(section.Samples)
		checkRanks(t, between, estimate, int(probes[index].Stride-1)*len(c.input.Slices))
		for _, sample := range section.Samples {
			require.Positive(t, findPosition(between, sample.Key).Equal)
		}
		if probes[index].Stride == 1 || section.Variance == 0 {
			require.True(t, slices.Equal(between, estimate))
		}
	}
}

func checkBuckets(t *testing.T, c scanCase, values *Values, sorted []value.Key, bracket rank.Bracket) {
	first, last := bracket.GetNumberBounds()
	if first > last || bracket.Low == value.NewInt(math.MaxInt64) || bracket.High == value.NewInt(math.MinInt64) {
		return
	}
	probe := rank.Probe{Bracket: bracket, BucketWidth: uint64(last-first)/(2+c.random.Uint64N(300)) + 1}
	expected := rank.Section{Buckets: make([]uint64, probe.CountBuckets())}
	for _, key := range sorted {
		if key.Int() >= first && key.Int() <= last {
			expected.Buckets[uint64(key.Int()-first)/probe.BucketWidth]++
		}
	}
	require.Equal(t, expected.Buckets, values.ReadProbes([]rank.Probe{probe}, 0)[0].Buckets)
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
