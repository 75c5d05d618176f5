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
		{"CASE WHEN right(url, 1) < '3' THEN 'low' ELSE 'high' END, max(url), max(ts) AS last_time, count(*)", []string{"■ high", "■ low"}},
	} {
		s.submitQuery("SELECT date_trunc('hour', ts), " + testCase.columns + " FROM logs WHERE url < '=/0200' GROUP BY 1, 2 ORDER BY 1, 2")
		require.Equal(t, testCase.expectedLegend, s.listProperty("#time-chart .axis span[class^=series]", "textContent"), testCase.columns)
		require.Equal(t, []string{"0.05", "0.5", "1.05", "1.5"}, s.listProperty("#time-chart rect", "getAttribute('x')"), testCase.columns)
	}
}
