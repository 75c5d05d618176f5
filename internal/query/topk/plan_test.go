package topk

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

func TestPlannerChoosesRounds(t *testing.T) {
	shorttest.Skip(t)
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
				next := record{Key: value.NewInt(test.drawKey(random, index)), Total: aggregate.Total{Sum: value.NewInt128(1), Valid: true}}
				tasks[index%taskCount] = append(tasks[index%taskCount], next)
			}
			query := Query{K: test.k, TaskCount: taskCount, Parallelism: taskCount, RecordCount: uint64(test.recordCount), KeyBytes: 8}
			limits := defaultLimits
			limits.bucketLimit, limits.candidateLimit, limits.pilotRecordCount = 8, 4096, test.pilotRecordCount
			limits.firstListShare = 0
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
		records = append(records, record{Key: value.NewInt(key), Total: aggregate.Total{Sum: value.NewInt128(key - 30_000), Valid: true}})
	}
	cluster := newMemoryCluster(t, rand.New(rand.NewPCG(1, 1)), [][]record{records}, query.Format)
	result, err := Search(t.Context(), cluster, query)
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(records, query), result.Groups, 1, cluster)
	require.Equal(t, []string{"heavy hitters", "ties", "shuffle"}, cluster.methods)
}

func TestZeroSumsAreResolvedByOnePage(t *testing.T) {
	query := Query{K: 10, IsWeighted: true, TaskCount: 1, Parallelism: 1, RecordCount: 20_000, KeyBytes: 8}
	records := []record{{Key: value.NewInt(15_000), Total: aggregate.Total{Sum: value.NewInt128(7), Valid: true}}}
	for key := range int64(query.RecordCount) {
		records = append(records, record{Key: value.NewInt(key), Total: aggregate.Total{Sum: value.NewInt128(-(key % 2)), Valid: true}})
	}
	cluster := newMemoryCluster(t, rand.New(rand.NewPCG(1, 1)), [][]record{records}, query.Format)
	result, err := Search(t.Context(), cluster, query)
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(records, query), result.Groups, 1, cluster)
	require.Equal(t, []string{"heavy hitters", "verify", "ties"}, cluster.methods)
}

// The hashes are as short, relative to the number of keys, as those of a cluster with 10^8 to 10^9 keys.
func TestLargeFlatSelectionsSurviveCollisions(t *testing.T) {
	const taskCount = 32
	for _, test := range []struct {
		name                       string
		k, keyCount, recordCount   int
		hashBits, selectivityShift uint8
		expectedMethods            []string
	}{
		{"distinct keys", 10, math.MaxInt32, 40_000, 24, 12, []string{"-bit buckets", "heavy hitters", "ties", "verify"}},
		{"rarely repeated keys", 10, 100_000, 40_000, 28, 12, []string{"-bit buckets", "heavy hitters", "verify"}},
		{"near-uniform keys", 3, 10_000, 400_000, 17, 0, []string{
			"-bit buckets", "heavy hitters", "key range", "pilot", "probe in key order", "verify", "verify slice",
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			random, tasks := rand.New(rand.NewPCG(1, 1)), make([][]record, taskCount)
			for index := range test.recordCount {
				next := record{Key: value.NewInt(random.Int64N(int64(test.keyCount))), Total: aggregate.Total{Sum: value.NewInt128(1), Valid: true}}
				tasks[index%taskCount] = append(tasks[index%taskCount], next)
			}
			query := Query{K: test.k, TaskCount: taskCount, Parallelism: taskCount, RecordCount: uint64(test.recordCount) << test.selectivityShift, KeyBytes: 8}
			query.Format.Hasher.DroppedBits, query.MemoryBytes = keyhash.Bits-test.hashBits, 1<<16
			limits := defaultLimits
			limits.keyLimit, limits.candidateLimit, limits.pilotRecordCount, limits.largeTaskRecordCount = 8, 512, 1<<15, 1<<13
			limits.nodeMemoryBytes = float64(int(4<<10) << test.selectivityShift)
			if test.selectivityShift > 0 {
				limits.largeTaskRecordCount = defaultLimits.largeTaskRecordCount
			}
			cluster := newMemoryCluster(t, random, tasks, query.Format)
			result, err := newSearch(cluster, query, limits).run(t.Context())
			require.NoError(t, err)
			requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, 1, cluster)
			methods := slices.Sorted(slices.Values(cluster.methods))
			if test.selectivityShift == 0 {
				methods = slices.Compact(methods)
			}
			require.Equal(t, test.expectedMethods, methods)
		})
	}
}
