package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// checkUnreadLookupColumn runs formatQuery with a divisor that is never 0, and then with one that is 0 for the size 50.
// The query must not read the quotient. It returns the error of the second run, or else requires equal rows.
func checkUnreadLookupColumn(t *testing.T, formatQuery func(divisor string) string) error {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	expected, err := runText(formatQuery("(size + 50)"), environment)
	require.NoError(t, err)
	actual, err := runText(formatQuery("(size - 50)"), environment)
	if err == nil {
		require.Equal(t, expected, actual)
	}
	return err
}

func TestNestedExistsIsAnsweredBesideAFailingLookupColumn(t *testing.T) {
	require.NoError(t, checkUnreadLookupColumn(t, func(divisor string) string {
		return "SELECT count(*) FROM t JOIN (SELECT size AS id, 100 / " + divisor + " AS price FROM objects) prices ON size = id " +
			"WHERE EXISTS (SELECT 1 FROM generate_series(1, 3) p (n) WHERE p.n = t.size AND EXISTS (SELECT 1 FROM generate_series(1, 3) q (n) WHERE q.n = p.n))"
	}))
}

func TestJoinIgnoresAnErrorInAnUnreadColumnOfAUnion(t *testing.T) {
	knownbug.ExpectFailure(t, "division by zero", checkUnreadLookupColumn(t, func(divisor string) string {
		return "SELECT count(*) FROM t JOIN (SELECT size AS id, 100 / " + divisor + " AS price FROM objects UNION ALL SELECT size, size FROM t) prices ON size = id"
	}))
}

func TestJoinIgnoresAnErrorInAnUnreadSum(t *testing.T) {
	knownbug.ExpectFailure(t, "division by zero", checkUnreadLookupColumn(t, func(divisor string) string {
		return "SELECT count(*) FROM t JOIN (SELECT size AS id, sum(100 / " + divisor + ") AS price FROM objects GROUP BY 1) prices ON size = id"
	}))
}

func TestJoinIgnoresAnErrorInAnUnreadQuotientOfSums(t *testing.T) {
	require.NoError(t, checkUnreadLookupColumn(t, func(divisor string) string {
		return "SELECT count(*) FROM t JOIN (SELECT size AS id, sum(size::integer) / sum(" + divisor + "::integer) AS price FROM objects GROUP BY 1) prices ON size = id"
	}))
}
