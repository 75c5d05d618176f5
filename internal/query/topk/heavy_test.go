package topk

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// A filter has left each of many tasks a few records of a Zipf distribution.
func TestFirstReportsProveSkewedRankings(t *testing.T) {
	shorttest.Skip(t)
	const taskCount, k = 100, 20
	for _, test := range []struct {
		name            string
		taskRecordCount int
		sizeSigma       float64
		taskSize        uint64
	}{
		{"large tasks, counts below the task count", 300, 0, 1e8},
		{"large tasks, counts above the task count", 4000, 0, 1e8},
		{"large tasks, sums with a long tail", 4000, 2, 1e8},
		{"small tasks, counts below the task count", 300, 0, 1e6},
		{"small tasks, counts above the task count", 4000, 0, 1e6},
	} {
		t.Run(test.name, func(t *testing.T) {
			random, tasks := rand.New(rand.NewPCG(1, 1)), make([][]record, taskCount)
			for index := range taskCount * test.taskRecordCount {
				key := uint64(math.Pow(1+4*random.Float64(), 10))
				size := math.Exp(test.sizeSigma * (2 + rand.New(rand.NewPCG(key, 2)).NormFloat64()))
				next := record{Key: value.NewInt(int64(key)), Total: aggregate.Total{Sum: value.NewInt128(int64(size)), Valid: true}}
				tasks[index%taskCount] = append(tasks[index%taskCount], next)
			}
			query := Query{K: k, IsWeighted: test.sizeSigma > 0, TaskCount: taskCount, Parallelism: taskCount, RecordCount: taskCount * test.taskSize, KeyBytes: 8}
			limits := defaultLimits
			limits.bucketLimit = 8
			cluster := newMemoryCluster(t, random, tasks, query.Format)
			result, err := newSearch(cluster, query, limits).run(t.Context())
			require.NoError(t, err)
			requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, 1, cluster)
			require.Equal(t, "heavy hitters, verify", strings.Join(cluster.methods, ", "))
		})
	}
}
