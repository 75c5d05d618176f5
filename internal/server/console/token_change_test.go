package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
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
