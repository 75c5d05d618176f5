package sql

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestInvalidStatementRunsNoSubquery(t *testing.T) {
	environment := newEnvironment()
	environment.RunSubquery = func(context.Context, *plan.Query) ([][]value.Value, error) {
		t.Error("a subquery has run")
		return nil, nil
	}
	for _, text := range []string{
		"SELECT missing FROM t WHERE size > (SELECT avg(size) FROM t)",
		"SELECT url, count(*) FROM t a JOIN t b USING (url)",
		"SELECT max(size) FROM t UNION SELECT count(*) FROM t UNION SELECT 1 FROM missing",
	} {
		_, err := bindText(text, environment)
		require.Error(t, err, text)
	}
}

// countingCatalog counts the names that the binder resolves.
type countingCatalog struct{ lookupCount int }

func (c *countingCatalog) FindRelation(context.Context, string) (*Table, *schema.View, error) {
	c.lookupCount++
	return &Table{Schema: testTable}, nil, nil
}

func TestStatementWithoutASubqueryIsBoundOnce(t *testing.T) {
	environment, catalog := newEnvironment(), new(countingCatalog)
	environment.Table, environment.Catalog = nil, catalog
	_, err := bindText("SELECT url, count(*) FROM t WHERE size > 1 GROUP BY 1", environment)
	require.NoError(t, err)
	require.Equal(t, 1, catalog.lookupCount)
}

const ownersJoin = "t JOIN (VALUES ('/a', 'x'), ('/b', 'x'), ('/c', 'y')) AS owners (url, owner) USING (url)"

// Day files and indexes serve only predicates and keys on stored columns.
func TestJoinLeavesOnlyStoredColumnsInTheScan(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT mode(size) FROM " + ownersJoin + " WHERE upper(owner) = 'X'":                                                       `Filter: url IN {"/a", "/b"}`,
		"SELECT owner, date_trunc('hour', ts), sum(size) FROM " + ownersJoin + " GROUP BY 1, 2":                                    "Group by: url, ts in buckets of 3600 s",
		"SELECT sum(0.5 * size * length(owner)) FROM " + ownersJoin:                                                                "Aggregates: sum(size)",
		"SELECT count(*) FROM t WHERE NOT EXISTS (SELECT 1 FROM (VALUES (3, 9)) AS v (low, high) WHERE size BETWEEN low AND high)": "Filter: (size IN {[..3), [10..)} OR size IS NULL)",
	} {
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		require.Contains(t, mapSlice(bound.DescribePlans(), strings.TrimSpace), expected)
		require.Empty(t, cmp.Or(append(bound.Subqueries, bound.Query)...).Derived, text)
	}
}

func TestJoinPrecedesAGroupingThatHasTooManyGroups(t *testing.T) {
	const text = "SELECT owner, count(*), sum(size) FROM " + ownersJoin + " GROUP BY 1"
	environment, refusalCount := newEnvironment(), 0
	run := environment.RunSubquery
	environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
		if query.ExpectsFewGroups {
			refusalCount++
			return nil, errcode.New(errcode.TooLarge, "too many groups")
		}
		return run(ctx, query)
	}
	for _, text := range []string{text, text + " UNION ALL SELECT 'z', 0, 0"} {
		expected, err := runText(text, newEnvironment())
		require.NoError(t, err)
		actual, err := runText(text, environment)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Equal(t, 2, refusalCount)
}

func TestBillOfAGridIsAPaddedGrouping(t *testing.T) {
	bound, err := bindText("SELECT url, percentile_disc(0.95) WITHIN GROUP (ORDER BY coalesce(bytes, 0)) FROM (VALUES ('/a'), ('/idle')) AS urls (url) "+
		"CROSS JOIN generate_series(timestamptz '2021-09-05', '2021-09-05 09:55', '5 minutes') AS s (slot) "+
		"LEFT JOIN (SELECT date_bin('5 minutes', ts, '2021-09-05') AS slot, url, sum(size) AS bytes FROM t GROUP BY 1, 2) AS u USING (url, slot) GROUP BY 1", newEnvironment())
	require.NoError(t, err)
	query := bound.Subqueries[0]
	split := query.SplitSteps()
	exchange := keyed.Exchange{Table: keyed.Table{GroupBy: query.GroupBy, Aggregates: query.Aggregates, HashKeys: split.KeyIndexes}, Reduction: keyed.Reduction{Steps: split.Partial}}
	require.True(t, exchange.HasSeries())
	require.Equal(t, 120, query.Steps[0].Group.Calls[0].Padding.Count)
}

func TestJoinOnAPartlyExpiredTableNamesNoExpiredPeriod(t *testing.T) {
	const periods = "t JOIN (VALUES (timestamptz '2021-09-05 03:00', timestamptz '2021-09-05 04:00', 'first')) AS p (first, last, name) ON ts >= first AND ts < last"
	environment := newEnvironment()
	environment.Retention.CompleteSince = new(time.Date(2021, 9, 5, 3, 30, 0, 0, time.UTC).UnixMicro())
	for text, expected := range map[string]errcode.Code{
		"SELECT owner, count(*) FROM " + ownersJoin + " GROUP BY 1":                                           "",
		"SELECT name, count(*) FROM " + periods + " WHERE ts >= '2021-09-05 03:30' GROUP BY 1":                "",
		"SELECT name, count(*) FROM " + periods + " GROUP BY 1":                                               errcode.Expired,
		"SELECT owner, date_trunc('day', ts), count(*) FROM " + ownersJoin + " GROUP BY 1, 2":                 errcode.Expired,
		"SELECT count(*) FROM t JOIN (SELECT url, min(ts) AS first FROM t GROUP BY 1) AS f ON t.ts = f.first": errcode.Expired,
	} {
		_, err := runText(text, environment)
		require.Equal(t, expected, errcode.Get(err), "%s: %v", text, err)
	}
}

func TestCorrelatedExistsOverValuesInAJoinConditionIsAnswered(t *testing.T) {
	for _, source := range []string{"t", "(SELECT url FROM t GROUP BY 1) AS t"} {
		for _, column := range []string{"path", "url"} {
			for _, negation := range []string{"", "NOT "} {
				join := "SELECT url, count(*) FROM " + source + " JOIN (VALUES ('/a'), ('/b')) AS pages (path) ON url = path AND "
				expected, err := runText(join+negation+"path = '/a' GROUP BY 1", newEnvironment())
				require.NoError(t, err)
				text := join + negation + "EXISTS (SELECT 1 FROM (VALUES ('/a')) AS billed (billed_path) WHERE billed_path = " + column + ") GROUP BY 1"
				assertRows(t, text, expected[1:]...)
			}
		}
	}
}

func TestLookupOfAPartlyExpiredTableIsRefusedOnlyIfItsTimeIsRead(t *testing.T) {
	const join = " FROM (VALUES ('/a')) AS v (url) LEFT JOIN t USING (url)"
	lines, err := runWithCutoff("SELECT sum(size), count(*)" + join)
	require.NoError(t, err)
	require.Equal(t, []string{"889 | 14"}, lines[1:], "the sizes 31, 36, ..., 96")
	for _, text := range []string{
		"SELECT min(ts)" + join, "SELECT *" + join, "SELECT sum(size)" + join + " WHERE ts < '2021-09-05 04:00'", "SELECT sum(size)" + join + " WHERE hour = '03'",
		"SELECT sum(size)" + join + " GROUP BY date_trunc('hour', ts)", "SELECT sum(size)" + join + " GROUP BY ROLLUP (finished_at)", "SELECT size" + join + " ORDER BY ts LIMIT 1",
		"SELECT sum(size) FILTER (WHERE ts < '2021-09-05 04:00')" + join, "SELECT count(*) OVER (PARTITION BY ts::date)" + join,
		"SELECT sum(size) FROM (VALUES (timestamptz '2021-09-05 03:00')) AS v (start) LEFT JOIN t ON date_trunc('hour', ts) = start",
		"SELECT sum(size) FROM (VALUES ('/a', timestamptz '2021-09-05 04:00')) AS v (path, stop) LEFT JOIN t ON url = path AND ts < stop",
		"SELECT sum(b.size) FROM t a JOIN t b ON a.size = b.size AND b.ts + a.size * interval '1 s' < '2021-09-05 04:00'",
		"SELECT sum(b.size) FROM t a JOIN t b USING (size) GROUP BY b.ts::date",
		"SELECT count(*) FROM (VALUES ('/a', timestamptz '2021-09-05 04:00')) AS v (path, stop) WHERE EXISTS (SELECT 1 FROM t WHERE url = path AND ts < stop)",
	} {
		_, err := runWithCutoff(text)
		require.Equal(t, errcode.Expired, errcode.Get(err), "%s: %v", text, err)
	}
}
