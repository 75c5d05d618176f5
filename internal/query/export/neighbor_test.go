package export

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

func TestWindowPartitionThatExceedsAPageIsExported(t *testing.T) {
	const window = " FROM t WINDOW w AS (PARTITION BY url ORDER BY ts DESC) "
	requireExportsEqualQueries(t,
		"SELECT url, lag(size) OVER (PARTITION BY url ORDER BY ts) FROM t ORDER BY url",
		"SELECT *, lag(ts, 40) OVER w, lead(size, 33, -1) OVER w, lag(url || size, -2, url) OVER w"+window+"ORDER BY url, ts DESC OFFSET 3",
		"SELECT *, lead(ts) OVER w - ts, row_number() OVER w AS r, sum(size) OVER w"+window+"ORDER BY url DESC, r",
		"SELECT * FROM (SELECT *, lag(size) OVER w AS previous"+window+") s WHERE previous IS DISTINCT FROM size ORDER BY url, ts DESC",
		"SELECT lag(ts) OVER (PARTITION BY url, size > 0 ORDER BY size % 7), count(*) OVER (PARTITION BY url) FROM t ORDER BY url, size > 0, size % 7",
	)
}

func TestExportOfNeighborsEqualsTheQueryOrIsRefused(t *testing.T) {
	random, exportedCount := rand.New(rand.NewPCG(1, 0)), 0
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	const queryCount = 150
	for range queryCount {
		order := pick("ts", "ts DESC", "size NULLS FIRST, ts", "size > 0 DESC", "size / 3.0")
		drawCall := func() string {
			return fmt.Sprintf("%s(%s, %s) OVER (PARTITION BY %s ORDER BY %s)", pick("lag", "lead"), pick("ts", "size", "size / 7.0"),
				pick("1", "1", "2", "-3", "35", "0", "101", "length(url)"), pick("url", "url", "url", "url, size > 0"), pick(order, order, order, order, "size"))
		}
		text := fmt.Sprintf("SELECT *, %s AS b FROM (SELECT *, %s AS a FROM t %s) s %s ORDER BY url, %s%s", pick(drawCall(), "rank() OVER (PARTITION BY url ORDER BY "+order+")"),
			drawCall(), pick("", "WHERE size > 1"), pick("", "", "", "WHERE a IS NOT NULL", "WHERE size <> 0"), pick(order, order, order, "a", "size > 0, "+order), pick("", "", ", a", ", ts, size, a DESC"))
		records := generateRecords(random)
		query, actual, err := runExport(t, text, records, 0)
		if errcode.Get(err) == errcode.TooLarge {
			continue
		}
		require.NoError(t, err, text)
		expected, err := plantest.Evaluate(query, records)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, slices.Equal), text)
		exportedCount++
	}
	require.Greater(t, exportedCount, queryCount/5)
}
