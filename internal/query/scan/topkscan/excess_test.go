package topkscan

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/topk"
)

func TestSumExcessesEqualsNaiveSums(t *testing.T) {
	const residual = 7
	random := rand.New(rand.NewPCG(1, 9))
	// The expected counts are too low, and on both sides of the limit for partitions.
	for _, test := range []struct{ excessCount, expectedCount int }{{0, 0}, {5000, 1}, {50_000, 1 << 15}, {50_000, 1<<15 + 1}, {3, 1 << 16}} {
		excesses, sums := make([]topk.Entry, test.excessCount), map[keyhash.Hash]uint64{}
		for index := range excesses {
			hash := keyhash.Hasher{}.HashInt(random.Int64N(int64(test.excessCount)))
			if index < 2 {
				hash = keyhash.Hash(index) * (keyhash.All.End - 1)
			}
			excesses[index] = topk.Entry{Hash: hash, Weight: 1 + random.Uint64N(9)}
			sums[hash] += excesses[index].Weight
		}
		var expected []topk.Entry
		for _, hash := range slices.Sorted(maps.Keys(sums)) {
			expected = append(expected, topk.Entry{Hash: hash, Weight: sums[hash] + residual})
		}
		require.True(t, slices.Equal(expected, sumExcesses(excesses, test.expectedCount, residual)), "%+v", test)
	}
}
