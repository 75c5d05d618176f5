package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func assertExpired(t *testing.T, texts ...string) {
	for _, text := range texts {
		_, err := runWithCutoff(text)
		assert.Equal(t, errcode.Expired, errcode.Get(err), "%s: %v", text, err)
	}
}

func TestPeriodOfAnotherTimestampIsRefused(t *testing.T) {
	assertExpired(t,
		"SELECT sum(size) FROM t WHERE finished_at::date = '2021-09-06'",
		"SELECT sum(size) FROM t WHERE finished_at >= '2021-09-05 04:00' OR url = '/a'",
		"SELECT sum(size) FILTER (WHERE finished_at >= '2021-09-05 04:00') FROM t",
		"SELECT date_trunc('minute', finished_at), sum(size) FROM t GROUP BY 1",
		"SELECT finished_at, sum(size) FROM t GROUP BY 1",
		"SELECT sum(size) OVER (PARTITION BY finished_at) FROM t",
		"SELECT date_trunc('minute', last), sum(n) FROM (SELECT max(ts) AS last, sum(size) AS n FROM t GROUP BY url) q GROUP BY 1")
}

func TestPeriodOfAWindowFrameIsRefused(t *testing.T) {
	assertExpired(t,
		"SELECT sum(size) OVER (ORDER BY ts RANGE interval '1 hour' PRECEDING) FROM t",
		"SELECT first_value(size) OVER (ORDER BY extract(epoch FROM ts) RANGE 3600 PRECEDING) FROM t",
		"SELECT sum(size) OVER (ORDER BY date_trunc('year', ts) RANGE CURRENT ROW) FROM t",
		"SELECT sum(size) OVER (ORDER BY finished_at RANGE CURRENT ROW) FROM t",
		"SELECT size FROM t ORDER BY date_trunc('month', ts) FETCH FIRST 1 ROW WITH TIES",
		"SELECT r, sum(size) FROM (SELECT dense_rank() OVER (ORDER BY ts::date) AS r, size FROM t) q GROUP BY 1",
		"SELECT count(*) FROM unnest((SELECT array_agg(ts) FROM t)) instant WHERE instant > '2021-09-05'",
		"SELECT count(*) FROM unnest((SELECT array_agg(ts)::text FROM t)::timestamptz[]) instant WHERE instant > '2021-09-05'")
}

func TestTimestampsThatNameNoExpiredPeriodAreAdmitted(t *testing.T) {
	for _, text := range []string{
		"SELECT sum(size) FROM t WHERE finished_at < '2021-09-05 04:00' AND ts >= '2021-09-05 03:30'",
		"SELECT sum(size) FILTER (WHERE finished_at < '2021-09-05 04:00' AND ts >= '2021-09-05 03:30' AND upper(url) = '/A') FROM t",
		"SELECT sum(size) FROM t WHERE ts >= '2021-09-05 04:00' OR upper(url) = '/A'",
		"SELECT min(finished_at), median(finished_at), count(DISTINCT finished_at) FROM t WHERE finished_at IS NOT NULL",
		"SELECT DISTINCT finished_at FROM t",
		"SELECT size FROM t ORDER BY finished_at FETCH FIRST 1 ROW WITH TIES",
		"SELECT sum(size) OVER (ORDER BY ts AT TIME ZONE 'Asia/Tokyo'), lag(ts) OVER (ORDER BY ts::date), rank() OVER (ORDER BY date_trunc('minute', ts)) FROM t",
		"SELECT sum(size) OVER (ORDER BY size RANGE 5 PRECEDING) FROM t",
		"SELECT unnest(array_agg(ts)) FROM t ORDER BY 1",
	} {
		expected, expectedErr := runText(text, newExpiringEnvironment(cutoffIndex))
		if actual, err := runWithCutoff(text); assert.NoError(t, expectedErr, text) && assert.NoError(t, err, text) {
			assert.Equal(t, expected, actual, text)
		}
	}
}
