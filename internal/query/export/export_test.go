package export

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// maxPageRows is the limit on a result in these tests.
const maxPageRows = 40

var testTable = &schema.Table{ID: 1, Name: "t", Columns: []schema.Column{
	{ID: 1, Name: "ts", Type: value.Timestamp}, {ID: 2, Name: "url", Type: value.Text}, {ID: 3, Name: "size", Type: value.Bigint},
}}

// generateRecords returns skewed records with NULLs and extreme values, a quarter of which are identical.
func generateRecords(random *rand.Rand) (records [][]value.Value) {
	for range 400 {
		record := []value.Value{
			value.NewInt(random.Int64N(600) * 1e6), value.NewText("aaab"[:random.IntN(5)] + "xyz"[:random.IntN(3)]),
			value.NewInt([]int64{random.Int64N(1 << random.IntN(10)), 1<<63 - 1, -1 << 63}[random.IntN(12)/10*(1+random.IntN(2))]),
		}
		if random.IntN(4) == 0 {
			record = []value.Value{value.NewInt(5e6), value.NewText("a"), {}}
		} else if random.IntN(5) == 0 {
			record[random.IntN(3)] = value.Value{}
		}
		records = append(records, record)
	}
	return records
}

// runExport fails the query with the index failingIndex. It requires that every page is released.
func runExport(t *testing.T, text string, records [][]value.Value, failingIndex int64) (query *plan.Query, rows [][]value.Value, _ error) {
	return runTableExport(t, testTable, text, records, failingIndex)
}

func runTableExport(t *testing.T, table *schema.Table, text string, records [][]value.Value, failingIndex int64) (query *plan.Query, rows [][]value.Value, _ error) {
	statement, err := sql.Parse(text)
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{
		Table: table, IsExport: true,
		RunSubquery: func(_ context.Context, query *plan.Query) ([][]value.Value, error) {
			rows, err := plantest.Evaluate(query, records)
			if query.Records != nil && len(rows) > maxPageRows {
				return nil, errcode.New(errcode.TooLarge, "too many rows")
			}
			return rows, err
		},
	})
	require.NoError(t, err)
	var queryCount, heldCount atomic.Int64
	random, isScarce := rand.New(rand.NewPCG(1, 0)), false
	err = Run(t.Context(), Config{
		Query: bound.Query, GroupPaging: bound.GroupPaging, TimeColumn: 1, PageRecords: maxPageRows * 3 / 4, PageBytes: 1 << 20,
		// The client stalls at each batch, and some stalls cost the export its pages.
		Flush: func(onStall func()) error {
			isScarce = failingIndex == 0 && random.IntN(4) == 0
			onStall()
			return nil
		},
		IsMemoryScarce: func() bool { return isScarce },
		RunQuery: func(_ context.Context, query *plan.Query) (Page, error) {
			if queryCount.Add(1) == failingIndex {
				return Page{}, errInjected
			}
			rows, err := plantest.Evaluate(query, slices.DeleteFunc(slices.Clone(records), func(record []value.Value) bool {
				return query.Window != nil && (!record[0].Valid || !query.Window.Overlaps(record[0].Key.Int(), record[0].Key.Int()))
			}))
			if err != nil || len(rows) > maxPageRows {
				return Page{}, errors.Join(err, errcode.New(errcode.TooLarge, "too many rows"))
			}
			heldCount.Add(1)
			return Page{rows, func() { heldCount.Add(-1) }}, nil
		},
		WriteRows: func(page [][]value.Value) error {
			require.LessOrEqual(t, CountBytes(page...), BatchBytes)
			rows = append(rows, page...)
			return nil
		},
	})
	require.Zero(t, heldCount.Load())
	return bound.Query, rows, err
}

var errInjected = errors.New("injected failure")

func TestPagesAddUpToTheResult(t *testing.T) {
	for seed := range uint64(4) {
		records := generateRecords(rand.New(rand.NewPCG(seed, 0)))
		for _, text := range []string{
			"SELECT * FROM t",
			"SELECT * FROM t WHERE size < 0 AND url = 'a'",
			"SELECT upper(url) FROM t WHERE ts >= to_timestamp(3)",
			"SELECT * FROM t ORDER BY url DESC, size NULLS FIRST, ts DESC NULLS LAST",
			"SELECT size, ts FROM t WHERE length(url) > 0 ORDER BY size % 3 DESC OFFSET 77",
			"SELECT * FROM t ORDER BY size LIMIT 1000000 OFFSET 3",
			"SELECT * FROM t ORDER BY size LIMIT 5",
			"SELECT url, size, count(*), median(ts) FROM t GROUP BY 1, 2",
			"SELECT date_bin('4 s', ts, 'epoch'), url, sum(size) FROM t GROUP BY 1, 2 HAVING count(*) < 3 ORDER BY 2 DESC, 1 DESC",
			"SELECT size, max(n) FROM (SELECT url, size, count(*) AS n FROM t GROUP BY 1, 2) q GROUP BY 1 ORDER BY 1 DESC",
			"SELECT DISTINCT ON (size) size, url FROM t GROUP BY 1, 2 ORDER BY size, count(*) DESC",
			"SELECT count(*) FROM t",
			"SELECT * FROM (SELECT * FROM t ORDER BY 2 DESC) s ORDER BY 3",
			"SELECT * FROM (SELECT size, url, count(*) FROM t GROUP BY 1, 2 ORDER BY 3) s ORDER BY 1 DESC",
			"SELECT DISTINCT ON (ts) * FROM t ORDER BY ts DESC, size",
			"SELECT DISTINCT ON (url, size / 2.0) ts FROM t WHERE url <> 'a' ORDER BY size / 2.0 NULLS FIRST, url, ts DESC OFFSET 3",
			"SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY url, ts ORDER BY size) r FROM t) s WHERE r <= 2 ORDER BY ts, r DESC LIMIT 200",
			"SELECT rpad(url, 20000), size FROM t OFFSET 9",
			"SELECT * FROM t ORDER BY size LIMIT 200 OFFSET 5",
			"SELECT ts, count(*) FROM t GROUP BY 1 LIMIT 200 OFFSET 5",
			"SELECT date_trunc('second', ts, 'America/New_York'), count(*) FROM t GROUP BY 1",
			"SELECT date_trunc('day', ts, 'America/New_York'), size, count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2",
			"SELECT size, ts::date, count(*) FROM t GROUP BY 1, 2 ORDER BY 2 DESC",
			"SELECT floor(extract(epoch FROM ts) / 2) * 2, url FROM t GROUP BY 1, 2 HAVING count(*) < 9 ORDER BY 1",
			"SELECT ts, url FROM t GROUP BY 1, 2 ORDER BY coalesce(ts < to_timestamp(300), true)",
			"SELECT length(url) / 4, ts, count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 3 DESC OFFSET 3",
			"SELECT size > 9, url, ts, sum(size) FROM t GROUP BY 1, 2, 3 ORDER BY 1, avg(size) DESC, min(url) NULLS FIRST, max(ts) DESC NULLS LAST",
			"SELECT round(size / 7.0, length(url)) * 1000, count(*) FROM t GROUP BY 1 ORDER BY 1 DESC",
			"SELECT size FROM t GROUP BY 1 HAVING max(size) <> 0 ORDER BY 100 / size",
			"SELECT size, url, count(*) OVER (PARTITION BY url) FROM t GROUP BY 1, 2 OFFSET 7",
			"SELECT size % 50, url, sum(n) FROM (SELECT url, size, count(*) AS n FROM t GROUP BY 1, 2) q GROUP BY 1, 2 ORDER BY 1",
		} {
			query, actual, err := runExport(t, text, records, 0)
			require.NoError(t, err, text)
			expected, err := plantest.Evaluate(query, records)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "seed %d: %s", seed, text)
		}
	}
}

func TestResultThatCannotBePagedIsRefused(t *testing.T) {
	for _, text := range []string{"SELECT size FROM t GROUP BY 1 ORDER BY count(*)", "SELECT row_number() OVER (ORDER BY size) FROM t",
		"SELECT count(*) OVER (PARTITION BY url), count(*) OVER (PARTITION BY size) FROM t ORDER BY url", "SELECT count(*) OVER (PARTITION BY url) FROM t",
		"SELECT ntile(3) OVER (PARTITION BY ts = ts) FROM t ORDER BY ts = ts"} {
		_, rows, err := runExport(t, text, generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
		require.Equal(t, errcode.TooLarge, errcode.Get(err), text)
		require.Empty(t, rows)
	}
}

func TestAnyFailedQueryFailsTheExport(t *testing.T) {
	records := generateRecords(rand.New(rand.NewPCG(1, 0)))
	for failingIndex := int64(1); ; failingIndex++ {
		_, rows, err := runExport(t, "SELECT * FROM t", records, failingIndex)
		if err == nil {
			require.Len(t, rows, len(records))
			require.Greater(t, failingIndex, int64(len(records)/maxPageRows))
			return
		}
		require.ErrorIs(t, err, errInjected)
	}
}

func TestWindowPartitionsMayExceedAPage(t *testing.T) {
	for seed := range uint64(4) {
		records := generateRecords(rand.New(rand.NewPCG(seed, 0)))
		for index := range records { // Identical records are peers, which have to fit a page.
			if records[index][0] == value.NewInt(5e6) {
				records[index][0] = value.NewInt(int64(index%20) * 3e7)
			}
		}
		for _, text := range []string{
			"SELECT url, count(*) OVER (PARTITION BY url ORDER BY ts) FROM t ORDER BY url",
			"SELECT *, sum(size) OVER w, avg(size / 3.0) OVER w, min(url || size) OVER w, rank() OVER w, row_number() OVER w FROM t " +
				"WINDOW w AS (PARTITION BY length(url) > 1 ORDER BY ts DESC) ORDER BY length(url) > 1, ts DESC, size OFFSET 3",
			"SELECT max(size) FILTER (WHERE size < 99) OVER w, count(size) OVER w FROM t " +
				"WINDOW w AS (PARTITION BY url = '' ORDER BY size % 2 NULLS FIRST, ts ROWS UNBOUNDED PRECEDING) ORDER BY url = '' DESC, size % 2 NULLS FIRST, ts",
			"SELECT *, sum(size) OVER (PARTITION BY url), count(*) OVER (PARTITION BY url ORDER BY size ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM t ORDER BY url",
			"SELECT sum(size) OVER (PARTITION BY url), sum(size) OVER (PARTITION BY url ORDER BY ts, size) FROM t ORDER BY url, ts, 2 DESC",
			"SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY url ORDER BY ts) r FROM t) s WHERE r % 5 > 0 AND r <= 90 ORDER BY url, ts",
			"SELECT *, row_number() OVER (PARTITION BY url ORDER BY ts DESC) AS row_index FROM t ORDER BY url, row_index",
			"SELECT *, sum(size) OVER (PARTITION BY url), rank() OVER (PARTITION BY url ORDER BY url, ts) AS position FROM t ORDER BY url DESC, position, size DESC",
			"SELECT count(*) OVER (PARTITION BY ts = ts) FROM t ORDER BY ts = ts",
			"SELECT DISTINCT ON (url, size % 999) * FROM t ORDER BY url, size % 999, ts DESC",
			"SELECT *, count(*) OVER (PARTITION BY ts) FROM (SELECT DISTINCT ON (ts, url) * FROM t ORDER BY ts, url DESC, size) s ORDER BY ts",
		} {
			query, actual, err := runExport(t, text, records, 0)
			require.NoError(t, err, text)
			expected, err := plantest.Evaluate(query, records)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "seed %d: %s", seed, text)
		}
	}
}

func requireExportsEqualQueries(t *testing.T, texts ...string) {
	for seed := range uint64(3) {
		records := generateRecords(rand.New(rand.NewPCG(seed, 0)))
		for _, text := range texts {
			query, actual, err := runExport(t, text, records, 0)
			require.NoError(t, err, text)
			expected, err := plantest.Evaluate(query, records)
			require.NoError(t, err)
			require.Greater(t, len(expected), maxPageRows, text)
			require.True(t, slices.EqualFunc(expected, actual, slices.Equal), "seed %d: %s", seed, text)
		}
	}
}

func TestGroupsOfAnUnnestKeyAreExported(t *testing.T) {
	requireExportsEqualQueries(t,
		"SELECT unnest(ARRAY[ts]), count(*) FROM t GROUP BY 1 ORDER BY 1",
		"SELECT unnest(ARRAY[size, size / 2]), median(ts), count(DISTINCT url) FROM t GROUP BY 1 HAVING count(*) < 9 ORDER BY 1 DESC OFFSET 3",
		"SELECT DISTINCT unnest(ARRAY[size / 2.0, size]) FROM t",
		"SELECT url, unnest(ARRAY[size, 1]), sum(size) FROM t GROUP BY 1, 2 ORDER BY 2, 3 DESC LIMIT 90",
		"SELECT total, count(*) FROM (SELECT ts, sum(size) AS total FROM t GROUP BY 1) s GROUP BY 1",
	)
}

func TestRowNumberWithoutAWindowOrderIsExported(t *testing.T) {
	const window = " FROM t WINDOW w AS (PARTITION BY url) "
	requireExportsEqualQueries(t,
		"SELECT url, ts, row_number() OVER w"+window+"ORDER BY url",
		"SELECT url, ts, row_number() OVER w"+window+"ORDER BY url, ts",
		"SELECT url, row_number() OVER w, count(*) OVER w, rank() OVER w"+window+"ORDER BY url DESC OFFSET 50",
		"SELECT *, sum(size) OVER w, row_number() OVER w AS row_index"+window+"ORDER BY url, row_index",
		"SELECT *, row_number() OVER (w ORDER BY size DESC)"+window+"ORDER BY url, size DESC",
		"SELECT * FROM (SELECT *, row_number() OVER w AS r"+window+") s WHERE r % 7 > 0 AND r <= 90 ORDER BY url",
	)
}

func TestTotalsOfNestedPartitionsOrInTheSortKeyAreExported(t *testing.T) {
	const windows = " FROM t WINDOW by_url AS (PARTITION BY url), by_sign AS (PARTITION BY size > 0, url) "
	requireExportsEqualQueries(t,
		"SELECT count(*) OVER (PARTITION BY url), count(*) OVER (PARTITION BY url, ts) FROM t ORDER BY url, ts",
		"SELECT size - avg(size) OVER (PARTITION BY url) AS deviation FROM t ORDER BY url, deviation",
		"SELECT *, sum(size) OVER by_url, count(*) OVER by_sign, row_number() OVER (by_sign ORDER BY ts DESC) AS r"+windows+"ORDER BY url, size > 0 DESC, r",
		"SELECT *, row_number() OVER (by_url ORDER BY size > 0, ts), max(ts) OVER by_sign"+windows+"ORDER BY url DESC, size > 0, ts OFFSET 7",
		"SELECT *, count(*) OVER by_url AS total"+windows+"ORDER BY url, total, size DESC",
		"SELECT *"+windows+"ORDER BY url, size > 0, size % count(*) OVER by_sign NULLS FIRST, max(ts) OVER by_url - ts",
	)
}

func TestPeersMayExceedAPage(t *testing.T) {
	const window = " FROM t WINDOW w AS (PARTITION BY url ORDER BY size > 0 DESC) "
	requireExportsEqualQueries(t,
		"SELECT url, count(*) OVER (PARTITION BY url ORDER BY ts) FROM t ORDER BY url",
		"SELECT *, rank() OVER w, sum(size) OVER w, min(ts) OVER w, row_number() OVER w"+window+"ORDER BY url, size > 0 DESC",
		"SELECT *, rank() OVER w AS position, avg(size) OVER w"+window+"ORDER BY url, position, ts DESC",
		"SELECT *, rank() OVER (PARTITION BY url) FROM t ORDER BY url, size DESC",
	)
}

func TestNestedPartitionsAreNotDividedAgainstTheirKeys(t *testing.T) {
	for _, text := range []string{
		"SELECT count(*) OVER (PARTITION BY url, ts) AS total FROM t ORDER BY url, total, ts",
		"SELECT row_number() OVER (PARTITION BY url ORDER BY size), count(*) OVER (PARTITION BY url, ts) FROM t ORDER BY url, ts",
	} {
		_, _, err := runExport(t, text, generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
		require.Equal(t, errcode.TooLarge, errcode.Get(err), text)
	}
}

func TestIdenticalRecordsAreNotDividedAgainstTheOrderOfTheirRowNumbers(t *testing.T) {
	for _, order := range []string{"r DESC", "r % 2"} {
		text := "SELECT url, r FROM (SELECT url, row_number() OVER (PARTITION BY url) AS r FROM t) s ORDER BY url, " + order
		_, _, err := runExport(t, text, generateRecords(rand.New(rand.NewPCG(1, 0))), 0)
		require.Equal(t, errcode.TooLarge, errcode.Get(err), text)
	}
}
