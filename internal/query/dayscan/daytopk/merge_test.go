package daytopk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// drawMerger returns the merger of a few random days, and the naive sum of their excesses. Keys may share a hash, and sums may be negative.
func drawMerger(random *rand.Rand) (*merger, map[keyhash.Hash]uint64) {
	merged, excesses := new(merger), map[keyhash.Hash]uint64{}
	hashes := []keyhash.Hash{0, keyhash.All.End - 1}
	for range 1 << random.IntN(15) {
		hashes = append(hashes, keyhash.Hash(random.Uint64N(uint64(keyhash.All.End))))
	}
	for range 1 + random.IntN(4) {
		totals, residual := make([]keyTotal, random.IntN(len(hashes))), random.Uint64N(3)
		for index := range totals {
			total := keyTotal{cellTotal: cellTotal{sum: random.Int64N(1<<random.IntN(12)) - 1}, hash: hashes[random.IntN(len(hashes))]}
			if totals[index] = total; total.getWeight() > residual {
				excesses[total.hash] += total.getWeight() - residual
			}
		}
		merged.addDay(&tierReader{tiers: []readTier{{keys: newKeyList(totals, true)}}}, residual)
	}
	return merged, excesses
}

func TestMergedEntriesEqualTheNaiveSums(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		merged, excesses := drawMerger(random)
		hull := keyhash.All
		if seed%2 == 0 {
			hull = keyhash.Range{Start: keyhash.All.End / 3, End: keyhash.All.End / 2}
		}
		var expected, actual []hashEntry
		for hash, excess := range excesses {
			if hull.Start <= hash && hash < hull.End {
				expected = append(expected, hashEntry{Item: hash, Excess: excess})
			}
		}
		slices.SortFunc(expected, func(a, b hashEntry) int { return int(a.Item) - int(b.Item) })
		merged.scanEntries(t.Context(), hull, func(entries []hashEntry) { actual = append(actual, entries...) })
		require.True(t, slices.Equal(expected, actual), "seed %d", seed)
	}
}

func TestLeadersBoundTheEntriesThatTheyLack(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		merged, excesses := drawMerger(random)
		maxCount := 1 << random.IntN(12)
		leaders := merged.findLeaders(t.Context(), maxCount)
		require.LessOrEqual(t, len(leaders.Entries), maxCount)
		for _, entry := range leaders.Entries {
			require.Equal(t, excesses[entry.Item], entry.Excess)
			delete(excesses, entry.Item)
		}
		for _, excess := range excesses {
			require.LessOrEqual(t, excess, leaders.droppedExcess, "seed %d", seed)
		}
	}
}
