package reference

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

func TestDenseBlocksCountLikeAMap(t *testing.T) {
	const keyCount = 64
	random, expected := rand.New(rand.NewPCG(5, 6)), map[uint32]uint64{}
	sum := denseBlock{make([]uint8, keyCount), map[uint32]uint64{}}
	for range 20 {
		part, offsets := denseBlock{make([]uint8, keyCount), map[uint32]uint64{}}, make([]uint32, random.IntN(4000))
		for index := range offsets {
			offsets[index] = random.Uint32N(1 + random.Uint32N(1+random.Uint32N(keyCount)))
			expected[offsets[index]]++
		}
		part.addOffsets(offsets)
		sum.addBlock(&part)
	}
	for _, minCount := range []uint64{1, 100, 256, 1000} {
		actual := map[uint32]uint64{}
		sum.visitCounts(minCount, func(offset uint32, count uint64) { actual[offset] += count })
		for offset, count := range expected {
			if count < minCount {
				count = 0
			}
			require.Equal(t, count, actual[offset], "offset %d, minCount %d", offset, minCount)
		}
	}
}

func TestNarrowKeyIDsAreABijection(t *testing.T) {
	dataset, random := newNaiveTable(t, "uniform", func(spec *workload.Spec) { spec.Seed = 77 }).dataset, rand.New(rand.NewPCG(7, 8))
	for range 1000 {
		number := random.Uint64() >> random.IntN(64)
		require.Equal(t, number, dataset.GetNarrowKeyID(dataset.GetNarrowKey(number)))
		require.Equal(t, int64(number), dataset.GetNarrowKey(dataset.GetNarrowKeyID(int64(number))))
	}
}

// The checkers have different budgets, which hold only some slices. Singleton keys lie beyond the dense blocks.
func TestDenseSearchesAreJudgedExactly(t *testing.T) {
	for _, singletonShare := range []float64{0, 0.3} {
		t.Run(fmt.Sprint(singletonShare), func(t *testing.T) {
			t.Parallel()
			table := newNaiveTable(t, "uniform", func(spec *workload.Spec) { spec.KeyCount, spec.SingletonShare = 10_000, singletonShare })
			var urls []string
			for _, maxSlotCount := range []int{1 << 12, 1 << 13, 1 << 20} {
				urls = append(urls, startChecker(t, newHandler(func(workload.Spec) limits {
					return limits{chunkRows: 50, minSharedSpanCount: 2, maxSlotCount: maxSlotCount, denseBlockBits: 9}
				})))
			}
			var queries []workload.Query
			for _, k := range []int{1000, 1200, 1400, 1600} {
				queries = append(queries, workload.NewTopKQuery(workload.KeyColumn, k, workload.RecordCount))
			}
			for _, count := range []Counter{NewRemoteCounter(table.dataset.Spec, urls, t.Logf), newLocalCounter(table.dataset, smallLimits)} {
				var densePassCount atomic.Int64
				requireExactJudgments(t, table, queries, func(ctx context.Context, pass *Pass) (*PassResult, error) {
					if slices.ContainsFunc(pass.Requests, func(request *Request) bool { return request.Searches[0].IsDense }) {
						densePassCount.Add(1)
					}
					return count(ctx, pass)
				})
				require.Positive(t, densePassCount.Load())
			}
		})
	}
}
