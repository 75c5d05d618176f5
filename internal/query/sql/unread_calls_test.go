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
