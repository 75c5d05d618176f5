package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestLogicThatDecidesTheKeyOfGroupingSetsIsRefused(t *testing.T) {
	const source = " FROM t WHERE size = 2 GROUP BY size, "
	for item, key := range map[string]string{
		"NOT (size = 2)": "size = 2", "(size = 2) = false": "size = 2", "size <> 2": "NOT (size = 2)",
		"size < 9 AND (size > 2 AND size > 1)": "size > 2 AND size > 1", "NOT (size > 2 IS NOT TRUE)": "size > 2 IS NOT TRUE",
	} {
		_, err := runText("SELECT "+item+source+"ROLLUP ("+key+")", newEnvironment())
		assert.ErrorContains(t, err, "simplification", item)
		assertRows(t, "SELECT "+item+source+key+", ROLLUP (url)", "f", "f")
	}
	assertRows(t, "SELECT (size = 2) = true"+source+"ROLLUP (size = 2)", "t", "NULL")
	assertRows(t, "SELECT CASE size > 2 WHEN false THEN 1 END"+source+"ROLLUP (size > 2)", "1", "NULL")
}

func TestRepeatedSubqueryKeyOfEveryGroupingSetIsAnswered(t *testing.T) {
	const key = "size IN (SELECT min(size) FROM t)"
	assertRows(t, "SELECT size, CASE WHEN "+key+" THEN 'first' ELSE 'other' END FROM t WHERE size <= 2 GROUP BY "+key+", size, ROLLUP (url) ORDER BY 1",
		"1 | first", "1 | first", "2 | other", "2 | other")
}

func TestNegatedKeyInTheSetsOfItsOperandIsAnswered(t *testing.T) {
	assertRows(t, "SELECT NOT (size > 2) FROM t WHERE size = 2 GROUP BY ROLLUP ((size, size > 2))", "t", "NULL")
	_, err := runText("SELECT NOT (size IS NULL) FROM t GROUP BY ROLLUP ((size, size IS NULL))", newEnvironment())
	assert.ErrorContains(t, err, "simplification")
}

func TestEquivalentBooleanKeysOfGroupingSetsAreRefusedOrMatchPostgres(t *testing.T) {
	const source = " FROM (VALUES (true, 1), (true, 1)) v (c, s) GROUP BY "
	for text, expectedRows := range map[string][]string{
		"SELECT c AND true" + source + "GROUPING SETS ((c = true, c, s), (c))":                      {"t", "NULL"},
		"SELECT s IS NOT NULL" + source + "ROLLUP (NOT (s IS NULL), (s IS NULL, s IS NOT NULL, s))": {"t", "NULL", "NULL"},
		"SELECT c IS UNKNOWN" + source + "c, ROLLUP (c IS NULL)":                                    {"f", "f"},
		"SELECT grouping(s <> 1)" + source + "s, ROLLUP (s NOT IN (1), s <> 1)":                     {"0", "0", "1"},
		"SELECT s" + source + "s, ROLLUP (s BETWEEN 1 AND 2) HAVING s BETWEEN 1 AND 2":              {"1", "1"},
	} {
		if lines, err := runText(text, newEnvironment()); errcode.Get(err) != errcode.Unsupported && assert.NoError(t, err, text) {
			assert.ElementsMatch(t, expectedRows, lines[1:], text)
		}
	}
}

func TestArgumentOfAWindowAggregateReadsItsOwnKey(t *testing.T) {
	const source = " FROM (VALUES (200), (404)) v (s) GROUP BY "
	const items = "SELECT DISTINCT count(s / 100) OVER (), max(s / 100) OVER (), sum(s::bigint) OVER ()"
	assertRows(t, items+source+"s, ROLLUP ((s / 100, s::bigint))", "2 | 4 | 604")
	assertRows(t, items+source+"s / 100, s::bigint", "2 | 4 | 604")
}

// PostgreSQL 15 evaluates this HAVING on an arbitrary record of the total, so its result depends on its plan.
func TestHavingOnAConjunctionKeyDropsTheTotal(t *testing.T) {
	assertRows(t, "SELECT s BETWEEN 400 AND 499, count(*) FROM (VALUES (404), (200), (404)) v (s) "+
		"GROUP BY ROLLUP (s BETWEEN 400 AND 499) HAVING s BETWEEN 400 AND 499", "t | 2")
}
