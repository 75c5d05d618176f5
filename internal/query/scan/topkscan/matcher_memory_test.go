package topkscan

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestPatternsWhoseCodeSetsExceedTheMemoryAreMerged(t *testing.T) {
	t.Parallel()
	const patternCount, sliceCount, budgetBytes = 40, 20, 4 << 20
	random := rand.New(rand.NewPCG(1, 0))
	batches := []*batch.Batch{generateTermLog(random, 5000, 17_000)}
	slice := segmenttest.Build(t, batches, segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: logURL.ID}}).SliceAll()
	var patterns []plan.Predicate
	for index := range patternCount {
		patterns = append(patterns, plan.Predicate{Operator: plan.NotLike, Column: logURL, Pattern: fmt.Sprintf("%%%d%%", 100+index)})
	}
	c := scantest.Case{Random: random, Rows: segmenttest.ListRows(batches)}.WithFilter(patterns...)
	require.Less(t, len(c.Rows), batches[0].RowCount)
	c.Input.CacheMemory = memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query")
	for range sliceCount {
		c.Input.Slices = append(c.Input.Slices, slice)
	}
	require.Greater(t, estimateMatcherBytes([]scan.Input{c.Input}), c.Input.CacheMemory.GetMaxBytes())
	totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
	require.NoError(t, err)
	defer totals.Close()

	c.Input.Slices, c.Input.CacheMemory = c.Input.Slices[:1], nil
	c.Input.Filter = rowfilter.MergePatterns(c.Input.Filter)
	checkTotals(t, c, logURL, plan.Column{})
}
