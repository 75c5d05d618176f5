package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCallOnAConstantColumnFailsOnlyForASelectedRow(t *testing.T) {
	for _, subquery := range []string{
		"SELECT 0 AS x, 'a' AS label, count(*) AS n FROM t GROUP BY url",
		"SELECT DISTINCT 0 AS x, 'a' AS label, size AS n FROM t",
		"SELECT 0 AS x, 'a' AS label, size AS n FROM t LIMIT 3",
		"SELECT 0 AS x, 'a' AS label, row_number() OVER () AS n FROM t",
	} {
		source := " FROM (" + subquery + ") q"
		for call, message := range map[string]string{"100 / x": "division by zero", "n + 100 % (x + 0)": "division by zero", "label::int": "invalid input"} {
			assertRows(t, "SELECT "+call+source+" WHERE n = -99", []string{}...)
			assertRows(t, "SELECT sum("+call+")"+source+" WHERE x <> 0", "NULL")
			assertRows(t, "SELECT DISTINCT CASE WHEN n = -99 THEN "+call+" END"+source, "NULL")
			assertRows(t, "SELECT count(*)"+source+" WHERE n = -99 GROUP BY ROLLUP ("+call+")", "0")
			_, err := runText("SELECT count(*)"+source+" GROUP BY ROLLUP ("+call+")", newEnvironment())
			assert.ErrorContains(t, err, message, call+source)
			for _, item := range []string{call, "count(" + call + ")", "min(" + call + ")"} {
				_, err := runText("SELECT "+item+source, newEnvironment())
				assert.ErrorContains(t, err, message, item+source)
			}
		}
		_, err := runText("SELECT x + 100 / 0"+source+" WHERE n = -99", newEnvironment())
		assert.ErrorContains(t, err, "division by zero", source)
	}
}
