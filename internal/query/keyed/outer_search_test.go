package keyed

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestArgumentSearchesEqualAHistogram(t *testing.T) {
	const groupCount = 5
	extraPassCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		call := plan.Aggregate{
			Function: []plan.Function{plan.Percentile, plan.Mode, plan.CountDistinct}[seed%3], Descending: random.IntN(2) == 0,
			Fraction: plan.Fraction{Numerator: random.Uint64N(11), Denominator: 10},
		}
		var search argumentSearch = &frequencySearch{call: call, maxBytes: 3000, bucketCount: maxFrequencyPasses}
		if call.Function == plan.Percentile {
			search = &rankSearch{call: call, maxBytes: random.IntN(2000)}
		}
		histograms, groups, bins := make([]histogram, groupCount+1), []int(nil), []bin(nil)
		for range random.IntN(400) {
			group, text := random.IntN(groupCount), strconv.Itoa(random.IntN(1 << random.IntN(14)))[1:]
			added := bin{[]byte(text), 1 + random.Uint64N(3)}
			histograms[group].bins, groups, bins = append(histograms[group].bins, added), append(groups, group), append(bins, added)
		}
		for ; ; extraPassCount++ {
			for _, index := range random.Perm(len(bins)) {
				require.NoError(t, search.addArgument(groups[index], bins[index].content, bins[index].count))
			}
			isComplete, err := search.finishPass()
			if require.NoError(t, err); isComplete {
				break
			}
		}
		for group := range histograms {
			require.Equal(t, histograms[group].computeAggregate(call, false), search.getResult(group), "seed %d", seed)
		}
	}
	require.Greater(t, extraPassCount, 300)
}

func TestADistinctCountThatNeedsTooManyPassesIsRefusedInTheFirst(t *testing.T) {
	search, err := &frequencySearch{maxBytes: 1000, bucketCount: maxFrequencyPasses}, error(nil)
	for index := 0; index < 10_000 && err == nil; index++ {
		err = search.addArgument(0, []byte(strconv.Itoa(index)), 1)
	}
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}
