package topk

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// verificationRecorder merges the reports of all tasks at once, and records the number of hashes in each verification.
type verificationRecorder struct {
	*memoryCluster
	hashCounts []int
}

func (r *verificationRecorder) RunRound(_ context.Context, round Round) ([][]byte, error) {
	if round.Method == "verify" {
		r.hashCounts = append(r.hashCounts, countDistinctPrefixes(round.Request.Selection))
	}
	_, rows := r.reportRows(round.Request, r.sources)
	return slices.Concat(rows...), nil
}

func TestOverlapOfListsShortensTheVerification(t *testing.T) {
	const taskCount, k, rankCount = 8, minOverlapK, 8 * minOverlapK
	for name, test := range map[string]struct {
		getRegion func(task, rank int) int
		// maxHashCounts has a limit for each verification. Without the overlap, the first would have 1.4 and 1.5 times k.
		maxHashCounts []int
	}{
		"shared keys":        {func(int, int) int { return 0 }, []int{k + k/5}},
		"half regional keys": {func(task, rank int) int { return rank % 2 * (1 + task) }, []int{k + k/3}},
		// The two lists that are compared are equal, but no other task has their keys.
		"misleading overlap": {func(task, _ int) int { return task % (taskCount - 1) }, []int{k + k/4, k / 4}},
	} {
		t.Run(name, func(t *testing.T) {
			tasks := make([][]record, taskCount)
			for task := range tasks {
				for rank := range rankCount {
					total := aggregate.Total{Sum: value.NewInt128(int64(1e7 * math.Pow(float64(rank+1), -0.9))), Valid: true}
					tasks[task] = append(tasks[task], record{Key: value.NewInt(int64(test.getRegion(task, rank)*rankCount + rank)), Total: total})
				}
			}
			query := Query{K: k, TaskCount: taskCount, Parallelism: taskCount, RecordCount: taskCount * 1e8, KeyBytes: 8}
			cluster := &verificationRecorder{memoryCluster: newMemoryCluster(t, rand.New(rand.NewPCG(1, 1)), tasks, query.Format)}
			for _, source := range cluster.sources {
				source.summary.RecordCount = 1e8
			}
			result, err := Search(t.Context(), cluster, query)
			require.NoError(t, err)
			require.Equal(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups)
			t.Log(cluster.hashCounts)
			require.Len(t, cluster.hashCounts, len(test.maxHashCounts))
			for index, maxCount := range test.maxHashCounts {
				require.LessOrEqual(t, cluster.hashCounts[index], maxCount)
			}
		})
	}
}
