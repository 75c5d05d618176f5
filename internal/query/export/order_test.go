package export

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// assertSameRowsAsQuery compares an export of several pages with a plain query that the planner rewrites differently.
func assertSameRowsAsQuery(t *testing.T, exportText, queryText string) {
	records := generateRecords(rand.New(rand.NewPCG(1, 0)))
	_, actual, err := runExport(t, exportText, records, 0)
	require.NoError(t, err, exportText)
	statement, err := sql.Parse(queryText)
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: testTable})
	require.NoError(t, err)
	expected, err := plantest.Evaluate(bound.Query, records)
	require.NoError(t, err)
	require.Greater(t, len(expected), maxPageRows)
	require.Equal(t, expected, actual, exportText)
}

func TestRecordsOfAnOrderedSubqueryAreExportedInAnotherOrder(t *testing.T) {
	assertSameRowsAsQuery(t, "SELECT * FROM (SELECT * FROM t ORDER BY 2 DESC) s ORDER BY 3", "SELECT * FROM t ORDER BY 3, 2 DESC")
}

func TestTiedRecordsAreExported(t *testing.T) {
	for _, text := range []string{
		"SELECT * FROM t ORDER BY size DESC FETCH FIRST 3 ROWS WITH TIES",
		"SELECT ts FROM t ORDER BY size / 9.0, url DESC OFFSET 5 FETCH FIRST 150 ROWS WITH TIES",
		"SELECT size FROM (SELECT size, rank() OVER (ORDER BY url) AS r FROM t) s WHERE r <= 150",
	} {
		assertSameRowsAsQuery(t, text, text)
	}
}
