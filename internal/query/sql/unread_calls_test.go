package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallFailsOnlyIfTheOuterQueryReadsIt(t *testing.T) {
	for _, source := range []string{"t", "(SELECT * FROM t LIMIT 200) l", "generate_series(1, 100) g(size)"} {
		for _, call := range []string{
			"sum(size * 9223372036854775807)", "median(1 / (size - 1))", "count(*) FILTER (WHERE 1 / (size - 1) > 0)", "sum(1e308::float8)",
			"sum(1 / (sum(size) - 2550)) OVER ()", "lag(1 / (sum(size) - 2550)) OVER ()", "max(sum(1 / (size - 1))) OVER ()",
		} {
			subquery := fmt.Sprintf("(SELECT size %% 2 AS parity, %s AS unread, sum(size / 1) AS total, rank() OVER (ORDER BY max(size / 1)) AS position "+
				"FROM %s GROUP BY 1) s", call, source)
			assertRows(t, "SELECT parity, total, position FROM "+subquery, "0 | 2550 | 2", "1 | 2500 | 1")
			assertRows(t, "SELECT parity FROM (SELECT parity, min(unread) FROM "+subquery+" GROUP BY 1) o", "0", "1")
			for _, format := range []string{"SELECT unread FROM %s", "SELECT parity FROM %s WHERE unread > 0", "SELECT parity FROM %s ORDER BY unread"} {
				_, err := runText(fmt.Sprintf(format, subquery), newEnvironment())
				require.Error(t, err, format, subquery)
			}
		}
	}
	assertRows(t, "SELECT count(*), max(n) FROM (SELECT sum(1 / (size - 1)) OVER (), sum(size / 1) OVER () AS n FROM t) s", "100 | 5050")
}

func TestUnreadCallIsNoKeyOfFinerGroups(t *testing.T) {
	for _, key := range []string{"size % 2", "unnest(ARRAY[size % 2])"} {
		for _, call := range []string{
			"sum(DISTINCT 1 / (size - 1))", "max(size) + sum(DISTINCT size) FILTER (WHERE 1 / (size - 1) > 0)", "array_agg(DISTINCT 1 / (size - 1))",
			"mode() WITHIN GROUP (ORDER BY 1 / (size - 1))", "median(1 / (size - 1)) + median(2 / (size - 1))",
		} {
			subquery := fmt.Sprintf("(SELECT %s AS parity, count(*) AS row_count, %s AS unread, sum(DISTINCT size / 50) AS total FROM t GROUP BY 1) s", key, call)
			assertRows(t, "SELECT parity, row_count, total FROM "+subquery, "0 | 50 | 3", "1 | 50 | 1")
			_, err := runText("SELECT unread FROM "+subquery, newEnvironment())
			require.ErrorContains(t, err, "division by zero", subquery)
		}
	}
}

func TestUnreadAggregateOfAMaterializedSubqueryIsNotEvaluated(t *testing.T) {
	const calls = "count(*) AS n, sum(100 / (size - %[1]d)) AS total"
	const groups = "SELECT size / 50 AS k, " + calls + " FROM t GROUP BY "
	for _, format := range []string{
		groups + "ROLLUP (1)",
		"SELECT * FROM (" + groups + "1) a JOIN (VALUES (0), (1), (2)) v (k) USING (k) LEFT JOIN (VALUES (50)) w (m) ON n = m",
		groups + "1 UNION ALL " + groups + "1 UNION ALL SELECT 7, 8, 9",
		"SELECT 1 AS k, 2 AS n, 3 AS total UNION SELECT 1, 2, 4 UNION ALL " + groups + "1",
		"SELECT unnest(ARRAY[1, 2]) AS k, " + calls + " FROM t GROUP BY url",
		"SELECT unnest(ARRAY[k, 7]) AS k, n, total FROM (" + groups + "CUBE (1)) a",
		"SELECT unnest(ARRAY[size, 2]) AS k, count(*) AS n, sum(DISTINCT 1 / (size - %d)) AS total FROM (SELECT size, max(size) OVER () FROM t) a GROUP BY 1",
		"SELECT median(size) AS k, mode() WITHIN GROUP (ORDER BY size * interval '1 day'), " + calls + " FROM t",
		"SELECT url AS k, median(1 / (size - %d)) AS total, mode() WITHIN GROUP (ORDER BY size * interval '1 day'), count(*) AS n FROM t GROUP BY ROLLUP (1)",
		"SELECT url AS k, count(*) AS n, sum(sum(1 / (size - %d))) OVER () AS total FROM t GROUP BY 1",
		"SELECT unnest(ARRAY[1, 2]) AS k, sum(sum(1 / (size - %d))) OVER () AS total, count(*) AS n FROM t GROUP BY url",
		"SELECT k, n, total FROM generate_series(timestamptz '2021-09-05 02:00', '2021-09-05 04:00', '1 hour') k " +
			"LEFT JOIN (SELECT date_trunc('hour', ts) AS h, " + calls + " FROM t GROUP BY 1) a ON k = h",
	} {
		failing, valid := fmt.Sprintf(format, 1), fmt.Sprintf(format, 0)
		for _, outer := range []string{"SELECT k, n FROM (%s) s ORDER BY 1, 2", "SELECT count(*) FROM (%s) s", "SELECT size FROM t WHERE size <= (SELECT max(n) FROM (%s) s)"} {
			expected, err := runText(fmt.Sprintf(outer, valid), newEnvironment())
			require.NoError(t, err)
			assertRows(t, fmt.Sprintf(outer, failing), expected[1:]...)
		}
		for _, outer := range []string{
			"SELECT total FROM (%s) s", "SELECT n FROM (%s) s WHERE total IS NULL", "SELECT n FROM (%s) s ORDER BY total", "SELECT count(total) FROM (%s) s",
			"SELECT count(*) FROM (SELECT DISTINCT * FROM (%s) s) d", "SELECT n FROM (%s) s JOIN (VALUES (1)) v (x) ON total > x",
			"SELECT count(*) FROM (SELECT total FROM (%s) s EXCEPT SELECT 1) e", "SELECT count(*) FROM (SELECT unnest(ARRAY[total]) FROM (%s) s) u",
		} {
			_, err := runText(fmt.Sprintf(outer, failing), newEnvironment())
			require.ErrorContains(t, err, "division by zero", outer, failing)
		}
	}
}

func TestSubqueryWithAnUnreadFailingAggregateHasTheExpectedRows(t *testing.T) {
	const groups = "SELECT parity FROM (SELECT size % 2 AS parity, sum(1 / (size - 1)) FROM t GROUP BY "
	assertRows(t, groups+"ROLLUP (1)) s ORDER BY 1", "0", "1", "NULL")
	assertRows(t, groups+"1) s JOIN (VALUES (1)) v (parity) USING (parity)", "1")
	assertRows(t, "SELECT count(*) FROM (SELECT sum(1 / (size - 1)) FROM t UNION ALL SELECT sum(size) FROM t) s", "2")
	assertRows(t, "SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]), sum(1 / (size - 1)) FROM t GROUP BY size) s", "200")
	assertRows(t, "SELECT count(*) FROM (SELECT unnest(ARRAY[1, 2]), total FROM (SELECT sum(1 / (size - 1)) AS total FROM t) a) s", "2")
	assertRows(t, "SELECT count(*) FROM (SELECT unnest(ARRAY[size, 2]), sum(DISTINCT 1 / (size - 1)) "+
		"FROM (SELECT size, max(size) OVER () FROM t) a GROUP BY 1) s", "100")
}
