package export

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestDistinctOnWithoutAnOrderExportsTheRowsOfTheQuery(t *testing.T) {
	for seed := range uint64(3) {
		records := generateRecords(rand.New(rand.NewPCG(seed, 0)))
		for _, text := range []string{
			"SELECT DISTINCT ON (size) * FROM t",
			"SELECT DISTINCT ON (url, size / 2.0) ts FROM t WHERE size > 0",
			"SELECT DISTINCT ON (size) url FROM (SELECT * FROM t ORDER BY ts DESC) q",
			"SELECT DISTINCT ON (2) url, size, count(*) OVER (PARTITION BY size) FROM t",
		} {
			statement, err := sql.Parse(text)
			require.NoError(t, err)
			bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: testTable})
			require.NoError(t, err)
			expected, err := plantest.Evaluate(bound.Query, records)
			require.NoError(t, err)
			require.Greater(t, len(expected), maxPageRows, text)
			_, actual, err := runExport(t, text, records, 0)
			require.NoError(t, err, text)
			require.ElementsMatch(t, expected, actual, "seed %d: %s", seed, text)
		}
	}
}
