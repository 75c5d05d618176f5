package export

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestExportOfExpandedRecordsHasTheRowsOfTheQuery(t *testing.T) {
	records := generateRecords(rand.New(rand.NewPCG(1, 0)))
	for _, text := range []string{
		"SELECT unnest(ARRAY[size, 1]) FROM t",
		"SELECT unnest(ARRAY[1, 2]), unnest(ARRAY[1, 2]) FROM t OFFSET 3",
		"SELECT ts, unnest(string_to_array(url, 'a')), generate_subscripts(ARRAY[size, 1, 2], 1) FROM t WHERE size > 0 ORDER BY ts DESC",
		"SELECT unnest(string_to_array(url, NULL)) FROM (SELECT upper(url) AS url, size FROM t) s ORDER BY size % 3 NULLS FIRST LIMIT 500 OFFSET 7",
		"SELECT ts, unnest(ARRAY[size / 2.0, 1]) AS element FROM t WHERE size IS NOT NULL ORDER BY ts, element DESC",
		"SELECT url, unnest(ARRAY[ts, ts]) FROM t ORDER BY size LIMIT 1000000 OFFSET 1",
		"SELECT size FROM t WHERE size IS NOT NULL ORDER BY ts, unnest(ARRAY[size, 1])",
	} {
		statement, err := sql.Parse(text)
		require.NoError(t, err)
		expected, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{
			Table: testTable,
			RunSubquery: func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
				return plantest.Evaluate(query, records)
			},
		})
		require.NoError(t, err, text)
		require.Greater(t, len(expected.Rows), maxPageRows, text)
		query, actual, err := runExport(t, text, records, 0)
		require.NoError(t, err, text)
		require.NotNil(t, query, text)
		require.True(t, slices.EqualFunc(expected.Rows, actual, slices.Equal), text)
	}
}

func TestUnnestExportWithinTheLimitsOfAQueryIsComputedByBind(t *testing.T) {
	records := generateRecords(rand.New(rand.NewPCG(1, 0)))
	for _, text := range []string{
		"SELECT url, unnest(ARRAY[size, 1]) AS element FROM t ORDER BY element, ts",
		"SELECT unnest(ARRAY[size, 1]), CASE WHEN url = 'none' THEN 100 / (SELECT count(*) FROM t WHERE url = 'none') ELSE 0 END FROM t ORDER BY ts",
	} {
		statement, err := sql.Parse(text)
		require.NoError(t, err)
		bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{
			Table: testTable, IsExport: true,
			RunSubquery: func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
				return plantest.Evaluate(query, records)
			},
		})
		require.NoError(t, err, text)
		require.Nil(t, bound.Query, text)
		require.Len(t, bound.Rows, 2*len(records), text)
	}
}

func TestRecordsOfAJoinWithRepeatedKeysAreExported(t *testing.T) {
	const lookup = " (VALUES (true, 1), (true, 2), (false, 3)) v (is_positive, factor) ON (size > 0) = is_positive"
	requireExportsEqualQueries(t,
		"SELECT ts, url, factor FROM t JOIN"+lookup,
		"SELECT url, factor FROM t JOIN"+lookup+" WHERE size % factor = 0 ORDER BY url DESC OFFSET 7",
		"SELECT ts, factor FROM t LEFT JOIN"+lookup+" AND size % factor = 1 ORDER BY ts DESC, size",
		"SELECT size, factor, copy FROM t JOIN"+lookup+" JOIN (VALUES (2, 'a'), (2, 'b'), (3, 'c')) w (factor, copy) USING (factor) ORDER BY size",
	)
}
