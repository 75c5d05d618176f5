package sql

import "testing"

// These tests fix the documented differences from PostgreSQL 15.

func TestExpReturnsTheNearestDouble(t *testing.T) {
	assertRows(t, "SELECT exp(2.467::float8)", "11.78703265894112") // The GNU C library returns 11.787032658941122 on x86-64.
}

func TestGroupingAcceptsAnotherNotationOfAKey(t *testing.T) {
	assertRows(t, "SELECT DISTINCT GROUPING(NOT (url IS NULL)) FROM t GROUP BY url IS NOT NULL", "0")
}

// PostgreSQL 15 applies an equality of WHERE or ON to the sort keys, although grouping sets make them NULL afterwards. PostgreSQL 18 does not.
func TestGroupingSetsAreSortedByAKeyThatAConditionEquates(t *testing.T) {
	assertRows(t, "SELECT a.x, b.x FROM (VALUES (1), (2)) a (x) JOIN (VALUES (1), (2)) b (x) ON a.x = b.x GROUP BY GROUPING SETS (1, 2) ORDER BY 2 LIMIT 1", "NULL | 1")
}

// Each expected row is that of PostgreSQL 18. PostgreSQL 15 reads another key or a record where the set lacks a key.
func TestAbsentKeyOfGroupingSetsIsNullBesideAnEqualKey(t *testing.T) {
	for text, expectedRow := range map[string]string{
		"SELECT a, coalesce(b, 'ALL') FROM (SELECT x a, x b FROM (VALUES ('p'), ('q')) v (x)) s GROUP BY ROLLUP (a, b) ORDER BY 1, 2": "p | ALL",
		"SELECT 'all'::text, x FROM (VALUES ('p'), ('q')) v (x) GROUP BY ROLLUP (1, 2) ORDER BY 1 NULLS FIRST, 2":                     "NULL | NULL",
		"SELECT x::varchar::text, count(*) FROM (VALUES ('p'), ('p')) v (x) GROUP BY ROLLUP (x::varchar) ORDER BY 1 NULLS FIRST":      "NULL | 2",
	} {
		assertRows(t, text+" LIMIT 1", expectedRow)
	}
}
