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

// A filter has left each of many large tasks a few records of a Zipf distribution.
func TestLargeTasksAvoidSweepsOfSkewedKeys(t *testing.T) {
	const taskCount, k = 100, 20
	for _, test := range []struct {
		name            string
		taskRecordCount int
		sizeSigma       float64
		expectedMethods string
	}{
		{"counts below the task count", 300, 0, "heavy hitters, verify"},
		{"counts above the task count", 4000, 0, "heavy hitters, verify"},
		{"sums with a long tail", 4000, 2, "heavy hitters, verify"},
	} {
		t.Run(test.name, func(t *testing.T) {
			random, tasks := rand.New(rand.NewPCG(1, 1)), make([][]record, taskCount)
			for index := range taskCount * test.taskRecordCount {
				key := uint64(math.Pow(1+4*random.Float64(), 10))
				size := math.Exp(test.sizeSigma * (2 + rand.New(rand.NewPCG(key, 2)).NormFloat64()))
				next := record{Key: value.NewInt(int64(key)), Total: Total{Sum: value.NewInt128(int64(size)), Valid: true}}
				tasks[index%taskCount] = append(tasks[index%taskCount], next)
			}
			query := Query{K: k, IsWeighted: test.sizeSigma > 0, TaskCount: taskCount, Parallelism: taskCount, RecordCount: taskCount << 27, KeyBytes: 8}
			limits := defaultLimits
			limits.bucketLimit = 8
			cluster := newMemoryCluster(t, random, tasks, query.Format)
			result, err := newSearch(cluster, query, limits).run(t.Context())
			require.NoError(t, err)
			requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, 1, cluster)
			require.Equal(t, test.expectedMethods, strings.Join(cluster.methods, ", "))
		})
	}
}
