package console_test

import (
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func (b *browser) listNumbers(selector, property string) (numbers []float64) {
	b.t.Helper()
	for _, text := range b.listProperty(selector, property+".toString()") {
		number, err := strconv.ParseFloat(text, 64)
		require.NoError(b.t, err)
		numbers = append(numbers, number)
	}
	return numbers
}

func TestChartOfNinetyDaysShowsAnOutageOfThreeHours(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	const hours = " FROM generate_series(0, 2159) AS hours(h) "
	const timeColumn = "SELECT timestamptz '2015-01-01' + h * interval '1 hour', "
	for _, width := range []int64{1280, 390} {
		s.perform(chromedp.EmulateViewport(width, 900))
		for statement, expectedHeight := range map[string]float64{
			timeColumn + "100 AS n" + hours + "WHERE h NOT BETWEEN 1000 AND 1002":              0,
			timeColumn + "CASE WHEN h BETWEEN 1000 AND 1002 THEN 25 ELSE 100 END AS n" + hours: 25,
		} {
			s.submitQuery(statement)
			require.Contains(t, s.listNumbers("#time-chart rect:not(.range)", "height.baseVal.value"), expectedHeight)
			lefts := s.listNumbers("#time-chart rect:not(.range)", "getBoundingClientRect().left")
			rights := s.listNumbers("#time-chart rect:not(.range)", "getBoundingClientRect().right")
			for index := 1; index < len(lefts); index++ {
				require.LessOrEqual(t, rights[index-1], lefts[index], "bars overlap")
				require.GreaterOrEqual(t, rights[index]-lefts[index], 2.0, "width in pixels")
			}
			require.Contains(t, s.getText("#time-chart"), "solid up to the lowest")
		}
	}
}

func TestRowBarsKeepTheirRatiosOnANarrowScreenAndOnLaterPages(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.perform(chromedp.EmulateViewport(390, 900))
	s.submitQuery("SELECT repeat('x', 32), repeat('y', 32), CASE WHEN i = 0 THEN 4 WHEN i < 1000 THEN 2 ELSE 1 END AS n FROM generate_series(0, 1001) AS s(i) ORDER BY i")
	widths := s.listNumbers("#result-table .bar", "getBoundingClientRect().width")
	require.InDelta(t, widths[0]/2, widths[1], 0.5)
	require.Greater(t, widths[0], 50.0)
	visibleEnd := s.listNumbers("#result-table", "parentElement.getBoundingClientRect().right")[0]
	require.LessOrEqual(t, s.listNumbers("#result-table .bar", "getBoundingClientRect().right")[0], visibleEnd+0.5)
	s.click("#next-page")
	require.Equal(t, []string{"25%", "25%"}, s.listProperty("#result-table .bar", "style.width"))
}
