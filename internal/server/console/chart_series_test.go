package console_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOtherAggregatesAreNoSeriesOfTheChart(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	for _, testCase := range []struct {
		columns        string
		expectedLegend []string
	}{
		{"right(url, 1) < '3' AS is_low, sum(substr(url, 3)::bigint), count(*)", []string{"■ f", "■ t"}},
		{"substr(url, 6)::bigint % 2 AS parity, sum(substr(url, 3)::bigint), count(*)", []string{"■ 0", "■ 1"}},
		{"substr(url, 6)::bigint % 2 AS parity, max(right(url, 1)) AS last_digit, count(*)", []string{"■ 0", "■ 1"}},
		{`substr(url, 6)::bigint % 2, upper(min(url || ', ') FILTER (WHERE true)) "First, URL", count(*)`, []string{"■ 0", "■ 1"}},
		{"CASE WHEN right(url, 1) < '3' THEN 'low' ELSE 'high' END, max(url), max(ts) AS last_time, count(*)", []string{"■ high", "■ low"}},
	} {
		s.submitQuery("SELECT date_trunc('hour', ts), " + testCase.columns + " FROM logs WHERE url < '=/0200' GROUP BY 1, 2 ORDER BY 1, 2")
		require.Equal(t, testCase.expectedLegend, s.listProperty("#time-chart .axis span[class^=series]", "textContent"), testCase.columns)
		require.Equal(t, []string{"0.05", "0.5", "1.05", "1.5"}, s.listProperty("#time-chart rect", "getAttribute('x')"), testCase.columns)
	}
}

func TestChartLabelsNullsAndSmallValues(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery("SELECT date_trunc('day', t), nullif(extract(day FROM t), 5) / 70000 AS rate FROM unnest('{2015-05-04,2015-05-05,2015-05-06}'::timestamptz[]) t")
	require.Subset(t, s.listProperty("#time-chart span", "textContent"), []string{"0.0000857", "1 of 3 intervals have no value in the result"})
}
