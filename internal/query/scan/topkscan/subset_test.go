package topkscan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// getObjectSize returns a size with a long tail, as a measure needs.
func getObjectSize(url int64) int64 {
	return int64(keyhash.Mix(url)%97) + int64(math.Pow(1e9, math.Pow(float64(keyhash.Mix(url)%1000)/1000, 6)))
}

// buildSizedLog returns two segments in key order. The snapshot lacks the last batch of the second.
func buildSizedLog(t *testing.T, random *rand.Rand, drawSize func(url int64) (int64, bool)) scantest.Case {
	c := scantest.Case{Random: random}
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}, MinRankedRows: 1}
	for index := range 2 {
		batches := []*batch.Batch{generateRequestLog(random, 20_000, 20_000*index, drawSize), generateRequestLog(random, 100, 20_000*index, drawSize)}
		c.Input.Slices = append(c.Input.Slices, segment.Slice{Segment: segmenttest.Build(t, batches, options), EndBatch: 2 - index})
		c.Rows = append(c.Rows, segmenttest.ListRows(batches[:2-index])...)
	}
	return c
}

func TestSizeFilterTotalsEqualNaiveGrouping(t *testing.T) {
	// Each case gives one row in 100 another size than that of its URL.
	for name, test := range map[string]struct {
		drawOtherSize func(random *rand.Rand, size int64) (int64, bool)
		hasHistograms bool
	}{
		"partial sizes":  {func(random *rand.Rand, size int64) (int64, bool) { return random.Int64N(size), true }, true},
		"NULL sizes":     {func(*rand.Rand, int64) (int64, bool) { return 0, false }, true},
		"negative sizes": {func(*rand.Rand, int64) (int64, bool) { return -1, true }, false},
		"sum overflow":   {func(*rand.Rand, int64) (int64, bool) { return math.MaxInt64 / 4, true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(len(name)), 7))
			log := buildSizedLog(t, random, func(url int64) (int64, bool) {
				if random.IntN(100) == 0 {
					return test.drawOtherSize(random, getObjectSize(url))
				}
				return getObjectSize(url), true
			})
			for index := range 12 {
				// A bound is at the size of a frequent URL or next to it. The windows remove late rows or cut a segment.
				bound := getObjectSize(1+random.Int64N(20)) + random.Int64N(3) - 1
				interval := [][2]int64{{max(bound, 2), math.MaxInt64}, {-5, max(bound, 2)}, {bound, bound + 50_000}}[index%3]
				c := log.WithFilter(newIntInterval(logSize, interval[0], interval[1]), newIntInterval(logTime, []int64{0, 20_000, 9000}[index/4], math.MaxInt64))
				weight := []plan.Column{{}, logSize}[index%2]
				totals, err := NewTotals(t.Context(), c.Input, logURL, weight)
				require.NoError(t, err)
				subset := totals.parts[len(totals.parts)-1].subset
				require.Equal(t, test.hasHistograms, subset != nil && subset.isMeasured(), fmt.Sprint(interval))
				totals.Close()
				checkTotals(t, c, logURL, weight)
			}
			checkTotals(t, log.WithFilter(newIntInterval(logSize, 100, math.MaxInt64)), logURL, logClient)
		})
	}
}

func TestRankingWithASizeFilterTestsNoRow(t *testing.T) {
	t.Parallel()
	log := buildSizedLog(t, rand.New(rand.NewPCG(1, 8)), func(url int64) (int64, bool) { return getObjectSize(url), true })
	log.Input.Slices, log.Rows = log.Input.Slices[:1], log.Rows[:log.Input.Slices[0].CountRecords()]
	c := log.WithFilter(newIntInterval(logSize, 30, math.MaxInt64))
	for _, weight := range []plan.Column{{}, logSize} {
		totals, err := NewTotals(t.Context(), c.Input, logURL, weight)
		require.NoError(t, err)
		newReferenceTotals(c, logURL, weight).checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(20, 5))
		require.Nil(t, totals.parts[0].rows.matching)
		require.Zero(t, len(totals.parts[0].rows.bitmap))
		totals.Close()
	}
}

func TestKeyRangeTotalsEqualNaiveGrouping(t *testing.T) {
	t.Parallel()
	log := buildRankedLog(t, rand.New(rand.NewPCG(3, 5)))
	keyRange := plan.Predicate{Operator: plan.InIntervals, Column: logURL, Intervals: []plan.Interval{{Start: "20", End: "35"}}}
	for name, others := range map[string][]plan.Predicate{
		"all rows":          nil,
		"no late rows":      {newIntInterval(logTime, 40_000, math.MaxInt64)},
		"a cut window":      {newIntInterval(logTime, 100_000, math.MaxInt64)},
		"only late rows":    {newIntInterval(logTime, 0, 40_000)},
		"a decided pattern": {{Operator: plan.Like, Column: logURL, Pattern: "%/videos/%"}},
		"another pattern":   {{Operator: plan.Like, Column: logURL, Pattern: "%1_2%"}},
	} {
		c := log.WithFilter(append(others, keyRange)...)
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		reference, part := newReferenceTotals(c, logURL, plan.Column{}), totals.parts[0]
		require.NotNil(t, part.subset.getKeyRange(), name)
		reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(40, 10))
		if len(others) == 0 || name == "no late rows" {
			require.Nil(t, part.rows.matching, name)
		}
		reference.checkKeys(t, totals, scantest.ListLeaderRanges(totals, 200))
		totals.Close()
		checkTotals(t, c, logURL, plan.Column{})
	}
}

func TestLongRankingWithALargeMinimumSizeTestsNoRow(t *testing.T) {
	t.Parallel()
	log := buildSizedLog(t, rand.New(rand.NewPCG(2, 8)), func(url int64) (int64, bool) { return getObjectSize(url), true })
	whole := log
	whole.Input.Slices, whole.Rows = log.Input.Slices[:1], log.Rows[:log.Input.Slices[0].CountRecords()]
	const rank, minSize = 40, 150
	c := whole.WithFilter(newIntInterval(logSize, minSize, math.MaxInt64))
	totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
	require.NoError(t, err)
	defer totals.Close()
	newReferenceTotals(c, logURL, plan.Column{}).checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(5*rank, rank))
	require.Nil(t, totals.parts[0].rows.matching)
	require.Zero(t, len(totals.parts[0].rows.bitmap))

	// The second segment lacks a batch. The windows remove late rows or cut a segment.
	for _, startTime := range []int64{0, 9000, 20_000} {
		c := log.WithFilter(newIntInterval(logSize, minSize, math.MaxInt64), newIntInterval(logTime, startTime, math.MaxInt64))
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		reference := newReferenceTotals(c, logURL, plan.Column{})
		reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(5*rank, rank))
		reference.checkKeys(t, totals, reference.drawRanges(c))
		totals.Close()
	}
}
