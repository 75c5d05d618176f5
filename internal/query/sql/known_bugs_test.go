package sql

import (
	"errors"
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

func TestGroupingOfAnotherNotationOfAKeyIsRejected(t *testing.T) {
	var failure error
	if _, err := runText("SELECT GROUPING(NOT (url IS NULL)) FROM t GROUP BY url IS NOT NULL", newEnvironment()); err == nil {
		failure = errors.New("accepted")
	}
	knownbug.ExpectFailure(t, "accepted", failure)
}

func TestGroupingOfOneOfTwoEqualConstantKeysIsAnswered(t *testing.T) {
	_, err := runText("SELECT 5, 5, GROUPING(5) FROM t GROUP BY ROLLUP (1, 2)", newEnvironment())
	knownbug.ExpectFailure(t, "GROUPING of a constant is not supported", err)
}

func TestLogicWithEqualValuesForComputedKeysIsAnswered(t *testing.T) {
	_, err := runText("SELECT size IS NULL AND NOT (size + 1 > 2) FROM t GROUP BY size, ROLLUP (size + 1 > 2)", newEnvironment())
	knownbug.ExpectFailure(t, "the simplification of NOT, AND or OR", err)
}

// PostgreSQL 15 applies an equality of WHERE or ON to the sort keys, although grouping sets make them NULL afterwards.
func TestSortOnKeysOfGroupingSetsThatAConditionEquatesMatchesPostgresOrIsRefused(t *testing.T) {
	const text = "SELECT a.x, b.x FROM (VALUES (1), (2)) a (x) JOIN (VALUES (1), (2)) b (x) ON a.x = b.x GROUP BY GROUPING SETS (1, 2) ORDER BY 2 LIMIT 1"
	var mismatch error
	if lines, err := runText(text, newEnvironment()); err != nil {
		require.ErrorContains(t, err, "move it to an outer query")
	} else if lines[1] != "1 | NULL" {
		mismatch = fmt.Errorf("the first row is %s", lines[1])
	}
	knownbug.ExpectFailure(t, "the first row is NULL | 1", mismatch)
}

// Each expected row is that of PostgreSQL 15, which reads another key or a record where the set lacks a key.
func TestAbsentKeyOfGroupingSetsWithAnEqualValueMatchesPostgres(t *testing.T) {
	for _, test := range []struct{ text, expectedRow, symptom string }{
		{"SELECT a, coalesce(b, 'ALL') FROM (SELECT x a, x b FROM (VALUES ('p'), ('q')) v (x)) s GROUP BY ROLLUP (a, b) ORDER BY 1, 2", "p | p", "p | ALL"},
		{"SELECT 'all'::text, x FROM (VALUES ('p'), ('q')) v (x) GROUP BY ROLLUP (1, 2) ORDER BY 1 NULLS FIRST, 2 LIMIT 1", "all | p", "NULL | NULL"},
		{"SELECT x::varchar::text, count(*) FROM (VALUES ('p'), ('p')) v (x) GROUP BY ROLLUP (x::varchar) ORDER BY 1 NULLS FIRST", "p | 2", "NULL | 2"},
	} {
		lines, err := runText(test.text, newEnvironment())
		require.NoError(t, err, test.text)
		if lines[1] != test.expectedRow {
			err = fmt.Errorf("the first row is %s", lines[1])
		}
		knownbug.ExpectFailure(t, "the first row is "+test.symptom, err)
	}
}
