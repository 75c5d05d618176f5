package keyed

import (
	"math"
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

// drawBucket includes NULL, and starts whose differences overflow or are not whole seconds.
func drawBucket(random *rand.Rand) Bucket {
	starts := []int64{0, 1, math.MinInt64, math.MaxInt64, (random.Int64N(2000) - 1000) * 300e6, random.Int64N(100)}
	if random.IntN(20) == 0 {
		return Bucket{}
	}
	return Bucket{starts[random.IntN(len(starts))], true}
}

func TestMergedSeriesEqualTheSumsOfTheirGroups(t *testing.T) {
	random, aggregates := rand.New(rand.NewPCG(1, 0)), []plan.Aggregate{{Function: plan.Count}}
	type groupKey struct {
		series string
		bucket Bucket
	}
	expected, actual, lists := map[groupKey]uint64{}, map[groupKey]uint64{}, make([]Entries, 3)
	var writer SeriesWriter
	for range 200 {
		key, groupCount := aggregate.GroupKey{}.AppendInt(random.Int64N(20)), 1+random.IntN(1000>>random.IntN(10))
		writer.StartSeries(groupCount)
		for range groupCount {
			bucket, count, states := drawBucket(random), random.Uint64N(1000), make([]aggregate.State, 1)
			states[0].AddCount(count)
			writer.AddGroup(bucket, aggregates, states)
			expected[groupKey{string(key), bucket}] += count
		}
		writer.FinishSeries(&lists[random.IntN(len(lists))], key)
	}
	operator := &Operator{Table: Table{Aggregates: aggregates}, Context: t.Context()}
	require.NoError(t, operator.mergeSeries(&report{lists: lists}, memory.NewAllowance(t.Context()), 0, func(key aggregate.GroupKey, merged *series) {
		for group, bucket := range merged.buckets {
			total, _ := merged.getStates(group)[0].GetTotal(plan.Count)
			actual[groupKey{string(key), bucket}] = total.Low
		}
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
