package console_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

const countSQL, urlsSQL = "SELECT count(*) FROM logs", "SELECT url FROM logs"

func (b *browser) waitForValue(selector, expected string) {
	b.t.Helper()
	require.Eventually(b.t, func() bool { return strings.Join(b.listProperty(selector, "value"), "") == expected }, textTimeout, pollInterval)
}

func TestAnswerIsNotShownForAnotherStatement(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery(countSQL)
	s.submitQuery(urlsSQL)
	s.click("#history li:last-child a:first-child")
	s.waitForValue("#sql", countSQL)
	require.Empty(t, s.getText("#result"))

	s.submitQuery(countSQL)
	require.NotEmpty(t, s.getText("#download"))
	s.perform(chromedp.SendKeys(chromedp.CSS("#sql"), " WHERE status = 200"))
	require.Contains(t, s.getText("#outdated"), countSQL)
	require.Empty(t, s.getText("#download"))
}

func TestReceiptIsNotDownloadedInPartAndLendsNoSnapshot(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery(urlsSQL)
	s.click("#history a:last-child")
	s.waitForText("#result-summary", "The receipt holds")
	t.Run("download", func(t *testing.T) { require.Empty(t, s.getText("#download")) })

	s.click("#run")
	s.waitUntilIdle()
	s.perform(chromedp.Reload())
	s.signIn()
	s.waitForValue("#sql", urlsSQL)
	require.NotEqual(t, []string{""}, s.listProperty("#snapshot", "value"))
	s.perform(chromedp.SendKeys(chromedp.CSS("#sql"), " LIMIT 1"))
	require.Equal(t, []string{""}, s.listProperty("#snapshot", "value"))

	s.perform(chromedp.SendKeys(chromedp.CSS("#snapshot"), "invoice"), chromedp.SendKeys(chromedp.CSS("#sql"), "0"))
	require.Equal(t, []string{"invoice"}, s.listProperty("#snapshot", "value"))
}

func TestSparseChartsAndWideTablesAreReadable(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	drawChart := func(offsets string) {
		s.submitQuery("SELECT timestamptz '2015-05-18 03:00' + i, 1 AS n FROM unnest('{" + offsets + "}'::interval[]) i")
	}
	t.Run("hours", func(t *testing.T) {
		drawChart("0 hours,12 hours,59 hours")
		require.Contains(t, s.getText("#time-chart"), "57 of 60 intervals are empty")
	})
	t.Run("seconds", func(t *testing.T) {
		drawChart("0 seconds,1 second,80 hours")
		require.Equal(t, []string{"yes", "yes"}, s.listProperty("#time-chart rect.range", "getBoundingClientRect().width >= 1 ? 'yes' : 'no'"))
	})
	t.Run("months", func(t *testing.T) {
		s.submitQuery("SELECT t, 1 AS n FROM unnest('{2015-01-01,2015-04-01,2015-12-01}'::timestamptz[]) t")
		require.Contains(t, s.getText("#time-chart"), "9 of 12 intervals are empty")
	})
	t.Run("table", func(t *testing.T) {
		s.submitQuery("SELECT ts + interval '1 second', repeat(url, 300) FROM logs LIMIT 1")
		require.Equal(t, []string{"yes"}, s.listProperty("#result-table td:first-child", "clientWidth >= 150 ? 'yes' : 'no'"))
	})
	t.Run("formula", func(t *testing.T) {
		s.submitQuery(`SELECT ' =1' AS a, E'\n=1' AS b, interval '-1 day' AS c`)
		require.Equal(t, "\"a\",\"b\",\"c\"\r\n\"' =1\",\"'\n=1\",\"-1 days\"\r\n", s.downloadCSV())
	})
}

func TestWarningClaimsOnlyWhatIsKnown(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	t.Run("first of several failed workers", func(t *testing.T) {
		warning, err := chromedp.Run(s.ctx, chromedp.Evaluate[string](`import("/static/cluster.js").then(({renderStatus}) => {
			const counts = {extents: 1, under_replicated_extents: 0, unverified_extents: 0, unavailable_extents: 0, running_repairs: 0};
			renderStatus({...counts, coordinators: [], workers: [{id: "w0", state: "down"}, {id: "w1", state: "up"}]});
			return document.getElementById("warning").textContent;
		})`, chromedp.EvalAwaitPromise))
		require.NoError(t, err)
		require.Equal(t, "Workers down: w0. Whether data is at risk is not known yet.", warning)
	})
	for _, node := range s.cluster.ListCoordinators()[1:] {
		s.cluster.KillNode(node.ID)
	}
	s.waitForText("#warning", "is running, but cannot read the catalog")
}
