package driver

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// drawDistinctCalls returns a query with a call with DISTINCT and a search. If it has a subquery, some of its calls depend on the subquery's groups.
func (g queryGenerator) drawDistinctCalls() string {
	calls := []string{
		g.choose("sum(DISTINCT size % 5)", "array_agg(DISTINCT size % 3)", "string_agg(DISTINCT customer, ',')", "array_agg(DISTINCT object % 4) FILTER (WHERE size > 0)",
			"array_agg(DISTINCT round((size % 2)::numeric, (object % 2)::int))"),
		g.choose("mode(url)", "mode() WITHIN GROUP (ORDER BY object DESC)", "median(size)", "percentile_disc(0.9) WITHIN GROUP (ORDER BY url)", "count(DISTINCT url)"),
		g.choose("count(*)", "min(url)", "max(size)", "sum(size)", "count(url)", "median(object) FILTER (WHERE size > 0)", "count(DISTINCT customer)", "median(url)", "avg(DISTINCT size)"),
	}
	from := "t" + g.choose("", "", " WHERE size > 100", " WHERE size < 0 AND size > 0 OR url = 'absent'")
	if g.IntN(3) == 0 {
		from = "(SELECT customer, url, object, size, count(*) AS n, min(ts) AS first FROM " + from + " GROUP BY 1, 2, 3, 4) s"
		calls[1], calls[2] = "count(DISTINCT url)", g.choose("sum(n)", "max(n)", "count(*)", "min(first)", "max(first)", "sum(n) FILTER (WHERE url > '/')", "sum(DISTINCT n)", "sum(size)")
	}
	if key := g.choose("", "customer", "customer, size % 2"); key != "" {
		return "SELECT " + key + ", " + strings.Join(calls, ", ") + " FROM " + from + " GROUP BY " + key + g.choose("", " HAVING "+calls[1]+" IS NOT NULL", " ORDER BY 3 DESC LIMIT 4")
	}
	return "SELECT " + strings.Join(calls, ", ") + " FROM " + from
}

func TestSearchesBesideDistinctCallsEqualTheReference(t *testing.T) {
	t.Parallel()
	separatedCount, queryCount := 0, 0
	for seed := range uint64(shorttest.ReduceCount(*seedCount / 4)) {
		random := rand.New(rand.NewPCG(seed, 9))
		cluster := newTestCluster(t, random, drawConfig(random), [][]*batch.Batch{segmenttest.GenerateBatches(random, 400), segmenttest.GenerateBatches(random, 200)})
		for range 30 {
			text := queryGenerator{random}.drawDistinctCalls()
			query := bindQuery(t, text)
			if queryCount++; maybeSeparateSearches(query) != nil {
				separatedCount++
			}
			expected, expectedErr := plantest.Evaluate(query, cluster.records)
			reply, err := cluster.runQuery(t, query, "")
			if require.Equal(t, expectedErr == nil, err == nil, "%s: %v", text, err); err == nil && len(expected)+len(reply.Rows) > 0 {
				require.Equal(t, expected, [][]value.Value(reply.Rows), fmt.Sprint(seed, ": ", text))
			}
		}
	}
	assert.Greater(t, separatedCount, queryCount/4)
	assert.Less(t, separatedCount, queryCount*3/4)
}
