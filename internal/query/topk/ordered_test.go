package topk

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

func newSum(sum int64) aggregate.Total {
	return aggregate.Total{Sum: value.NewInt128(sum), Valid: true}
}

// newSummedCluster returns a cluster whose query.RecordCount records have keyCount keys, and the expected answer.
// generateTotal returns the total of one key in one task.
func newSummedCluster(t *testing.T, random *rand.Rand, query Query, keyCount int, generateTotal func(key int) aggregate.Total) (*memoryCluster, []Group) {
	tasks := make([][]record, query.TaskCount)
	for key := range keyCount {
		for _, task := range random.Perm(len(tasks))[:1+random.IntN(len(tasks))] {
			tasks[task] = append(tasks[task], record{Key: value.NewInt(int64(key)), Total: generateTotal(key)})
		}
	}
	tasks[0] = append(tasks[0], record{Total: generateTotal(keyCount)})
	cluster := newMemoryCluster(t, random, tasks, query.Format)
	for _, source := range cluster.sources {
		source.summary.RecordCount = query.RecordCount / uint64(len(tasks))
	}
	return cluster, findExpectedGroups(slices.Concat(tasks...), query)
}

func TestRoundCountOfFewSumsIsIndependentOfRecordCount(t *testing.T) {
	const maxRoundCount = 16
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		query := generateQuery(random)
		query.IsWeighted, query.Method, query.KeyBytes, query.RecordCount = true, Planned, 100, uint64(query.TaskCount)*100_000_000
		generateTotal := drawElement(random,
			func(int) aggregate.Total { return newSum(1 + random.Int64N(1e12)) },
			func(int) aggregate.Total { return newSum(-1 - random.Int64N(1e12)) },
			func(int) aggregate.Total { return newSum(random.Int64N(1e12) - 9e11) },
			func(int) aggregate.Total { return newSum(random.Int64N(3) - 1) },
			func(int) aggregate.Total { return aggregate.Total{} },
			func(key int) aggregate.Total {
				return []aggregate.Total{{}, newSum(0), newSum(-5), newSum(random.Int64N(9) - 4)}[key%4]
			})
		keyCount := drawElement(random, query.K-1, query.K, query.K+1, 7, 2*query.K+defaultLimits.keyLimit, 491)
		cluster, expected := newSummedCluster(t, random, query, keyCount, generateTotal)
		result, err := Search(t.Context(), cluster, query)
		require.NoError(t, err)
		requireGroups(t, expected, result.Groups, seed, cluster)
		require.LessOrEqual(t, len(cluster.methods), maxRoundCount, "seed %d, rounds %q", seed, slices.Compact(slices.Clone(cluster.methods)))
	}
}

// The best key is the last in key order, and the key counts include each page boundary and the first count that needs a shuffle.
func TestNegativeSumsAreExactAtEveryKeyCount(t *testing.T) {
	limits := defaultLimits
	limits.keyLimit, limits.candidateLimit = 1, 128
	lastMethods := map[string]bool{}
	for keyCount := range 80 {
		query := Query{K: 2, IsWeighted: true, TaskCount: 3, Parallelism: 3, RecordCount: 8_000_000, KeyBytes: 8}
		cluster, expected := newSummedCluster(t, rand.New(rand.NewPCG(1, 3)), query, keyCount, func(key int) aggregate.Total {
			return newSum(-1 - 10*int64(keyCount-1-key))
		})
		result, err := newSearch(cluster, query, limits).run(t.Context())
		require.NoError(t, err)
		requireGroups(t, expected, result.Groups, uint64(keyCount), cluster)
		lastMethods[cluster.methods[len(cluster.methods)-1]] = true
	}
	require.Equal(t, map[string]bool{"ties": true, "all keys": true, "shuffle": true}, lastMethods)
}

// pageRefusingCluster has too little memory for the pages of listAllKeys.
type pageRefusingCluster struct {
	Cluster
	code errcode.Code
}

func (c pageRefusingCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	if round.Method == "all keys" {
		return nil, errcode.New(c.code, "the page exceeds the memory limit")
	}
	return c.Cluster.RunRound(ctx, round)
}

func TestShuffleFollowsPageThatExceedsMemory(t *testing.T) {
	query := Query{K: 2, IsWeighted: true, TaskCount: 3, Parallelism: 3, RecordCount: 8_000_000, KeyBytes: 8}
	for _, code := range []errcode.Code{errcode.TooLarge, errcode.Overloaded} {
		cluster, expected := newSummedCluster(t, rand.New(rand.NewPCG(1, 4)), query, 100, func(key int) aggregate.Total { return newSum(int64(key) - 1000) })
		result, err := Search(t.Context(), pageRefusingCluster{cluster, code}, query)
		require.NoError(t, err)
		require.Equal(t, expected, result.Groups)
	}
}
