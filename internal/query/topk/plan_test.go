package topk

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestPlannerChoosesRounds(t *testing.T) {
	const taskCount = 64
	drawSkewedKey := func(random *rand.Rand, _ int) int64 { return int64(1e6 * math.Pow(random.Float64(), 3)) }
	drawUniformKey := func(random *rand.Rand, _ int) int64 { return random.Int64N(20_000) }
	getDistinctKey := func(_ *rand.Rand, index int) int64 { return int64(index) }
	for _, test := range []struct {
		name             string
		k, recordCount   int
		pilotRecordCount uint64
		drawKey          func(random *rand.Rand, index int) int64
		expectedMethods  string
	}{
		{"small selection", 100, 40_000, 1 << 16, drawSkewedKey,
			"heavy hitters, tighten, -bit buckets, verify"},
		{"small selection of distinct keys", 1, 40_000, 1 << 16, getDistinctKey,
			"heavy hitters, -bit buckets, ties"},
		{"sample with short reports", 20, 400_000, 1 << 12, drawSkewedKey,
			"heavy hitters, tighten, threshold sample, threshold, verify"},
		{"sample with long reports", 100, 400_000, 1 << 12, drawUniformKey,
			"heavy hitters, tighten, threshold sample, verify, pilot, pilot, -bit buckets, refine, verify"},
		{"sweep that finds only verified leaders", 100, 400_000, 1 << 12, drawSkewedKey,
			"heavy hitters, tighten, threshold sample, verify, pilot, pilot, -bit buckets, refine"},
	} {
		t.Run(test.name, func(t *testing.T) {
			random, tasks := rand.New(rand.NewPCG(1, 1)), make([][]record, taskCount)
			for index := range test.recordCount {
				next := record{Key: value.NewInt(test.drawKey(random, index)), Total: Total{Sum: value.NewInt128(1), Valid: true}}
				tasks[index%taskCount] = append(tasks[index%taskCount], next)
			}
			query := Query{K: test.k, TaskCount: taskCount, Parallelism: taskCount, RecordCount: uint64(test.recordCount), KeyBytes: 8}
			limits := defaultLimits
			limits.bucketLimit, limits.candidateLimit, limits.pilotRecordCount = 8, 4096, test.pilotRecordCount
			cluster := newMemoryCluster(t, random, tasks, query.Format)
			result, err := newSearch(cluster, query, limits).run(t.Context())
			require.NoError(t, err)
			requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, 1, cluster)
			require.Equal(t, test.expectedMethods, strings.Join(cluster.methods, ", "))
		})
	}
}

func TestNegativeSumsAreShuffledAfterOnePage(t *testing.T) {
	query := Query{K: 3, IsWeighted: true, TaskCount: 1, Parallelism: 1, RecordCount: 20_000, KeyBytes: 8}
	var records []record
	for key := range int64(query.RecordCount) {
		records = append(records, record{Key: value.NewInt(key), Total: Total{Sum: value.NewInt128(key - 30_000), Valid: true}})
	}
	cluster := newMemoryCluster(t, rand.New(rand.NewPCG(1, 1)), [][]record{records}, query.Format)
	result, err := Search(t.Context(), cluster, query)
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(records, query), result.Groups, 1, cluster)
	require.Equal(t, []string{"heavy hitters", "ties", "shuffle"}, cluster.methods)
}

func TestZeroSumsAreResolvedByOnePage(t *testing.T) {
	query := Query{K: 10, IsWeighted: true, TaskCount: 1, Parallelism: 1, RecordCount: 20_000, KeyBytes: 8}
	records := []record{{Key: value.NewInt(15_000), Total: Total{Sum: value.NewInt128(7), Valid: true}}}
	for key := range int64(query.RecordCount) {
		records = append(records, record{Key: value.NewInt(key), Total: Total{Sum: value.NewInt128(-(key % 2)), Valid: true}})
	}
	cluster := newMemoryCluster(t, rand.New(rand.NewPCG(1, 1)), [][]record{records}, query.Format)
	result, err := Search(t.Context(), cluster, query)
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(records, query), result.Groups, 1, cluster)
	require.Equal(t, []string{"heavy hitters", "verify", "ties"}, cluster.methods)
}
