package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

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

func TestKeyOfGroupingSetsWithAnotherCastIsAnswered(t *testing.T) {
	for text, symptom := range map[string]string{
		"SELECT upper(url::varchar) FROM t GROUP BY ROLLUP (url, url::varchar)": "a cast between text and varchar",
		"SELECT url, url::text FROM t GROUP BY ROLLUP (url, url::text)":         "spell both alike",
	} {
		_, err := runText(text, newEnvironment())
		knownbug.ExpectFailure(t, symptom, err)
	}
}

func TestParameterWhoseTypeAnUnsupportedFunctionDecidesIsDescribed(t *testing.T) {
	_, _, err := describeWithOneParameter(t, "WITH w AS (SELECT 1 FROM t HAVING bit_or(size) = $1) SELECT count(*) FROM t WHERE size = $1")
	knownbug.ExpectFailure(t, "bit_or", err)
}

func TestGroupingOfOneOfTwoEqualConstantKeysIsAnswered(t *testing.T) {
	_, err := runText("SELECT 5, 5, GROUPING(5) FROM t GROUP BY ROLLUP (1, 2)", newEnvironment())
	knownbug.ExpectFailure(t, "GROUPING of a constant is not supported", err)
}

func TestLogicWithEqualValuesForComputedKeysIsAnswered(t *testing.T) {
	_, err := runText("SELECT size IS NULL AND NOT (size + 1 > 2) FROM t GROUP BY size, ROLLUP (size + 1 > 2)", newEnvironment())
	knownbug.ExpectFailure(t, "the simplification of NOT, AND or OR", err)
}

func TestCorrelatedExistsOverValuesInAJoinConditionIsAnswered(t *testing.T) {
	const join = "SELECT count(*) FROM t JOIN (VALUES ('/a'), ('/b')) AS pages (path) ON url = path"
	const condition = "EXISTS (SELECT 1 FROM (VALUES ('/a')) AS billed (billed_path) WHERE billed_path = path)"
	expectedLines, err := runText(join+" WHERE "+condition, newEnvironment())
	require.NoError(t, err)
	lines, err := runText(join+" AND "+condition, newEnvironment())
	if err == nil {
		require.Equal(t, expectedLines, lines)
	}
	knownbug.ExpectFailure(t, "a system function is not supported", err)
}
