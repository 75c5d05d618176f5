package console_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var screenshotPath = flag.String("screenshot", "", "write a PNG of the console to this file")

// consoleSession is a browser that is signed in to the console of a cluster with TLS and tokens.
type consoleSession struct {
	*browser
	cluster *clustertest.SecuredCluster
	api     *client.Client
	token   string
	// node is the coordinator that serves the page.
	node localcluster.Node
}

// startSession loads 2,500 records with distinct URLs, 100 in each hour from 2015-05-17 15:00 UTC on, apart from two hours.
func startSession(t *testing.T) *consoleSession {
	shorttest.Skip(t)
	s := &consoleSession{browser: startBrowser(t), cluster: clustertest.StartSecured(t, localcluster.Config{})}
	s.token, s.api = s.cluster.TokenByRole["admin"], s.cluster.NewClient(t, "admin")
	s.execute("CREATE TABLE logs (ts timestamptz, url text, status bigint)")
	records := []byte("ts,url,status\n")
	for index := range 2500 {
		hour := index / 100
		if hour >= 3 {
			hour += 2
		}
		records = fmt.Appendf(records, "%s,=/%04d,404\n", time.Date(2015, 5, 17, 15+hour, 0, 0, 0, time.UTC).Format(time.RFC3339), index)
	}
	_, err := s.api.WriteBatch(t.Context(), client.BatchRequest{Table: "logs", ContentType: client.ContentTypeCSV, Body: records})
	require.NoError(t, err)
	s.node = s.cluster.ListCoordinators()[0]
	s.perform(chromedp.Navigate(s.node.HTTP))
	s.signIn()
	return s
}

func (s *consoleSession) execute(sql string) {
	clustertest.RunQuery(s.t, s.api, sql)
}

func (s *consoleSession) signIn() {
	s.waitUntilVisible("#token")
	s.perform(chromedp.SendKeys(chromedp.CSS("#token"), s.token+"\t"))
	s.waitUntilVisible("#tables td")
}

func (s *consoleSession) listCells() []string {
	return s.listProperty("#result-table td:not(.chart)", "textContent")
}

func (s *consoleSession) downloadCSV() string {
	download, err := chromedp.Run(s.ctx, chromedp.Evaluate[string](`new Promise(resolve => {
		URL.createObjectURL = (blob) => (resolve(blob.text()), "#");
		document.getElementById("download").click();
	})`, chromedp.EvalAwaitPromise))
	require.NoError(s.t, err)
	return download
}

func TestResultsFollowTheZoneAndShowEmptyHours(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.click("#run") // The suggested query.
	s.waitUntilIdle()
	require.Equal(t, []string{"=/0000", "1"}, s.listCells()[:2])
	require.Contains(t, s.getText("#result-summary"), "Exact, on a snapshot of 2,500 records")

	s.submitQuery("SELECT date_trunc('day', ts), count(*) FROM logs GROUP BY 1 ORDER BY 1")
	require.Equal(t, []string{"2015-05-18", "2200", "2015-05-19", "300"}, s.listCells())

	s.submitQuery("SELECT date_trunc('hour', ts) AS hour, count(*), status FROM logs GROUP BY 1, 3 ORDER BY 1")
	require.Equal(t, []string{"2015-05-18 00:00:00+09:00", "100", "404"}, s.listCells()[:3])
	require.Equal(t, []string{"count"}, s.listProperty("#chart-column :checked", "textContent"))
	require.Equal(t, []string{"0.05", "1.05", "2.05", "5.05"}, s.listProperty("#time-chart rect", "getAttribute('x')")[:4])
	require.Contains(t, s.getText("#time-chart"), "2 of 27 intervals are empty")
	if *screenshotPath != "" {
		image, err := chromedp.Run(s.ctx, chromedp.FullScreenshot(100))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*screenshotPath, image, 0o600))
	}

	longURL := "/" + strings.Repeat("x", 3000)
	s.submitQuery("SELECT '" + longURL + "', count(*) FROM logs")
	require.Equal(t, []string{longURL, "2500"}, s.listCells())
	require.Equal(t, []string{"true"}, s.listProperty("html", "scrollWidth <= element.clientWidth ? 'true' : 'false'"))

	s.submitQuery("SELECT count(*)\nFROM logs WHERE statsu = 1")
	require.Equal(t, []string{"statsu"}, s.listProperty("#sql", "value.slice(element.selectionStart, element.selectionEnd)"))
}

func TestAnswerCanBeReadWholeAndHandedOn(t *testing.T) {
	t.Parallel()
	const query = "SELECT url, count(*) FROM logs GROUP BY 1 ORDER BY 1"
	s := startSession(t)
	s.submitQuery(query)
	s.listProperty("#result .scroll", "scrollTo(0, 5000) && ''")
	s.click("#next-page")
	s.click("#next-page")
	require.Equal(t, "Rows: 2,001 to 2,500 of 2,500", s.getText("#result-note"))
	require.Equal(t, "=/2000", s.listCells()[0])
	require.Equal(t, []string{"0"}, s.listProperty("#result .scroll", "scrollTop.toString()"))

	lines := strings.Split(s.downloadCSV(), "\r\n")
	require.Len(t, lines, 2502)
	require.Equal(t, []string{`"url","count"`, `"'=/0000",1`}, lines[:2])

	links := s.listProperty("#result-summary a", "href")
	s.perform(chromedp.Reload())
	s.signIn()
	s.waitForText("#history", query)
	s.waitForValue("#sql", query)

	colleague := &consoleSession{browser: startBrowser(t), token: s.token}
	colleague.perform(chromedp.Navigate(links[0]))
	colleague.waitForText("#query-error", "token")
	colleague.signIn()
	colleague.waitForText("#result-summary", "Digest")
	require.Empty(t, colleague.getText("#query-error"))
	require.Equal(t, []string{"=/0000", "1"}, colleague.listCells()[:2])

	colleague.perform(chromedp.Navigate("about:blank"), chromedp.Navigate(links[1]))
	colleague.signIn()
	require.Equal(t, []string{query}, colleague.listProperty("#sql", "value"))
	require.Contains(t, links[1], "snapshot="+colleague.listProperty("#snapshot", "value")[0])
	require.Empty(t, colleague.getText("#result"), "a link must not run its statement")
}

func TestCanceledDropHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.startQuery("/* a comment */ DROP TABLE logs")
	s.click("#keep")
	s.execute("SELECT count(*) FROM logs")

	others := s.cluster.ListCoordinators()[1:]
	for _, node := range others {
		s.cluster.PauseNode(node.ID)
	}
	s.click("#run")
	s.click("#drop")
	s.waitForText("#progress", "Running for")
	s.click("#cancel")
	s.waitForText("#query-error", "Outcome unknown")
	for _, node := range others {
		s.cluster.ResumeNode(node.ID)
	}
	s.execute("CREATE TABLE added_elsewhere (n bigint)")
	s.waitForText("#tables", "added_elsewhere")
}

func TestFaultsShowWhetherDataIsAtRisk(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	require.Empty(t, s.getText("#warning"))
	other := s.cluster.ListCoordinators()[2].ID
	s.cluster.KillNode(other)
	s.waitForText("#warning", "Coordinators out of service: "+other+". No data is at risk")
	require.NoError(t, s.cluster.RestartNode(other))

	s.cluster.KillNode("w0")
	s.cluster.KillNode("w1")
	s.waitForText("#warning", "Workers down: w0, w1. Data is ")
	s.cluster.KillNode("w2")
	s.waitForText("#warning", "Data is unavailable: 1 extents of logs")

	s.cluster.PauseNode(s.node.ID)
	s.waitForText("#warning", "does not answer. Whether data is at risk is unknown")
	s.cluster.KillNode(s.node.ID)
	s.submitQuery("SELECT count(*) FROM logs")
	require.Contains(t, s.getText("#query-error"), "cannot be reached")
}
