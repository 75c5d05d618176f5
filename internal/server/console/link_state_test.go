package console_test

import (
	"context"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChartHasTheIntervalsOfItsStatement(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	for key, expected := range map[string]string{
		"date_trunc('week', t)":                                     "1 of 3 intervals are empty",
		"date_bin('12 hours', t, '2015-01-01')":                     "27 of 29 intervals are empty",
		"date_bin(interval '30 minutes', t, '2015-01-01')":          "671 of 673 intervals are empty",
		"date_bin('5 minutes', t, '2015-01-01')::date::timestamptz": "13 of 15 intervals are empty, assuming 1 day each",
		"t, date_trunc('hour', t)::text":                            "13 of 15 intervals are empty, assuming 1 day each",
		"date_trunc('week', coalesce(t, now())) AS week":            "1 of 3 intervals are empty",
		"t": "13 of 15 intervals are empty, assuming 1 day each",
	} {
		s.submitQuery("SELECT " + key + ", 1 AS n FROM unnest('{2015-05-04,2015-05-18}'::timestamptz[]) t")
		assert.Contains(t, s.listProperty("#time-chart span", "textContent"), expected)
	}
}

func TestChartDoesNotCallRemovedIntervalsEmpty(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	const groups = "SELECT date_trunc('day', t) AS day, count(*) AS n FROM unnest('{2015-05-04,2015-05-04,2015-05-05,2015-05-06,2015-05-06}'::timestamptz[]) t "
	for text, expected := range map[string]string{
		groups + "GROUP BY 1 ORDER BY 2 DESC LIMIT 2":                  "1 of 3 intervals have no value in the result",
		groups + "GROUP BY 1 HAVING count(*) > 1":                      "1 of 3 intervals have no value in the result",
		"SELECT * FROM (" + groups + "GROUP BY 1) g WHERE n > 1":       "1 of 3 intervals have no value in the result, assuming 1 day each",
		groups + "WHERE t <> '2015-05-05' AND 'limit' > '' GROUP BY 1": "1 of 3 intervals are empty",
	} {
		s.submitQuery(text)
		assert.Contains(t, s.listProperty("#time-chart span", "textContent"), expected)
	}
}

func TestTimeZoneOfALinkStaysAfterAnEdit(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery(countSQL)
	_, err := chromedp.Run(s.ctx, chromedp.Evaluate[string](`location.hash = "sql=SELECT+1&time_zone=Europe/Paris"`))
	require.NoError(t, err)
	s.waitForValue("#time-zone", "Europe/Paris")
	s.perform(chromedp.SendKeys(chromedp.CSS("#sql"), " "))
	s.submitQuery("SELECT timestamptz '2015-05-17 00:00+00'::text")
	require.Equal(t, []string{"2015-05-17 02:00:00+02"}, s.listCells())
}

func TestReceiptOpensWhileAQueryRuns(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.submitQuery(countSQL)
	_, err := chromedp.Run(s.ctx, chromedp.Evaluate[bool](`{
		const sendRequest = fetch;
		window.fetch = (path, options) => path !== "/v1/query" ? sendRequest(path, options) :
			new Promise((_, reject) => (options.signal.onabort = () => reject(options.signal.reason)));
		true }`))
	require.NoError(t, err)
	s.startQuery(urlsSQL)
	s.click("#history a:last-child")
	s.waitForText("#result-summary", "Digest")
}

func TestChartHasTheIntervalsOfABucketWithAZoneOrAnAbbreviation(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	for _, example := range []struct{ key, times string }{
		{"date_trunc('day', t, 'America/New_York')", "2015-03-07T12:00Z,2015-03-09T12:00Z"},
		{"date_trunc('month', t, 'Europe/London')", "2015-10-15,2015-12-15"},
		{"date_bin('15 min', t, '2015-01-01')", "2015-03-07T12:00Z,2015-03-07T12:30Z"},
	} {
		s.submitQuery("SELECT " + example.key + ", 1 AS n FROM unnest('{" + example.times + "}'::timestamptz[]) t")
		assert.Contains(t, s.listProperty("#time-chart span", "textContent"), "1 of 3 intervals are empty", example.key)
	}
}

// connectPostgres returns a connection, and the variable that holds the receipt ID of its last query.
func (s *consoleSession) connectPostgres(t *testing.T) (*pgconn.PgConn, *string) {
	config, err := pgconn.ParseConfig("postgres://analyst@" + s.node.Postgres + "?sslmode=require")
	require.NoError(t, err)
	var receiptID string
	config.Password = s.token
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		_, receiptID, _ = strings.Cut(notice.Message, "receipt=")
	}
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection, &receiptID
}

func TestRunRepeatsTheZonesOfAnUnchangedReceipt(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	session, receiptID := s.connectPostgres(t)
	const text = "SELECT count(*) FROM logs WHERE ts < '2015-05-17 17:00'"
	_, err := session.Prepare(t.Context(), "s", text, nil)
	require.NoError(t, err)
	require.NoError(t, session.Exec(t.Context(), "SET TIME ZONE 'GMT-09:00'").Close())
	require.NoError(t, session.ExecPrepared(t.Context(), "s", nil, nil, nil).Read().Err)

	_, err = chromedp.Run(s.ctx, chromedp.Evaluate[string](`location.hash = "receipt=`+*receiptID+`"`))
	require.NoError(t, err)
	s.waitForValue("#time-zone", "GMT-09:00")
	s.waitUntilIdle()
	s.click("#run")
	s.waitUntilIdle()
	require.Equal(t, []string{""}, s.listProperty("#query-error", "textContent"))
	require.Equal(t, []string{"200"}, s.listCells())
	s.perform(chromedp.SetValue(chromedp.CSS("#time-zone"), "Asia/Tokyo"))
	s.submitQuery(text + " AND true")
	require.Equal(t, []string{"0"}, s.listCells())
}

func TestRunRepeatsTheParametersOfAnUnchangedReceipt(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	session, receiptID := s.connectPostgres(t)
	require.NoError(t, session.ExecParams(t.Context(), "SELECT count(*) FROM logs WHERE ts < $1",
		[][]byte{[]byte("2015-05-17 17:00")}, nil, nil, nil).Read().Err)

	_, err := chromedp.Run(s.ctx, chromedp.Evaluate[string](`location.hash = "receipt=`+*receiptID+`"`))
	require.NoError(t, err)
	s.waitForText("#result-summary", *receiptID)
	s.waitUntilIdle()
	require.Equal(t, []string{"#receipt=" + *receiptID}, s.listProperty("#result-summary a", "hash"))
	s.click("#run")
	s.waitUntilIdle()
	require.Equal(t, []string{""}, s.listProperty("#query-error", "textContent"))
	require.Equal(t, []string{"200"}, s.listCells())
}
