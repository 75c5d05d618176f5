package topk

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

var heavySeedCount = flag.Int("heavy-seeds", 300, "number of seeds of TestHeavyGroupsMatchNaiveTwin")

func TestHeavyGroupsMatchNaiveTwin(t *testing.T) {
	completeCounts, incompleteCount := map[string]int{}, 0
	for seed := range uint64(*heavySeedCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		query, limits := generateQuery(random), generateLimits(random)
		query.K = drawElement(random, 2, 20, 150, 5000)
		query.RecordCount = uint64(drawElement(random, 0, 5, 300, 2000, 2000))
		if seed%4 == 0 { // Many keys share a hash.
			query.K, query.RecordCount, query.Format.Hasher.DroppedBits = 40, 2000, keyhash.Bits-8
			limits.candidateLimit, limits.pilotRecordCount = 8, 512
		}
		tasks := generateTasks(random, query, int(query.RecordCount))
		cluster := newMemoryCluster(t, random, tasks, query.Format)
		for _, source := range cluster.sources {
			source.isLoose = seed%3 == 0
			// The summary is only an estimate.
			source.summary.RecordCount = source.summary.RecordCount * []uint64{4, 4, 4, 1, 12}[seed%5] / 4
		}
		all := findExpectedGroups(slices.Concat(tasks...), Query{K: math.MaxInt, IncludesNullKey: query.IncludesNullKey})
		cutoff := Cutoff{Rank: drawElement(random, 0, 0, 1, 3, 15)}
		if cutoff.Rank == 0 || random.IntN(3) == 0 {
			cutoff.MinWeight = 1
			if len(all) > 0 {
				cutoff.MinWeight = max(1, all[random.IntN(min(len(all), 30))].Total.Sum.Clamp()+random.Uint64N(2))
			}
		}
		groups, isComplete, err := newSearch(cluster, query, limits).listHeavyGroups(t.Context(), cutoff)
		require.NoError(t, err)
		if !isComplete {
			require.Empty(t, groups)
			incompleteCount++
			continue
		}
		requireGroups(t, all[:len(groups)], groups, seed, cluster)
		minWeight := cutoff.MinWeight
		if cutoff.Rank > 0 && cutoff.Rank <= len(all) {
			minWeight = max(minWeight, all[cutoff.Rank-1].Total.Sum.Clamp())
		}
		if len(groups) < len(all) {
			require.Less(t, all[len(groups)].Total.Sum.Clamp(), minWeight, "seed %d: the first omitted group reaches %+v", seed, cutoff)
		}
		for _, method := range cluster.methods {
			completeCounts[method]++
		}
	}
	require.Positive(t, incompleteCount)
	for _, method := range []string{"verify", "-bit buckets", "refine", "verify slice"} {
		require.Positive(t, completeCounts[method], "no seed reached %s", method)
	}
}
