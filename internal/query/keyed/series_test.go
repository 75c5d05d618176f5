package keyed

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// drawSeries has distinct buckets and NULL among them. Its totals have every width, and may be negative or NULL.
func drawSeries(random *rand.Rand) (series Series) {
	series.Totals = make([]Totals, 2)
	firstBucket, stride, shift := random.Uint64N(3)*1000, uint64(1)<<(random.IntN(3)*20), random.IntN(65)
	hasNulls, hasHighs := random.IntN(2) == 0, random.IntN(2) == 0
	for _, offset := range random.Perm(1 + random.IntN(1000>>random.IntN(10))) {
		series.Buckets = append(series.Buckets, firstBucket+stride*uint64(offset))
		for index, totals := range series.Totals {
			sum, isNull := value.Int128{Low: random.Uint64() >> shift}, hasNulls && random.IntN(4) > 0
			if isNull {
				sum = value.Int128{}
			} else if hasHighs {
				sum.High = random.Int64N(5) - 2
			}
			series.Totals[index] = Totals{append(totals.Sums, sum), append(totals.IsNull, isNull)}
		}
	}
	return series
}

// seriesModel maps each total of each group to its sum, which is nil for NULL.
type seriesModel map[string]*value.Int128

func (m seriesModel) addSeries(key aggregate.GroupKey, series Series) {
	for index, totals := range series.Totals {
		for group, bucket := range series.Buckets {
			name := fmt.Sprintf("%x %d %d", key, bucket, index)
			sum := m[name]
			if !totals.IsNull[group] {
				sum = new(cmp.Or(sum, &value.Int128{}).Add(totals.Sums[group]))
			}
			m[name] = sum
		}
	}
}

func TestMergedSeriesEqualTheSumsOfTheirGroups(t *testing.T) {
	random, expected, actual, lists := rand.New(rand.NewPCG(1, 0)), seriesModel{}, seriesModel{}, make([]Entries, 3)
	var writer SeriesWriter
	for range 200 {
		key, series := aggregate.GroupKey{}.AppendInt(random.Int64N(20)), drawSeries(random)
		writer.AddSeries(&lists[random.IntN(len(lists))], key, series)
		expected.addSeries(key, series)
	}
	operator := &Operator{Table: Table{Aggregates: make([]plan.Aggregate, 2)}, Context: t.Context()}
	require.NoError(t, operator.mergeSeries(&report{lists: lists}, memory.NewAllowance(t.Context()), func(key aggregate.GroupKey, merged Series) error {
		actual.addSeries(key, merged)
		return nil
	}))
	assert.Equal(t, expected, actual)
}

func TestEntriesKeepStatesOfAnyLength(t *testing.T) {
	aggregates := []plan.Aggregate{{Function: plan.Max, Column: plan.Column{Type: value.Text}}}
	lengths := []int{0, 125, 126, 127, 128, 20_000}
	var entries Entries
	for _, length := range lengths {
		states := make([]aggregate.State, 1)
		states[0].AddExtreme(plan.Max, value.Key(strings.Repeat("x", length)))
		entries.Add(aggregate.GroupKey{}.AppendInt(int64(length)), aggregates, states)
	}
	// Distributing relies on the lengths of the states, and merging on their contents.
	lists, err := distributeEntries([]Entries{entries}, 1, func(aggregate.GroupKey) int { return 0 })
	require.NoError(t, err)
	groups := newGroupSet(aggregates, 0)
	require.NoError(t, groups.mergeEntries(lists[0]))
	rows, err := groups.listRows(groups.listGroups(), 1)
	require.NoError(t, err)
	require.Len(t, rows, len(lengths))
	for index, length := range lengths {
		assert.Len(t, rows[index][1].Key, length)
	}
}
