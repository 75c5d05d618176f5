package driver

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

func TestBoundedRankIsAnsweredIfOnlyItsGroupsFitTheDriver(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(16 << 20)}, generateBatches(2, 30_000, func() (ts, object, size int64) {
		return 0, random.Int64N(1e9), random.Int64N(60_000)
	}))
	// With each method, that many groups fit the driver's memory, but their window function does not.
	for method, groupCount := range map[Method]int{"": 30_000, MethodShuffle: 10_000} {
		query := bindQuery(t, fmt.Sprintf("SELECT * FROM (SELECT object, rank() OVER (PARTITION BY object %% 3 ORDER BY max(size)) AS r "+
			"FROM t WHERE size < %d GROUP BY 1) s WHERE r <= 2", groupCount))
		expected, err := plantest.Evaluate(query, cluster.records)
		require.NoError(t, err)
		reply, err := cluster.runQuery(t, query, method)
		require.NoError(t, err, method)
		require.Equal(t, expected, [][]value.Value(reply.Rows))
	}
}
