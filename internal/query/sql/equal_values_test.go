package sql

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

func TestGroupOfEqualIntervalsIgnoresTheOrderOfReplies(t *testing.T) {
	const duration = "CASE WHEN size < 50 THEN interval '1 mon' ELSE interval '30 days' END"
	for _, text := range []string{
		"SELECT " + duration + ", sum(DISTINCT size), median(size) FROM t GROUP BY 1",
		"SELECT total, count(*) FROM (SELECT sum(" + duration + ") AS total FROM t GROUP BY size) q GROUP BY 1",
	} {
		bound, err := bindText(text, newEnvironment())
		require.NoError(t, err)
		rows, err := plantest.ComputeSourceRows(bound.Query, listRecords())
		require.NoError(t, err)
		expected, err := postprocess.Apply(t.Context(), bound.Query, rows)
		require.NoError(t, err)
		slices.Reverse(rows)
		actual, err := postprocess.Apply(t.Context(), bound.Query, rows)
		require.NoError(t, err)
		require.Len(t, actual, 1, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestModeOfIntervalsNeedsNoSingleRecords(t *testing.T) {
	for _, other := range []string{"count(*)", "median(size)"} {
		bound, err := bindText("SELECT url, mode(age(ts, now())), "+other+" FROM t GROUP BY 1", newEnvironment())
		require.NoError(t, err)
		require.NotContains(t, strings.Join(bound.DescribePlans(), "\n"), "Records:")
	}
}
