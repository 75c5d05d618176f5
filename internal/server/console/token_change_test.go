package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func (s *consoleSession) replaceToken(token string) {
	script := fmt.Sprintf(`{ const field = document.getElementById("token"); field.value = %q; field.dispatchEvent(new Event("change")); true }`, token)
	_, err := chromedp.Run(s.ctx, chromedp.Evaluate[bool](script))
	require.NoError(s.t, err)
}

func TestAnotherTokenSeesNothingOfThePreviousOne(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery("SELECT 'globex' AS customer, count(*) FROM logs")
	s.waitForText("#history", "globex")

	s.replaceToken(s.cluster.TokenByRole["read"])
	require.NotContains(t, strings.Join(s.listProperty("body", "textContent"), ""), "globex")
	require.Equal(t, []string{""}, s.listProperty("#sql", "value"))
	require.Equal(t, []string{"hidden"}, s.listProperty("#download", "checkVisibility() ? 'visible' : 'hidden'"))
	s.submitQuery("SELECT 'acme' AS customer")
	s.waitForText("#history", "acme")
	require.NotContains(t, s.getText("#history"), "globex")

	s.perform(chromedp.Reload())
	s.waitUntilVisible("#token")
	require.Empty(t, s.getText("#history"))
	require.Equal(t, []string{""}, s.listProperty("#sql", "value"))
	s.signIn()
	s.waitForText("#history", "globex")
	require.NotContains(t, s.getText("#history"), "acme")
	require.Equal(t, []string{""}, s.listProperty("#sql", "value"))
}

func TestBarsCoverNoDigitOnANarrowScreen(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.perform(chromedp.EmulateViewport(390, 900))
	s.submitQuery("SELECT 'customer-with-a-name-' || n AS customer, n * 1234567890123456 AS total FROM generate_series(1, 3) AS numbers(n)")
	s.waitUntilVisible(".overflowing #result-table .bar")
	const textBottom = "firstChild && (range => (range.selectNodeContents(element), range.getBoundingClientRect().bottom))(document.createRange())"
	textBottoms, barTops := s.listNumbers("#result-table td.number", textBottom), s.listNumbers("#result-table .bar", "getBoundingClientRect().top")
	require.Len(t, barTops, 3)
	for row, barTop := range barTops {
		require.GreaterOrEqual(t, barTop, textBottoms[row])
	}
	require.Equal(t, []string{"rgba(0, 0, 0, 0)"}, s.listProperty("#result-table tr:first-child td.chart", "computedStyleMap().get('background-color').toString()"))
}

func TestCorrectingAMistypedTokenKeepsTheStatement(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.replaceToken("mistyped")
	s.submitQuery("SELECT 'draft'")
	s.waitForText("#query-error", "token")
	s.replaceToken(s.token)
	require.Equal(t, []string{"SELECT 'draft'"}, s.listProperty("#sql", "value"))
}

func TestHistoryLinkLeavesNoEntryForTheBackButton(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery("SELECT 'globex'")
	s.waitForText("#history", "globex")
	const entryCount = "ownerDocument.defaultView.history.length.toString()"
	initialCount := s.listProperty("body", entryCount)
	s.perform(chromedp.SetValue(chromedp.CSS("#sql"), "SELECT 1"))
	s.click("#history a:first-child")
	s.waitForValue("#sql", "SELECT 'globex'")
	require.Equal(t, initialCount, s.listProperty("body", entryCount))
}

// A browser sends a request again if its reused connection closes before the reply.
func TestResentInsertIsStoredOnceWhileItsTokenIsLocked(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.execute("CREATE TABLE prices (price bigint)")
	_, err := chromedp.Run(s.ctx, chromedp.Evaluate[bool](`{
		const send = window.fetch;
		window.fetch = async (path, options) => {
			if (options.method === "POST") {
				document.body.dataset.isTokenLocked = document.getElementById("token").disabled;
				await send(path, options);
			}
			return send(path, options);
		};
		true }`))
	require.NoError(t, err)
	s.submitQuery("INSERT INTO prices VALUES (7)")
	require.Equal(t, []string{"true"}, s.listProperty("body", "dataset.isTokenLocked"))
	require.Equal(t, []string{"1"}, clustertest.FormatRows(clustertest.RunQuery(t, s.api, "SELECT count(*) FROM prices"), " "))
}
