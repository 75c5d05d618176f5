package topkscan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestNumbersInSeveralWindowsEqualNaiveGrouping(t *testing.T) {
	key, size := plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := scantest.Case{Random: rand.New(rand.NewPCG(seed, 4)), Input: scan.Input{Parallelism: int(seed % 3)}}
			for _, rowCount := range []int{35_000, 17_000, 300} {
				source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: key.ID, Type: key.Type}, {Column: size.ID, Type: size.Type}}}
				for range rowCount {
					if c.Random.IntN(500) == 0 {
						source.Vectors[0].AppendNull()
					} else {
						source.Vectors[0].AppendNumber(int64(keyhash.Mix(c.Random.Int64N(50_000<<(seed%3*5)))) >> (seed * 5))
					}
					source.Vectors[1].AppendNumber(c.Random.Int64N(100))
				}
				batches := []*batch.Batch{source}
				c.Input.Slices = append(c.Input.Slices, segmenttest.BuildSegment(t, c.Random, batches).SliceAll())
				c.Rows = append(c.Rows, segmenttest.ListRows(batches)...)
			}
			if seed >= 2 {
				c.Input.Filter = new(scantest.NewRangePredicate(size, value.NewIntKey(int64(seed*15)), ""))
				matches := scantest.CompileReference(*c.Input.Filter)
				c.Rows = slices.DeleteFunc(c.Rows, func(row segmenttest.Row) bool { return !matches(row) })
			}
			reference := newReferenceTotals(c, key, plan.Column{})
			totals, err := newTotals(t.Context(), c.Input, key, plan.Column{}, int64(len(c.Rows)))
			require.NoError(t, err)
			defer totals.Close()
			reference.checkBounds(t, totals, scantest.AllHashes, 0)
			require.NotEqual(t, keyhash.All, totals.window.hashes)
			// Without a filter, a part keeps only its repeated keys, and only if those are few.
			kept := totals.parts[0].keptCounts
			require.Equal(t, seed >= 1, kept != nil)
			require.Equal(t, seed >= 2, kept != nil && kept.codes != nil)
			reference.checkKeys(t, totals, scantest.AllHashes)
			reference.checkBounds(t, totals, reference.drawRanges(c), 1)
		})
	}
}
