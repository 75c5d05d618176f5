package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotientOfAnIntegerIsAPlainGroupKey(t *testing.T) {
	for _, divisor := range []string{"1000.0", "1024.0", "3600.0", "1e6", "1e9", "-0.5"} {
		bound, err := bindText("SELECT size / "+divisor+", count(*) FROM t GROUP BY 1", newEnvironment())
		require.NoError(t, err)
		require.Len(t, bound.Query.Derived, 1, divisor)
		require.Len(t, bound.Query.Aggregates, 1, divisor)
	}
}

func TestRankingByAPrintedKeyPrunesTiedGroups(t *testing.T) {
	const key = "size * 0.5 / 1000.0"
	for _, text := range []string{
		"SELECT " + key + ", count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
		"SELECT * FROM (SELECT row_number() OVER (PARTITION BY " + key + " ORDER BY count(*) DESC, url) AS n FROM t GROUP BY " + key + ", url) q WHERE n <= 3",
	} {
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		require.NotNil(t, bound.Query.TopK, text)
		require.False(t, bound.Query.TopK.KeepsTies, text)
	}
	requireRows(t, newEnvironment(), "SELECT "+key+", count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 DESC LIMIT 2", "0.05000000000000000000 | 1", "0.04950000000000000000 | 1")
}

func TestQuotientsAroundAChangeOfScaleAreGroupedByValue(t *testing.T) {
	// The scale decreases at the dividend boundary. With the first divisor, boundary - 1 and boundary both have the quotient 1.
	for divisor, boundary := range map[string]int64{"29999999999999999.0": 3e16, "60.0": 61e16, "7.0": 8e16, "1000.0": 1001e12, "1073741824.0": 11e16} {
		quotient := fmt.Sprintf("(size - 50 + %d) / %s", boundary, divisor)
		expected, err := runText("SELECT count(DISTINCT trim_scale("+quotient+")) FROM t", newEnvironment())
		require.NoError(t, err)
		requireRows(t, newEnvironment(), "SELECT count(*) FROM (SELECT "+quotient+" FROM t GROUP BY 1) q", expected[1])
	}
}
