package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestGroupingIsZeroWithoutGroupingSets(t *testing.T) {
	assertRows(t, "SELECT url, GROUPING(url), count(*) FROM t GROUP BY url ORDER BY GROUPING(url), 1 LIMIT 2", "/a | 0 | 20", "/b | 0 | 20")
	assertRows(t, "SELECT sum(GROUPING(url, size > 0) + 1) OVER () FROM t GROUP BY url, size > 0 HAVING GROUPING(url) = 0 LIMIT 1", "4")
	assertRows(t, "SELECT CASE WHEN GROUPING(url) = 0 THEN 7 ELSE 1 / GROUPING(url) END FROM t GROUP BY url LIMIT 1", "7")
	for _, text := range []string{
		"SELECT GROUPING(size) FROM t GROUP BY url",
		"SELECT GROUPING(upper(url)) FROM t GROUP BY url",
		"SELECT url, GROUPING(url) FROM t GROUP BY 1, 2",
		"SELECT sum(GROUPING(url)) FROM t GROUP BY url",
		"SELECT url FROM t WHERE GROUPING(url) = 0 GROUP BY url",
		"SELECT DISTINCT url, GROUPING(url) FROM t",
	} {
		_, err := runText(text, newEnvironment())
		assert.Regexp(t, "(?i)grouping", err, text)
	}
}

func TestGroupingOfAConstantKeyIsZero(t *testing.T) {
	assertRows(t, "SELECT x, GROUPING(x), count(*) FROM (SELECT 'p1'::text x FROM t WHERE size = 1) q GROUP BY x", "p1 | 0 | 1")
	assertRows(t, "SELECT 5, GROUPING(5) FROM t GROUP BY 1", "5 | 0")
	_, err := runText("SELECT GROUPING(5) FROM t GROUP BY url", newEnvironment())
	assert.ErrorContains(t, err, "a key of GROUP BY")
}

func TestGroupingOfAConstantKeyOfGroupingSetsIsAnswered(t *testing.T) {
	assertRows(t, "SELECT x, GROUPING(x) FROM (SELECT 5 x FROM t) q GROUP BY ROLLUP (x) ORDER BY 2", "5 | 0", "NULL | 1")
	lines, err := runText("SELECT 5, GROUPING(5) FROM t GROUP BY ROLLUP (1) ORDER BY 2", newEnvironment())
	require.NoError(t, err)
	assert.Equal(t, []string{"5 | 0", "NULL | 1"}, lines[1:])
}

func TestGroupingThatPostgresRejectsIsRejected(t *testing.T) {
	for _, text := range []string{
		"SELECT GROUPING(y) FROM (SELECT url x, url y FROM t) q GROUP BY x",
		"SELECT GROUPING(2) FROM t GROUP BY 1 + 1",
		`SELECT GROUPING(url COLLATE "C") FROM t GROUP BY ROLLUP (url)`,
		"SELECT CASE WHEN false THEN GROUPING(size) END FROM t GROUP BY url",
		"SELECT url FROM t GROUP BY url WINDOW w AS (ORDER BY GROUPING(size))",
		"SELECT pg_catalog.grouping(url) FROM t GROUP BY url",
	} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "GROUPING", text)
		assert.Equal(t, errcode.InvalidInput, errcode.Get(err), text)
	}
}
