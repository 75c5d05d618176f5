package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func assertRows(t *testing.T, text string, expected ...string) {
	if lines, err := runText(text, newEnvironment()); assert.NoError(t, err, text) {
		assert.Equal(t, expected, lines[1:], text)
	}
}

func TestUnnestCannotSelectAnExpiredPeriod(t *testing.T) {
	assertExpired(t, "SELECT count(*) FROM (SELECT unnest(regexp_match(ts::text, '^2021')) FROM t) q",
		"SELECT count(*) FROM (SELECT unnest(CASE WHEN ts > '2021-01-01' THEN ARRAY[1] END) FROM t) q")
	for _, array := range []string{"ARRAY[ts, finished_at]", "percentile_disc(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY ts)", "(array_agg(ts))[1:2]"} {
		_, err := runWithCutoff("SELECT unnest(" + array + ") FROM t")
		assert.NoError(t, err, array)
	}
}

func TestTimeKeyCompletesTheGroupsOfOtherTimestamps(t *testing.T) {
	_, err := runWithCutoff("SELECT ts, finished_at, count(*) FROM t GROUP BY 1, 2")
	require.NoError(t, err)
	assertExpired(t, "SELECT finished_at, sum(n) FROM (SELECT ts, finished_at, count(*) AS n FROM t GROUP BY 1, 2) q GROUP BY 1")
}

func TestTextFunctionsGuardACast(t *testing.T) {
	for _, guard := range []string{"regexp_like(x, '^[0-9]$')", "split_part(x, '.', 1) = '7'", "substring(x, 1, 1) = '7'", "substring(x FROM '7') = '7'",
		"replace(x, '7', '') = ''", "translate(x, '0123456789', '') = ''", "NOT (x = 'a' OR x::int = 0)"} {
		assertRows(t, "SELECT count(*) FROM unnest(ARRAY['7', 'a']) x WHERE x::int > 1 AND "+guard, "1")
	}
}

func TestGroupsOfArrayElementsNeedNoSingleRecords(t *testing.T) {
	const text = "SELECT unnest(string_to_array(url, '/')), count(*), max(size) FROM t GROUP BY 1 ORDER BY 1"
	assertRows(t, text, " | 60 | 100", "a | 20 | 96", "b | 20 | 97", "c | 20 | 100")
	bound, err := bindText(text, newEnvironment())
	require.NoError(t, err)
	require.NotContains(t, strings.Join(bound.DescribePlans(), "\n"), "Records:")
}

func TestQuotientIsRankedWhereRoundingKeepsTheOrder(t *testing.T) {
	assertRows(t, "SELECT max((size + 109999999999999900) / 1e9) FROM t", "110000000.00000000")
}

func TestSubqueryOfAnUnreachableBranchDoesNotRun(t *testing.T) {
	assertRows(t, "SELECT CASE WHEN false THEN (SELECT size FROM t) WHEN (SELECT count(*) FROM t) > 1 THEN (SELECT 7) ELSE (SELECT 1 / (min(size) - 1) FROM t) END", "7")
}

func TestCastOfANestedArrayIsRefused(t *testing.T) {
	for _, array := range []string{
		"ARRAY[ARRAY['/a', '/b'], ARRAY['/c', '/d']]::text[]", "ARRAY[ARRAY['/a']]::varchar[]", "ARRAY[string_to_array(url, ',')]::text[]",
		"ARRAY[NULL, '{1}'::int[]]::text[]", "ARRAY[ARRAY[]]::text[]",
	} {
		_, err := runText("SELECT count(*) FROM t WHERE url = ANY ("+array+")", newEnvironment())
		assert.ErrorContains(t, err, "an array with several dimensions is not supported", array)
	}
	assertRows(t, "SELECT cardinality(ARRAY['{a,b}']::text[])", "1")
}
