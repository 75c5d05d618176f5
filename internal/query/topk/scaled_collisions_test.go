package topk

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// meteredCluster counts the bytes of the keys that the tasks report for verifications in key order.
type meteredCluster struct {
	*sortedCluster
	verifiedBytes int
}

func (c *meteredCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	if round.Method == "verify in key order" {
		for _, source := range c.sorted {
			c.verifiedBytes += len(c.requireReport((&Operator{Request: round.Request}).Report(source)))
		}
	}
	return c.sortedCluster.RunRound(ctx, round)
}

// runMeteredMode sweeps for the mode of tasks and checks it. With bounds, it is an update by increase.
func runMeteredMode(t *testing.T, tasks [][]record, bounds *Bounds, increase uint64) (Result, *meteredCluster) {
	records := slices.Concat(tasks...)
	query := Query{K: 1, TaskCount: len(tasks), Parallelism: float64(len(tasks)), RecordCount: uint64(len(records)), KeyBytes: 8}
	cluster := &meteredCluster{sortedCluster: newSortedCluster(t, rand.New(rand.NewPCG(1, 7)), tasks, math.MaxInt)}
	search := newSearch(cluster, query, newLargeTaskLimits(512))
	run := func(ctx context.Context) (Result, error) {
		return search.runSteps(ctx, search.findHeavyHitters, search.sweep, search.shuffle)
	}
	if bounds != nil {
		run = func(ctx context.Context) (Result, error) { return search.update(ctx, bounds, increase) }
	}
	result, err := run(t.Context())
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(records, query), result.Groups, 1, cluster.memoryCluster)
	return result, cluster
}

func TestClusteredKeysAreNotSweptInKeyOrder(t *testing.T) {
	t.Parallel()
	const keyCount = 1 << 13
	for name, test := range map[string]struct {
		// convertKey returns the key of a record of the given task.
		convertKey func(rank, task int64) int64
		// expectedRoundCount is the number of rounds in key order: 1 is the probe, and -1 stands for a whole sweep.
		expectedRoundCount int
	}{
		"sequential IDs":     {func(rank, _ int64) int64 { return rank }, -1},
		"hashed IDs":         {func(rank, _ int64) int64 { return int64(keyhash.Mix(rank)) }, -1},
		"composite keys":     {func(rank, _ int64) int64 { return rank>>4<<48 | rank&15 }, 0},
		"pairs":              {func(rank, _ int64) int64 { return int64(keyhash.Mix(rank/2)) ^ rank&1 }, 0},
		"pairs of two tasks": {func(rank, task int64) int64 { return int64(keyhash.Mix(rank/2)) ^ task }, 0},
		"inner clusters":     {func(rank, _ int64) int64 { return composeInnerKey(rank, keyCount) }, 1},
	} {
		random, tasks := rand.New(rand.NewPCG(1, 8)), make([][]record, 2)
		for task := range tasks {
			tasks[task] = generateCounts(random, 1, 2*keyCount, func() int64 { return test.convertKey(random.Int64N(keyCount), int64(task)) })[0]
		}
		result, cluster := runMeteredMode(t, tasks, nil, 0)
		require.Equal(t, test.expectedRoundCount < 0, result.Bounds.scale.IsSet(), "%s: %v", name, cluster.methods)
		if test.expectedRoundCount >= 0 {
			require.Equal(t, test.expectedRoundCount, cluster.scaledRoundCount, "%s: %v", name, cluster.methods)
		}
	}
}

// composeInnerKey spreads the ranks below keyCount evenly, but puts those of the middle half in clusters of 16.
func composeInnerKey(rank, keyCount int64) int64 {
	if rank < keyCount/4 || rank >= keyCount/4*3 {
		return rank << 44
	}
	return rank>>4<<48 | rank&15
}

func TestUpdateDoesNotVerifyAllKeysBeyondTheScale(t *testing.T) {
	t.Parallel()
	const keyCount, addedKeyCount, maxCount = 1 << 12, 1 << 11, 30
	scale := KeyScale{Max: keyCount}
	scaler := scale.newScaler()
	lastKey := candidate{uint64(scaler.hashKey(scale.Max)), maxCount, maxCount}
	for name, bounds := range map[string]*Bounds{
		"the bounds are too loose":    {bitCount: keyhash.Bits, scale: scale, residual: maxCount},
		"the last key is a candidate": {bitCount: keyhash.Bits, scale: scale, residual: maxCount - 2, candidates: []candidate{lastKey}},
	} {
		random := rand.New(rand.NewPCG(1, 9))
		tasks := make([][]record, 8)
		appendKey := func(key int64, count int) {
			for task, added := range generateCounts(random, len(tasks), count, func() int64 { return key }) {
				tasks[task] = append(tasks[task], added...)
			}
		}
		for key := range int64(keyCount) {
			appendKey(key, 1+random.IntN(maxCount-2))
		}
		appendKey(scale.Max, maxCount)
		for key := range int64(addedKeyCount) {
			appendKey(scale.Max+1+key, 1)
		}
		_, cluster := runMeteredMode(t, tasks, bounds, 1)
		require.Contains(t, cluster.methods, "key range", name)
		require.Less(t, cluster.verifiedBytes, addedKeyCount, "%s: %v", name, cluster.methods)
	}
}
