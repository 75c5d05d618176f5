package keyhash

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSetEqualsLinearSearch(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		maxGap, bounds := uint64(2)<<random.IntN(32), []Hash{Hash(random.Uint64N(1 << 38))}
		for range 2*random.IntN(50) + 1 {
			bounds = append(bounds, bounds[len(bounds)-1]+Hash(random.Uint64N(maxGap)))
		}
		var ranges []Range
		for pair := range slices.Chunk(bounds[2:], 2) {
			ranges = append(ranges, Range{Start: pair[0], End: pair[1]})
		}
		set := NewRangeSet(ranges)
		for _, bound := range append(bounds, 1, All.End-2) {
			for _, hash := range []Hash{bound - 1, bound, bound + 1} {
				expected := slices.ContainsFunc(ranges, func(hashes Range) bool { return hashes.Start <= hash && hash < hashes.End })
				require.Equal(t, expected, set.Contains(hash), "seed %d, hash %d", seed, hash)
				if expected {
					found := ranges[set.FindIndex(hash)]
					require.True(t, found.Start <= hash && hash < found.End, "seed %d, hash %d", seed, hash)
				}
			}
		}
	}
}
