package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestNotationsOfACastAreOneKey(t *testing.T) {
	assertRows(t, "SELECT date(ts), ts::date FROM t GROUP BY ROLLUP (date(ts), CAST(ts AS date))", "2021-09-05 | 2021-09-05", "2021-09-05 | 2021-09-05", "NULL | NULL")
	assertRows(t, "SELECT date(ts), ts::date FROM t GROUP BY ROLLUP (1, 2)", "2021-09-05 | 2021-09-05", "2021-09-05 | NULL", "NULL | NULL")
}

func TestEqualKeysWithOtherSpellingsAreRefused(t *testing.T) {
	for _, text := range []string{
		"SELECT url, url::text FROM t GROUP BY ROLLUP (url, url::text)",
		"SELECT size + 1, size + 01 FROM t GROUP BY ROLLUP (size + 1, size + 01)",
		"SELECT lower(url::text), lower(url) FROM t GROUP BY ROLLUP (2, lower(url))",
		"SELECT size FROM t GROUP BY ROLLUP (CASE WHEN true THEN size END, size)",
		"SELECT length(url) + 1::bigint FROM t GROUP BY ROLLUP (length(url), length(url)::bigint + 1)",
		"SELECT url, url::text FROM t GROUP BY ROLLUP (2, 1) HAVING url::text IS NULL",
		"SELECT date '2026-01-01' FROM t GROUP BY ROLLUP (date '2026-1-1')",
	} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "spell both alike", text)
	}
}

func TestExpressionWhoseKeyDependsOnATextCastIsRefused(t *testing.T) {
	for _, text := range []string{
		"SELECT url::varchar::text FROM t GROUP BY CUBE (url::varchar, url)",
		"SELECT upper(url::varchar) FROM t GROUP BY ROLLUP (url, url::varchar)",
		"SELECT upper(url::varchar) FROM t GROUP BY ROLLUP (url, upper(url))",
		"SELECT upper(url) FROM t GROUP BY ROLLUP (url::varchar::text, url)",
		"SELECT nullif(url::varchar, '/b') FROM t GROUP BY ROLLUP (url, nullif(url, '/b'))",
		"SELECT url::varchar(1) FROM t GROUP BY ROLLUP (url, url::varchar)",
		"SELECT grouping(url::varchar(1)) FROM t GROUP BY CUBE (url::varchar(1)::varchar(1), url::varchar(1))",
		"SELECT count(*) FROM t GROUP BY ROLLUP (url, url::varchar) HAVING url::varchar = '/a'",
	} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "a cast between text and varchar", text)
	}
	const source = " FROM t WHERE size = 1 GROUP BY "
	assertRows(t, "SELECT url, url::varchar"+source+"ROLLUP (url, url::varchar)", "/a | /a", "/a | NULL", "NULL | NULL")
	assertRows(t, "SELECT upper(url::varchar(2))"+source+"ROLLUP (url, url::varchar(2))", "/A", "NULL", "NULL")
	assertRows(t, "SELECT upper(url::varchar)"+source+"ROLLUP (url::varchar)", "/A", "NULL")
}

func TestCastToTheDeclaredModifiersIsNoSeparateKey(t *testing.T) {
	environment := newEnvironment()
	environment.Table = &schema.Table{ID: 1, Name: "t", Columns: []schema.Column{testTable.Columns[0], {ID: 2, Name: "url", Type: value.Varchar, MaxLength: 3}}}
	for _, text := range []string{
		"SELECT url::varchar(3), url FROM t GROUP BY ROLLUP (url::varchar(3), url)",
		"SELECT url FROM (SELECT url FROM t GROUP BY 1) s GROUP BY ROLLUP (url::varchar(3), url)",
		"SELECT url FROM (SELECT url FROM t UNION SELECT url FROM t) s GROUP BY ROLLUP (url::varchar(3), url)",
		"SELECT u FROM (SELECT url::varchar(2) AS u FROM t) s GROUP BY ROLLUP (u::varchar(2), u)",
		"SELECT coalesce(url, url) FROM t GROUP BY ROLLUP (coalesce(url, url)::varchar(3), coalesce(url, url))",
		"SELECT n FROM (SELECT length(url)::numeric(5, 1) AS n FROM t) s GROUP BY ROLLUP (n::numeric(5, 1), n)",
		"SELECT n FROM (SELECT length(url)::numeric(5) AS n FROM t GROUP BY 1) s GROUP BY ROLLUP (n::numeric(5, 0), n)",
		"WITH s AS (SELECT url::varchar(2) AS u FROM t GROUP BY 1) SELECT u FROM s GROUP BY ROLLUP (u::varchar(2), u)",
		"SELECT u FROM (VALUES ('a'::varchar(2))) s (u) GROUP BY ROLLUP (u::varchar(2), u)",
		"SELECT u FROM (SELECT greatest(url, 'a'::varchar(3)) AS u FROM t) s GROUP BY ROLLUP (u::varchar(3), u)",
		"SELECT u FROM (SELECT CASE WHEN url > '' THEN url ELSE url END AS u FROM t) s GROUP BY ROLLUP (u::varchar(3), u)",
		"SELECT u FROM (SELECT (ARRAY[url])[1] AS u FROM t) s GROUP BY ROLLUP (u::varchar(3), u)",
		"SELECT n FROM (SELECT nullif(length(url)::numeric(5, 1), 0) AS n FROM t) s GROUP BY ROLLUP (n::numeric(5, 1), n)",
	} {
		_, err := runText(text, environment)
		assert.ErrorContains(t, err, "remove the cast", text)
	}
	for _, text := range []string{
		"SELECT url::varchar(1), url FROM t WHERE url = '/a' GROUP BY ROLLUP (url::varchar(1), url)",
		"SELECT u::varchar(1), u FROM (SELECT url::varchar(2) AS u FROM t WHERE url = '/a') s GROUP BY ROLLUP (1, 2)",
		"SELECT url::varchar(1), url FROM (SELECT url FROM t WHERE url = '/a' GROUP BY 1) s GROUP BY ROLLUP (1, 2)",
		"SELECT coalesce(url, 'n')::varchar(1), coalesce(url, 'n') FROM t WHERE url = '/a' GROUP BY ROLLUP (1, 2)",
	} {
		if lines, err := runText(text, environment); assert.NoError(t, err, text) {
			assert.Equal(t, []string{"/ | /a", "/ | NULL", "NULL | NULL"}, lines[1:], text)
		}
	}
}

func TestCastToTheOwnTypeReadsTheSameKey(t *testing.T) {
	const source = " FROM t WHERE size = 1 GROUP BY "
	assertRows(t, "SELECT upper(url)::text, url"+source+"ROLLUP (upper(url), url)", "/A | /a", "/A | NULL", "NULL | NULL")
	assertRows(t, "SELECT upper(url), upper(url::text)::text || '!'"+source+"ROLLUP (url, upper(url)::text)", "/A | /A!", "NULL | NULL", "NULL | NULL")
	assertRows(t, "SELECT (size + 1)::bigint"+source+"ROLLUP (size + 1, size)", "2", "2", "NULL")
}

func TestRoundingCastOfAFunctionIsASeparateKey(t *testing.T) {
	for _, clause := range []string{"", " GROUP BY 1"} {
		assertRows(t, "SELECT q::numeric(5, 1), q FROM (SELECT round(size * 1.25, 2) AS q FROM t WHERE size = 1"+clause+") s GROUP BY ROLLUP (1, 2)",
			"1.3 | 1.25", "1.3 | NULL", "NULL | NULL")
	}
}

func TestExpressionWhoseKeyDependsOnAWideningCastIsRefused(t *testing.T) {
	const source = " FROM (SELECT url::varchar(3) AS z, size::numeric(5, 1) AS q FROM t WHERE size = 1 GROUP BY 1, 2) s GROUP BY "
	for _, text := range []string{
		"SELECT count(*)" + source + "ROLLUP (z, z::varchar(7)) HAVING z::varchar(7) = '/a'",
		"SELECT upper(z::varchar(7))" + source + "GROUPING SETS ((z), (z::varchar(7)))",
		"SELECT z::varchar(7)::varchar(9)" + source + "ROLLUP (z, z::varchar(7))",
		"SELECT q::numeric(7, 1)::numeric(9, 1)" + source + "ROLLUP (q, q::numeric(7, 1))",
	} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "a cast to a greater length or precision", text)
	}
	assertRows(t, "SELECT z::varchar(7), grouping(z::varchar(7))"+source+"ROLLUP (z, z::varchar(7)) ORDER BY 1", "/a | 0", "NULL | 1", "NULL | 1")
	assertRows(t, "SELECT coalesce(z::varchar(7), 'all')"+source+"ROLLUP (z, z::varchar(7))", "/a", "all", "all")
	assertRows(t, "SELECT upper(z::varchar(2))"+source+"ROLLUP (z, z::varchar(2))", "/A", "NULL", "NULL")
	assertRows(t, "SELECT upper(z::varchar(7))"+source+"ROLLUP (z::varchar(7))", "/A", "NULL")
	assertRows(t, "SELECT q::numeric(7, 1) + 1"+source+"ROLLUP (q, q::numeric(7, 1))", "2.0", "NULL", "NULL")
}

func TestRepeatedKeyWithASubqueryAndAnotherKeyIsRefused(t *testing.T) {
	const key = "size < (SELECT avg(size) FROM t)"
	const source = " FROM t WHERE size = 1 GROUP BY ROLLUP (" + key + ", size)"
	for _, text := range []string{
		"SELECT CASE WHEN " + key + " THEN 'low' ELSE 'high' END" + source,
		"SELECT count(*)" + source + " HAVING " + key,
		"SELECT " + key + ", " + key + source,
		"SELECT lag(" + key + ") OVER (ORDER BY size)" + source,
	} {
		_, err := runText(text, newEnvironment())
		assert.ErrorContains(t, err, "contains a subquery and another key", text)
	}
	assertRows(t, "SELECT "+key+", size, grouping("+key+") + 1"+source+" ORDER BY "+key+", 2", "t | 1 | 1", "t | NULL | 1", "NULL | NULL | 2")
	assertRows(t, "SELECT count(*) OVER (PARTITION BY "+key+")"+source+" ORDER BY 1", "1", "2", "2")
	assertRows(t, "SELECT CASE WHEN "+key+" THEN 'low' END FROM t WHERE size = 1 GROUP BY ROLLUP ("+key+")", "low", "NULL")
}

func TestCastOfACoalesceWithALiteralIsNoWideningCast(t *testing.T) {
	const source = " FROM (SELECT url::varchar(3) AS z FROM t WHERE size = 1) s GROUP BY "
	const key, widenedKey = "coalesce(z, 'x')::varchar(7)", "coalesce(z, 'x'::varchar(3))::varchar(7)"
	assertRows(t, "SELECT upper("+key+")"+source+"ROLLUP (z, "+key+")", "/A", "NULL", "NULL")
	_, err := runText("SELECT upper("+widenedKey+")"+source+"ROLLUP (z, "+widenedKey+")", newEnvironment())
	assert.ErrorContains(t, err, "a cast to a greater length or precision")
}
