package topk

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// meteredCluster counts the bytes of the reports that the driver receives.
type meteredCluster struct {
	*sortedCluster
	byteCount atomic.Int64
}

func (c *meteredCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	reports, err := c.sortedCluster.RunRound(ctx, round)
	c.byteCount.Add(int64(len(slices.Concat(reports...))))
	return reports, err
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
	const keyCount, addedKeyCount = 1 << 12, 1 << 11
	for name, test := range map[string]struct{ lastKeyRecordCount, increase int }{
		"the bounds are too loose":    {0, 12},
		"the last key is a candidate": {9, 1},
	} {
		random := rand.New(rand.NewPCG(1, 9))
		tasks := generateCounts(random, 2, 8*keyCount, func() int64 { return random.Int64N(keyCount) })
		tasks[0] = append(tasks[0], generateCounts(random, 1, test.lastKeyRecordCount, func() int64 { return keyCount - 1 })[0]...)
		prior, priorCluster := runMeteredMode(t, tasks, nil, 0)
		require.True(t, prior.Bounds != nil && prior.Bounds.scale.IsSet(), "%s: %v", name, priorCluster.methods)
		for key := range int64(addedKeyCount) {
			tasks[1] = append(tasks[1], generateCounts(random, 1, test.increase, func() int64 { return keyCount + key })[0]...)
		}
		updated, cluster := runMeteredMode(t, tasks, prior.Bounds, uint64(test.increase))
		require.NotNil(t, updated.Bounds, "%s: %v", name, cluster.methods)
		require.NotEqual(t, prior.Bounds.scale, updated.Bounds.scale, "%s: %v", name, cluster.methods)
		_, fullCluster := runMeteredMode(t, tasks, nil, 0)
		require.Less(t, cluster.byteCount.Load(), 2*fullCluster.byteCount.Load(), "%s: %s", name, strings.Join(cluster.methods, ", "))
	}
}
