package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestExpHasTheLastBitOfTheCLibrary(t *testing.T) {
	const expected = "11.787032658941122" // The GNU C library returns this on x86-64.
	lines, err := runText("SELECT exp(2.467::float8)", newEnvironment())
	require.NoError(t, err)
	if lines[1] != expected {
		err = fmt.Errorf("exp returned %s instead of %s", lines[1], expected)
	}
	knownbug.ExpectFailure(t, "exp returned "+expected[:14], err)
}

func TestCollatedExpressionBesideAnEqualKeyIsAnswered(t *testing.T) {
	for text, expectedRows := range map[string][]string{
		`SELECT url FROM t WHERE size = 1 GROUP BY GROUPING SETS ((url COLLATE "C"), (url)) HAVING url COLLATE "C" IS NULL`: {"/a"},
		`SELECT url COLLATE "POSIX" FROM t WHERE size = 1 GROUP BY ROLLUP (url COLLATE "C", url) ORDER BY 1`:                {"/a", "NULL", "NULL"},
	} {
		lines, err := runText(text, newEnvironment())
		if err == nil {
			require.Equal(t, expectedRows, lines[1:], text)
		}
		knownbug.ExpectFailure(t, "remove COLLATE", err)
	}
}

func TestUnreadAggregateOfAMaterializedSubqueryIsNotEvaluated(t *testing.T) {
	const groups = "SELECT parity FROM (SELECT size % 2 AS parity, sum(1 / (size - 1)) FROM t GROUP BY "
	for text, expectedRows := range map[string][]string{
		groups + "ROLLUP (1)) s ORDER BY 1":                         {"0", "1", "NULL"},
		groups + "1) s JOIN (VALUES (1)) v (parity) USING (parity)": {"1"},

		"SELECT count(*) FROM (SELECT sum(1 / (size - 1)) FROM t UNION ALL SELECT sum(size) FROM t) s":                   {"2"},
		"SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]), sum(1 / (size - 1)) FROM t GROUP BY size) s":                  {"200"},
		"SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]), total FROM (SELECT sum(1 / (size - 1)) AS total FROM t) a) s": {"2"},
		"SELECT count(*) FROM (SELECT unnest(ARRAY[size, 2]), sum(DISTINCT 1 / (size - 1)) " +
			"FROM (SELECT size, max(size) OVER () FROM t) a GROUP BY 1) s": {"100"},
	} {
		lines, err := runText(text, newEnvironment())
		if err == nil {
			require.Equal(t, expectedRows, lines[1:], text)
		}
		knownbug.ExpectFailure(t, "division by zero", err)
	}
}

func TestKeyOfGroupingSetsWithAnotherCastIsAnswered(t *testing.T) {
	for text, symptom := range map[string]string{
		"SELECT upper(url::varchar) FROM t GROUP BY ROLLUP (url, url::varchar)": "a cast between text and varchar",
		"SELECT url, url::text FROM t GROUP BY ROLLUP (url, url::text)":         "spell both alike",
	} {
		_, err := runText(text, newEnvironment())
		knownbug.ExpectFailure(t, symptom, err)
	}
}

func TestFailingSubqueryAfterAllIsNoErrorWithoutARow(t *testing.T) {
	_, err := runText("SELECT size FROM t WHERE CASE WHEN size < 0 THEN size > ALL (SELECT 1 / (size - 1) FROM t GROUP BY size) END", newEnvironment())
	knownbug.ExpectFailure(t, "division by zero", err)
}

func TestWindowArgumentIsEvaluatedOnlyForTheReturnedRow(t *testing.T) {
	for _, call := range []string{
		"first_value(100 / (size - 1)) OVER (ORDER BY size DESC)", "lead(100 / (size - 1)) OVER (ORDER BY size)", "lag(100 / (size - 1)) OVER (ORDER BY size DESC)",
	} {
		lines, err := runText("SELECT "+call+" FROM t WHERE size <= 2 ORDER BY size", newEnvironment())
		if err == nil {
			require.Equal(t, "100", lines[1], call)
		}
		knownbug.ExpectFailure(t, "division by zero", err)
	}
}
