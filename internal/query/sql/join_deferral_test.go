package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestColumnOfAJoinedSubqueryIsComputedOnlyForJoinedRows(t *testing.T) {
	const other = "(VALUES (1), (7)) b (n)"
	for _, source := range []string{"(VALUES (0), (1)) v (n)", "(SELECT size - 1 AS n FROM t WHERE size IN (1, 2) GROUP BY 1) v"} {
		side := "(SELECT n, coalesce(6 / n, -1) AS quotient FROM " + source + ") a"
		assertRows(t, "SELECT quotient FROM "+side+" JOIN "+other+" USING (n)", "6")
		assertRows(t, "SELECT quotient FROM "+side+" JOIN "+other+" ON a.n = b.n AND quotient > b.n", "6")
		assertRows(t, "SELECT sum(quotient) FROM "+side+" CROSS JOIN "+other+" WHERE a.n = b.n", "6")
		assertRows(t, "SELECT n, quotient FROM "+other+" LEFT JOIN "+side+" USING (n) ORDER BY 1", "1 | 6", "7 | NULL")
		assertRows(t, "SELECT n, quotient, count(*) OVER () FROM "+side+" RIGHT JOIN "+other+" USING (n) ORDER BY 1", "1 | 6 | 2", "7 | NULL | 2")
		assertRows(t, "SELECT quotient FROM "+side+" JOIN (VALUES (0), (1)) c (n) USING (n) JOIN "+other+" USING (n)", "6")
		assertRows(t, "SELECT n FROM "+side+" JOIN "+other+" USING (n) JOIN (VALUES (6)) c (quotient) USING (quotient)", "1")
		for _, join := range []string{" LEFT JOIN " + other, " FULL JOIN " + other, " JOIN (VALUES (0)) b (n)"} {
			_, err := runText("SELECT quotient FROM "+side+join+" USING (n)", newEnvironment())
			assert.ErrorContains(t, err, "division by zero", join)
		}
	}
}

func TestUnreadColumnBetweenNestedExpansionsIsNotEvaluated(t *testing.T) {
	const groups = "(SELECT min(n) AS smallest, max(n) AS largest, sum(1 / n) AS failing FROM (VALUES (0), (5)) v (n)) a"
	const inner = "(SELECT unnest(ARRAY[1]), CASE WHEN (SELECT true) THEN 0 ELSE smallest END, largest, failing FROM " + groups + ") b"
	const outer = " FROM (SELECT unnest(ARRAY[1, 2]), largest, failing FROM " + inner + ") c"
	assertRows(t, "SELECT largest"+outer, "5", "5")
	_, err := runText("SELECT failing"+outer, newEnvironment())
	assert.ErrorContains(t, err, "division by zero")
}
