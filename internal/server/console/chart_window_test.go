package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// The checks share one session, because its browser and its cluster take most of the time.
func TestConsoleShowsTheWholeWindowTheChartColumnAndViews(t *testing.T) {
	t.Parallel()
	shorttest.Skip(t)
	s := &consoleSession{browser: startBrowser(t)}
	node := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}).ListCoordinators()[0]
	s.api = clustertest.NewClient(t, client.Config{}, node)
	s.execute("CREATE TABLE logs (ts timestamptz, url text)")
	s.execute("INSERT INTO logs VALUES ('2015-05-17 15:00Z', '/a'), ('2015-05-17 16:00Z', '/b'), ('2015-05-17 17:00Z', '/c')")
	s.execute("CREATE VIEW totals AS SELECT count(*) FROM logs")
	s.perform(chromedp.Navigate(node.HTTP))
	s.waitUntilVisible("#tables td")
	require.Equal(t, []string{"logs", "totals (view)"}, s.listProperty("#tables summary", "textContent"))

	// The records begin 6 hours after the start of the window, and the 3 hours that have them end 2 hours before its end.
	s.submitQuery("SELECT date_trunc('hour', ts), count(*) AS request_count, sum(length(url)) AS url_bytes FROM logs " +
		"WHERE ts >= '2015-05-17 09:00Z' AND ts < '2015-05-17 20:00Z' GROUP BY 1 ORDER BY 1")
	require.Equal(t, []string{"6.05", "7.05", "8.05"}, s.listProperty("#time-chart rect", "getAttribute('x')"))
	require.Contains(t, s.listProperty("#time-chart span", "textContent"), "8 of 11 intervals are empty")
	require.Equal(t, "url_bytes (not plotted: request_count)", s.getText("#time-chart figcaption"))

	s.execute("CREATE TABLE recent (ts timestamptz)")
	s.execute("INSERT INTO recent VALUES (now() - interval '7 days'), (now() - interval '6 days')")
	for _, test := range []struct{ bucket, source, expected string }{
		{"date_trunc('hour', ts)", "logs WHERE ts >= '2015-05-17 14:30Z' AND ts <= '2015-05-17 18:00Z'", "2 of 5 intervals are empty"},
		{"date_trunc('hour', ts)", "logs WHERE ts >= '2015-05-17 15:30Z' AND ts < '2015-05-17 18:00Z'", "1 of 3 intervals are empty"},
		{"date_trunc('hour', ts)", "logs WHERE ts >= '2015-05-17 13:00Z'", "2 of 5 intervals are empty"},
		{"date_trunc('day', ts)", "logs WHERE ts >= '2015-03-01' AND ts < '2015-06-01'", "91 of 92 intervals are empty"},
		{"date_trunc('month', ts)", "logs WHERE ts >= '2015-02-28' AND ts < '2016-03-02'", "13 of 14 intervals are empty"},
		{"ts + interval '1 day'", "logs WHERE ts >= '2015-05-17 09:00Z' AND ts < '2015-05-17 20:00Z'", ""},
		{"date_bin('1 day', ts, now() - interval '12 hours')", "recent WHERE ts >= now() - interval '10 days'", "9 of 11 intervals are empty"},
	} {
		s.submitQuery("SELECT " + test.bucket + ", count(*) FROM " + test.source + " GROUP BY 1 ORDER BY 1")
		require.Equal(t, test.expected, s.listProperty("#time-chart svg + .axis span", "textContent")[1], test)
	}
}
