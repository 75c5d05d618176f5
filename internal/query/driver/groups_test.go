package driver

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var seedCount = flag.Int("seeds", 40, "number of random clusters on which grouped queries are compared with the reference")

type queryGenerator struct{ *rand.Rand }

func (g queryGenerator) choose(options ...string) string { return options[g.IntN(len(options))] }

func (g queryGenerator) drawKeys(count int) []string {
	keys := []string{"customer", "url", "object", "extreme", "size % 7", "date_bin('100 milliseconds', ts, '2000-01-01')"}
	if g.IntN(2) == 0 { // Otherwise the cluster column and the key column of the segments come first.
		g.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	}
	return keys[:count]
}

func (g queryGenerator) drawAggregate() string {
	column, direction := g.choose("url", "size", "latency", "extreme", "object", "customer"), g.choose("", " DESC")
	return g.choose(
		"count(*)", "sum(size)", "sum(latency)", "max("+column+")", "count(DISTINCT "+column+")",
		"mode() WITHIN GROUP (ORDER BY "+column+direction+")", "mode() WITHIN GROUP (ORDER BY url)",
		"percentile_disc("+g.choose("0", "0.5", "0.95", "1")+") WITHIN GROUP (ORDER BY "+column+direction+")",
		"percentile_disc(ARRAY[0.1, 0.5, 0.99]) WITHIN GROUP (ORDER BY size)", "percentile_cont(0.5) WITHIN GROUP (ORDER BY size)",
		"sum(size - object), avg(latency * size)", "percentile_disc(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY size - object)", "count(size - object)",
		"stddev(latency), var_pop(size)", "corr(latency, size)", "count(*) FILTER (WHERE size < 500), max(url) FILTER (WHERE customer > 'c2')",
	)
}

// drawRollup returns a grouping of totals, which are mostly per time bucket as in a bill.
func (g queryGenerator) drawRollup(total string) string {
	keys := g.drawKeys(3)
	keys[2] = g.choose(keys[2], "date_trunc('second', ts)", "date_bin('7 milliseconds', ts, '2000-01-01')", "date_bin('2 seconds', ts, '2000-01-01')")
	inner, outer := "SELECT "+keys[0]+" AS a, "+keys[1]+" AS b, "+keys[2]+" AS c", g.choose("a, b", "a, b", "a", "b", "b, a")
	groupBy := "1, 2, 3"
	if g.IntN(2) == 0 {
		inner, outer, groupBy = "SELECT "+keys[0]+" AS a, "+keys[2]+" AS c", "a", "1, 2"
	}
	inner += ", " + total + " AS n, count(size) AS m" + g.choose("", "", ", max(url)") + " FROM t" + g.choose("", " WHERE size > 400") + " GROUP BY " + groupBy
	calls := g.choose("percentile_disc(0.95) WITHIN GROUP (ORDER BY n)", "percentile_disc(0.3) WITHIN GROUP (ORDER BY n DESC), count(n)",
		"percentile_cont(0.5) WITHIN GROUP (ORDER BY m)", "min(n), max(n), max(m), count(*)")
	return "SELECT " + outer + ", " + calls + " FROM (" + inner + ") s GROUP BY " + outer + g.choose("", "", " HAVING count(*) > 1")
}

func (g queryGenerator) drawQuery() string {
	keys := g.drawKeys(1 + g.IntN(3))
	from := " FROM t" + g.choose("", "", " WHERE size > 400", " WHERE customer < 'c3'", " WHERE size > 100000") + " GROUP BY " + strings.Join(keys, ", ")
	selected := "SELECT " + keys[0] + " AS k, " + strings.Join(append(keys[1:len(keys):len(keys)], ""), ", ")
	total, k := g.choose("count(*)", "count(*)", "sum(size)", "sum(extreme)", "sum(size - 500)"), g.choose("1", "3", "20")
	order, extra := total+" DESC"+g.choose("", "", " NULLS LAST", ", min(size)"), g.choose("", "", ", "+g.drawAggregate())
	switch g.IntN(8) {
	case 0:
		return selected + total + extra + from + " ORDER BY " + order + " LIMIT " + k
	case 1:
		return selected + total + extra + from + " HAVING " + total + " > " + g.choose("-5", "2", "30", "100000") + g.choose("", " ORDER BY "+order+" LIMIT 5")
	case 2:
		window := g.choose("row_number()", "rank()") + " OVER (PARTITION BY " + keys[g.IntN(len(keys))] + " ORDER BY " + order + ") AS r"
		return "SELECT * FROM (" + selected + total + " AS n, " + window + extra + from + ") s WHERE r <= " + k
	case 3:
		outer := g.choose("percentile_disc(0.9) WITHIN GROUP (ORDER BY n)", "mode() WITHIN GROUP (ORDER BY n)", "count(DISTINCT n)", "max(n)")
		inner := " count(*) FILTER (WHERE n > 1), " + outer + ", sum(n) FROM (" + selected + total + " AS n" + from + ") s"
		return g.choose("SELECT"+inner, "SELECT k,"+inner+" GROUP BY 1", "SELECT n % 3,"+inner+" GROUP BY 1")
	case 4:
		return "SELECT " + g.drawAggregate() + ", count(DISTINCT url) FROM t"
	case 6:
		window := "row_number() OVER (PARTITION BY " + strings.Join(keys, ", ") + g.choose("", " ORDER BY size DESC", " ORDER BY extreme NULLS FIRST, url DESC") + ") AS r"
		return "SELECT * FROM (" + selected + g.choose("", "object, ") + window + " FROM t" + g.choose("", " WHERE size > 400") + ") s WHERE r <= " + k
	case 5:
		return g.drawRollup(total)
	}
	return selected + g.drawAggregate() + ", " + g.drawAggregate() + from
}

// drawConfig returns routes and limits that make little data take every path, and hashes that collide.
func drawConfig(random *rand.Rand) Config {
	return Config{
		Hasher: keyhash.Hasher{DroppedBits: []uint8{0, 0, 30, 36}[random.IntN(4)]}, Parallelism: 1 + random.IntN(3),
		RouteCosts: RouteCosts{MaxTreeBytes: 1 << random.IntN(20), MessageBytes: 1 << random.IntN(8), MaxNodeBytes: 2048 << random.IntN(10)},
	}
}

func TestGroupedQueriesEqualTheReference(t *testing.T) {
	for seed := range uint64(shorttest.ReduceCount(*seedCount)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			batches, dataSeed := make([][]*batch.Batch, []int{1, 2, 5, 11}[random.IntN(4)]), random.Uint64()
			for worker := range batches {
				// Workers with the same seed have the same keys, and thus ties.
				batches[worker] = segmenttest.GenerateBatches(rand.New(rand.NewPCG(dataSeed, random.Uint64N(3))), random.IntN(1+12000/len(batches)>>random.IntN(4)))
			}
			cluster := newTestCluster(t, random, drawConfig(random), batches)
			for range 12 {
				text, method := queryGenerator{random}.drawQuery(), []Method{"", "", MethodShuffle}[random.IntN(3)]
				query := bindQuery(t, text)
				expected, expectedErr := plantest.Evaluate(query, cluster.records)
				reply, err := cluster.runQuery(t, query, method)
				if expectedErr != nil {
					require.Error(t, err, text)
					continue
				}
				require.NoError(t, err, text)
				assert.True(t, slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), "method %q returned %d rows, expected %d: %s", method, len(reply.Rows), len(expected), text)
			}
		})
	}
}

func TestQueriesOnOnlyADerivedColumnEqualTheReference(t *testing.T) {
	for seed := range uint64(12) {
		g := queryGenerator{rand.New(rand.NewPCG(seed, 1))}
		batches := make([][]*batch.Batch, 1+g.IntN(3))
		for worker := range batches {
			batches[worker] = segmenttest.GenerateBatches(g.Rand, g.IntN(4000))
		}
		cluster := newTestCluster(t, g.Rand, drawConfig(g.Rand), batches)
		for range 12 {
			key := g.choose("left(url, 3)", "size / 10", "size - object", "latency > size", "customer || url", "nullif(size % 3, 0)")
			from := " FROM t" + g.choose("", " WHERE size > 400", " WHERE customer = 'c1'", " WHERE url IS NULL", " WHERE ("+key+") IS NOT NULL")
			text := g.choose(
				"SELECT "+key+", count(*)"+from+" GROUP BY 1"+g.choose("", " ORDER BY 2 DESC, 1 LIMIT 5", " HAVING count(*) > 3"),
				"SELECT mode("+key+"), median("+key+"), count("+key+"), count(DISTINCT "+key+"), count(*)"+from,
				"SELECT median("+key+") FILTER (WHERE size < 900), count(*)"+from,
				"SELECT "+key+from+" ORDER BY 1 DESC LIMIT 7",
			)
			query := bindQuery(t, text)
			expected, err := plantest.Evaluate(query, cluster.records)
			require.NoError(t, err, text)
			reply, err := cluster.runQuery(t, query, []Method{"", MethodShuffle}[g.IntN(2)])
			require.NoError(t, err, text)
			require.True(t, slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), "seed %d: %s", seed, text)
		}
	}
}
