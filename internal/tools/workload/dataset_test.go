package workload

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestDataset(tb testing.TB, preset string, shardCount, recordsPerShard int) *Dataset {
	tb.Helper()
	spec, err := NewSpec(preset, shardCount, recordsPerShard)
	require.NoError(tb, err)
	dataset, err := NewDataset(spec)
	require.NoError(tb, err)
	return dataset
}

func generateRecords(dataset *Dataset, shard int) *Records {
	var records Records
	dataset.FillRecords(&records, shard, 0, dataset.GetRowCount(shard))
	return &records
}

func countKeyIDs(dataset *Dataset, shard int) map[int64]int {
	counts := map[int64]int{}
	keyIDs := make([]int64, dataset.GetRowCount(shard))
	dataset.fillKeyIDs(keyIDs, shard, 0)
	for _, keyID := range keyIDs {
		counts[keyID]++
	}
	return counts
}

func TestRecordsDoNotDependOnBatching(t *testing.T) {
	for _, preset := range ListPresets() {
		dataset := newTestDataset(t, preset, 3, 1000)
		parts := dataset.AppendCSV(dataset.AppendCSV(nil, 1, 0, 17), 1, 17, 500)
		require.Equal(t, string(dataset.AppendCSV(nil, 1, 0, 500)), string(parts), preset)
		require.NotEqual(t, string(dataset.AppendCSV(nil, 2, 0, 500)), string(parts), preset)
	}
}

func TestSamplerFollowsZipf(t *testing.T) {
	const rankCount, drawCount = 100_000, 1_000_000
	for _, exponent := range []float64{0, 0.4, 1, 1.5} {
		sampler := newZipfSampler(rankCount, exponent, 1)
		counts := make([]float64, rankCount)
		for index := range uint64(drawCount) {
			counts[sampler.drawRank(drawBits(7, index))]++
		}
		var cumulativeCount, cumulativeWeight, maxDistance float64
		for rank, count := range counts {
			cumulativeCount += count
			cumulativeWeight += math.Pow(float64(rank+1), -exponent)
			maxDistance = max(maxDistance, math.Abs(cumulativeCount/drawCount-cumulativeWeight/sampler.mass))
		}
		require.Less(t, maxDistance, 0.002, "Kolmogorov-Smirnov distance at exponent %g", exponent)
	}
}

func TestSkewedPresetsHaveTheirShares(t *testing.T) {
	require.Equal(t, 900_000, newTestDataset(t, "hot-shard", 10, 100_000).GetRowCount(0))
	require.InDelta(t, 0.4+0.6*0.06, float64(countKeyIDs(newTestDataset(t, "hot-key", 2, 100_000), 1)[0])/100_000, 0.01)

	matchCount := 0
	for _, customer := range generateRecords(newTestDataset(t, "zipf", 1, 100_000), 0)[CustomerColumn] {
		if customer == TypicalCustomer {
			matchCount++
		}
	}
	require.InDelta(t, 1336, matchCount, 120)
}

func TestRoutingSeparatesKeys(t *testing.T) {
	for keyID := range countKeyIDs(newTestDataset(t, "hash-routed", 7, 10_000), 3) {
		require.EqualValues(t, 3, keyID%7)
	}
	regional := newTestDataset(t, "regional", 21, 50_000)
	require.Greater(t, countKeyIDs(regional, RegionCount)[0], 300)
	require.Less(t, countKeyIDs(regional, 1)[0], 3)
}

func TestTimesCoverTheDays(t *testing.T) {
	history := newTestDataset(t, "history", 1, 10_000)
	times := generateRecords(history, 0)[TimeColumn]
	require.True(t, slices.IsSorted(times))
	require.InDelta(t, StartTime, times[0], float64(Hour))
	require.InDelta(t, StartTime+60*Day, times[len(times)-1], float64(Hour))
	require.False(t, slices.IsSorted(generateRecords(newTestDataset(t, "analyst", 1, 10_000), 0)[TimeColumn]))
}

func TestValuesStayBelowTheirBound(t *testing.T) {
	for distribution, maxValue := range map[ValueDistribution]int64{
		LogNormalValues: 20_000_000, DistinctValues: math.MaxInt64, DisjointValues: 2 << disjointRangeBits, BimodalValues: bimodalHighValue,
	} {
		dataset := newTestDataset(t, "zipf", 2, 50_000)
		dataset.Spec.Values = distribution
		values := generateRecords(dataset, 1)[ValueColumn]
		require.GreaterOrEqual(t, slices.Min(values), int64(0), distribution)
		require.LessOrEqual(t, slices.Max(values), maxValue, distribution)
	}
}

func TestBatchMatchesCSV(t *testing.T) {
	dataset := newTestDataset(t, "analyst", 2, 100)
	generated := dataset.GenerateShard(1, 7)[1]
	lines := strings.Split(string(dataset.AppendCSV(nil, 1, 7, 14)), "\n")
	for row := range generated.RowCount {
		fields := strings.Split(lines[row], ",")
		require.Equal(t, fields[1], string(generated.FindVector(KeyColumn).GetText(row)))
		require.Equal(t, fields[3], string(generated.FindVector(CustomerColumn).GetText(row)))
	}
}

func TestValuesParseToTheirCodes(t *testing.T) {
	for _, preset := range []string{"zipf", "analyst", "cdn", "month", "wide"} {
		dataset := newTestDataset(t, preset, 2, 2000)
		records := generateRecords(dataset, 1)
		for _, column := range dataset.ListColumns() {
			for _, code := range records[column.ID] {
				parsed, isValid := column.ParseValue(column.FormatValue(code))
				require.True(t, isValid && parsed == code, "%s: %s", column.Name, column.FormatValue(code))
			}
			_, isValid := column.ParseValue(column.FormatValue(records[column.ID][0]) + "x")
			require.False(t, isValid, column.Name)
		}
	}
}

func TestCDNHasItsIrregularities(t *testing.T) {
	const recordCount = 200_000
	records := generateRecords(newTestDataset(t, "cdn", 1, recordCount), 0)
	firstRows, shares := map[int64]int{}, map[string]float64{}
	for row, url := range records[KeyColumn] {
		if _, isKnown := firstRows[url]; !isKnown {
			firstRows[url] = row
		}
		first := firstRows[url]
		for name, isMatch := range map[string]bool{
			"one hit":        url&oneHitObject != 0,
			"late":           records[TimeColumn][row] < StartTime+int64(row)*Day/recordCount-3e6,
			"other customer": records[CustomerColumn][row] != records[CustomerColumn][first],
			"other size":     records[StatusColumn][row]+records[StatusColumn][first] == 400 && records[ValueColumn][row] != records[ValueColumn][first],
		} {
			if isMatch {
				shares[name] += 1.0 / recordCount
			}
		}
	}
	require.InDeltaMapValues(t, map[string]float64{"one hit": 0.1, "late": 0.01, "other customer": 0.025, "other size": 0.01}, shares, 0.008)
}

func TestInvalidSpecIsRefused(t *testing.T) {
	_, err := NewSpec("zpif", 1, 1)
	require.ErrorContains(t, err, `workload "zpif"`)
	spec := newTestDataset(t, "zipf", 1, 1).Spec
	spec.Routing = "random"
	_, err = NewDataset(spec)
	require.ErrorContains(t, err, `routing "random"`)
}

func BenchmarkGenerateBatch(b *testing.B) {
	const batchRows = 10_000
	for _, preset := range []string{"zipf", "analyst", "cdn", "month", "wide"} {
		b.Run(preset, func(b *testing.B) {
			dataset := newTestDataset(b, preset, 1, batchRows)
			for b.Loop() {
				dataset.GenerateBatch(0, 0, batchRows)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchRows), "ns/record")
		})
	}
}
