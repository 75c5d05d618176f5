package driver

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

func TestVerifiersExpandArraysAndMergeWeightedAggregates(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{}, generateBatches(3, 1000, func() (ts, object, size int64) {
		return random.Int64N(10) / 9, random.Int64N(20), random.Int64N(30) * 1e4
	}))
	const key = "SELECT unnest(ARRAY[object % 7, size % 11, NULL]), "
	for _, text := range []string{
		key + "count(DISTINCT object), median(size), mode(size / 99999), sum(size / 7::float8) FILTER (WHERE object > 3), count(*) FROM t GROUP BY 1",
		key + "ts, percentile_cont(0.9) WITHIN GROUP (ORDER BY size DESC), mode(object / 3), min(object) FROM t GROUP BY 1, 2",
		key + "object, median(size), mode(object * interval '1 day') FROM t GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 3",
		key + "mode(object % 2 * interval '1 day' + size % 3 * interval '24 hours') FROM t GROUP BY 1",
	} {
		query := bindQuery(t, text)
		expected, err := plantest.Evaluate(query, cluster.records)
		require.NoError(t, err, text)
		reply, err := cluster.runQuery(t, query, MethodShuffle)
		require.NoError(t, err, text)
		require.True(t, slices.ContainsFunc(reply.Rounds, isKeyedExchange), text)
		require.Equal(t, expected, [][]value.Value(reply.Rows), text)
	}
}
