package sql

import (
	"context"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

// cutoffIndex is the number of listRecords that have expired. The cutoff is 03:30.
const cutoffIndex = 30

// newExpiringEnvironment adds a second timestamp and a column that is generated from the time to the table.
// Its plans read the records from firstIndex on, and one whose time is NULL.
func newExpiringEnvironment(firstIndex int) Environment {
	environment := newEnvironment()
	environment.Table = &schema.Table{ID: 1, Name: "t", Columns: append(slices.Clone(testTable.Columns),
		schema.Column{ID: 5, Name: "finished_at", Type: value.Timestamp},
		schema.Column{ID: 6, Name: "hour", Type: value.Text, GeneratedAs: "to_char(ts AT TIME ZONE 'UTC', 'HH24')", HasOlderRecords: true})}
	records := [][]value.Value{{{}, {}, value.NewInt(1000), {}, {}}}
	for _, record := range listRecords()[firstIndex:] {
		records = append(records, append(record, record[0]))
	}
	environment.RunSubquery = func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
		return plantest.Evaluate(query, records)
	}
	return environment
}

// runWithCutoff runs text on a snapshot whose extents still hold the expired records.
func runWithCutoff(text string) ([]string, error) {
	environment := newExpiringEnvironment(0)
	cutoff := time.Date(2021, 9, 5, 3, cutoffIndex, 0, 0, time.UTC).UnixMicro()
	environment.Retention = Retention{CompleteSince: &cutoff, Cutoff: &cutoff}
	return runText(text, environment)
}

func TestQueryThatNamesPartlyExpiredPeriodIsRefused(t *testing.T) {
	const (
		period = "ts >= '2021-09-05 03:00' AND ts < '2021-09-05 04:00'"
		hourly = "SELECT date_trunc('hour', ts) AS start, sum(size) AS total FROM t GROUP BY 1"
	)
	for _, text := range []string{
		"SELECT sum(size) FROM t WHERE " + period,
		"SELECT sum(size) FROM t WHERE ts < '2021-09-05 04:00'",
		"SELECT sum(size) FROM t WHERE ts >= '2021-09-05 03:29:59.999999'",
		"SELECT sum(size) FROM t WHERE " + period + " OR url = '/none'",
		"SELECT sum(size) FROM t WHERE " + period + " OR ts IS NULL",
		"SELECT sum(size) FROM t WHERE NOT ts >= '2021-09-05 04:00'",
		"SELECT sum(size) FROM t WHERE extract(hour FROM ts) = 3",
		"SELECT sum(size) FROM t WHERE ts::text LIKE '2021-09-05 03%'",
		"SELECT sum(size) FROM t WHERE nullif(date_trunc('hour', ts), '2021-09-05 03:00') IS NULL",
		"SELECT sum(size) FROM t WHERE hour = '03'",
		"SELECT sum(size) FROM t WHERE finished_at < '2021-09-05 04:00'",
		"SELECT sum(size) FROM t WHERE finished_at >= '2021-09-05 04:00' AND finished_at < '2021-09-05 04:10'",
		"SELECT sum(size) FILTER (WHERE " + period + ") FROM t",
		"SELECT sum(CASE WHEN " + period + " THEN size END) FROM t",
		"SELECT sum(size * (4 - extract(hour FROM ts))) FROM t",
		"SELECT count(DISTINCT ts::date) FROM t",
		"SELECT (SELECT sum(size) FROM t WHERE " + period + ")",
		"SELECT 0 UNION ALL SELECT sum(size) FROM t WHERE " + period,
		"SELECT timestamptz '2021-09-05 03:00' IN (SELECT ts FROM t)",
		"SELECT * FROM t WHERE " + period + " ORDER BY ts LIMIT 1",
		"SELECT size FROM t ORDER BY ts < '2021-09-05 04:00' DESC, size LIMIT 1",
		hourly,
		hourly + " HAVING date_trunc('hour', ts) = '2021-09-05 03:00'",
		"SELECT total FROM (" + hourly + ") q WHERE start = '2021-09-05 03:00'",
		"SELECT ts::date, sum(size) FROM t GROUP BY 1",
		"SELECT hour, sum(size) FROM t GROUP BY 1",
		"SELECT to_char(ts, 'YYYY-MM'), sum(size) FROM t GROUP BY 1",
		"SELECT DISTINCT ON (date_trunc('hour', ts)) size FROM t",
		"SELECT sum(size) OVER (PARTITION BY date_trunc('hour', ts)) FROM t",
		"SELECT url FROM t GROUP BY 1 HAVING min(ts) >= '2021-09-05 03:30'",
		"SELECT sum(total) FROM (SELECT ts, sum(size) AS total FROM t GROUP BY 1) q WHERE " + period,
		"SELECT sum(size) FROM (SELECT * FROM t ORDER BY size LIMIT 1000) q WHERE " + period,
		"SELECT date_trunc('hour', start), sum(total) FROM (SELECT date_trunc('minute', ts) AS start, sum(size) AS total FROM t GROUP BY 1) q GROUP BY 1",
		"SELECT sum(size) FROM (SELECT ts, size FROM t UNION ALL SELECT now(), 0) q WHERE " + period,
		"SELECT sum(n) FROM (SELECT ts, count(*) AS n FROM t GROUP BY 1) q JOIN (VALUES (1)) v ON " + period,
		"SELECT sum(n) FROM generate_series(timestamptz '2021-09-05 03:00', '2021-09-05 04:00', '1 minute') AS s(ts) " +
			"LEFT JOIN (SELECT date_trunc('minute', ts) AS ts, count(*) AS n FROM t GROUP BY 1) q USING (ts)",
	} {
		_, err := runWithCutoff(text)
		require.Equal(t, errcode.Expired, errcode.Get(err), "%s: %v", text, err)
	}
}

func TestOtherQueriesCoverExactlyTheRetainedRecords(t *testing.T) {
	const hourly = "SELECT date_trunc('hour', ts) AS start, sum(size) AS total FROM t GROUP BY 1"
	for _, text := range []string{
		"SELECT count(*), sum(size), min(ts), max(ts) - min(ts), count(ts), mode(url), avg(size) FROM t",
		"SELECT url, sum(size), max(ts) FROM t WHERE size % 2 = 0 OR url = '/a' GROUP BY 1 ORDER BY 3 DESC LIMIT 3",
		"SELECT sum(100 / (size - 7)) FROM t WHERE 100 / (size - 8) >= 0",
		"SELECT * FROM t ORDER BY ts LIMIT 2",
		"SELECT sum(size) FROM t WHERE ts IS NULL",
		"SELECT sum(size) FROM t WHERE ts IS NOT NULL",
		"SELECT sum(size) FROM t WHERE ts >= '2021-09-05 03:30' AND ts < '2021-09-05 04:00'",
		"SELECT sum(size) FROM t WHERE ts >= '2021-09-05 04:00' AND ts < '2021-09-05 04:10' OR url = '/a'",
		"SELECT sum(size) FROM t WHERE ts > (SELECT max(ts) FROM t) - interval '10 minutes'",
		"SELECT count(*), count(*) FILTER (WHERE ts >= '2021-09-05 04:00') FROM t",
		"SELECT extract(hour FROM ts), hour, sum(size) FROM t WHERE ts >= '2021-09-05 03:30' GROUP BY 1, 2",
		"SELECT date_bin('15 minutes', ts, 'epoch'), sum(size), sum(sum(size)) OVER (ORDER BY min(ts)) FROM t GROUP BY 1 ORDER BY 1",
		"SELECT floor(extract(epoch FROM ts) / 600) * 600, sum(size) FROM t GROUP BY 1 ORDER BY 1",
		hourly + " HAVING date_trunc('hour', ts) = '2021-09-05 04:00'",
		"SELECT total FROM (" + hourly + ") q WHERE start > '2021-09-05 03:00'",
		"SELECT * FROM generate_series(timestamptz '2021-09-05 04:00', '2021-09-05 06:00', '1 hour') AS s(start) LEFT JOIN (" + hourly + ") q USING (start)",
	} {
		expected, err := runText(text, newExpiringEnvironment(cutoffIndex))
		require.NoError(t, err, text)
		require.Greater(t, len(expected), 1, text)
		actual, err := runWithCutoff(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}

func TestSuggestedBoundIsValidAfterCutoffAdvances(t *testing.T) {
	for retention, delay := range map[time.Duration]time.Duration{60 * 24 * time.Hour: time.Hour, time.Hour: time.Minute, time.Minute: time.Second} {
		environment := newExpiringEnvironment(0)
		cutoff := environment.Now.Add(-retention).UnixMicro() - 1
		environment.Retention = Retention{CompleteSince: &cutoff, Cutoff: &cutoff}
		_, err := runText("SELECT ts::date FROM t GROUP BY 1", environment)
		require.Equal(t, errcode.Expired, errcode.Get(err))
		condition := regexp.MustCompile(`ts >= '.*'`).FindString(err.Error())
		cutoff += delay.Microseconds()
		_, err = runText("SELECT ts::date FROM t WHERE "+condition+" GROUP BY 1", environment)
		require.NoError(t, err, "retention %s", retention)
	}
}

func TestSuggestedBoundQuotesTheTimeColumn(t *testing.T) {
	for name, identifier := range map[string]string{
		"ts_2": "ts_2", "EdgeStart": `"EdgeStart"`, "end": `"end"`, "localtime": `"localtime"`, "localtimestamp": `"localtimestamp"`,
		"current_date": `"current_date"`, "@timestamp": `"@timestamp"`, "t.ts": `"t.ts"`, "1": `"1"`, `a "b"`: `"a ""b"""`, "ts ": `"ts "`,
	} {
		environment := newExpiringEnvironment(0)
		environment.Table.Columns = environment.Table.Columns[:len(testTable.Columns)]
		environment.Table.Columns[0].Name = name
		cutoff := environment.Now.Add(-time.Hour).UnixMicro()
		environment.Retention = Retention{CompleteSince: &cutoff, Cutoff: &cutoff}
		_, err := runText("SELECT "+identifier+"::date FROM t GROUP BY 1", environment)
		condition := identifier + " >= " + regexp.MustCompile(`'.*'`).FindString(err.Error())
		require.ErrorContains(t, err, "add the condition "+condition)
		_, err = runText("SELECT "+identifier+"::date FROM t WHERE "+condition+" GROUP BY 1", environment)
		require.NoError(t, err, name)
	}
}
