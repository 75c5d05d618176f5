package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
