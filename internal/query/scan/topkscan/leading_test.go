package topkscan

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestLeadingValuesGiveTheTotalsOfNaiveGrouping(t *testing.T) {
	t.Parallel()
	const rowCount = 160_000
	random := rand.New(rand.NewPCG(1, 7))
	drawSize := func(int64) (int64, bool) { return 1, true }
	batches := []*batch.Batch{generateRequestLog(random, rowCount, 1000, drawSize), generateRequestLog(random, 300, 0, drawSize)}
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}}
	built, rows := segmenttest.Build(t, batches, options), segmenttest.ListRows(batches)
	for name, test := range map[string]struct {
		startTime       int64
		endBatch, limit int
		usesLeading     bool
	}{
		"all rows":                {math.MinInt64, 2, 33, true},
		"without late rows":       {1000, 2, 33, true},
		"older snapshot":          {math.MinInt64, 1, 33, true},
		"more keys than the list": {math.MinInt64, 2, 128, false},
		"window that cuts it":     {rowCount / 2, 2, 33, false},
	} {
		slice := segment.Slice{Segment: built, EndBatch: test.endBatch}
		c := scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{slice}}, Rows: rows[:slice.CountRecords()]}
		c = c.WithFilter(newIntInterval(logTime, test.startTime, math.MaxInt64))
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		_, usesLeading := totals.parts[0].maybeOpenLeadingDirectory(leaderGoal{limit: test.limit})
		require.Equal(t, test.usesLeading, usesLeading, name)
		reference := newReferenceTotals(c, logURL, plan.Column{})
		reference.checkBounds(t, totals, scantest.AllHashes, totals.FindResidual(test.limit, 1))
		reference.checkKeys(t, totals, scantest.ListLeaderRanges(totals, test.limit))
		totals.Close()
	}
}
