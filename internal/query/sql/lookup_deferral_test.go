package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// pricesQuery divides by zero for the size 50, which no record with the URL /a has.
const pricesQuery = "(SELECT size AS id, 100 / (size - 50) AS price FROM objects) prices"

func TestJoinIgnoresAnErrorInAnUnmatchedLookupRow(t *testing.T) {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	requireRows(t, environment, "SELECT count(*) FROM t WHERE url = '/a' AND size = 50", "0")
	for _, example := range []struct{ join, column, condition string }{
		{"JOIN", "100 / (size - 50)", "size = id"},
		{"JOIN", "100 / (size - 50)", "size = id AND price > 2"},
		{"LEFT JOIN", "100 / (size - 50)", "size = id AND price > 2"},
		{"LEFT JOIN", "coalesce(100 / (size - 50), 7)", "size = id AND id % 2 = 0"},
		{"LEFT JOIN", "100 / coalesce(size - 50, 0)", "size = id AND id % 2 = 0"},
		{"JOIN", "sum(size) / (sum(size) - 50 * count(*))", "size = id"},
	} {
		formatQuery := func(lookupCondition string) string {
			return "SELECT count(*), count(price), sum(price) FROM t " + example.join + " (SELECT size AS id, " + example.column +
				" AS price FROM objects WHERE " + lookupCondition + " GROUP BY size) prices ON " + example.condition + " WHERE url = '/a'"
		}
		expected, err := runText(formatQuery("size <> 50"), environment)
		require.NoError(t, err, example)
		actual, err := runText(formatQuery("true"), environment)
		require.NoError(t, err, example)
		require.Equal(t, expected, actual, example)
	}
	_, err := runText("SELECT sum(price) FROM t JOIN "+pricesQuery+" ON size = id WHERE url = '/a'", environment)
	require.NoError(t, err)
}

func TestJoinIgnoresAnErrorInAnUnreadLookupColumn(t *testing.T) {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	expected, err := runText("SELECT count(*) FROM t JOIN objects USING (size)", environment)
	require.NoError(t, err)
	actual, err := runText("SELECT count(*) FROM t JOIN "+pricesQuery+" ON size = id", environment)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestJoinFailsIfASelectedRowReadsAFailingLookupColumn(t *testing.T) {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	for _, join := range []string{"JOIN", "LEFT JOIN"} {
		_, err := runText("SELECT sum(price) FROM t "+join+" "+pricesQuery+" ON size = id", environment)
		require.ErrorContains(t, err, "division by zero", join)
	}
}

func TestDeferredColumnReadsAnOperandThatIsAlsoAColumn(t *testing.T) {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	const total, quotient = "sum(size::integer) AS total", "sum(size::integer) / sum((size - 50)::integer) AS price"
	for _, columns := range []string{total + ", " + quotient, quotient + ", " + total} {
		formatQuery := func(filter string) string {
			return "SELECT count(price), min(price), max(total) FROM t JOIN (SELECT size AS id, " + columns + " FROM objects " + filter + " GROUP BY 1) prices " +
				"ON size = id WHERE size <> 50"
		}
		expected, err := runText(formatQuery("WHERE size <> 50"), environment)
		require.NoError(t, err)
		actual, err := runText(formatQuery(""), environment)
		require.NoError(t, err)
		require.Equal(t, expected, actual, columns)
	}
}
