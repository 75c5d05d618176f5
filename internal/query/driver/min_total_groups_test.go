//go:build linux

package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

func hasRound(reply *Reply, method string) bool {
	return slices.ContainsFunc(reply.Rounds, func(round RoundStats) bool { return round.Method == method })
}

// newFlatRow returns records with flat keys, and with small sizes, so that many sums tie. Keys, statuses and sizes can be NULL.
func newFlatRow(random *rand.Rand, index int64) segmenttest.Row {
	const urlIndex, sizeIndex, statusIndex = 2, 3, 5
	key, status := random.Int64N(900), random.Int64N(3)
	row := newRequestRow(index, key, key, status, random.Int64N(5)-status)
	if status == 0 {
		row[statusIndex] = value.Value{}
	}
	if key == 7 || random.IntN(400) == 0 {
		row[urlIndex] = value.Value{}
	}
	if key == 11 || status == 1 && random.IntN(300) == 0 {
		row[sizeIndex] = value.Value{}
	}
	return row
}

// drawMinTotalQuery returns a query with HAVING, with a ranking that keeps ties, or with both.
func drawMinTotalQuery(random *rand.Rand) string {
	g := queryGenerator{random}
	key, total := g.choose("url", "url", "object", "object / 2"), g.choose("count(*)", "sum(size)")
	filter, partition := g.choose("", "", "WHERE size <> 1", "WHERE url LIKE '%1%'"), g.choose("0 * count(*)", "extreme")
	groupBy, over := "1", ""
	if partition == "extreme" {
		groupBy, over = "1, 2", "PARTITION BY extreme"
	}
	having := fmt.Sprintf("HAVING %s %s %d", total, g.choose(">", ">="), random.IntN(12)-1)
	if random.IntN(2) == 0 {
		return fmt.Sprintf("SELECT %s, %s, %s FROM t %s GROUP BY %s %s", key, partition, total, filter, groupBy, having)
	}
	const ranking = "SELECT * FROM (SELECT %s AS k, %s AS p, %s AS n, %s OVER (%s ORDER BY %[3]s DESC %[6]s) AS r FROM t %s GROUP BY %s %s) s WHERE r <= %d"
	function := g.choose("rank()", "rank()", "dense_rank()")
	return fmt.Sprintf(ranking, key, partition, total, function, over, g.choose("", "NULLS LAST"), filter, groupBy, g.choose("", "", having), 1+random.IntN(12))
}

func TestSearchesForAMinTotalEqualTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	extent := newMeteredExtent(t, 4, 600, func(index int64) segmenttest.Row { return newFlatRow(random, index) })
	for _, hasDayFile := range []bool{false, true} {
		if hasDayFile {
			extent.buildDayFile(t)
		}
		// No group fits one verifier.
		cluster := extent.startWorker(t, Config{SizeShift: 6, RouteCosts: RouteCosts{MaxTreeBytes: 1 << 20, MessageBytes: 1, MaxNodeBytes: 256}})
		sweptCount := 0
		for range 40 {
			text := drawMinTotalQuery(random)
			query := bindQuery(t, text)
			expected, err := plantest.Evaluate(query, cluster.records)
			require.NoError(t, err, text)
			reply, err := cluster.runQuery(t, query, "")
			require.NoError(t, err, text)
			require.True(t, slices.EqualFunc(expected, reply.Rows, slices.Equal[[]value.Value]), text)
			if len(expected) > 0 && hasRound(reply, "grouped threshold") && hasRound(reply, "pilot") && !hasRound(reply, "keyed estimate") {
				sweptCount++
			}
		}
		require.Positive(t, sweptCount)
	}
}

func TestHavingAndTiesOfOneKeyWithLittleMemorySendNoOtherKeys(t *testing.T) {
	shorttest.Skip(t)
	const batchCount = 256
	table := &costTable{generator: logGenerator{keyCount: 1e7, isUniform: true}, batchCount: batchCount, directory: t.TempDir()}
	table.writeFiles(t, 1)
	// Each limit is twice the bytes of the sweep. The keyed exchange sends over 1 MB.
	for text, maxBytes := range map[string]float64{
		"SELECT url, count(*) FROM t GROUP BY 1 HAVING count(*) > 3":                                              16_000,
		"SELECT * FROM (SELECT url, rank() OVER (ORDER BY count(*) DESC) AS r FROM t GROUP BY 1) s WHERE r <= 10": 250_000,
	} {
		cost := costVariant{table: table}.measureCost(t, text, 32<<20)
		require.NoError(t, cost.err)
		require.False(t, hasRound(cost.reply, "keyed estimate"), "%s: %s", text, cost.describeRounds())
		require.Less(t, cost.sentBytes, maxBytes, cost.describeRounds())
	}
}
