package rowfilter_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestKeyRangesMatchTheirRows(t *testing.T) {
	for seed, order := range []schema.RowOrder{schema.KeyOrder, schema.KeyOrder, schema.HybridOrder} {
		random := rand.New(rand.NewPCG(uint64(seed), 7))
		// NULL customers give some keys a second run.
		batches := scantest.GenerateAccessLog(random, 0, 20_000, 0, 0.0003*float64(seed))
		slice, rows, adjacentCount := segmenttest.Build(t, batches, scantest.GetAccessLogOptions(order)).SliceAll(), segmenttest.ListRows(batches), 0
		for range 60 {
			url := rows[random.IntN(len(rows))][scantest.URLColumn.ID-1].Key
			prefix := url[:min(len(url), []int{2, 4, 6, 22, 99}[random.IntN(5)])]
			c := scantest.Case{Random: random, Input: scan.Input{Slices: []segment.Slice{slice}, Filter: new(scantest.NewRangePredicate(scantest.URLColumn, prefix, prefix+"\xff"))}}
			matches := scantest.CompileReference(*c.Input.Filter)
			c.Rows = slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool { return !matches(row) })
			if rowfilter.Compile(t.Context(), slice, c.Input.Filter).MatchesKeyRangeByRows() {
				adjacentCount++
			}
			scantest.CheckSums(t, c, aggregatescan.Aggregate, []plan.GroupKey{{Column: scantest.StatusColumn}})
			scantest.CheckValues(t, c, rankscan.NewValues, scantest.SizeColumn)
		}
		require.Positive(t, adjacentCount)
		require.Less(t, adjacentCount, 60)
	}
}
