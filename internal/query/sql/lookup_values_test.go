package sql

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// feesQuery has the fee 7 for /a and 9 for /b, as sums of bigints.
const feesQuery = "(SELECT url, sum(fee::bigint) AS fee FROM (VALUES ('/a', 3), ('/a', 4), ('/b', 9)) v (url, fee) GROUP BY 1) fees"

func requireRows(t *testing.T, environment Environment, text string, expected ...string) {
	t.Helper()
	lines, err := runText(text, environment)
	require.NoError(t, err, text)
	require.Equal(t, expected, lines[1:], text)
}

func TestScanReadsAJoinedSumAsANumeric(t *testing.T) {
	text := "SELECT sum(fee) FILTER (WHERE size > 0), max(fee), count(DISTINCT size) FROM t JOIN " + feesQuery + " USING (url)"
	bound, err := bindText(text, newEnvironment())
	require.NoError(t, err)
	require.NotEmpty(t, bound.Query.Derived)
	for _, derived := range bound.Query.Derived {
		require.NotEqual(t, value.WideInteger, derived.Column.Type)
	}
	requireRows(t, newEnvironment(), text, "320 | 9 | 40")
}

func TestSumOfJoinedMaximumsAddsThem(t *testing.T) {
	requireRows(t, newEnvironment(), "SELECT owner, sum(fee) FROM (SELECT url, max(fee) AS fee FROM t JOIN "+feesQuery+" USING (url) GROUP BY 1) maximums "+
		"JOIN (VALUES ('/a', 'x'), ('/b', 'x')) owners (url, owner) USING (url) GROUP BY 1", "x | 16")
}

func TestExistsReadsTheResultOfAnotherExists(t *testing.T) {
	// The first loop ends at its second row, and only the first row of the second one matches.
	requireRows(t, newEnvironment(), "SELECT count(*) FROM (SELECT url, EXISTS (SELECT 1 FROM (VALUES ('/a', 1000), ('/a', 0)) a (url, low) "+
		"WHERE a.url = t.url AND t.size > a.low) AS flag FROM t) flagged JOIN (VALUES ('/a')) urls (url) ON urls.url = flagged.url AND "+
		"EXISTS (SELECT 1 FROM (VALUES ('/a', true), ('/a', false)) b (url, flag) WHERE b.url = flagged.url AND flagged.flag <= b.flag)", "20")
}

func TestProductWithAnInfinitePriceIsComputedForEachRecord(t *testing.T) {
	for _, factor := range []string{"price", "(price + 1)", "length(url) * 'Infinity'::numeric"} {
		requireRows(t, newEnvironment(), "SELECT sum((size / 2) * "+factor+") FROM t JOIN (VALUES ('/a', 'Infinity'::numeric)) p (url, price) USING (url)", "NaN")
	}
}

func TestProratedSumIsComputedFromPartialResults(t *testing.T) {
	const join = " FROM t JOIN (VALUES ('/a', 0.5, '0.5', interval '9 days', ARRAY[0.5])) p (url, price, price_text, duration, prices) USING (url)"
	for factor, expected := range map[string]string{"price * extract(day FROM duration)": "4365.0", "price_text::numeric": "485.0", "prices[1]": "485.0"} {
		text := "SELECT sum(size * " + factor + ")" + join
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		planLines := mapSlice(bound.DescribePlans(), strings.TrimSpace)
		require.Contains(t, planLines, "Group by: url", text)
		require.Contains(t, planLines, "Aggregates: sum(size), min(size), max(size)", text)
		requireRows(t, newEnvironment(), text, expected)
	}
}

func TestPartialResultsGiveTheSumOfProductsForAnyPrice(t *testing.T) {
	// The sizes of /a are 1, 6, ..., 96, so the integers are positive, include 0, have both signs, or are negative.
	for _, integer := range []string{"size", "size / 2", "nullif(size / 2, 0)", "size / 2 - 20", "-size", "nullif(size, size)"} {
		for _, price := range []string{"'Infinity'", "'-Infinity'", "'NaN'", "'0.50'", "'0'", "NULL"} {
			for _, factor := range []string{"", " * 0", " * -1.5"} {
				sum := "SELECT sum((" + integer + ") * price::numeric" + factor + ") FROM "
				expected, err := runText(sum+"(SELECT size, "+price+"::text AS price FROM generate_series(1, 96, 5) size) q", newEnvironment())
				require.NoError(t, err)
				requireRows(t, newEnvironment(), sum+"t JOIN (VALUES ('/a', "+price+"::text)) p (url, price) USING (url)", expected[1])
			}
		}
	}
}

func TestExistsOverValuesInsideACorrelatedExists(t *testing.T) {
	const values = " (SELECT 1 FROM (VALUES ('/a'), ('/b')) v (url) WHERE "
	for condition, expected := range map[string]string{
		"EXISTS" + values + "v.url = o.url)":                    "39",
		"NOT EXISTS" + values + "v.url = o.url)":                "60",
		"EXISTS" + values + "v.url = o.url AND v.url <> t.url)": "39",
	} {
		requireRows(t, newEnvironment(), "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM t o WHERE o.size = t.size + 1 AND "+condition+")", expected)
	}
}

// sizedCatalog states that testTable has recordCount records.
type sizedCatalog struct{ recordCount uint64 }

func (c sizedCatalog) FindRelation(context.Context, string) (*Table, *schema.View, error) {
	return &Table{Schema: testTable, Manifest: &snapshot.Manifest{Extents: []*snapshot.Extent{{RecordCount: c.recordCount}}}}, nil, nil
}

func newSizedEnvironment(recordCount uint64) Environment {
	return newCatalogEnvironment(sizedCatalog{recordCount})
}

func TestExistsOnALargeTableDistinguishesScales(t *testing.T) {
	requireRows(t, newSizedEnvironment(2*plan.MaxResultRows), "SELECT count(*) FROM (VALUES ('2'), ('2.0'), ('2.00')) v (name) "+
		"WHERE EXISTS (SELECT 1 FROM (SELECT round(2, (size % 2)::int) AS version FROM t) r WHERE r.version::text = v.name)", "2")
}

func TestExistsWithAnAggregateInAnUnusedWindowIsRefused(t *testing.T) {
	_, err := bindText("SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM t o WHERE o.size = t.size + 500 WINDOW w AS (ORDER BY count(*)))", newEnvironment())
	require.ErrorContains(t, err, "without aggregates")
}

func TestCachedLookupDoesNotSkipTheCheckOfTheStatement(t *testing.T) {
	const join = " FROM t JOIN (SELECT size AS id, url AS first, url || '' AS second FROM t) l ON l.id = t.size GROUP BY first"
	environment := newSizedEnvironment(100)
	environment.Lookups = NewLookupCache(1 << 20)
	_, err := bindText("SELECT first, median(latency)"+join, environment)
	require.NoError(t, err)
	_, err = bindText("SELECT second, median(latency)"+join, environment)
	require.ErrorContains(t, err, "must appear in the GROUP BY clause")
}

func TestSeparateModesReadTheSameTiedRecords(t *testing.T) {
	// Without common tie breakers, the plan of the mode takes the first record by ts and the plan of the median that by latency.
	requireRows(t, newEnvironment(), "SELECT mode(date_trunc('minute', ts) - '2021-09-05 03:00Z' + interval '0'), median(latency) "+
		"FROM (SELECT *, row_number() OVER (PARTITION BY url) AS n FROM t WHERE url = '/a') q WHERE n = 1", "00:00:00 | 1")
}

func TestEqualQuotientsWithDifferentScalesAreOneValue(t *testing.T) {
	// The sizes 1 and 2 both give 2, with 20 and with 16 decimal places.
	const quotients = "(SELECT (size::numeric + 1999999999999999999999998) / 1e24 AS quotient FROM t WHERE size <= 2) q"
	requireRows(t, newEnvironment(), "SELECT count(DISTINCT quotient) FROM "+quotients, "1")
	requireRows(t, newEnvironment(), "SELECT count(*) FROM "+quotients+" GROUP BY quotient", "2")
	requireRows(t, newEnvironment(), "SELECT mode(size / 8.0) FROM t", "0.12500000000000000000")
}

func TestOIDIsUnsigned(t *testing.T) {
	requireRows(t, newEnvironment(), "SELECT (-1)::oid, 4294967295::oid::integer, (-1)::oid::bigint", "4294967295 | -1 | 4294967295")
	_, err := runText("SELECT 4294967296::oid", newEnvironment())
	require.ErrorContains(t, err, "OID out of range")
}

func TestSetOfRecordsHasTheLimitOfALookup(t *testing.T) {
	bound, err := bindText("SELECT count(*) FROM t WHERE size IN (SELECT size FROM t ORDER BY size LIMIT 200000)", newEnvironment())
	require.NoError(t, err)
	require.True(t, bound.Subqueries[0].Records.IsLookup)
}
