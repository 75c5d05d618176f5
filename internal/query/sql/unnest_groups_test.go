package sql

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
)

// assertRowsOfRecords checks the rows that each text, a key of expected, returns for records.
func assertRowsOfRecords(t *testing.T, records [][]value.Value, expected map[string][]string) {
	environment := newEnvironment()
	environment.RunSubquery = func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
		return plantest.Evaluate(query, records)
	}
	for text, expectedRows := range expected {
		if lines, err := runText(text, environment); assert.NoError(t, err, text) {
			assert.Equal(t, expectedRows, lines[1:], text)
		}
	}
}

func TestArrayOfAnUnnestKeyCanBeUsedAgain(t *testing.T) {
	assertRows(t, "SELECT unnest(string_to_array(url, '/')), cardinality(string_to_array(url, '/')), count(*) FROM t GROUP BY 1, url "+
		"HAVING string_to_array(url, '/') <> ARRAY['', 'b']", " | 2 | 20", " | 2 | 20", "a | 2 | 20", "c | 2 | 20")
}

func TestConstantOrRollupUnnestKeyIsAnsweredOnManyRecords(t *testing.T) {
	t.Parallel()
	assertRowsOfRecords(t, slices.Repeat([][]value.Value{{value.NewInt(0), {}, value.NewInt(1), {}}}, plan.MaxResultRows+1), map[string][]string{
		"SELECT unnest(ARRAY[1, 2]), count(*) FROM t GROUP BY 1":                              {"1 | 100001", "2 | 100001"},
		"SELECT unnest(ARRAY[1, 2]), count(*) FROM t WHERE size = 2 GROUP BY 1":               {},
		"SELECT unnest(ARRAY[size]), count(*) FROM t GROUP BY ROLLUP (1)":                     {"1 | 100001", "NULL | 100001"},
		"SELECT unnest(ARRAY[size, 1]), count(*) FROM t GROUP BY ROLLUP (1)":                  {"1 | 200002", "NULL | 200002"},
		"SELECT unnest(ARRAY[size]), count(*) FROM (SELECT * FROM t ORDER BY 1) q GROUP BY 1": {"1 | 100001"},
		"SELECT DISTINCT unnest(ARRAY[size, 0, 1]) FROM t":                                    {"0", "1"},
	})
}

func TestSmallResultsOfManyGroupsAreAnswered(t *testing.T) {
	t.Parallel()
	var records [][]value.Value
	for index := range int64(plan.MaxResultRows + 1) {
		records = append(records, []value.Value{value.NewInt(0), {}, value.NewInt(index), value.NewInt(value.EncodeDouble(0.1))})
	}
	assertRowsOfRecords(t, records, map[string][]string{
		"SELECT unnest(ARRAY[url]), median(size), mode(size / 7), sum(latency) FROM t GROUP BY 1": {"NULL | 50000 | 0 | 10000.1"},
		"SELECT unnest(ARRAY[size]), count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 1":          {"0 | 1"},
		"SELECT array_agg(DISTINCT size % 2), median(size) FROM t":                                {"{0,1} | 50000"},
		"SELECT size, mode(age(ts, now())), median(latency) FROM t GROUP BY 1 ORDER BY count(*) DESC LIMIT 1": {
			"0 | -51 years -8 mons -4 days -12:00:00 | 0.1",
		},
	})
}

func TestUnnestKeyCountsDistinctTimestampsAfterExpiry(t *testing.T) {
	for _, aggregates := range []string{
		"count(*), count(DISTINCT finished_at)", "count(*), median(finished_at), mode(ts)",
		"count(*), count(DISTINCT finished_at) FILTER (WHERE size > 50)", "count(DISTINCT size) FILTER (WHERE ts >= '2021-09-05 04:00')",
	} {
		for _, key := range []string{"url", "date_trunc('minute', ts)", "floor(extract(epoch FROM ts) / 60) * 60"} {
			expected, err := runWithCutoff("SELECT url, " + aggregates + " FROM t GROUP BY 1, " + key)
			require.NoError(t, err, aggregates)
			actual, err := runWithCutoff("SELECT unnest(ARRAY[url]) AS url, " + aggregates + " FROM t GROUP BY 1, " + key)
			require.NoError(t, err, aggregates)
			require.Equal(t, expected, actual)
		}
	}
	_, err := runWithCutoff("SELECT unnest(string_to_array(url, '/')), count(*), count(DISTINCT finished_at) FROM t GROUP BY 1")
	require.NoError(t, err)
	const prefix = "SELECT unnest(ARRAY[url]), "
	_, err = runWithCutoff(prefix + "ts::date, count(*) FROM t GROUP BY 1, 2 HAVING ts::date >= '2021-09-06'")
	require.NoError(t, err)
	assertExpired(t, prefix+"count(DISTINCT finished_at::date) FROM t GROUP BY 1", prefix+"count(DISTINCT finished_at) FROM t GROUP BY 1, finished_at",
		prefix+"median(size) FILTER (WHERE finished_at > '2021-09-05 04:00') FROM t GROUP BY 1", prefix+"median(size) FROM t GROUP BY 1, ts::date",
		"SELECT unnest(ARRAY[ts]), count(*) FROM t GROUP BY 1", "SELECT DISTINCT unnest(regexp_match(ts::text, '^2021')) FROM t")
}

func TestSeveralGroupingSetsCanNameAnUnnestKey(t *testing.T) {
	const prefix = "SELECT unnest(string_to_array(url, '/')) AS part, size, count(*) FROM t WHERE size = 1 GROUP BY "
	for _, sets := range []string{"GROUPING SETS ((part, size), (part))", "GROUPING SETS ((size, 1), (unnest(string_to_array(url, '/'))))"} {
		assertRows(t, prefix+sets+" ORDER BY 1, 2", " | 1 | 1", " | NULL | 1", "a | 1 | 1", "a | NULL | 1")
	}
}

func TestAggregateDoesNotFailInARecordWithoutElements(t *testing.T) {
	const items = "sum(10 / (size - 1)), median(10 / (size - 1)) FROM t WHERE size <= 2 GROUP BY "
	assertRows(t, "SELECT unnest((ARRAY[7])[1:size - 1]), "+items+"1", "7 | 10 | 10")
	assertRows(t, "SELECT unnest(CASE WHEN size > 1 THEN ARRAY[7] END), "+items+"ROLLUP (1)", "7 | 10 | 10", "NULL | 10 | 10")
	_, err := runText("SELECT unnest((ARRAY[7])[1:size - 1]), unnest((ARRAY[7])[1:size]), "+items+"1, 2", newEnvironment())
	require.ErrorContains(t, err, "division by zero")
}
