package aggregate

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// A record has these columns.
var (
	textColumn   = plan.Column{ID: 1, Type: value.Text}
	numberColumn = plan.Column{ID: 2, Type: value.Bigint}
	doubleColumn = plan.Column{ID: 3, Type: value.Double}

	groupBy    = []plan.GroupKey{{Column: textColumn}, {Column: numberColumn}}
	aggregates = []plan.Aggregate{
		{Function: plan.Count, Column: textColumn}, {Function: plan.Sum, Column: numberColumn}, {Function: plan.Sum, Column: doubleColumn},
		{Function: plan.Min, Column: textColumn}, {Function: plan.Max, Column: doubleColumn},
	}
)

func drawDouble(random *rand.Rand) float64 {
	return math.Ldexp(random.NormFloat64(), []int{-1070, -20, 0, 60, 900}[random.IntN(5)])
}

func drawRecord(random *rand.Rand) []value.Value {
	record := []value.Value{
		value.New(value.Key(strings.Repeat("ab", random.IntN(3)*40) + "\x00c"[:random.IntN(3)])),
		value.NewInt([]int64{math.MinInt64, math.MaxInt64, -1, 0, 1, 2}[random.IntN(6)]),
		value.NewInt(value.EncodeDouble(drawDouble(random))),
	}
	if index := random.IntN(6); index < len(record) {
		record[index] = value.Value{}
	}
	return record
}

func buildTable(t testing.TB, keys []plan.GroupKey, records [][]value.Value) *Table {
	table := NewTable(keys, aggregates)
	for _, record := range records {
		var key GroupKey
		for _, definition := range keys {
			key = key.AppendValue(record[definition.Column.ID-1])
		}
		states, err := table.FindStates(key)
		require.NoError(t, err)
		for index, call := range aggregates {
			if cell := record[call.Column.ID-1]; cell.Valid {
				states[index].Add(call, cell.Key)
			}
		}
	}
	return table
}

func mergeInRandomTree(t *testing.T, random *rand.Rand, keys []plan.GroupKey, records [][]value.Value) *Table {
	if random.IntN(1+len(records)) < 3 {
		return buildTable(t, keys, records)
	}
	table, split := NewTable(keys, aggregates), random.IntN(len(records))
	require.NoError(t, table.MergeEncoded(mergeInRandomTree(t, random, keys, records[split:]).Encode()))
	if other := mergeInRandomTree(t, random, keys, records[:split]); random.IntN(2) == 0 {
		require.NoError(t, table.Merge(other))
	} else {
		require.NoError(t, table.MergeEncoded(other.Encode()))
	}
	return table
}

func TestResultDoesNotDependOnMergeOrder(t *testing.T) {
	for seed := range uint64(90) {
		random := rand.New(rand.NewPCG(seed, 0))
		keys, records := groupBy[:seed%3], make([][]value.Value, random.IntN(200))
		for index := range records {
			records[index] = drawRecord(random)
		}
		expected, err := buildTable(t, keys, records).ListRows()
		require.NoError(t, err)
		actual, err := mergeInRandomTree(t, random, keys, records).ListRows()
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual, "seed %d", seed)
	}
}

func sumDoubles(numbers ...float64) (float64, error) {
	var sum doubleSum
	for _, number := range numbers {
		sum.add(number)
	}
	return sum.round()
}

func TestDoubleSumIsCorrectlyRounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		var numbers []float64
		exact := new(big.Rat)
		for range random.IntN(12) {
			number := drawDouble(random)
			if len(numbers) > 0 && random.IntN(3) == 0 {
				number = -numbers[random.IntN(len(numbers))]
			}
			numbers = append(numbers, number)
			exact.Add(exact, new(big.Rat).SetFloat64(number))
		}
		expected, _ := exact.Float64()
		actual, err := sumDoubles(numbers...)
		require.NoError(t, err)
		require.Equal(t, expected, actual, numbers)
	}
}

func TestDoubleSumsEqualSingleAdditions(t *testing.T) {
	const groupCount = 3
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		sums, expected := NewDoubleSums(groupCount), make([]State, groupCount)
		center, spread := random.IntN(2100)-1080, 1<<random.IntN(8)
		for range 3 {
			groups, numbers := make([]uint32, random.IntN(300)), []int64(nil)
			for index := range groups {
				number := math.Ldexp(random.NormFloat64(), center+random.IntN(spread))
				if random.IntN(300) == 0 || seed%4 == 0 && index < 3 {
					number = []float64{0, 0, 0, math.NaN(), math.Inf(1), math.Inf(-1), math.SmallestNonzeroFloat64}[random.IntN(7)]
				}
				groups[index], numbers = random.Uint32N(groupCount), append(numbers, value.EncodeDouble(number))
				expected[groups[index]].AddDouble(number)
			}
			sums.AddNumbers(groups, numbers)
		}
		for group := range groupCount {
			var state, decoded State
			var writer wire.Writer
			sums.AddToState(group, &state)
			state.Encode(&writer, &aggregates[2])
			decoded.MergeEncoded(wire.NewReader(writer.Buffer), &aggregates[2])
			expected[group].AddDouble(0)
			expectedSum, expectedErr := expected[group].GetResult(plan.Sum)
			actualSum, actualErr := decoded.GetResult(plan.Sum)
			require.Equal(t, []any{expectedSum, expectedErr == nil}, []any{actualSum, actualErr == nil}, "seed %d", seed)
		}
	}
}

func TestCollectedNumbersStayWithTheirGroups(t *testing.T) {
	random, collect := rand.New(rand.NewPCG(1, 3)), []plan.Aggregate{{Function: plan.Count}, {Function: plan.Collect, Column: numberColumn}}
	merged, expected := NewTable(groupBy[1:], collect), map[int64][]int64{}
	for index := range 40 {
		table := NewTable(groupBy[1:], collect)
		for range random.IntN(30) {
			key, numbers := random.Int64N(200), []int64{random.Int64(), -random.Int64()}[:random.IntN(3)*(index%3)/2]
			group, err := table.FindGroup(GroupKey{}.AppendInt(key))
			require.NoError(t, err)
			table.AddCollected(1, numbers, make([]uint32, len(numbers)), []uint32{uint32(group)})
			expected[key] = append(expected[key], numbers...)
		}
		if encoded := table.Encode(); index%2 == 0 {
			require.NoError(t, merged.MergeEncoded(encoded))
			require.Error(t, NewTable(groupBy[1:], collect).MergeEncoded(encoded[:len(encoded)-1]))
		} else {
			require.NoError(t, merged.Merge(table))
		}
	}
	rows, err := merged.ListRows()
	require.NoError(t, err)
	require.Len(t, rows, len(expected))
	for _, row := range rows {
		require.ElementsMatch(t, expected[row[0].Key.Int()], AppendCollected(nil, row[2]))
	}
}

func TestDoubleSumBeyondTheFiniteRange(t *testing.T) {
	for _, test := range [][]float64{ // The expected sum comes first.
		{math.MaxFloat64, math.MaxFloat64, math.MaxFloat64, -math.MaxFloat64},
		{math.Inf(-1), 1, math.Inf(-1)},
		{math.NaN(), math.Inf(1), math.Inf(-1)},
		{math.NaN(), 1, math.NaN()},
	} {
		actual, err := sumDoubles(test[1:]...)
		require.NoError(t, err)
		require.Equal(t, value.EncodeDouble(test[0]), value.EncodeDouble(actual), test)
	}
	_, err := sumDoubles(math.MaxFloat64, math.MaxFloat64)
	require.ErrorContains(t, err, "out of range")
}

// buildSeries returns the count and the sum of each of count five-minute buckets.
func buildSeries(t testing.TB, count int) *Table {
	table := NewTable(groupBy[1:], aggregates[:2])
	for index := range int64(count) {
		states, err := table.FindStates(GroupKey{}.AppendInt(1_700_000_000_000_000 + index*300_000_000))
		require.NoError(t, err)
		states[0].AddCount(100)
		states[1].AddSum(value.NewInt128(1_000_000))
	}
	return table
}

func TestSeriesEncodingIsCompactAndBounded(t *testing.T) {
	table := buildSeries(t, plan.MaxResultRows)
	require.Less(t, len(table.Encode()), 7*plan.MaxResultRows+32)
	require.NoError(t, table.MergeEncoded(table.Encode()))
	_, err := table.FindStates(GroupKey{}.AppendNull())
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func TestLongKeysAreBounded(t *testing.T) {
	table, text := NewTable(groupBy, nil), make([]byte, MaxTableBytes/16)
	var err error
	for number := int64(0); err == nil && number < 16; number++ {
		_, err = table.FindStates(GroupKey{}.AppendText(text).AppendInt(number))
	}
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func FuzzMergeEncoded(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	f.Add(buildTable(f, groupBy, [][]value.Value{drawRecord(random), drawRecord(random), drawRecord(random)}).Encode())
	f.Add([]byte{encodingVersion + 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		table := NewTable(groupBy, aggregates)
		if table.MergeEncoded(encoded) != nil {
			return
		}
		require.NoError(t, NewTable(groupBy, aggregates).MergeEncoded(table.Encode()))
		require.Error(t, NewTable(groupBy, aggregates).MergeEncoded(encoded[:len(encoded)-1]))
		require.Error(t, NewTable(groupBy, aggregates).MergeEncoded(append(slices.Clone(encoded), 0)))
	})
}

func BenchmarkMergeMonthOfBuckets(b *testing.B) {
	table := buildSeries(b, 30*288)
	encoded := table.Encode()
	for b.Loop() {
		require.NoError(b, table.MergeEncoded(encoded))
	}
	b.ReportMetric(float64(len(encoded)), "encoded-bytes")
}

func BenchmarkMergeIntoEmptyTable(b *testing.B) {
	const groupCount, partialCount = 60_000, 6
	source := buildSeries(b, groupCount)
	encoded := source.Encode()
	for b.Loop() {
		table := NewTable(source.groupBy, source.aggregates)
		for range partialCount {
			require.NoError(b, table.MergeEncoded(encoded))
		}
		table.Encode()
	}
}
