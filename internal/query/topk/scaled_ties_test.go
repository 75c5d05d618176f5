package topk

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// listSweepMethods checks the top k of sequential keys that occur getRecordCount times each, and returns the methods of its rounds.
func listSweepMethods(t *testing.T, k int, getRecordCount func(key int64) int) []string {
	const taskCount, keyCount = 2, 1 << 14
	random, tasks := rand.New(rand.NewPCG(1, 10)), make([][]record, taskCount)
	for key := range int64(keyCount) {
		for task, added := range generateCounts(random, taskCount, getRecordCount(key), func() int64 { return key }) {
			tasks[task] = append(tasks[task], added...)
		}
	}
	records := slices.Concat(tasks...)
	query := Query{K: k, TaskCount: taskCount, Parallelism: taskCount, RecordCount: uint64(len(records)), KeyBytes: 8}
	cluster := newSortedCluster(t, random, tasks, math.MaxInt)
	search := newSearch(cluster, query, newLargeTaskLimits(512))
	result, err := search.runSteps(t.Context(), search.findHeavyHitters, search.sweep, search.shuffle)
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(records, query), result.Groups, 1, cluster.memoryCluster)
	return cluster.methods
}

func TestUnresolvedTiesDoNotRepeatTheSweep(t *testing.T) {
	// The 1,024 keys that occur twice are too many to list, and too sparse for the pages of resolveTies.
	methods := listSweepMethods(t, 100, func(key int64) int {
		switch {
		case key%512 == 100:
			return 3
		case key%16 == 0:
			return 2
		}
		return 1
	})
	require.Subset(t, methods, []string{"pilot in key order", "ties", "shuffle"})
	require.NotContains(t, methods, "pilot")
}

// countRecordsWithHeavyFirstKeys makes the keys of a pilot in key order heavier than all others.
func countRecordsWithHeavyFirstKeys(key int64) int {
	switch {
	case key < 3:
		return 4
	case key < 60:
		return 3
	case key%200 == 0:
		return 2
	}
	return 1
}

func TestTiesThatOnlyThePilotInKeyOrderHasAreNotShuffled(t *testing.T) {
	methods := listSweepMethods(t, 100, countRecordsWithHeavyFirstKeys)
	require.Contains(t, methods, "pilot in key order")
	require.NotContains(t, methods, "shuffle")
}

func TestHeavyFirstKeysAreSweptOnce(t *testing.T) {
	methods := listSweepMethods(t, 100, countRecordsWithHeavyFirstKeys)
	var err error
	if slices.Contains(methods, "verify in key order") && slices.Contains(methods, "pilot") {
		err = fmt.Errorf("the rounds have two sweeps: %v", methods)
	}
	knownbug.ExpectFailure(t, "two sweeps", err)
}
