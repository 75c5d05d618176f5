package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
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

func TestOuterGroupsMayExceedTheMemoryOfTheDriver(t *testing.T) {
	t.Parallel()
	elements := "SELECT unnest(ARRAY[object"
	for offset := range 11 {
		elements += fmt.Sprint(", size + ", offset*1000)
	}
	groups := elements + "]) AS element, ts, count(*) AS n, max(size) AS v FROM t GROUP BY 1, 2"
	for name, text := range map[string]string{
		"first groups":     groups + " ORDER BY 3 DESC LIMIT 5 OFFSET 2",
		"threshold":        groups + " HAVING count(*) > 2",
		"ties":             groups + " ORDER BY 3 DESC FETCH FIRST 1 ROW WITH TIES",
		"ranking":          "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY ts ORDER BY n DESC) AS r FROM (" + groups + ") g) s WHERE r <= 3",
		"small partitions": "SELECT * FROM (SELECT *, sum(n) OVER (PARTITION BY element) AS total FROM (" + groups + ") g) s WHERE total > 2",
		"further grouping": "SELECT n, count(*), median(v / 1000) FROM (" + groups + ") g GROUP BY 1",
		"median":           elements + "]), median(ts), count(*) FROM t GROUP BY 1 ORDER BY 3 DESC LIMIT 5",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 0))
			cluster := newTestCluster(t, random, Config{Memory: memory.NewBudget(16 << 20)}, generateBatches(2, 1000, func() (ts, object, size int64) {
				return random.Int64N(10) / 9, random.Int64N(1e6), random.Int64N(1e6)
			}), schema.KeyOrder)
			expected := cluster.checkQuery(t, text)
			reply, err := cluster.runQuery(t, bindQuery(t, text), MethodShuffle)
			require.NoError(t, err)
			require.Equal(t, expected.Rows, reply.Rows)
		})
	}
}

func TestDistinctCallBesideAModeNeedsNoMemoryPerValueOfTheMode(t *testing.T) {
	t.Parallel()
	cluster := newSkewedCluster(t)
	cluster.checkQuery(t, "SELECT ts, array_agg(DISTINCT ts), mode(object) FROM t WHERE size < 400000 GROUP BY 1")
	cluster.checkQuery(t, "SELECT ts, string_agg(DISTINCT (size % 3)::text, ','), array_agg(DISTINCT nullif(size % 4, 1) ORDER BY nullif(size % 4, 1) DESC), "+
		"array_agg(DISTINCT size % 4) FILTER (WHERE size % 4 > 1), array_agg(DISTINCT size) FILTER (WHERE size < 0), sum(DISTINCT size % 5), mode(size % 100), count(*) "+
		"FROM (SELECT ts, object, max(size) AS size FROM t WHERE size < 400000 GROUP BY 1, 2) s GROUP BY 1")
}

func TestDistinctNumericsBesideAModeNeedNoMemoryPerValueOfTheMode(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	cluster := newSkewedCluster(t)
	for _, argument := range []string{"(size % 3)::numeric", "size % 3 * interval '1 hour'"} {
		cluster.checkQuery(t, "SELECT ts, array_agg(DISTINCT "+argument+"), mode(object) "+
			"FROM (SELECT ts, object, max(size) AS size FROM t WHERE size < 400000 GROUP BY 1, 2) s GROUP BY 1")
	}
	cluster.checkQuery(t, "SELECT unnest(ARRAY[ts, NULL]), array_agg(DISTINCT CASE WHEN ts = 'epoch' THEN 1.00 ELSE 1.0 END), mode(object) FROM t WHERE size < 400000 GROUP BY 1")
}

func TestMergedDistinctListKeepsTheFirstOfEqualValues(t *testing.T) {
	t.Parallel()
	const groups = " FROM (SELECT ts, object, max(size) AS size FROM t WHERE size < 400000 GROUP BY 1, 2) s "
	const numeric, interval = "round(nullif(size % 4, 0), (size % 7)::int)", "make_interval(days => (size % 3)::int, hours => 24 * (size % 5)::int)"
	const calls = "array_agg(DISTINCT " + numeric + " ORDER BY " + numeric + " DESC) FILTER (WHERE size % 5 > 0), sum(DISTINCT " + numeric + "), array_agg(DISTINCT " + interval + ")"
	cluster := newSkewedCluster(t)
	cluster.checkQuery(t, "SELECT ts, "+calls+groups+"WHERE size > 9000 GROUP BY 1")
	cluster.checkQuery(t, "SELECT "+calls+" FROM (SELECT object, max(size) AS size"+groups+"GROUP BY 1) objects")
	cluster.checkQuery(t, "SELECT "+calls+" FROM (SELECT *, rank() OVER (PARTITION BY object ORDER BY size DESC) AS r"+groups+") ranked WHERE r % 2 = 1")
}

func TestReducedOuterGroupsAreNotReservedTwiceAsAResult(t *testing.T) {
	t.Parallel()
	object := int64(0)
	cluster := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Config{Memory: memory.NewBudget(16 << 20)}, generateBatches(2, 750, func() (_, _, _ int64) {
		object++
		return 0, object, 1
	}), schema.KeyOrder)
	cluster.checkQuery(t, "SELECT unnest(ARRAY[object, -object]), count(*), sum(size), min(size), max(size) FROM t GROUP BY 1 HAVING count(*) > 0")
}
