package topkscan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestMatchesOfShortWindowsEqualNaiveGrouping(t *testing.T) {
	t.Parallel()
	const rowCount, startTime = 70_000, 200_000
	random := rand.New(rand.NewPCG(5, 3))
	source := generateRequestLog(random, rowCount, startTime, func(int64) (int64, bool) { return 1, true })
	source.Vectors[0] = batch.Vector{Column: logURL.ID, Type: logURL.Type}
	for range rowCount {
		// The directory is stored as runs of codes, and the parameter as a bitmap. The clusters do not follow the order of keys.
		object := random.IntN(rowCount / 2)
		url := fmt.Sprintf("/content/of/a/customer%02d/%s/%06d-with-a-long-name%s", object%20, []string{"archive", "img", "js"}[object%3], object, []string{"", "?s=1"}[object/60%2])
		if random.IntN(100) == 0 {
			source.Vectors[0].AppendNull()
		} else {
			source.Vectors[0].AppendText([]byte(url))
		}
	}
	batches := []*batch.Batch{source}
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: logURL.ID, ClusterColumn: logCustomer.ID}}
	log := scantest.Case{Random: random, Rows: segmenttest.ListRows(batches)}
	log.Input.Slices = []segment.Slice{segmenttest.Build(t, batches, options).SliceAll()}
	late, cut := newIntInterval(logTime, 1000, startTime/2), newIntInterval(logTime, startTime+rowCount/2, math.MaxInt64)
	newPattern := func(operator plan.Operator, pattern string) plan.Predicate {
		return plan.Predicate{Operator: operator, Column: logURL, Pattern: pattern}
	}
	directory, parameter := newPattern(plan.Like, "%/archive/%"), newPattern(plan.Like, "%?s=%")
	for name, test := range map[string]struct {
		conjuncts []plan.Predicate
		usesRuns  bool
	}{
		"late rows and runs":             {[]plan.Predicate{late, directory}, true},
		"late rows, a status and runs":   {[]plan.Predicate{late, newIntInterval(logStatus, 0, 1), directory}, true},
		"late rows and a bitmap":         {[]plan.Predicate{late, parameter}, false},
		"late rows and a negation":       {[]plan.Predicate{late, newPattern(plan.NotLike, "%/archive/%")}, false},
		"late rows and a longer pattern": {[]plan.Predicate{late, newPattern(plan.Like, "%/archive/00%")}, false},
		"late rows and two patterns":     {[]plan.Predicate{late, directory, parameter}, false},
		"a cut window and runs":          {[]plan.Predicate{cut, directory}, false},
		"a cut window and a bitmap":      {[]plan.Predicate{cut, parameter}, false},
	} {
		c := log.WithFilter(test.conjuncts...)
		require.NotEmpty(t, c.Rows, name)
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		codes, usesRuns := totals.parts[0].maybeMatchLateRowsByRuns()
		require.Equal(t, test.usesRuns, usesRuns, name)
		bufferpool.Put(codes)
		totals.Close()
		checkListedMatches(t, c, logURL)
	}
	for taskRowCount, isFlat := range map[int]bool{defaultMinLargeRowCount - 1: false, defaultMinLargeRowCount: true} {
		c := log.WithFilter(cut, newPattern(plan.Like, "%/absent/%"))
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		totals.SetTaskRowCount(taskRowCount)
		require.Equal(t, isFlat, totals.IsSelectionFlat())
		totals.Close()
		c.Input.TaskRecordCount = uint64(taskRowCount)
		totals, err = NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		require.Equal(t, isFlat, totals.IsSelectionFlat())
		totals.Close()
	}
}
