package summary

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
)

func TestMergedCountsEqualNaiveCounts(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		numberShift, expected := random.IntN(64), map[int64]uint64{}
		var encoded []byte
		for range 5 {
			added := map[int64]uint64{}
			for range random.IntN(100) {
				added[int64(random.Uint64())>>numberShift>>random.IntN(32)] += 1 + random.Uint64N(2<<random.IntN(12))
			}
			merger := countMerger{old: encoded}
			for _, number := range slices.Sorted(maps.Keys(added)) {
				merger.addValue(number, added[number])
				expected[number] += added[number]
			}
			encoded = merger.finish()
		}
		reader, actual := wire.NewReader(encoded), int64(0)
		for _, number := range slices.Sorted(maps.Keys(expected)) {
			actual += int64(reader.ReadUint())
			require.Equal(t, number, actual, "seed %d", seed)
			require.Equal(t, expected[number], reader.ReadUint(), "seed %d", seed)
		}
		require.NoError(t, reader.Finish(), "seed %d", seed)
	}
}
