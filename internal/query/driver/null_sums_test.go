package driver

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// generateSparseSums returns keys of which most lack a size on most workers. A share of nullSumShare has no size at all,
// and any other has exactly one in a random batch, so that a search that misses one task, batch or key gives a wrong answer.
func generateSparseSums(random *rand.Rand, workerCount, keyCount int, nullSumShare float64) [][]*batch.Batch {
	batches := make([][]*batch.Batch, workerCount)
	for worker := range batches {
		for range 1 + random.IntN(3) {
			batches[worker] = append(batches[worker], batch.New(&schema.Table{Columns: segmenttest.Columns[:5]}))
		}
	}
	for key := range keyCount {
		sizeIndex := 0
		if random.Float64() < nullSumShare {
			sizeIndex = -1
		}
		for index := range 1 + random.IntN(4) {
			workerBatches := batches[random.IntN(workerCount)]
			rows := workerBatches[random.IntN(len(workerBatches))]
			rows.Vectors[0].AppendNumber(int64(key) * 1e5)
			rows.Vectors[1].AppendNumber(int64(key - 100))
			if key%500 == 1 {
				rows.Vectors[2].AppendNull()
			} else {
				rows.Vectors[2].AppendText(bytes.TrimLeft(fmt.Appendf(nil, "%x", key), "0"))
			}
			if index == sizeIndex {
				rows.Vectors[3].AppendNumber(int64(math.Pow(1e4, random.Float64())) - 3)
			} else {
				rows.Vectors[3].AppendNull()
			}
			rows.Vectors[4].AppendText(fmt.Append(nil, "c", key%5))
			rows.RowCount++
		}
	}
	for worker := range batches {
		batches[worker] = slices.DeleteFunc(batches[worker], func(rows *batch.Batch) bool { return rows.RowCount == 0 })
	}
	return batches
}

func TestRankingsWithNullSumsEqualTheReference(t *testing.T) {
	for seed := range uint64(shorttest.ReduceCount(*seedCount)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := queryGenerator{rand.New(rand.NewPCG(seed, 2))}
			nullSumShare := []float64{0, 0.001, 0.01, 0.5}[g.IntN(4)]
			batches := generateSparseSums(g.Rand, []int{1, 2, 5, 11}[g.IntN(4)], 1+g.IntN(3000), nullSumShare)
			config := drawConfig(g.Rand)
			if g.IntN(2) == 0 { // A segment is then divided into chunks.
				config.Memory = memory.NewBudget(4 << 20)
			}
			cluster := newTestCluster(t, g.Rand, config, batches)
			for range 6 {
				keys := g.choose("url", "object", "customer, url", "url, object", "object, date_trunc('second', ts)", "customer, url || 'x'", "url, object % 7")
				from, k := " FROM t"+g.choose("", "", " WHERE customer <> 'c1'", " WHERE size IS NULL OR size < -1")+" GROUP BY "+keys, g.choose("1", "3", "20")
				window := g.choose("row_number()", "rank()") + " OVER (PARTITION BY customer ORDER BY sum(size) DESC) AS r"
				text := g.choose(
					"SELECT "+keys+", sum(size)"+from+" ORDER BY sum(size) DESC LIMIT "+k,
					"SELECT "+keys+", sum(size)"+from+" ORDER BY sum(size) DESC NULLS LAST LIMIT "+k,
					"SELECT "+keys+", sum(size)"+from+" ORDER BY sum(size) DESC, min(ts) DESC LIMIT "+k,
					"SELECT * FROM (SELECT "+keys+", sum(size), "+window+from+", customer) s WHERE r <= "+k,
				)
				query := bindQuery(t, text)
				expected, err := plantest.Evaluate(query, cluster.records)
				require.NoError(t, err, text)
				reply, err := cluster.runQuery(t, query, "")
				require.NoError(t, err, text)
				require.True(t, slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), text)
			}
		})
	}
}
