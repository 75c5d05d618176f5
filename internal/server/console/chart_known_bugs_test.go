package console_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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
	checkText := func(selector, expected string) error {
		if text := strings.Join(s.listProperty(selector, "textContent"), "; "); !strings.Contains(text, expected) {
			return fmt.Errorf("%s has the text %q, expected %q", selector, text, expected)
		}
		return nil
	}
	// The records begin 6 hours after the start of the window, and the 3 hours that have them end 2 hours before its end.
	s.submitQuery("SELECT date_trunc('hour', ts), count(*) AS request_count, sum(length(url)) AS url_bytes FROM logs " +
		"WHERE ts >= '2015-05-17 09:00Z' AND ts < '2015-05-17 20:00Z' GROUP BY 1 ORDER BY 1")
	require.Len(t, s.listProperty("#time-chart rect", "tagName"), 3)
	knownbug.ExpectFailure(t, `expected "8 of 11 intervals"`, checkText("#time-chart span", "8 of 11 intervals"))
	plottedColumn := s.listProperty("#chart-column :checked", "textContent")[0]
	knownbug.ExpectFailure(t, "expected "+strconv.Quote(plottedColumn), checkText("#time-chart", plottedColumn))
	knownbug.ExpectFailure(t, `expected "totals"`, checkText("#tables summary", "totals"))
}
