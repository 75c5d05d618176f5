package driver

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

// newSkewedCluster returns two workers with little memory, of whose records 90% have the same ts, and nearly none the same object or size.
func newSkewedCluster(t *testing.T) *testCluster {
	random := rand.New(rand.NewPCG(1, 0))
	return newTestCluster(t, random, Config{Memory: memory.NewBudget(6 << 20)}, generateBatches(2, 30_000, func() (ts, object, size int64) {
		return random.Int64N(10) / 9, random.Int64N(1e6), random.Int64N(1e6)
	}), schema.KeyOrder)
}

func TestADominantGroupNeedsNoMoreMemoryThanOthers(t *testing.T) {
	t.Parallel()
	const totals = " FROM (SELECT ts, object, sum(size) AS v FROM t GROUP BY 1, 2) s"
	for name, test := range map[string]struct {
		text   string
		method Method
	}{
		"leaders": {text: "SELECT * FROM (SELECT ts, object, row_number() OVER (PARTITION BY ts ORDER BY sum(size) DESC) AS r FROM t GROUP BY 1, 2) s WHERE r <= 10"},
		"leaders with NULL sums": {text: "SELECT * FROM (SELECT ts, object, " +
			"row_number() OVER (PARTITION BY ts ORDER BY sum(nullif(size % 3, 0)) DESC) AS r FROM t GROUP BY 1, 2) s WHERE r = 1"},
		"shuffled leaders": {
			"SELECT * FROM (SELECT ts, object, rank() OVER (PARTITION BY ts ORDER BY sum(size) DESC) AS r FROM t GROUP BY 1, 2) s WHERE r <= 3", MethodShuffle,
		},
		"percentiles of totals per group": {text: "SELECT ts, median(v), percentile_cont(0.99) WITHIN GROUP (ORDER BY v DESC), count(*)" + totals + " WHERE v > 9 GROUP BY 1"},
		"sum of totals per group":         {text: "SELECT ts, sum(v), max(v)" + totals + " GROUP BY 1"},
		"percentiles of distinct totals":  {text: "SELECT percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY v), median(object)" + totals},
		"mode of distinct totals":         {text: "SELECT mode(v % 20000), count(*)" + totals},
		"distinct totals per group":       {text: "SELECT ts, count(DISTINCT v % 10000)" + totals + " GROUP BY 1"},
		"shuffled percentile":             {"SELECT ts, median(size) FROM t GROUP BY 1", MethodShuffle},
		"ranking by another aggregate":    {text: "SELECT * FROM (SELECT ts, object, rank() OVER (PARTITION BY ts ORDER BY max(size) / 100) AS r FROM t GROUP BY 1, 2) s WHERE r BETWEEN 2 AND 9"},
		"row at a position":               {text: "SELECT * FROM (SELECT ts, object, row_number() OVER (PARTITION BY ts ORDER BY count(*)) AS r FROM t GROUP BY 1, 2 HAVING min(size) > 9) s WHERE r = 5"},
		"ranking without a partition":     {text: "SELECT * FROM (SELECT object, rank() OVER (ORDER BY avg(size)) AS r FROM t GROUP BY 1) s WHERE r <= 5"},
		"first groups with ties":          {text: "SELECT object FROM t GROUP BY 1 ORDER BY max(size) / 100 DESC FETCH FIRST 3 ROWS WITH TIES"},
		"mode without pruning":            {"SELECT mode(object), mode() WITHIN GROUP (ORDER BY size DESC) FROM t", MethodTPUT},
		"ranking of several keys":         {text: "SELECT object, size, count(*) FROM t GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 100"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, query := newSkewedCluster(t), bindQuery(t, test.text)
			expected, err := plantest.Evaluate(query, cluster.records)
			require.NoError(t, err)
			reply, err := cluster.runQuery(t, query, test.method)
			require.NoError(t, err)
			assert.Equal(t, expected, [][]value.Value(reply.Rows))
		})
	}
}

func TestSearchesComputeALargeGroupAmongTooManySmallOnes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(6 << 20)}, generateBatches(2, 30_000, func() (ts, object, size int64) {
		return random.Int64N(10) / 9, random.Int64N(3) / 2 * random.Int64N(1e6), random.Int64N(1e6)
	}), schema.KeyOrder)
	cluster.checkQuery(t, "SELECT object, median(size), count(*) FROM t GROUP BY 1 ORDER BY count(DISTINCT size) DESC LIMIT 10")
	cluster.checkQuery(t, "SELECT ts, sum(v), median(v), count(*) FROM (SELECT ts, object, median(size) AS v FROM t GROUP BY 1, 2) s GROUP BY 1")
	const medians = " FROM (SELECT ts, object, median(size) AS v FROM t GROUP BY 1, 2) s"
	cluster.checkQuery(t, "SELECT object, sum(v)"+medians+" GROUP BY 1 ORDER BY 1 LIMIT 3")
	cluster.checkQuery(t, "SELECT object, ts, lag(v) OVER (PARTITION BY object ORDER BY ts)"+medians+" ORDER BY 1, 2 LIMIT 3")
}

func TestQueriesAreExactWithoutMemoryForTheirSelections(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(256 << 20), Parallelism: 2}, generateBatches(2, 10_000, func() (ts, object, size int64) {
		return random.Int64N(5), random.Int64N(1000), random.Int64N(1000)
	}))
	// No cache may grow while half of the memory for queries is in use.
	for _, service := range cluster.services {
		other := service.config.Memory.NewReservation(memory.Query, "another query")
		require.NoError(t, other.TryGrow(other.GetMaxBytes()*5/8))
	}
	cluster.checkQuery(t, "SELECT ts, mode(object), median(object), count(DISTINCT object) FROM t WHERE size < 700 GROUP BY 1")
	cluster.checkQuery(t, "SELECT ts, object, size FROM t WHERE size < 700 ORDER BY 2 DESC, 3, 1 LIMIT 50")
}

func TestAWindowOverADominantGroupIsRefusedAsTooLarge(t *testing.T) {
	t.Parallel()
	const text = "SELECT max(d) FROM (SELECT sum(size) - lag(sum(size)) OVER (PARTITION BY ts ORDER BY object) AS d FROM t GROUP BY ts, object) s"
	_, err := newSkewedCluster(t).runQuery(t, bindQuery(t, text), "")
	require.Equal(t, errcode.TooLarge, errcode.Get(err), err)
	require.ErrorContains(t, err, "--memory 6.0MiB allows")
}

func TestBoundedDenseRankNeedsNoMemoryPerGroup(t *testing.T) {
	t.Parallel()
	cluster := newSkewedCluster(t)
	cluster.checkQuery(t, "SELECT * FROM (SELECT object, dense_rank() OVER (ORDER BY avg(size)) AS r FROM t GROUP BY 1) s WHERE r <= 1")
	cluster.checkQuery(t, "SELECT * FROM (SELECT ts, object, dense_rank() OVER (PARTITION BY ts ORDER BY max(size) / 100) AS r FROM t GROUP BY 1, 2) s WHERE r BETWEEN 2 AND 9")
}
