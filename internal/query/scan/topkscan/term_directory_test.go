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
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestTermDirectoriesEqualNaiveGrouping(t *testing.T) {
	t.Parallel()
	// With a negative size, sums are only bounds.
	for _, minSize := range []int64{0, -2} {
		checkTermDirectories(t, buildTermLog(t, rand.New(rand.NewPCG(2, 5)), minSize))
	}
}

func checkTermDirectories(t *testing.T, log scantest.Case) {
	withTerm := plan.Predicate{Operator: plan.Like, Column: logURL, Pattern: "%/fonts/%"}
	for name, test := range map[string]struct {
		conditions    []plan.Predicate
		usesDirectory bool
	}{
		"all rows":         {[]plan.Predicate{withTerm}, true},
		"no late rows":     {[]plan.Predicate{withTerm, newIntInterval(logTime, 40_000, math.MaxInt64)}, true},
		"a cut window":     {[]plan.Predicate{withTerm, newIntInterval(logTime, 100_000, math.MaxInt64)}, true},
		"another column":   {[]plan.Predicate{withTerm, newIntInterval(logClient, 0, math.MaxInt64)}, true},
		"a subset":         {[]plan.Predicate{withTerm, newIntInterval(logCustomer, 3, 4)}, false},
		"a longer pattern": {[]plan.Predicate{{Operator: plan.Like, Column: logURL, Pattern: "%/fonts/%3"}}, true},
		"a second pattern": {[]plan.Predicate{{Operator: plan.NotLike, Column: logURL, Pattern: "%1"}, withTerm}, true},
		// These also match keys without the term.
		"a negation":       {[]plan.Predicate{{Operator: plan.NotLike, Column: logURL, Pattern: "%/fonts/%"}}, false},
		"a part of a term": {[]plan.Predicate{{Operator: plan.Like, Column: logURL, Pattern: "%s/%"}}, false},
		"an alternative":   {[]plan.Predicate{{Operator: plan.Like, Column: logURL, Pattern: "/fonts/|/videos/", IsRegexp: true}}, false},
		"a disjunction":    {[]plan.Predicate{{Operator: plan.Or, Children: []plan.Predicate{withTerm, newIntInterval(logCustomer, 3, 4)}}}, false},
	} {
		for _, weight := range []plan.Column{{}, logSize} {
			c := log.WithFilter(test.conditions...)
			totals, err := NewTotals(t.Context(), c.Input, logURL, weight)
			require.NoError(t, err)
			_, isUsed := totals.parts[0].maybeOpenTermDirectory(leaderGoal{rank: 10})
			require.Equal(t, test.usesDirectory, isUsed, name)
			reference := newReferenceTotals(c, logURL, weight)
			// The last rank is beyond the end of the directories.
			for _, rank := range []int{3, 10, 30, 300} {
				reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(4*rank, rank))
				reference.checkKeys(t, totals, reference.drawRanges(c))
			}
			totals.Close()
		}
	}
}

// buildTermLog puts one URL in 30 below /fonts/. Those have small sizes from minSize on, and NULL too if that is negative.
func buildTermLog(t *testing.T, random *rand.Rand, minSize int64) scantest.Case {
	const rowCount = 80_000
	isFont := func(url int64) bool { return keyhash.Mix(url)%30 == 0 }
	var urls []int64
	source := generateRequestLog(random, rowCount, rowCount, func(url int64) (int64, bool) {
		if urls = append(urls, url); isFont(url) {
			return minSize + random.Int64N(100), minSize == 0 || random.IntN(50) > 0
		}
		return int64(1e7 / (1 + keyhash.Mix(url)%1000)), true
	})
	texts := batch.Vector{Column: logURL.ID, Type: logURL.Type}
	for _, url := range urls {
		directory := "videos"
		if isFont(url) {
			directory = "fonts"
		}
		texts.AppendText(fmt.Appendf(nil, "%03d/%s/of/this/test/%d", url%500, directory, url))
	}
	source.Vectors[0] = texts
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}, MinRankedRows: 1}
	built := segmenttest.Build(t, []*batch.Batch{source}, options)
	return scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{built.SliceAll()}}, Rows: segmenttest.ListRows([]*batch.Batch{source})}
}
