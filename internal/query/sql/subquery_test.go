package sql

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestSubqueryThatNoRowReachesIsNoError(t *testing.T) {
	assertRows(t, "SELECT CASE WHEN size < 0 THEN (SELECT size FROM t) END FROM t", slices.Repeat([]string{"NULL"}, 100)...)
	assertRows(t, "SELECT DISTINCT CASE WHEN size < 0 THEN (SELECT size FROM t) END FROM t", "NULL")
	assertRows(t, "SELECT coalesce(1, (SELECT size FROM t))", "1")
	assertRows(t, "SELECT count(*) FROM t WHERE size > 0 OR (size, size) IN (SELECT 1 / (size - 1), 1 FROM t)", "100")
	assertRows(t, "SELECT sum((SELECT size FROM t)) FROM t WHERE size < 0", "NULL")
}

func TestSubqueryThatARowReachesIsAnError(t *testing.T) {
	for text, message := range map[string]string{
		"SELECT CASE WHEN size = 7 THEN (SELECT size FROM t) END FROM t":                               "more than one row returned by a subquery used as an expression (line 1, column 32)",
		"SELECT coalesce(1, (SELECT sum(1 / (size - 1)) FROM t)), (SELECT sum(1 / (size - 1)) FROM t)": "division by zero",
		"SELECT coalesce(1, (SELECT missing FROM t))":                                                  "does not exist",
		"SELECT true OR (1, 2) IN (SELECT missing, 1 FROM t)":                                          "does not exist",
	} {
		_, err := runText(text, newEnvironment())
		assert.Equal(t, errcode.InvalidInput, errcode.Get(err), text)
		assert.ErrorContains(t, err, message, text)
	}
	_, err := runWithCutoff("SELECT count(*) FROM t WHERE ts >= (SELECT ts FROM t)")
	assert.ErrorContains(t, err, "more than one row")
}

func TestOutageInASubqueryIsNotDeferred(t *testing.T) {
	environment := newEnvironment()
	environment.RunSubquery = func(context.Context, *plan.Query) ([][]value.Value, error) {
		return nil, errcode.New(errcode.Overloaded, "injected failure")
	}
	_, err := bindText("SELECT CASE WHEN size < 0 THEN (SELECT max(size) FROM t) END FROM t", environment)
	require.Equal(t, errcode.Overloaded, errcode.Get(err))
}

func TestFailingSubqueryAsAKeyIsAnErrorOnlyWithARow(t *testing.T) {
	for _, format := range []string{
		"SELECT (SELECT size FROM t), count(*) FROM t WHERE size < %d GROUP BY 1",
		"SELECT url, array_agg(DISTINCT size) FROM t WHERE size < %d GROUP BY 1, (SELECT size FROM t) + 1",
		"SELECT DISTINCT (SELECT size FROM t) FROM t WHERE size < %d",
		"SELECT count(*) FROM generate_series(1, %d) GROUP BY (SELECT size FROM t)",
	} {
		lines, err := runText(fmt.Sprintf(format, 0), newEnvironment())
		require.NoError(t, err, format)
		require.Empty(t, lines[1:], format)
		_, err = runText(fmt.Sprintf(format, 2), newEnvironment())
		require.ErrorContains(t, err, "more than one row", format)
	}
}

func TestFailingSubqueryAfterAllIsNoErrorWithoutARow(t *testing.T) {
	const failing = "(SELECT 1 / (size - 1) FROM t GROUP BY size)"
	for _, condition := range []string{"size > ALL " + failing, "size <= ANY " + failing, "size = ALL (ARRAY" + failing + "::numeric[])"} {
		assertRows(t, "SELECT count(*) FROM t WHERE CASE WHEN size < 0 THEN "+condition+" ELSE size < 4 END", "3")
		_, err := runText("SELECT count(*) FROM t WHERE CASE WHEN size = 7 THEN "+condition+" END", newEnvironment())
		assert.ErrorContains(t, err, "division by zero", condition)
	}
	_, err := runText("SELECT size < 0 AND url > ALL "+failing+" FROM t", newEnvironment())
	assert.ErrorContains(t, err, "operator text")
}

func TestSubqueryMayStartWithAParenthesizedQuery(t *testing.T) {
	assertRows(t, "SELECT size FROM t WHERE size IN ((SELECT 1) UNION (SELECT 2))", "1", "2")
	assertRows(t, "SELECT ((SELECT size FROM t) ORDER BY 1 DESC LIMIT 1), ((SELECT 1) + 1), array_agg((SELECT 1) ORDER BY 1 + 1)", "100 | 2 | {1}")
	assertRows(t, "SELECT count(*) FROM (((SELECT 1) UNION (SELECT 2)) UNION ALL (SELECT 2)) s", "3")
	assertRows(t, "SELECT * FROM ((WITH w AS (SELECT ') union') SELECT * FROM w) EXCEPT (VALUES ('('))) s", ") union")
	assertRows(t, "SELECT * FROM ((SELECT 1 AS k) a JOIN ((SELECT 1 AS k, 2)) b USING (k))", "1 | 2")
}

func TestSumOfIntegersKeepsItsTypeAfterAJoinOrSetOperation(t *testing.T) {
	const sum = "SELECT sum(size) AS total FROM t"
	for text, expectedRows := range map[string][]string{
		"SELECT total FROM (" + sum + ") a JOIN (" + sum + ") b USING (total)": {"5050"},
		sum + " UNION ALL " + sum + " UNION ALL " + sum + " WHERE size = 1":    {"5050", "5050", "1"},
		sum + " UNION " + sum + " EXCEPT " + sum + " WHERE size = 1":           {"5050"},
	} {
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		assert.True(t, bound.Columns[0].Type == value.WideInteger, text)
		assertRows(t, text, expectedRows...)
	}
}

func TestScalarSubqueryHasTheNameOfItsFirstBranch(t *testing.T) {
	lines, err := runText("SELECT (SELECT 1 AS a UNION SELECT 1), (SELECT min(size) FROM t INTERSECT SELECT 1 EXCEPT SELECT 2), (VALUES (1)), "+
		"(SELECT * FROM (SELECT 1 AS b) s), (SELECT * FROM (SELECT 1) s (c)), (SELECT 1 UNION SELECT 1 AS d)", newEnvironment())
	require.NoError(t, err)
	assert.Equal(t, "[{a integer} {min bigint} {column1 integer} {b integer} {c integer} {?column? integer}]", lines[0])
}
