package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
