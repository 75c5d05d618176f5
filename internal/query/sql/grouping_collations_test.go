package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestExpressionWhoseKeyDependsOnCollateIsRefused(t *testing.T) {
	for _, text := range []string{
		`SELECT url FROM t GROUP BY GROUPING SETS ((url COLLATE "C"), (url)) HAVING url COLLATE "C" IS NULL`,
		`SELECT url COLLATE "POSIX" FROM t GROUP BY ROLLUP (url COLLATE "C", url)`,
		`SELECT url FROM t GROUP BY ROLLUP (url COLLATE "C", url) ORDER BY url COLLATE "C"`,
		`SELECT grouping(url COLLATE "C") FROM t GROUP BY ROLLUP (url COLLATE "C", url)`,
		`SELECT lower(url COLLATE "C") FROM t GROUP BY GROUPING SETS (url, lower(url))`,
		`SELECT lower(url) FROM t GROUP BY GROUPING SETS (url, lower(url) COLLATE "C")`,
		`SELECT upper(url) FROM t GROUP BY ROLLUP (url COLLATE "default", url)`,
		`SELECT count(*) OVER (PARTITION BY url) FROM t GROUP BY ROLLUP (url COLLATE "C", url)`,
		`SELECT upper(x), x COLLATE "C" FROM (SELECT url COLLATE "C" AS x FROM t) q GROUP BY ROLLUP (x COLLATE "C", x)`,
		`SELECT upper(url) COLLATE "C", upper(url) FROM t GROUP BY GROUPING SETS (upper(url) COLLATE "C", upper(url)) ORDER BY 2 LIMIT 2`,
		`SELECT url COLLATE "C" AS x FROM t GROUP BY GROUPING SETS (url COLLATE "C", url) ORDER BY url`,
		`SELECT DISTINCT url, url COLLATE "C" FROM t GROUP BY GROUPING SETS (1, 2)`,
		`SELECT DISTINCT ON (2) url, url COLLATE "C" FROM t GROUP BY GROUPING SETS (1, 2)`,
		`WITH q (x) AS (VALUES ('a' COLLATE "C")) SELECT upper(x), x COLLATE "C" FROM q GROUP BY ROLLUP (x COLLATE "C", x)`,
	} {
		_, err := runText(text, newEnvironment())
		if assert.Equal(t, errcode.Unsupported, errcode.Get(err), text) {
			assert.ErrorContains(t, err, "remove COLLATE")
		}
	}
}

func TestCollatedExpressionReadsItsOwnKey(t *testing.T) {
	const source = " FROM t WHERE size = 1 GROUP BY "
	assertRows(t, `SELECT url COLLATE "C", url COLLATE "POSIX"`+source+`GROUPING SETS (url COLLATE "POSIX", url COLLATE "C") ORDER BY 1`, "/a | NULL", "NULL | /a")
	assertRows(t, `SELECT url COLLATE "C", url`+source+`ROLLUP (url, 2)`, "/a | /a", "/a | /a", "NULL | NULL")
	assertRows(t, `SELECT url`+source+`ROLLUP (url) HAVING url COLLATE "C" IS NOT NULL ORDER BY url COLLATE "C"`, "/a")
	assertRows(t, `SELECT url`+source+`GROUPING SETS (url, upper(url) COLLATE "C") HAVING upper(url) COLLATE "C" IS NULL`, "/a")
}

func TestSortOnARepeatedKeyOfGroupingSetsIsRefused(t *testing.T) {
	const groups = "url AS x, url AS y FROM t WHERE size = 1 GROUP BY GROUPING SETS (1, 2)"
	for _, text := range []string{"SELECT " + groups + " ORDER BY 2", "SELECT DISTINCT " + groups} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "move it to an outer query", text)
	}
	assertRows(t, "SELECT "+groups+" ORDER BY 1", "/a | NULL", "NULL | /a")
	assertRows(t, "SELECT DISTINCT * FROM (SELECT "+groups+") q ORDER BY 2", "NULL | /a", "/a | NULL")
}
