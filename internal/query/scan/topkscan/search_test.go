package topkscan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func newIntInterval(column plan.Column, start, end int64) plan.Predicate {
	return plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: []plan.Interval{{Start: value.NewIntKey(start), End: value.NewIntKey(end)}}}
}

// The windows remove only late rows from some segments, cut others, and leave only late rows of the rest.
func TestSubsetTotalsEqualNaiveGrouping(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			log := drawRequestLog(t, rand.New(rand.NewPCG(seed, 4)))
			for index := range 6 {
				column, code := []plan.Column{logStatus, logStatus, logCustomer}[index%3], log.Random.Int64N(5)
				start := []int64{0, 15_000, log.Random.Int64N(40_000)}[log.Random.IntN(3)]
				conjuncts := []plan.Predicate{newIntInterval(column, code, code+1+log.Random.Int64N(5)/2*log.Random.Int64N(2)), newIntInterval(logTime, start, start+20_000+log.Random.Int64N(80_000))}
				if log.Random.IntN(4) == 0 {
					conjuncts = append(conjuncts, *drawRequestFilter(log.Random))
				}
				checkTotals(t, log.WithFilter(conjuncts...), logURL, []plan.Column{{}, logSize}[index%2])
			}
		})
	}
}

// buildRankedLog returns a large segment in key order, in which the videos are too small for the directory of sums.
func buildRankedLog(t *testing.T, random *rand.Rand) scantest.Case {
	const rowCount = 80_000
	source := generateRequestLog(random, rowCount, rowCount, func(url int64) (int64, bool) {
		if formatURL(url)[0] < '7' {
			return int64(1e7 / (1 + keyhash.Mix(url)%1000)), true
		}
		return random.Int64N(100), true
	})
	// The term index leaves out a directory whose keys are all neighbors.
	urls := batch.Vector{Column: logURL.ID, Type: logURL.Type}
	for row := range rowCount {
		url := source.Vectors[0].GetText(row)
		urls.AppendText(slices.Concat(url[max(len(url)-2, 0):], url))
	}
	source.Vectors[0] = urls
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}, MinRankedRows: 1}
	built := segmenttest.Build(t, []*batch.Batch{source}, options)
	return scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{built.SliceAll()}}, Rows: segmenttest.ListRows([]*batch.Batch{source})}
}

func TestRankingsBeyondTheDirectorySelectNoRows(t *testing.T) {
	t.Parallel()
	log := buildRankedLog(t, rand.New(rand.NewPCG(1, 5)))
	for name, test := range map[string]struct {
		condition plan.Predicate
		weight    plan.Column
		rank      int
	}{
		"levels of counts": {plan.Predicate{Operator: plan.Like, Column: logURL, Pattern: "%/pictures/%"}, plan.Column{}, 700},
		"levels of sums":   {plan.Predicate{Operator: plan.Like, Column: logURL, Pattern: "%/videos/%"}, logSize, 50},
		"subset of counts": {newIntInterval(logStatus, 2, 3), plan.Column{}, 30},
		"two subsets":      {newIntInterval(logStatus, 2, 4), plan.Column{}, 30},
		"subset of sums":   {newIntInterval(logStatus, 2, 3), logSize, 20},
	} {
		c := log.WithFilter(test.condition, newIntInterval(logTime, 40_000, math.MaxInt64))
		totals, err := NewTotals(t.Context(), c.Input, logURL, test.weight)
		require.NoError(t, err)
		residual, part := totals.FindResidual(2*test.rank, test.rank), totals.parts[0]
		require.True(t, len(part.patterns) == 0 || part.patterns[0].IsDecided(), name)
		whole, _ := part.openWholeDirectory()
		require.Less(t, part.head.residual, whole.Residual, name)
		require.True(t, part.rows.matching == nil, name)
		newReferenceTotals(c, logURL, test.weight).checkBounds(t, totals, scantest.AllHashes, residual)
		totals.Close()
		checkTotals(t, c, logURL, test.weight)
	}
}

func TestStrideCountsEqualNaiveGrouping(t *testing.T) {
	t.Parallel()
	const rowCount = 5 * segment.StrideBlocks * bitpack.BlockSize
	random := rand.New(rand.NewPCG(1, 6))
	drawSize := func(int64) (int64, bool) { return 1, true }
	batches := []*batch.Batch{generateRequestLog(random, rowCount, 0, drawSize), generateRequestLog(random, 300, rowCount*3/4, drawSize)}
	options := segment.Options{Layout: schema.Layout{Order: schema.TimeOrder, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}, MinRankedRows: 1}
	built, rows := segmenttest.Build(t, batches, options), segmenttest.ListRows(batches)
	for index, window := range [][2]int64{{0, 200_000}, {20_000, 150_000}, {100_000, math.MaxInt64}, {50_000, 300_000}} {
		// An older snapshot lacks a few rows of one stride.
		slice := segment.Slice{Segment: built, EndBatch: 2 - index/3}
		c := scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{slice}}, Rows: rows[:slice.CountRecords()]}
		c = c.WithFilter(newIntInterval(logTime, window[0], window[1]))
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		reference, part := newReferenceTotals(c, logURL, plan.Column{}), totals.parts[0]
		var keys []keyTotal
		for _, code := range part.key.OpenStrideCounts().Codes {
			keys = append(keys, keyTotal{digest: segment.Digest(code)})
		}
		counted, isCounted := part.maybeCountByStrides(t.Context(), keys)
		require.True(t, isCounted || index == 3, "window %d", index)
		for _, total := range counted {
			require.Equal(t, reference.totals[part.key.GetKey(total.getCode())], total.getTotal(), "window %d", index)
		}
		reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(33, 1))
		reference.checkKeys(t, totals, scantest.ListLeaderRanges(totals, 200))
		totals.Close()
	}
}
